// Little-endian fields of any width, one after another. The caller has checked that they fit.
#pragma once

#include <cstdint>
#include <cstring>

#include "base/byte_order.hpp"
#include "sennit/address.hpp"

namespace sennit::wire {

template <int Size>
inline constexpr std::uint64_t kMostIn = ~std::uint64_t{0} >> (64 - 8 * Size);

class Writer {
 public:
  explicit Writer(std::byte* at) : at_(at) {}

  /// Writes the low `Size` bytes.
  template <int Size>
  Writer& put(std::uint64_t value) {
    std::memcpy(at_, &value, Size);
    at_ += Size;
    return *this;
  }
  /// Writes the value, or the largest that fits.
  template <int Size>
  Writer& put_clamped(std::uint64_t value) {
    return put<Size>(value < kMostIn<Size> ? value : kMostIn<Size>);
  }
  Writer& put(const Address& address) {
    store(at_, address.ip);
    at_ += sizeof address.ip;
    return put<2>(address.port);
  }

 private:
  std::byte* at_;
};

class Reader {
 public:
  explicit Reader(const std::byte* at) : at_(at) {}

  template <int Size>
  std::uint64_t get() {
    // In parts, because a short copy into a wide variable stalls the load that follows it.
    if constexpr (Size == 3 || (Size > 4 && Size < 8)) {
      constexpr int kLow = Size == 3 ? 2 : 4;
      const std::uint64_t low = get<kLow>();
      return low | get<Size - kLow>() << (8 * kLow);
    } else {
      std::uint64_t value = 0;
      std::memcpy(&value, at_, Size);
      at_ += Size;
      return value;
    }
  }
  Address get_address() {
    Address address{.ip = load<decltype(Address::ip)>(at_)};
    at_ += sizeof address.ip;
    address.port = static_cast<std::uint16_t>(get<2>());
    return address;
  }

 private:
  const std::byte* at_;
};

/// The number nearest to `near` whose low `Size` bytes are `low`.
template <int Size>
constexpr std::uint64_t widen(std::uint64_t low, std::uint64_t near) {
  constexpr int kUnused = 64 - 8 * Size;
  return near + static_cast<std::uint64_t>(static_cast<std::int64_t>((low - near) << kUnused) >> kUnused);
}

}  // namespace sennit::wire
