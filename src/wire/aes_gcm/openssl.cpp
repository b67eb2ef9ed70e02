#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <cstring>

#include "sennit/status.hpp"
#include "wire/aes_gcm/aes_gcm.hpp"

namespace sennit::wire {
namespace {

unsigned char* as_chars(const std::byte* bytes) {
  return reinterpret_cast<unsigned char*>(const_cast<std::byte*>(bytes));
}

void require(bool worked) {
  if (!worked) throw Error(Errc::system, "OpenSSL cannot do AES-256-GCM; check its configuration");
}

class OpenSslGcm final : public AesGcm {
 public:
  OpenSslGcm() {
    // An endpoint that is left open goes on running while the process exits, so OpenSSL must not clean up then.
    require(OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1);
    context_.reset(EVP_CIPHER_CTX_new());
    require(context_ && EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, nullptr, nullptr, 1) == 1);
  }

  void set_key(const Key& key) override {
    require(EVP_CipherInit_ex(context_.get(), nullptr, nullptr, as_chars(key.data()), nullptr, -1) == 1);
  }

  Tag encrypt(std::uint64_t number, Associated associated, ConstBytes plain, std::byte* to) override {
    if (to != plain.data()) std::memcpy(to, plain.data(), plain.size());
    transform(true, number, associated, {to, plain.size()});
    Tag tag;
    require(finish() && EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_GET_TAG, sizeof tag, tag.data()) == 1);
    return tag;
  }

  bool decrypt(std::uint64_t number, Associated associated, Bytes text, const Tag& tag) override {
    transform(false, number, associated, text);
    return EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_GCM_SET_TAG, sizeof tag, as_chars(tag.data())) == 1 && finish();
  }

 private:
  void transform(bool encrypting, std::uint64_t number, Associated associated, Bytes text) {
    const std::array nonce = nonce_of(number);
    EVP_CIPHER_CTX* context = context_.get();
    int written = 0;
    require(EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, as_chars(nonce.data()), encrypting ? 1 : 0) == 1 &&
            EVP_CipherUpdate(context, nullptr, &written, as_chars(associated.data()), Associated::extent) == 1 &&
            EVP_CipherUpdate(context, as_chars(text.data()), &written, as_chars(text.data()),
                             static_cast<int>(text.size())) == 1);
  }

  bool finish() {
    int written = 0;
    return EVP_CipherFinal_ex(context_.get(), nullptr, &written) == 1;
  }

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_{nullptr, EVP_CIPHER_CTX_free};
};

}  // namespace

std::unique_ptr<AesGcm> AesGcm::make_openssl() { return std::make_unique<OpenSslGcm>(); }

}  // namespace sennit::wire
