#pragma once

#include <map>
#include <set>
#include <thread>

#include "requests.hpp"

namespace sennit::python {

/// What a receive or peek asks for.
struct Pattern {
  Peer source = kAnyPeer;
  Tag tag = 0;
  Tag ignore = 0;

  auto operator<=>(const Pattern&) const = default;
  bool names_peer() const { return source != kAnyPeer && source != kUnlistedPeer; }
  /// Whether some message could match both.
  bool overlaps(const Pattern& other) const {
    return ((tag ^ other.tag) & ~(ignore | other.ignore)) == 0 &&
           (source == other.source || !names_peer() || !other.names_peer());
  }
};

/// One of the program's loops that poll.
struct Poller {
  std::thread::id thread;
  Pattern pattern;
  std::uint64_t task = 0;  ///< Stands for the task of asyncio that made the request, if one did.

  auto operator<=>(const Poller&) const = default;
};

/// The library watches a peer only while an operation waits for it, and a program that polls has none between its
/// polls. So a peer that was polled in vain gets an `Endpoint::watch`. If that fails, the
/// failure is kept for the next poll of each poller. All is forgotten once an operation with the peer succeeds.
///
/// A loop may make each poll in a new task, as `wait_for` does with a coroutine. So a task that has not polled yet is
/// told too, in place of one with its thread and pattern that has not come back: the first always, and the others for
/// as long as it would take to find the peer silent again.
class PolledPeers {
 public:
  explicit PolledPeers(EndpointHandle& owner) : owner_(owner) {}

  /// Call when a poll has found no message. `failure` is what ended its receive, if it has not seen that.
  void polled_in_vain(const Poller& poller, bool by_peek, const Completion* failure = nullptr);
  /// The failure that the poller has yet to be told of, or null.
  const Completion* failure_for(const Poller& poller, bool by_peek) const;
  /// Call when a poll reports the peer's failure.
  void told(const Poller& poller);
  /// Call when a receive fails with the peer. The result expires once that is out of date, which is at `forget`.
  std::weak_ptr<void> note_failure(Peer peer);
  /// Call when an operation with the peer has succeeded, or the program knows of its restart.
  void forget(Peer peer);
  void forget_all();

 private:
  using Pollers = std::set<Poller>;

  struct Watch : PendingOperation {
    void ended(EndpointHandle& owner) override;
    void fail(const Completion& reason);

    bool posted = false;
    Pollers pollers;           ///< Those that have polled since the last failure.
    bool has_receive = false;  ///< Whether one of them did so by a receive, and not a peek.
    Completion failure;
    Time failed_at;
    Pollers untold;  ///< Those that had polled before `failure`, and have not been told of it.
    Pollers told;
    /// Whether the next receive that names the peer is told too. A program may use a new tag or thread for each poll.
    bool tells_any_receive = false;
  };

  void end_watch(Peer peer);

  EndpointHandle& owner_;
  std::map<Peer, std::shared_ptr<Watch>> watches_;
  std::map<Peer, std::shared_ptr<void>> failing_;  ///< The peers with which nothing has succeeded since a failure.
};

}  // namespace sennit::python
