// Tells the keys that the provider has drawn from those that clients choose.
//
// After a peer's restart that nothing has reported, the library refuses the next access, since the new incarnation may
// have chosen an old key again. A drawn key is never an old one, so the refusal would be needless. Drawn keys have a
// fixed top byte. Only a client whose own keys are drawn trusts it: any other may have chosen such a key.
#pragma once

#include <unistd.h>

#include "bindings/libfabric/endpoint.hpp"

namespace sennit::plugin {

inline constexpr std::uint64_t kMarkOfDrawnKey = 0xd5;
inline constexpr int kRandomBitsOfKey = 56;

inline RegionKey draw_key() {
  std::uint64_t random = 0;
  require(getentropy(&random, sizeof random) == 0, FI_EIO, "the kernel has no random numbers for a region's key");
  return RegionKey{kMarkOfDrawnKey << kRandomBitsOfKey | random >> (64 - kRandomBitsOfKey)};
}

/// Calls `post`, which posts a read, write or atomic with this key, and returns what a posting call must.
inline ssize_t post_access(const Endpoint& endpoint, std::uint64_t key, const auto& post) {
  const Status status = post();
  const bool is_needless =
      status == Errc::peer_restarted && endpoint.draws_keys() && key >> kRandomBitsOfKey == kMarkOfDrawnKey;
  return posted(is_needless ? post() : status);
}

}  // namespace sennit::plugin
