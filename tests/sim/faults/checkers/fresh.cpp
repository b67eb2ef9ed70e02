// P5. What was meant for one incarnation never reaches the next; and once a process has given a dead incarnation up, or
// has heard from or been told of a later one, nothing more of the old one is delivered or applied. Nor is any message
// of a session that it has failed, though that incarnation goes on. An inject that was adopted when its sender closed
// is exempt until the application itself tells of a later incarnation.
// Whatever a process knows, nothing new reaches it from an incarnation that has been dead for 10 s.
#include <algorithm>
#include <map>
#include <set>

#include "sim/faults/checkers/checker.hpp"

namespace sennit::sim {
namespace {

constexpr Duration kFreshBound = std::chrono::seconds(10);

class Fresh final : public Checker {
 public:
  using Checker::Checker;

  void completed(const Report& report) override {
    retire_accesses_of_the_dead(report.now);
    if (report.origin == nullptr) return;
    const Op& origin = *report.origin;
    // A message that came in time may wait for its receive. This one had no need to.
    if (const Time died = origin.owner->died;
        report.op != nullptr && report.op->posted < died && report.now - kFreshBound > died) {
      throw Violation(kFresh, "{} reached {} {:.3f} s after its sender had died", origin.name(), report.at.name(),
                      to_seconds(report.now - died));
    }
    if (origin.meant_for != nullptr && origin.meant_for != &report.at) {
      throw Violation(kFresh, "{} was meant for {}, but reached {}", origin.name(), origin.meant_for->name(),
                      report.at.name());
    }
    if (origin.may_be_adopted() && origin.owner->born >= told_[{report.at.number, origin.owner->node}]) return;
    if (fenced_.contains({report.at.number, origin.owner->number})) {
      throw Violation(kFresh, "{} reached {}, which had seen that incarnation end", origin.name(), report.at.name());
    }
    fence_incarnations(report.at, origin.owner->node, origin.owner->born);
    Sessions& sessions = sessions_[{report.at.number, origin.owner->number}];
    if (origin.session < sessions.failed) {
      throw Violation(kFresh, "{} reached {}, which had seen that session end", origin.name(), report.at.name());
    }
    sessions.heard = std::max(sessions.heard, origin.session + 1);
  }

  void peer_changed(const Incarnation& at, Node peer, const PeerEvent& event, Time now) override {
    retire_accesses_of_the_dead(now);
    if (event.kind == PeerEvent::Kind::failed) fence_sessions(at, peer);
    if (event.reason == Errc::peer_unreachable || event.reason == Errc::peer_exited) fence_incarnations(at, peer, now);
    const Incarnation* known = at.of[peer].known;
    // A reset is the start of a new session with the same incarnation, whose packets may be here already.
    if (event.kind == PeerEvent::Kind::failed && event.reason != Errc::session_reset && known != nullptr &&
        known->died <= now) {
      fence_incarnations(at, peer, known->died);
    }
  }

  void told(const Incarnation& at, const Incarnation& of) override {
    fence_incarnations(at, of.node, of.born);
    Time& latest = told_[{at.number, of.node}];
    latest = std::max(latest, of.born);
  }

 private:
  /// How many of a sender's sessions, by its own count, an incarnation has heard from and has failed.
  struct Sessions {
    std::uint32_t heard = 0, failed = 0;
  };

  void fence_sessions(const Incarnation& at, Node peer) {
    for (auto& [incarnations, sessions] : sessions_) {
      if (incarnations.first == at.number && ledger_.incarnations[incarnations.second].node == peer)
        sessions.failed = sessions.heard;
    }
  }

  void retire_accesses_of_the_dead(Time now) {
    for (const Incarnation& incarnation : ledger_.incarnations) {
      if (now - kFreshBound <= incarnation.died || !long_dead_.insert(incarnation.number).second) continue;
      for (Access& access : ledger_.accesses) {
        if (!access.ops.empty() && access.ops.front()->owner == &incarnation) access.retire(kFresh);
      }
    }
  }

  /// `at` is through with the incarnations of `peer` that had ended by then.
  void fence_incarnations(const Incarnation& at, Node peer, Time then) {
    for (const Incarnation& incarnation : ledger_.incarnations) {
      if (incarnation.node != peer || incarnation.died > then ||
          !fenced_.insert({at.number, incarnation.number}).second)
        continue;
      for (Access& access : ledger_.accesses) {
        if (access.target == &at && !access.ops.empty() && access.ops.front()->owner == &incarnation)
          access.retire(kFresh);
      }
    }
  }

  std::set<std::pair<std::uint32_t, std::uint32_t>>
      fenced_;                         ///< The numbers of an incarnation and of one that it has fenced.
  std::set<std::uint32_t> long_dead_;  ///< The numbers of the incarnations that have been dead for `kFreshBound`.
  std::map<std::pair<std::uint32_t, std::uint32_t>, Sessions> sessions_;  ///< By receiving and sending incarnation.
  /// By incarnation and node: the birth of the latest incarnation there that it has been told of.
  std::map<std::pair<std::uint32_t, Node>, Time> told_;
};

}  // namespace

std::unique_ptr<Checker> check_fresh(Ledger& ledger) { return std::make_unique<Fresh>(ledger); }

}  // namespace sennit::sim
