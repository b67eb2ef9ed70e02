#include "job/checkpoint/digest.hpp"

#include <openssl/evp.h>

#include <array>

namespace sennit::checkpoint {
namespace {

constexpr std::array<unsigned char, 16> kKeyAndNonce{'S', 'e', 'n', 'n', 'i', 't', ' ', 'a', 'l', 'i', 'k', 'e'};

}  // namespace

Digest::Digest()
    : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free),
      is_sound_(context_ && EVP_EncryptInit_ex(context_.get(), EVP_aes_128_gcm(), nullptr, kKeyAndNonce.data(),
                                               kKeyAndNonce.data()) == 1) {}

void Digest::add(ConstBytes bytes) {
  int written = 0;
  is_sound_ = is_sound_ &&
              EVP_EncryptUpdate(context_.get(), nullptr, &written, reinterpret_cast<const unsigned char*>(bytes.data()),
                                static_cast<int>(bytes.size())) == 1;
}

std::optional<std::uint64_t> Digest::finish() {
  int written = 0;
  std::array<unsigned char, 16> unused{};
  std::uint64_t tag = 0;
  is_sound_ = is_sound_ && EVP_EncryptFinal_ex(context_.get(), unused.data(), &written) == 1 &&
              EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, sizeof tag, &tag) == 1;
  return is_sound_ ? std::optional(tag) : std::nullopt;
}

}  // namespace sennit::checkpoint
