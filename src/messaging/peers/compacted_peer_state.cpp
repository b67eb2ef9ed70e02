#include "messaging/peers/compacted_peer_state.hpp"

#include <algorithm>
#include <array>
#include <bit>

namespace sennit::messaging {
namespace {

using Words = std::array<std::uint64_t, sizeof(PeerState) / sizeof(std::uint64_t)>;
static_assert(std::tuple_size_v<Words> <= 64);
static_assert(std::has_unique_object_representations_v<PeerState>, "padding would be read");

}  // namespace

CompactedPeerState::CompactedPeerState(const PeerState& peer_state) {
  PeerState nameless = peer_state;
  nameless.peer = {};
  nameless.id = 0;
  nameless.lent = false;
  const auto all = std::bit_cast<Words>(nameless);
  words_ = std::make_unique<std::uint64_t[]>(1 + all.size() - std::ranges::count(all, 0));
  for (std::size_t at = 0, kept = 0; at < all.size(); ++at) {
    if (all[at] == 0) continue;
    words_[0] |= std::uint64_t{1} << at;
    words_[++kept] = all[at];
  }
}

PeerState CompactedPeerState::expand() const {
  Words all{};
  for (std::uint64_t mask = words_[0], kept = 0; mask != 0; mask &= mask - 1) {
    all[std::countr_zero(mask)] = words_[++kept];
  }
  return std::bit_cast<PeerState>(all);
}

}  // namespace sennit::messaging
