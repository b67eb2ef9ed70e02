#ifdef __aarch64__
#define SENNIT_AEGIS_TARGET [[gnu::target("+crypto")]]
#include <arm_neon.h>

#include "wire/aegis/algorithm.hpp"

namespace sennit::wire {
namespace {

using aegis::Block;

struct Neon : aegis::OneLane<Neon> {
  /// AESE adds its key before the round's other steps, so it is given zeros, and the key is added afterwards.
  SENNIT_AEGIS_TARGET static Block round(Block in, Block key) {
    return reinterpret_cast<Block>(vaesmcq_u8(vaeseq_u8(reinterpret_cast<uint8x16_t>(in), vdupq_n_u8(0)))) ^ key;
  }
};

}  // namespace

Aegis Aegis::with_arm64() { return aegis::Runs<Neon>::functions("Arm's AES instructions"); }

}  // namespace sennit::wire
#endif
