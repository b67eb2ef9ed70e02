#include "base/key_pair.hpp"

#include <openssl/evp.h>

#include <memory>

#include "sennit/status.hpp"

namespace sennit {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;

Key make_key(decltype(&EVP_PKEY_new_raw_public_key) make, const Digest& bytes) {
  return {make(EVP_PKEY_X25519, nullptr, reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size()),
          EVP_PKEY_free};
}

}  // namespace

KeyPair::KeyPair() {
  const Key own = make_key(EVP_PKEY_new_raw_private_key, private_key_.bytes());
  std::size_t size = public_key_.size();
  if (!own || EVP_PKEY_get_raw_public_key(own.get(), reinterpret_cast<unsigned char*>(public_key_.data()), &size) != 1)
    throw Error(Errc::unsupported, "this OpenSSL does not offer X25519, so no key can be handed out: set SENNIT_KEY");
}

std::optional<Secret> KeyPair::shared_with(const Digest& other_public_key) const {
  const Key own = make_key(EVP_PKEY_new_raw_private_key, private_key_.bytes());
  const Key other = make_key(EVP_PKEY_new_raw_public_key, other_public_key);
  if (!own || !other) return std::nullopt;
  const std::unique_ptr<EVP_PKEY_CTX, decltype(&EVP_PKEY_CTX_free)> context(EVP_PKEY_CTX_new(own.get(), nullptr),
                                                                            EVP_PKEY_CTX_free);
  Digest shared{};
  std::size_t size = shared.size();
  if (!context || EVP_PKEY_derive_init(context.get()) != 1 ||
      EVP_PKEY_derive_set_peer(context.get(), other.get()) != 1 ||
      EVP_PKEY_derive(context.get(), reinterpret_cast<unsigned char*>(shared.data()), &size) != 1)
    return std::nullopt;
  return Secret(shared);
}

}  // namespace sennit
