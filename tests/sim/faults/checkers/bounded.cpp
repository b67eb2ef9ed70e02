// P4. No operation stays pending for 10 s while its peer is dead, paused or cut off. An owner that was itself paused
// gets a quarter of a second on waking, or up to 2 s if it has yet to run for 7.5 s in all, or 6 s after a long pause.
// Within the same time, whatever a dead peer had left here is gone, so that no later receive meets it, unless it was
// adopted when that peer closed.
#include <algorithm>

#include "sim/faults/checkers/checker.hpp"
#include "sim/faults/hub_plan.hpp"

namespace sennit::sim {
namespace {

constexpr Duration kBound = std::chrono::seconds(10);
constexpr Duration kListening = std::chrono::seconds(2), kListeningAfterLongPause = std::chrono::seconds(6);
constexpr Duration kLastLook = std::chrono::milliseconds(250), kLeastRunning = std::chrono::milliseconds(7500);
// A process knows the length of its pause only to within the gap between two of its keepalives, which is
// longer at a hub.
constexpr Duration kLongPause = kBound - std::chrono::milliseconds(750);
constexpr Duration kLongPauseWithHubs = kBound - std::chrono::milliseconds(1750);
constexpr Duration kMoment = std::chrono::milliseconds(10);

class Bounded final : public Checker {
 public:
  using Checker::Checker;

  void completed(const Report& report) override {
    if (report.op == nullptr || report.op->multi) return;
    const Op& op = *report.op;
    if (op.seeks() && report.peer != kAnyNode) check_reclaimed(report);
    if (op.peer != kAnyNode) return check(op, report.now);
    // A wildcard receive depends on a peer from the match on.
    if (report.peer == kAnyNode) return;
    for (const Fault& fault : ledger_.plan.faults) {
      if (fault.kind == Fault::Kind::crash && fault.node == report.peer && !may_be_of_later_incarnation(report, fault))
        check_span(op, last_arrival(fault.begin), fault.end, report.now);
    }
  }

  void healed(Time now) override {
    for (const Op& op : ledger_.ops) {
      if (!op.done() && op.peer != kAnyNode) check(op, std::min(now, op.owner->died));
    }
  }

 private:
  /// When the last message of a process that died at `died` may be accepted, and so begin to wait or be waited for. No
  /// receiver can tell that a packet which is younger than the peer timeout is from the dead.
  Time last_arrival(Time died) const { return ledger_.plan.climate.replay > 0 ? died + Settings{}.peer_timeout : died; }

  /// A receive or peek that met a message of a dead incarnation shows that the message was still kept when it was
  /// posted.
  void check_reclaimed(const Report& report) const {
    const Op& op = *report.op;
    const Incarnation* sender = report.origin != nullptr ? report.origin->owner : nullptr;
    if (sender == nullptr && op.peer == kAnyNode) {
      for (const Incarnation& incarnation : ledger_.incarnations)
        sender = incarnation.node == report.peer ? &incarnation : sender;
    }
    if (sender == nullptr || sender->died == kNever ||
        op.posted - counts_from(op, last_arrival(sender->died)) <= kBound)
      return;
    if (report.origin != nullptr ? report.origin->may_be_adopted() : ledger_.may_meet_gap(op, report.peer)) return;
    throw Violation(kBounded, "{} met a message of {}, dead for {:.3f} s", op.name(), sender->name(),
                    to_seconds(op.posted - sender->died));
  }

  /// When the 10 s began in which the operation's owner must notice something that happened at `begin`.
  Time counts_from(const Op& op, Time begin) const {
    const Duration long_pause = has_hubs(ledger_.plan.seed) ? kLongPauseWithHubs : kLongPause;
    const Time from = begin;
    Time stopped{}, woke{};  // Pauses that overlap are one.
    Duration ran{}, least = kLastLook;
    for (const Fault& fault : ledger_.plan.faults) {
      if (fault.kind != Fault::Kind::pause || fault.node != op.owner->node || fault.begin > begin + kBound) continue;
      if (fault.begin > woke) stopped = fault.begin;
      ran += std::max(fault.begin - std::max(woke, from), Duration::zero());
      woke = std::max(woke, fault.end);
      const bool is_long = woke - stopped >= long_pause;
      if (is_long && woke > from) least = kListening;
      const Duration listening =
          is_long ? kListeningAfterLongPause : std::clamp(kLeastRunning - ran, least, kListening);
      begin = std::max(begin, woke + listening - kBound);
    }
    return begin;
  }

