// A library could keep every promise by failing everything. So each failure needs a cause: the end of the peer's
// incarnation, or 5 s of pause or cut, that the pair has not got over since. Loss and other network faults are no
// excuse. One of the two must have been awake for those 5 s. Pauses in turn, or together, add up only where the bound
// on errors demands it: beyond 9 s, if the one that judges has then listened for its time, and never with a pause of
// its own that is itself beyond the bound.
#include <algorithm>

#include "sim/faults/checkers/checker.hpp"
#include "sim/faults/hub_plan.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHarmless = 5s;
// The last proof may be older when an outage begins if the peer is a hub, or keepalives are lost.
constexpr Duration kHarmlessInTurn = 9s, kHarmlessInTurnAfterOldProof = 8s;
// A process listens for 1.5 s after it wakes. The rest of that is for an exchange, which takes longer under loss.
constexpr Duration kListeningAfterPause = 1350ms, kListeningAfterOldProof = 1s;
// A process cannot tell so short a pause from a late timer, so it does not begin to listen anew.
constexpr Duration kUnnoticedPause = 350ms;
constexpr Duration kErrorBound = 10s;
// Under heavy loss a pair needs this long to be sure of each other again. Faults closer together count as one.
constexpr Duration kRecovery = 2s;

class Failures final : public Checker {
 public:
  using Checker::Checker;

  void completed(const Report& report) override {
    const Errc code = report.completion.status.code();
    if (report.op != nullptr && code == Errc::peer_closed) check_closed_in_order(*report.op, report.now);
    if (report.op == nullptr || is_asked_for(*report.op, code) || has_cause(report.at, report.peer, report.now)) return;
    if (report.op->seeks() && ledger_.may_meet_gap(*report.op, report.peer)) return;
    throw Violation(kNoNeedlessFailure, "{} failed with {}", report.op->name(), name(code));
  }

  void peer_changed(const Incarnation& at, Node peer, const PeerEvent& event, Time now) override {
    if (event.kind == PeerEvent::Kind::restarted || at.closing || has_cause(at, peer, now)) return;
    throw Violation(kNoNeedlessFailure, "{} lost n{} with {}", at.name(), peer, name(event.reason));
  }

 private:
  static bool is_asked_for(const Op& op, Errc code) {
    switch (code) {
      case Errc::ok:
      case Errc::truncated:
      case Errc::no_message:
        return true;
      case Errc::canceled:
        return op.canceled || op.owner->closing;
      case Errc::bad_key:
      case Errc::out_of_bounds:
      case Errc::access_denied:
        return op.access != nullptr && (op.access->refused || op.access->closed || op.access->target->died != kNever);
      default:
        // The end of a session was judged when it happened; these only report it late.
        return op.peer != kAnyNode && (op.claim != nullptr ? *op.claim : op).session != op.owner->of[op.peer].session;
    }
  }

  /// A peer that closes lingers until we have its delivery ACKs.
  void check_closed_in_order(const Op& op, Time now) const {
    const auto disturbs = [&](const Fault& fault) {
      return fault.kind != Fault::Kind::close && fault.touches(op.owner->node, op.peer) && fault.begin <= now &&
             fault.end >= op.posted;
    };
    if (!op.is_message() || !op.delivered || std::ranges::any_of(ledger_.plan.faults, disturbs)) return;
    throw Violation(kNoNeedlessFailure, "{} was delivered, but its receiver closed without saying so", op.name());
  }

  bool has_cause(const Incarnation& at, Node peer, Time now) const {
    if (peer == kAnyNode) return false;
    const Time proved = std::max(at.of[peer].proved, at.born);
    const bool peer_ended = std::ranges::any_of(ledger_.incarnations, [&](const Incarnation& incarnation) {
      return incarnation.node == peer &&
             (incarnation.died != kNever ? incarnation.died >= proved : incarnation.closing);
    });
    return peer_ended || had_long_outage(at.node, peer, proved, now) || had_long_outage(peer, at.node, proved, now);
  }

  Duration awake_between(Node node, Time begin, Time end) const {
    Duration awake = end - begin;
    for (const Fault& fault : ledger_.plan.faults) {
      if (fault.kind != Fault::Kind::pause || fault.node != node) continue;
      awake -= std::max(std::min(fault.end, end) - std::max(fault.begin, begin), Duration::zero());
      begin = std::max(begin, fault.end);
    }
    return awake;
  }

  /// Whether an outage had become too long by the clock at a moment when `node` had listened since it last woke.
  bool outlasts_own_pauses(Node node, Time begin, Time end) const {
    const Duration harmless = proofs_may_be_old() ? kHarmlessInTurnAfterOldProof : kHarmlessInTurn;
    const Duration listening = proofs_may_be_old() ? kListeningAfterOldProof : kListeningAfterPause;
    Time stopped{}, woke{}, listens_from{};  // Pauses that overlap are one.
    const auto is_too_long_at = [&](Time time) {
      return time - begin > harmless && awake_between(node, listens_from, time) > listening;
    };
    for (const Fault& fault : ledger_.plan.faults) {
      if (fault.kind != Fault::Kind::pause || fault.node != node || fault.begin >= end) continue;
      if (fault.begin > woke) {
        if (is_too_long_at(fault.begin)) return true;
        stopped = fault.begin;
      }
      woke = std::max(woke, fault.end);
      if (woke - stopped >= kUnnoticedPause) listens_from = woke;
      if (woke - stopped >= kErrorBound) begin = std::max(begin, woke);
    }
    return is_too_long_at(end);
  }

  bool proofs_may_be_old() const {
    const Plan& plan = ledger_.plan;
    return has_hubs(plan.seed) || plan.detours ||
           std::max({plan.climate.loss, plan.climate.bad_link_loss, plan.climate.burst, plan.climate.corruption}) > 0;
  }

  /// As `node` saw it.
  bool had_long_outage(Node node, Node peer, Time proved, Time now) const {
    Time begin{}, end{};
    for (const Fault& fault : ledger_.plan.faults) {
      if (!fault.touches(node, peer) || fault.has_detour || fault.begin > now) continue;
      if (fault.begin - kRecovery >= end) begin = fault.begin;
      end = std::max(end, fault.end);
      const Time until = std::min(end, now);
      const bool is_long = awake_between(node, begin, until) >= kHarmless || outlasts_own_pauses(node, begin, until);
      if (is_long && proved - kRecovery < end) return true;
    }
    return false;
  }
};

}  // namespace

std::unique_ptr<Checker> check_failures(Ledger& ledger) { return std::make_unique<Failures>(ledger); }

}  // namespace sennit::sim
