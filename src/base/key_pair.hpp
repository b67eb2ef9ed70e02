#pragma once

#include <optional>

#include "base/secret.hpp"

namespace sennit {

/// A fresh pair of X25519 keys (RFC 7748).
class KeyPair {
 public:
  /// Throws `Error` if OpenSSL does not offer X25519.
  KeyPair();

  const Digest& public_key() const { return public_key_; }
  /// The secret that only this pair's holder and that of the other can work out. Nothing if that is no valid key.
  std::optional<Secret> shared_with(const Digest& other_public_key) const;

 private:
  Secret private_key_ = Secret::generate();
  Digest public_key_{};
};

}  // namespace sennit
