// OpenSSL 3 deprecates the plain SHA-256 calls, but its replacements allocate and take locks, and a flood of forged
// hellos makes us sign once for each packet.
#define OPENSSL_SUPPRESS_DEPRECATED

#include "base/secret.hpp"

#include <fmt/core.h>
#include <openssl/crypto.h>
#include <openssl/sha.h>
#include <sys/random.h>

#include <algorithm>

#include "base/byte_order.hpp"
#include "base/file_descriptor.hpp"
#include "sennit/address.hpp"

namespace sennit {
namespace {

class Sha256 {
 public:
  Sha256() { SHA256_Init(&state_); }
  Sha256& add(ConstBytes bytes) {
    SHA256_Update(&state_, bytes.data(), bytes.size());
    return *this;
  }
  Digest finish() {
    Digest digest;
    SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &state_);
    return digest;
  }

 private:
  SHA256_CTX state_{};
};

Sha256 keyed(const Digest& key, std::byte pad) {
  std::array<std::byte, SHA256_CBLOCK> block;
  block.fill(pad);
  for (std::size_t i = 0; i < key.size(); ++i) block[i] ^= key[i];
  return Sha256().add(block);
}

}  // namespace

std::string to_hex(const Digest& digest) {
  std::string text;
  for (const std::byte byte : digest) text += fmt::format("{:02x}", static_cast<unsigned>(byte));
  return text;
}

std::optional<Digest> digest_from_hex(std::string_view digits) {
  Digest digest{};
  std::size_t size = 0;
  const int is_read = OPENSSL_hexstr2buf_ex(reinterpret_cast<unsigned char*>(digest.data()), digest.size(), &size,
                                            std::string(digits).c_str(), 0);
  return is_read == 1 && size == digest.size() ? std::optional(digest) : std::nullopt;
}

Secret Secret::from_text(std::string_view text) {
  return Secret(Sha256().add(std::as_bytes(std::span(text))).finish());
}

Secret Secret::generate() {
  Digest bytes;
  if (getentropy(bytes.data(), bytes.size()) != 0) throw_system_error("draw random bytes");
  return Secret(bytes);
}

Digest Secret::sign(std::string_view purpose, std::initializer_list<ConstBytes> parts) const {
  const std::byte separator{0};
  Sha256 inner = keyed(bytes_, std::byte{0x36});
  inner.add(std::as_bytes(std::span(purpose))).add(bytes_of(separator));
  for (const ConstBytes part : parts) inner.add(part);
  return keyed(bytes_, std::byte{0x5c}).add(inner.finish()).finish();
}

std::uint64_t Secret::derive(std::string_view purpose, std::initializer_list<ConstBytes> parts) const {
  return load<std::uint64_t>(sign(purpose, parts).data());
}

std::uint64_t unguessable_number() { return load<std::uint64_t>(Secret::generate().bytes().data()); }

std::uint64_t draw_incarnation() { return std::clamp<std::uint64_t>(unguessable_number(), 1, Identity::kFirst - 1); }

bool same_signature(ConstBytes a, ConstBytes b) {
  return a.size() == b.size() && CRYPTO_memcmp(a.data(), b.data(), a.size()) == 0;
}

}  // namespace sennit
