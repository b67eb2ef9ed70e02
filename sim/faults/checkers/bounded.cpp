// P4. No operation stays pending for 10 s while its peer is dead, paused or cut off. Its owner's own pauses restart
// the count, since a stopped process can report nothing.
#include <algorithm>

#include "faults/checkers/checker.hpp"

namespace sennit::sim {
namespace {

constexpr Duration kBound = std::chrono::seconds(10);

class Bounded final : public Checker {
 public:
  using Checker::Checker;

  void completed(const Report& report) override {
    if (report.op == nullptr || report.op->multi) return;
    const Op& op = *report.op;
    if (op.peer != kAnyNode) return check(op, report.now);
    // A wildcard receive depends on a peer from the match on, which a late packet can bring about.
    if (report.peer == kAnyNode || ledger_.plan.climate.replay > 0) return;
    for (const Fault& fault : ledger_.plan.faults) {
      if (fault.kind == Fault::Kind::crash && fault.node == report.peer && report.now <= fault.end)
        check_span(op, fault.begin, fault.end, report.now);
    }
  }

  void healed(Time now) override {
    for (const Op& op : ledger_.ops) {
      if (!op.done() && op.peer != kAnyNode) check(op, std::min(now, op.owner->died));
    }
  }

 private:
  void check(const Op& op, Time pending_until) const {
    if (op.meant_for != nullptr) check_span(op, op.meant_for->died, kNever, pending_until);
    for (const Fault& fault : ledger_.plan.faults) {
      if (op.peer == op.owner->node || !fault.touches(op.owner->node, op.peer)) continue;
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
    if (begin == kNever) return;
    // A hole shows only while probes are answered. A silence that begins later and lasts has a bound of its own.
    const auto hides = [&](const Fault& fault) {
      return fault.kind != Fault::Kind::black_hole && fault.touches(op.owner->node, op.peer) && fault.begin > begin &&
             fault.begin < begin + kBound && fault.end > begin + kBound;
    };
    if (std::ranges::none_of(ledger_.plan.faults, hides)) check_span(op, begin, hole.end, pending_until);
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
    for (const Fault& fault : ledger_.plan.faults) {
      if (fault.kind == Fault::Kind::pause && fault.node == op.owner->node && fault.begin <= begin + kBound) {
        begin = std::max(begin, fault.end);
      }
    }
    if (end - begin <= kBound) return;
    throw Violation(kBounded, "{} stayed pending for {:.3f} s without its peer", op.name(),
                    std::chrono::duration<double>(end - begin).count());
  }
};

}  // namespace

std::unique_ptr<Checker> check_bounded(Ledger& ledger) { return std::make_unique<Bounded>(ledger); }

}  // namespace sennit::sim
