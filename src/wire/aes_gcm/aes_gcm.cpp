#include "wire/aes_gcm/aes_gcm.hpp"

namespace sennit::wire {

std::unique_ptr<AesGcm> AesGcm::make(const Key& key) {
  std::unique_ptr<AesGcm> fastest = make_ipsec_mb(key);
  return fastest ? std::move(fastest) : make_openssl(key);
}

}  // namespace sennit::wire