  /// A receive that failed does not say which incarnation it had matched. But a later one needs a fault of its own to
  /// fail.
  bool may_be_of_later_incarnation(const Report& report, const Fault& crash) const {
    if (report.now <= crash.end) return false;
    if (report.origin != nullptr) return report.origin->owner->born >= crash.end;
    return report.at.closing || std::ranges::any_of(ledger_.plan.faults, [&](const Fault& fault) {
             return fault.touches(report.at.node, report.peer) && fault.end > crash.end && fault.begin <= report.now;
           });
  }

  void check(const Op& op, Time pending_until) const {
    if (op.meant_for != nullptr) check_span(op, op.meant_for->died, kNever, pending_until);
    for (const Fault& fault : ledger_.plan.faults) {
      if (op.peer == op.owner->node || !fault.touches(op.owner->node, op.peer)) continue;
      // The peer may be within reach by a detour, and the operation waiting for its match.
      if (fault.is_on_path() && ledger_.plan.detours) continue;
      if (fault.kind == Fault::Kind::black_hole) {
        check_black_hole(op, fault, pending_until);
      } else if (fault.is_on_path() || (fault.node == op.peer && fault.kind != Fault::Kind::close)) {
        check_span(op, fault.begin, fault.end, pending_until);
      }
    }
  }

  /// Only a write is sure to need large packets, and only if it was posted into the hole.
  void check_black_hole(const Op& op, const Fault& hole, Time pending_until) const {
    if (op.kind != Operation::write || hole.node != op.owner->node || op.posted < hole.begin ||
        op.buffer.size() <= 4 * kBlackHoleBytes || op.access->refused) {
      return;
    }
    const Time begin = passed_fences(op);
    if (begin != kNever && !never_showed(op, begin)) check_span(op, begin, hole.end, pending_until);
  }

  /// Whether the pair was silent anyway, but for a moment, for the 10 s from `begin`. The run then looks like one
  /// without the hole, in which a short pause must fail nothing and the last silence has a bound of its own.
  bool never_showed(const Op& op, Time begin) const {
    Duration in_touch{};
    Time silent_until = begin;
    for (const Fault& fault : ledger_.plan.faults) {
      const bool silences = fault.kind != Fault::Kind::black_hole && fault.touches(op.owner->node, op.peer);
      if (!silences || fault.begin >= begin + kBound) continue;
      in_touch += std::max(fault.begin - silent_until, Duration::zero());
      silent_until = std::max(silent_until, fault.end);
    }
    return in_touch < kMoment && silent_until > begin + kBound;
  }

  /// When the operation was free to start.
  Time passed_fences(const Op& op) const {
    Time time = op.posted;
    bool fenced = op.fenced;
    for (std::uint64_t id = op.id; id-- > 0;) {
      const Op& earlier = ledger_.ops[id];
      if (!same_stream(earlier, op) || !(earlier.is_message() || earlier.access != nullptr)) continue;
      if (fenced) time = std::max(time, earlier.ended);
      fenced = fenced || earlier.fenced;
    }
    return time;
  }

  void check_span(const Op& op, Time begin, Time end, Time pending_until) const {
    begin = std::max(begin, op.posted);
    end = std::min(end, pending_until);
    if (begin >= end) return;
    begin = counts_from(op, begin);
    if (end - begin <= kBound) return;
    throw Violation(kBounded, "{} stayed pending for {:.3f} s without its peer", op.name(), to_seconds(end - begin));
  }
};

}  // namespace

std::unique_ptr<Checker> check_bounded(Ledger& ledger) { return std::make_unique<Bounded>(ledger); }

}  // namespace sennit::sim
