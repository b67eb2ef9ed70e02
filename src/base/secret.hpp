#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <initializer_list>
#include <string_view>

#include "sennit/buffers.hpp"

namespace sennit {

using Digest = std::array<std::byte, 32>;

/// A 256-bit key, such as the job's. It never crosses the wire; what is signed with it does.
class Secret {
 public:
  explicit Secret(const Digest& bytes) : bytes_(bytes) {}
  static Secret from_text(std::string_view text);
  /// From the operating system's generator. Not for the protocol core, which is handed its secrets.
  static Secret generate();

  /// HMAC-SHA-256 of the parts, joined. `purpose` keeps a signature for one use from serving another.
  Digest sign(std::string_view purpose, std::initializer_list<ConstBytes> parts) const;
  /// 64 bits of that signature: a number that only holders of the secret can work out.
  std::uint64_t derive(std::string_view purpose, std::initializer_list<ConstBytes> parts = {}) const;
  const Digest& bytes() const { return bytes_; }

 private:
  Digest bytes_;
};

/// From the operating system's generator, as `Secret::generate`.
std::uint64_t unguessable_number();
/// The same, but never 0.
std::uint64_t draw_incarnation();

/// Compares in time that does not depend on the contents.
bool same_signature(ConstBytes a, ConstBytes b);

}  // namespace sennit
