// AES-256-GCM (NIST SP 800-38D) under one key, for messages the size of a packet.
//
// On processors with vector AES instructions the work is done by kernel.hpp, which is several times as fast on a
// packet as OpenSSL 3.0 (journal/encryption.md). Elsewhere OpenSSL does it. All give the same bytes.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "sennit/buffers.hpp"

namespace sennit::wire {

class AesGcm {
 public:
  using Key = std::array<std::byte, 32>;
  using Tag = std::array<std::byte, 16>;
  /// Authenticated, but not encrypted.
  using Associated = std::span<const std::byte, 24>;

  enum class Implementation : std::uint8_t { avx512, avx2, openssl };
  /// Those that this processor can run, fastest first.
  static std::vector<Implementation> available();
  /// `set_key` must be called before it is used.
  static std::unique_ptr<AesGcm> make(Implementation implementation);

  virtual ~AesGcm() = default;
  virtual void set_key(const Key& key) = 0;
  /// The nonce is `number` and four zero bytes. `to` is `plain.data()`, or does not overlap it. Each byte is read once,
  /// so the tag is right even if the source is changing.
  virtual Tag encrypt(std::uint64_t number, Associated associated, ConstBytes plain, std::byte* to) = 0;
  /// Decrypts in place. Returns false, leaving garbage, unless the tag is right.
  virtual bool decrypt(std::uint64_t number, Associated associated, Bytes text, const Tag& tag) = 0;

 private:
  static std::unique_ptr<AesGcm> make_avx512();
  static std::unique_ptr<AesGcm> make_avx2();
  static std::unique_ptr<AesGcm> make_openssl();
};

}  // namespace sennit::wire
