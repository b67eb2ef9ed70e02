#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <optional>
#include <string>
#include <string_view>

#include "sennit/buffers.hpp"

namespace sennit {

using Digest = std::array<std::byte, 32>;

std::string to_hex(const Digest& digest);
std::optional<Digest> digest_from_hex(std::string_view digits);

/// A 256-bit key, such as the job's. It never crosses the wire in the clear; what is signed with it does.
class Secret {
 public:
  explicit Secret(const Digest& bytes) : bytes_(bytes) {}
  static Secret from_text(std::string_view text);
  /// Draws a secret from the operating system's generator. The protocol core must not call it, but is handed its
  /// secrets.
  static Secret generate();

  /// HMAC-SHA-256 of the parts, joined. `purpose` keeps a signature for one use from serving another.
  Digest sign(std::string_view purpose, std::initializer_list<ConstBytes> parts) const;
  /// 64 bits of the signature that `sign` gives: a number that only holders of the secret can work out.
  std::uint64_t derive(std::string_view purpose, std::initializer_list<ConstBytes> parts = {}) const;
  const Digest& bytes() const { return bytes_; }

 private:
  Digest bytes_;
};

/// 64 random bits from the operating system's generator.
std::uint64_t unguessable_number();
/// A fresh incarnation for an endpoint: 64 random bits from the operating system's generator, and never 0.
std::uint64_t draw_incarnation();

/// Whether two signatures are equal. The time that it takes does not depend on their contents.
bool same_signature(ConstBytes a, ConstBytes b);

}  // namespace sennit
