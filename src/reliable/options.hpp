#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>

#include "base/credentials.hpp"
#include "base/interface.hpp"
#include "base/milestones.hpp"
#include "base/obstacles.hpp"
#include "base/secret.hpp"
#include "lanes/crew.hpp"
#include "paths/directory.hpp"
#include "sennit/peer_path.hpp"
#include "sennit/settings.hpp"
#include "transport/observer.hpp"

namespace sennit::reliable {

/// When fan-in bundles begin. journal/fan-in.md has the reasons. The simulator lowers them.
struct FanInLimits {
  std::size_t least_crowd = 16;  ///< The fewest endpoints of our machine, and the fewest peers of the receiver.
  std::size_t direct = 1;        ///< How many of those may have unanswered packets there before the next one carries.
  /// No grant is asked for if all the job's machines, each sending as much as ours, would send at most this.
  std::size_t ungranted_bytes = 256 << 10;
};

struct Options {
  Settings settings;
  Secret job_key;
  /// This endpoint's incarnation: random and not 0. It must never be used twice with one address and key, since all
  /// nonces follow from the three.
  std::uint64_t incarnation = 0;
  /// A time by which no other process can have known `incarnation` yet. The age of introductions is reckoned from it.
  Time born{};
  /// Returns the incarnation that the application has given for a peer, or 0 if it has given none.
  std::function<std::uint64_t(PeerIndex)> named_incarnation = [](PeerIndex) { return std::uint64_t{0}; };
  /// Returns a time by which the application had given all that `named_incarnation` returns.
  std::function<Time()> named_by = [] { return Time{}; };
  /// Returns the milestones that this endpoint shares with its peers, or null.
  std::function<const Milestones*()> milestones = [] { return nullptr; };
  /// Returns whether an incarnation has been replaced. It is then refused, and told so.
  std::function<bool(std::uint64_t)> is_replaced = [](std::uint64_t) { return false; };
  /// Returns the seat that our hellos show.
  std::function<std::uint64_t()> seat = [] { return std::uint64_t{0}; };
  /// Returns whether the process with these credentials counts as the peer. Anybody else is ignored.
  std::function<bool(PeerIndex, const Credentials&)> admits = [](auto...) { return true; };
  /// Returns for how long the machine has been suspended since `born`. The clock has stood still meanwhile.
  std::function<Duration()> time_suspended = [] { return Duration::zero(); };
  /// Returns a time that has been reached. It is later than that of the pass if the process was paused within the pass.
  std::function<Time()> time_reached = [] { return Time{}; };
  /// Whether every peer is known to have been running, so that a vacant address means an exit and not a late start.
  bool peers_have_started = false;
  /// The number of the job's epoch, which each recovery raises. `job_key` must be the key of that epoch.
  std::uint32_t epoch = 0;
  /// The offset of the first byte of each session's streams. The simulator sets it high, so that offsets wrap early.
  std::uint64_t first_offset = 0;
  /// The most senders that may be queued here for a grant. A quarter as many sessions may be active for sending. It
  /// bounds memory whatever the number of peers.
  std::size_t most_waiters = 8192;
  /// The number of processes in the job, for pacing. Needed only if this endpoint knows fewer addresses.
  std::uint32_t job_size = 0;
  /// Imaginary peers, each on a machine of its own, that count in the pacing as real ones do. With them a small run of
  /// the simulator is a sample of a large job.
  std::uint32_t phantom_peers = 0;
  /// The memory of the `link::MachineState`, which must outlive the transport. If it is empty, the endpoint is a
  /// machine of its own.
  std::span<std::uint64_t> machine_memory{};
  /// Opens the memory in which this machine's processes share what they know of paths: `MachineNotes::kSharedWords`
  /// words, or none.
  std::function<std::span<std::uint64_t>()> open_path_notes{};
  /// Opens the memory of the `link::Inboxes` of the endpoints that share `machine_memory`, or returns none.
  std::function<std::span<std::uint64_t>()> open_inboxes{};
  lanes::Crew* crew =
      nullptr;  ///< The workers for large transfers, which must outlive the transport, if there are any.
  std::size_t least_lane_bytes = lanes::kLeastBytes;  ///< The simulator lowers it.
  std::size_t least_lane_peers = lanes::kLeastPeers;  ///< Likewise.
  FanInLimits fan_in{};
  TraceEventObserver* observer = nullptr;
  /// The job's addresses, from which relays are chosen. If null, no detours are taken.
  const paths::Directory* directory = nullptr;
  std::vector<Interface> interfaces{};  ///< As in `paths::Options`.
  std::function<void(PeerIndex, const PeerPath&)> on_reroute{};
  /// The key that signs exit notices, if it is not `job_key`. Unlike that key, it stays the same in every epoch.
  std::optional<Secret> witness_key{};
  /// Called with the peer's address whenever a session opens.
  std::function<void(const Address&)> on_meeting{};
  /// Called with what is learnt about why a peer cannot be reached.
  std::function<void(const Address&, Obstacle)> on_obstacle = [](const Address&, Obstacle) {};
  /// Called when ICMP reports a peer's port unreachable, with the incarnation that we last met there, or 0.
  std::function<void(const Address&, std::uint64_t incarnation)> on_bounce{};
  /// A packet that `is_overdue` may begin a search for another path, as a probe does.
  using SendPacket = std::function<void(std::vector<std::byte> packet, const Address& to, bool is_overdue)>;
  /// Called with each packet of `sennit top`, and for how long it has lain unread. Returns whether it was genuine.
  std::function<bool(ConstBytes packet, Duration lag, const SendPacket& send, Time now)> on_survey{};
};

}  // namespace sennit::reliable
