#ifdef __x86_64__
#define SENNIT_AEGIS_TARGET [[gnu::target("aes,avx2,vaes")]]
#include "wire/aegis/x86_lanes.hpp"

namespace sennit::wire {
namespace {

struct Avx2;

}  // namespace

Aegis Aegis::with_avx2() { return aegis::Runs<aegis::Ymm<Avx2>, aegis::Xmm<Avx2>>::functions("VAES with AVX2"); }

}  // namespace sennit::wire
#endif
