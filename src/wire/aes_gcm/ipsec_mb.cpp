// AES-GCM by Intel's ipsec-mb. The library is large, so it is loaded only by a process that uses this cipher.
#include "wire/aes_gcm/aes_gcm.hpp"

#if defined(__x86_64__) && __has_include(<intel-ipsec-mb.h>)

#include <dlfcn.h>
#include <fmt/core.h>
#include <intel-ipsec-mb.h>
#include <openssl/crypto.h>

#include <cstring>

#include "base/prefetch.hpp"

namespace sennit::wire {
namespace {

std::uint8_t* raw(const std::byte* bytes) { return reinterpret_cast<std::uint8_t*>(const_cast<std::byte*>(bytes)); }

/// The functions for this processor. They keep no state but in their arguments, so all threads may share them.
struct Functions {
  aes_gcm_pre_t expand_key = nullptr;
  aes_gcm_enc_dec_t encrypt = nullptr, decrypt = nullptr;
  std::string_view obstacle{};  ///< Why there are none.
};

Functions load_functions() {
  // Without these instructions the library would emulate them, slowly.
  if (!__builtin_cpu_supports("aes") || !__builtin_cpu_supports("pclmul"))
    return {.obstacle = "this processor lacks the AES instructions"};
  void* library = dlopen(fmt::format("libIPSec_MB.so.{}", IMB_VERSION_NUM >> 16).c_str(), RTLD_NOW | RTLD_LOCAL);
  if (library == nullptr) return {.obstacle = "ipsec-mb is not installed"};
#define SENNIT_LOAD(name) reinterpret_cast<decltype(&(name))>(dlsym(library, #name))
  // Its structures change between minor versions, which share a file name.
  if (SENNIT_LOAD(imb_get_version)() >> 8 != IMB_VERSION_NUM >> 8)
    return {.obstacle = "ipsec-mb has another version than Sennit was built with"};
  const std::unique_ptr<IMB_MGR, decltype(&free_mb_mgr)> manager(SENNIT_LOAD(alloc_mb_mgr)(0),
                                                                 SENNIT_LOAD(free_mb_mgr));
  if (!manager) return {.obstacle = "ipsec-mb could not get memory"};
  SENNIT_LOAD(init_mb_mgr_auto)(manager.get(), nullptr);
#undef SENNIT_LOAD
  if (manager->imb_errno != 0) return {.obstacle = "ipsec-mb failed to start"};
  return {manager->gcm256_pre, manager->gcm256_enc, manager->gcm256_dec};
}

const Functions& loaded_functions() {
  static const Functions functions = load_functions();
  return functions;
}

class IpsecMbGcm final : public AesGcm {
 public:
  IpsecMbGcm(const Functions& functions, const Key& key) : functions_(functions) {
    functions_.expand_key(key.data(), &key_);
  }
  IpsecMbGcm(const IpsecMbGcm&) = delete;
  IpsecMbGcm& operator=(const IpsecMbGcm&) = delete;
  ~IpsecMbGcm() override { OPENSSL_cleanse(&key_, sizeof key_); }

  Tag encrypt(std::uint64_t number, Associated associated, ConstBytes plain, std::byte* to) const override {
    if (to != plain.data()) {
      std::memcpy(to, plain.data(), plain.size());  // The library does not promise to read each byte once.
      // The source of later packets arrives while this one is encrypted.
      for (std::size_t at = 0; at < plain.size(); at += kCacheLine) prefetch_next_page(&plain[at]);
    }
    return transform(functions_.encrypt, number, associated, {to, plain.size()});
  }

  bool decrypt(std::uint64_t number, Associated associated, Bytes text, const Tag& tag) const override {
    return CRYPTO_memcmp(transform(functions_.decrypt, number, associated, text).data(), tag.data(), sizeof tag) == 0;
  }

 private:
  Tag transform(aes_gcm_enc_dec_t function, std::uint64_t number, Associated associated, Bytes text) const {
    gcm_context_data context;
    Tag tag{};
    function(&key_, &context, raw(text.data()), raw(text.data()), text.size(), raw(nonce_of(number).data()),
             raw(associated.data()), associated.size(), raw(tag.data()), sizeof tag);
    return tag;
  }

  alignas(64) gcm_key_data key_{};
  const Functions& functions_;
};

}  // namespace

std::unique_ptr<AesGcm> AesGcm::make_ipsec_mb(const Key& key) {
  return ipsec_mb_obstacle().empty() ? std::make_unique<IpsecMbGcm>(loaded_functions(), key) : nullptr;
}

std::string_view AesGcm::ipsec_mb_obstacle() { return loaded_functions().obstacle; }

}  // namespace sennit::wire

#else

std::unique_ptr<sennit::wire::AesGcm> sennit::wire::AesGcm::make_ipsec_mb(const Key&) { return nullptr; }
std::string_view sennit::wire::AesGcm::ipsec_mb_obstacle() { return "Sennit was built without ipsec-mb"; }

#endif
