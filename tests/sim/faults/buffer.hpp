#pragma once

#include <cstdint>
#include <vector>

#include "base/random.hpp"
#include "sennit/buffers.hpp"

namespace sennit::sim {

/// The bytes that belong to a number, such as a message's. At most 1 MiB.
ConstBytes pattern(std::uint64_t number, std::size_t size);
bool same_bytes(ConstBytes a, ConstBytes b);

/// An application's buffer, between guard bytes. It starts out poisoned, and is poisoned again when the library is
/// supposed to be done with it: so a late read sends rubbish, and a late write shows.
class Buffer {
 public:
  Buffer() = default;
  /// In one piece, or, if `split` is not 0, in two that lie the wrong way round, with an empty one between them.
  explicit Buffer(std::size_t size, std::size_t split = 0);

  std::size_t size() const { return memory_.empty() ? 0 : memory_.size() - 2 * kGuardBytes; }
  /// In memory's order, which is the pieces' only if there is one.
  Bytes bytes() { return Bytes(memory_).subspan(kGuardBytes, size()); }
  ConstBytes bytes() const { return ConstBytes(memory_).subspan(kGuardBytes, size()); }
  std::vector<Bytes> scatter();
  std::vector<ConstBytes> gather();

  void fill(ConstBytes contents);
  bool starts_with(ConstBytes contents) const;
  void poison();
  /// Guards included.
  bool is_poisoned() const;

 private:
  static constexpr std::size_t kGuardBytes = 16;

  std::vector<std::byte> memory_;
  std::size_t split_ = 0;  ///< The size of the first piece, which lies at the end.
};

}  // namespace sennit::sim
