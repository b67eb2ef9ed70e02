// AES-256-GCM (NIST SP 800-38D) under one key, for messages the size of a packet. Any threads may use it at once.
//
// The work is done by ipsec-mb where that is installed, because it is several times as fast on a packet as OpenSSL 3.0
// (journal/encryption.md). Elsewhere OpenSSL does it. Both give the same bytes.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "base/byte_order.hpp"
#include "sennit/buffers.hpp"

namespace sennit::wire {

class AesGcm {
 public:
  using Key = std::array<std::byte, 32>;
  using Tag = std::array<std::byte, 16>;
  /// The packet's header, which is authenticated but not encrypted.
  using Associated = std::span<const std::byte, 26>;

  /// Makes the faster of the two implementations that is available.
  static std::unique_ptr<AesGcm> make(const Key& key);
  /// Makes the implementation that uses ipsec-mb. Null if that library is missing, or was when Sennit was built.
  static std::unique_ptr<AesGcm> make_ipsec_mb(const Key& key);
  /// Why `make_ipsec_mb` gives null, or nothing if it does not.
  static std::string_view ipsec_mb_obstacle();
  static std::unique_ptr<AesGcm> make_openssl(const Key& key);

  virtual ~AesGcm() = default;
  /// Encrypts `plain` to `to`, which is either the same place or does not overlap it, and returns the tag. The nonce is
  /// `number` and four zero bytes. Each byte is read once, so the tag is right even if the source is changing.
  virtual Tag encrypt(std::uint64_t number, Associated associated, ConstBytes plain, std::byte* to) const = 0;
  /// Decrypts in place. Returns false, leaving garbage, unless the tag is right.
  virtual bool decrypt(std::uint64_t number, Associated associated, Bytes text, const Tag& tag) const = 0;

 protected:
  static std::array<std::byte, 12> nonce_of(std::uint64_t number) {
    std::array<std::byte, 12> nonce{};
    store(nonce.data(), number);
    return nonce;
  }
};

}  // namespace sennit::wire
