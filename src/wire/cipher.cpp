#include "wire/cipher.hpp"

#include <openssl/crypto.h>
#include <openssl/evp.h>

#include <algorithm>

#include "sennit/status.hpp"
#include "wire/session_packet.hpp"

namespace sennit::wire {
namespace {

constexpr int kTagBytes = 16;
constexpr std::size_t kCounterBytes = Cipher::kTrailerBytes - kTagBytes;

unsigned char* raw(Bytes bytes) { return reinterpret_cast<unsigned char*>(bytes.data()); }

void require(bool worked) {
  if (!worked) throw Error(Errc::system, "OpenSSL cannot do AES-256-GCM; check its configuration");
}

}  // namespace

Cipher::Cipher(const Secret& job_key)
    : job_key_(job_key), encryptor_(make_engine(true)), decryptor_(make_engine(false)) {}

Cipher::Engine Cipher::make_engine(bool encrypting) {
  // An endpoint that is left open goes on running while the process exits, so OpenSSL must not clean up then.
  require(OPENSSL_init_crypto(OPENSSL_INIT_NO_ATEXIT, nullptr) == 1);
  Engine engine{{EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free}, {}};
  require(engine.context &&
          EVP_CipherInit_ex(engine.context.get(), EVP_aes_256_gcm(), nullptr, nullptr, nullptr, encrypting) == 1);
  return engine;
}

void Cipher::transform(Engine& engine, const KeyName& name, Bytes packet) {
  EVP_CIPHER_CTX* context = engine.context.get();
  if (engine.loaded != name) {
    Digest key = job_key_.sign("sennit packet key 1", {bytes_of(name)});
    require(EVP_CipherInit_ex(context, nullptr, nullptr, raw(key), nullptr, -1) == 1);
    engine.loaded = name;
  }
  std::array<std::byte, 12> nonce{};
  std::memcpy(nonce.data(), packet.last(kTrailerBytes).data(), kCounterBytes);
  const Bytes body = packet.subspan(Header::kBytes, packet.size() - Header::kBytes - kTrailerBytes);
  int written = 0;
  require(EVP_CipherInit_ex(context, nullptr, nullptr, nullptr, raw(nonce), -1) == 1 &&
          EVP_CipherUpdate(context, nullptr, &written, raw(packet), Header::kBytes) == 1 &&
          EVP_CipherUpdate(context, raw(body), &written, raw(body), static_cast<int>(body.size())) == 1);
}

void Cipher::encrypt(const KeyName& name, std::uint64_t number, Bytes packet) {
  first_unused_number_ = std::max(first_unused_number_, number + 1);
  store(packet.data(), std::uint32_t{0});  // The tag does the checksum's work.
  store(packet.last(kTrailerBytes).data(), number);
  transform(encryptor_, name, packet);
  int written = 0;
  require(EVP_CipherFinal_ex(encryptor_.context.get(), nullptr, &written) == 1 &&
          EVP_CIPHER_CTX_ctrl(encryptor_.context.get(), EVP_CTRL_GCM_GET_TAG, kTagBytes, raw(packet.last(kTagBytes))) ==
              1);
}

std::optional<std::uint64_t> Cipher::decrypt(const KeyName& name, Bytes packet) {
  if (packet.size() < Header::kBytes + kTrailerBytes) return std::nullopt;
  transform(decryptor_, name, packet);
  EVP_CIPHER_CTX* context = decryptor_.context.get();
  int written = 0;
  const bool authentic =
      EVP_CIPHER_CTX_ctrl(context, EVP_CTRL_GCM_SET_TAG, kTagBytes, raw(packet.last(kTagBytes))) == 1 &&
      EVP_CipherFinal_ex(context, nullptr, &written) == 1;
  return authentic ? std::optional(load<std::uint64_t>(packet.last(kTrailerBytes).data())) : std::nullopt;
}

}  // namespace sennit::wire
