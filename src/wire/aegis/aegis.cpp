#include "wire/aegis/aegis.hpp"

#ifdef __x86_64__
#include <cpuid.h>
#else
#include <sys/auxv.h>
#endif

namespace sennit::wire {

std::span<const Aegis> Aegis::available() {
  // It has no destructor, since an endpoint that is left open goes on running while the process exits.
  static constinit std::array<Aegis, 3> found{};
  static const std::size_t count = [] {
    std::size_t next = 0;
#ifdef __x86_64__
    __builtin_cpu_init();
    if (!__builtin_cpu_supports("aes")) return next;
    unsigned eax = 0, ebx = 0, ecx = 0, edx = 0;  // Older compilers cannot ask for VAES by name.
    if (__get_cpuid_count(7, 0, &eax, &ebx, &ecx, &edx) != 0 && (ecx & bit_VAES) != 0 &&
        __builtin_cpu_supports("avx2")) {
      if (__builtin_cpu_supports("avx512f") && __builtin_cpu_supports("avx512vl")) found[next++] = with_avx512();
      found[next++] = with_avx2();
    }
    found[next++] = with_aes_ni();
#elif defined(__aarch64__)
    if ((getauxval(AT_HWCAP) & HWCAP_AES) != 0) found[next++] = with_arm64();
#endif
    return next;
  }();
  return {found.data(), count};
}

}  // namespace sennit::wire
