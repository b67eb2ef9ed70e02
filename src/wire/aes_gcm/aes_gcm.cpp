#include "wire/aes_gcm/aes_gcm.hpp"

namespace sennit::wire {

std::vector<AesGcm::Implementation> AesGcm::available() {
  std::vector<Implementation> all;
#ifdef __x86_64__
  if (__builtin_cpu_supports("vaes") && __builtin_cpu_supports("vpclmulqdq")) {
    if (__builtin_cpu_supports("avx512bw") && __builtin_cpu_supports("avx512vl")) all.push_back(Implementation::avx512);
    if (__builtin_cpu_supports("avx2")) all.push_back(Implementation::avx2);
  }
#endif
  all.push_back(Implementation::openssl);
  return all;
}

std::unique_ptr<AesGcm> AesGcm::make([[maybe_unused]] Implementation implementation) {
#ifdef __x86_64__
  if (implementation == Implementation::avx512) return make_avx512();
  if (implementation == Implementation::avx2) return make_avx2();
#endif
  return make_openssl();
}

}  // namespace sennit::wire
