#ifdef __x86_64__
#define SENNIT_AEGIS_TARGET [[gnu::target("aes")]]
#include "wire/aegis/x86_lanes.hpp"

namespace sennit::wire {
namespace {

struct AesNi;

}  // namespace

Aegis Aegis::with_aes_ni() { return aegis::Runs<aegis::Xmm<AesNi>>::functions("AES-NI"); }

}  // namespace sennit::wire
#endif
