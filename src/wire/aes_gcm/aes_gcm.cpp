#include "wire/aes_gcm/aes_gcm.hpp"

namespace sennit::wire {

std::unique_ptr<AesGcm> AesGcm::make() {
  std::unique_ptr<AesGcm> fastest = make_ipsec_mb();
  return fastest ? std::move(fastest) : make_openssl();
}

}  // namespace sennit::wire
