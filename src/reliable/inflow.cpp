#include "reliable/inflow.hpp"

#include "sennit/datagram_provider.hpp"
#include "wire/cipher.hpp"

namespace sennit::reliable {
namespace {

using wire::Control;

// Waiting any longer for an overtaken packet would cost more than repeating it.
constexpr Duration kMostReordering = std::chrono::milliseconds(20);
// A grant is repeated a few times before it is taken back: the sender may only be busy.
constexpr int kLevelOfStall = 3;
// An acknowledgement must get through where data does not. It always fits the smallest packet, and if the sender
// seems not to hear it, it gets smaller still.
constexpr std::size_t kMostRanges = 72;
constexpr std::size_t kFewRanges = 4;
static_assert(wire::Header::kBytes + Control::kFixedBytes + kMostRanges * Control::kBytesPerRange +
                  wire::Cipher::kTrailerBytes <
              ProviderLimits::least_packet_bytes);

}  // namespace

Inflow::Inflow(PeerIndex peer, wire::Offset start)
    : reassembly(start), credit{.limit = start, .demand = start, .arrived = start, .ceiling = start, .peer = peer} {}

wire::Stamp Inflow::saw_stamp(wire::Stamp short_stamp, Time arrived) {
  // The first is put far from 0, so that an older one can be widened too.
  constexpr wire::Stamp kOrigin = wire::Stamp{1} << 62;
  const wire::Stamp stamp = wire::widen_peer_stamp(short_stamp, stamp_.value_or(kOrigin));
  if (!stamp_ || stamp > *stamp_) {
    stamp_ = stamp;
    stamp_arrived_ = arrived;
  }
  return stamp;
}

void Inflow::saw_overtaken(wire::Stamp stamp, Time arrived) {
  const Duration lateness = arrived - stamp_arrived_ + head_start(stamp);
  reordering_ = std::clamp(std::max(reordering_ - reordering_ / 32, lateness), wire::kTick, kMostReordering);
}

bool Inflow::is_newest_control(wire::Stamp stamp) {
  if (stamp < control_stamp_) return false;
  control_stamp_ = stamp;
  return true;
}

void Inflow::take(const Control& control) {
  credit.demand = control.sent + control.backlog;
  credit.limit = std::max(credit.limit, std::min(control.sent, reassembly.in_order() + kMaxWindow));
}

std::uint64_t Inflow::widen_gap(wire::Offset highest, wire::Offset end) {
  const wire::Offset known = std::max(highest, gaps_end_);
  gaps_end_ = std::max(known, end);
  return gaps_end_ - known;
}

void Inflow::invite(std::uint64_t bytes, Grants& grants) {
  const wire::Offset end = reassembly.highest() + bytes + kCrumbBytes;
  if (end <= std::max(credit.limit, credit.demand)) return;
  credit.demand = end;
  settle(false, grants);
}

bool Inflow::turn_away() {
  // Having sent something unasked makes a sender active, but gives it no claim to a place.
  const bool being_served = credit.active && (credit.place != 0 || credit.expected() != 0);
  if (being_served || !credit.wants_more()) return false;
  credit.demand = credit.limit;
  return true;
}

void Inflow::settle(bool progressed, Grants& grants) {
  credit.arrived = reassembly.total();
  credit.ceiling = reassembly.in_order() + kMaxWindow;
  credit.demand = std::max(credit.demand, reassembly.highest());
  credit.limit = std::max(credit.limit, reassembly.highest());
  if (progressed || credit.expected() == 0) {
    credit.stalled = false;
    nudge_.answered();
  }
  if (progressed || credit.active || credit.demand > credit.arrived) grants.update(credit);
}

void Inflow::time_gap(Time now) {
  const wire::Offset next = reassembly.in_order();
  if (next >= std::max(gaps_end_, reassembly.highest())) {
    stuck_since_ = kNever;
  } else if (stuck_since_ == kNever || next != stuck_at_) {
    stuck_at_ = next;
    stuck_since_ = now;
  }
}

void Inflow::owe(Urgency urgency, Time now) {
  if (urgency_ == Urgency::none && urgency == Urgency::lazy) ack_due_ = now + wire::kLazyAckDelay;
  urgency_ = std::max(urgency_, urgency);
}

std::span<const wire::Range> Inflow::ranges_to_report() const {
  return reassembly.ranges().first(std::min(reassembly.ranges().size(), credit.stalled ? kFewRanges : kMostRanges));
}

std::size_t Inflow::control_bytes() const { return Control{.ranges = ranges_to_report()}.size_bytes(); }

void Inflow::describe(Control& control, const Grants& grants, Time now) {
  control.received = reassembly.in_order();
  control.ranges = ranges_to_report();
  control.more_ranges = control.ranges.size() < reassembly.ranges().size();
  control.limit = grants.announce(credit);
  control.echo = stamp_;
  control.held = stamp_ ? std::max(now - stamp_arrived_, Duration::zero()) : Duration::zero();
  control.reordering = reordering_;
  urgency_ = Urgency::none;
  ack_due_ = kNever;
}

void Inflow::expect(bool afresh, Duration overdue, Time now, Weather& weather) {
  if (credit.expected() == 0 || weather.fixed_policy) {
    nudge_.stop();
  } else if (afresh || !nudge_.running()) {
    // The sender's own probe is the quicker remedy for all but a lost grant, so this waits for two.
    nudge_.start(now,
                 2 * (overdue + weather.lag.allowance()) + (weather.lossy() ? Duration::zero() : Weather::kLazyWait),
                 weather);
  }
}

bool Inflow::run_timers(Time now, Grants& grants, Weather& weather) {
  if (now >= ack_due_) {
    ack_due_ = kNever;
    urgency_ = Urgency::now;
  }
  // The unluckiest of a thousand senders ends an incast, so in a storm only one wait in four is made longer.
  const bool steady = weather.stormy && credit.stalled && weather.random.chance(0.75);
  if (!nudge_.expire(now, steady ? Backoff::Pace::steady : Backoff::Pace::gentle)) return false;
  ++weather.statistics.grants_repeated;
  if (nudge_.level() >= kLevelOfStall && !credit.stalled) {
    credit.stalled = true;
    grants.update(credit);
    ++weather.statistics.grants_taken_back;
  }
  return true;
}

bool Inflow::idle() const {
  return urgency_ == Urgency::none && reassembly.ranges().empty() && position.between_records() &&
         credit.demand <= credit.arrived;
}

}  // namespace sennit::reliable
