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

/// The library watches a peer only while an operation waits for it, and a program that polls has none between its
/// polls. So a peer that was polled in vain gets a *watch*, a receive that no message matches. If that fails, the
/// failure is kept for the next poll of each thread and pattern. All is forgotten once an operation with the peer
/// succeeds.
class PolledPeers {
 public:
  explicit PolledPeers(EndpointHandle& owner);

  /// Call when this thread has found no message. `failure` is what ended its receive, if it has not seen that.
  void polled_in_vain(const Pattern& pattern, bool by_peek, const Completion* failure = nullptr);
  /// The failure that this thread's poll has yet to be told of, or null.
  const Completion* failure_for(const Pattern& pattern, bool by_peek) const;
  /// Call when this thread's poll reports the peer's failure.
  void told(const Pattern& pattern);
  void forget(Peer peer);
  void forget_all();

 private:
  using Pollers = std::set<std::pair<std::thread::id, Pattern>>;

  struct Watch : PendingOperation {
    void ended(EndpointHandle& owner) override;
    void fail(const Completion& reason);

    bool posted = false;
    Pollers pollers;           ///< Those that have polled since the last failure.
    bool has_receive = false;  ///< Whether one of them did so by a receive, and not a peek.
    Completion failure;
    Pollers untold;  ///< Those that had polled before `failure`, and have not been told of it.
    /// Whether the next receive that names the peer is told too. A program may use a new tag or thread for each poll.
    bool tells_any_receive = false;
  };

  EndpointHandle& owner_;
  const Tag unmatched_tag_;
  std::map<Peer, std::shared_ptr<Watch>> watches_;
};

}  // namespace sennit::python
