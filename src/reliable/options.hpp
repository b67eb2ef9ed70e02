#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "base/secret.hpp"
#include "paths/directory.hpp"
#include "reliable/loss/fixed_policy.hpp"
#include "sennit/peer_path.hpp"
#include "sennit/settings.hpp"
#include "transport/observer.hpp"
#include "transport/shared_liveness.hpp"

namespace sennit::reliable {

struct Options {
  Settings settings;
  Secret job_key;
  /// Random and not 0. It must never be used twice with one address and key, since all nonces follow from the three.
  std::uint64_t incarnation = 0;
  /// The incarnation that the application has named for a peer, or 0.
  std::function<std::uint64_t(PeerIndex)> named_incarnation = [](PeerIndex) { return std::uint64_t{0}; };
  bool peers_have_started = false;  ///< As in `EndpointOptions`.
  std::uint32_t epoch = 0;          ///< As in `EndpointOptions`. `job_key` is this epoch's.
  /// Where each session's stream starts counting. The simulator starts near the end, to see the wrap.
  std::uint64_t first_offset = 0;
  /// Bounds the working state, whatever the number of peers: so many senders may wait here for a grant, and a quarter
  /// as many active sessions are lent to start sending. The others wait their turn without one.
  std::size_t most_waiters = 8192;
  /// For the rate contract, if the job has more processes than this endpoint knows the addresses of.
  std::uint32_t job_size = 0;
  /// Counted as if they had sessions here. With it, the simulator puts a hub in a run of a few processes.
  std::uint32_t phantom_peers = 0;
  /// Opens what the processes of this machine share about their peers. It is called at most once, and may return null.
  std::function<SharedLiveness*()> open_shared_liveness{};
  /// The same for what they share about paths: `MachineNotes::kSharedWords` words, or none.
  std::function<std::span<std::uint64_t>()> open_path_notes{};
  std::optional<FixedPolicy> fixed_policy{};
  TraceEventObserver* observer = nullptr;
  /// Where relays come from. Without it there are no detours.
  const paths::Directory* directory = nullptr;
  std::function<void(PeerIndex, const PeerPath&)> on_reroute{};
  /// What exit notices are signed with, if not `job_key`. A witness knows nothing of epochs.
  std::optional<Secret> witness_key{};
  /// A session with this peer has opened.
  std::function<void(const Address&)> on_meeting{};
  /// A packet for this peer has bounced. The incarnation is the last that we have met there, or 0.
  std::function<void(const Address&, std::uint64_t incarnation)> on_bounce{};
};

}  // namespace sennit::reliable
