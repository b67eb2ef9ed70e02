#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <cstring>
#include <mutex>
#include <new>
#include <vector>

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
  explicit OpenSslGcm(const Key& key) {
    // An endpoint that is left open goes on running while the process exits, so OpenSSL must not clean up then.
    require(OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1);
    context_.reset(EVP_CIPHER_CTX_new());
    require(context_ &&
            EVP_CipherInit_ex(context_.get(), EVP_aes_256_gcm(), nullptr, as_chars(key.data()), nullptr, 1) == 1);
  }

  Tag encrypt(std::uint64_t number, Associated associated, ConstBytes plain, std::byte* to) const override {
    const Borrowed context(*this);
    if (to != plain.data()) std::memcpy(to, plain.data(), plain.size());
    transform(context.get(), true, number, associated, {to, plain.size()});
    Tag tag;
    require(finish(context.get()) &&
            EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_GET_TAG, sizeof tag, tag.data()) == 1);
    return tag;
  }

  bool decrypt(std::uint64_t number, Associated associated, Bytes text, const Tag& tag) const override {
    const Borrowed context(*this);
    transform(context.get(), false, number, associated, text);
    return EVP_CIPHER_CTX_ctrl(context.get(), EVP_CTRL_GCM_SET_TAG, sizeof tag, as_chars(tag.data())) == 1 &&
           finish(context.get());
  }

 private:
  using Context = std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)>;

  /// OpenSSL keeps the state of a message beside the key, so each thread at work needs a copy of its own.
  class Borrowed {
   public:
    explicit Borrowed(const OpenSslGcm& owner) : owner_(owner) {
      const std::lock_guard lock(owner_.mutex_);
      if (owner_.spare_.empty()) {
        context_.reset(EVP_CIPHER_CTX_new());
        // A copy can lack only memory. A lane takes that for a lost packet, and could not survive any other error.
        if (!context_ || EVP_CIPHER_CTX_copy(context_.get(), owner_.context_.get()) != 1) throw std::bad_alloc();
        owner_.spare_.reserve(++owner_.copies_);
      } else {
        context_ = std::move(owner_.spare_.back());
        owner_.spare_.pop_back();
      }
    }
    Borrowed(const Borrowed&) = delete;
    Borrowed& operator=(const Borrowed&) = delete;
    ~Borrowed() {
      const std::lock_guard lock(owner_.mutex_);
      owner_.spare_.push_back(std::move(context_));
    }
    EVP_CIPHER_CTX* get() const { return context_.get(); }

   private:
    const OpenSslGcm& owner_;
    Context context_{nullptr, EVP_CIPHER_CTX_free};
  };

  static void transform(EVP_CIPHER_CTX* context, bool encrypting, std::uint64_t number, Associated associated,
                        Bytes text) {
    const std::array nonce = nonce_of(number);
    int written = 0;
    require(EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, as_chars(nonce.data()), encrypting ? 1 : 0) == 1 &&
            EVP_CipherUpdate(context, nullptr, &written, as_chars(associated.data()), Associated::extent) == 1 &&
            EVP_CipherUpdate(context, as_chars(text.data()), &written, as_chars(text.data()),
                             static_cast<int>(text.size())) == 1);
  }

  static bool finish(EVP_CIPHER_CTX* context) {
    int written = 0;
    return EVP_CipherFinal_ex(context, nullptr, &written) == 1;
  }

  Context context_{nullptr, EVP_CIPHER_CTX_free};  ///< Only ever copied.
  mutable std::mutex mutex_;
  mutable std::vector<Context> spare_;  ///< The copies that are not in use. It has room for all.
  mutable std::size_t copies_ = 0;
};

}  // namespace

std::unique_ptr<AesGcm> AesGcm::make_openssl(const Key& key) { return std::make_unique<OpenSslGcm>(key); }

}  // namespace sennit::wire
