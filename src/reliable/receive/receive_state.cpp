#include "reliable/receive/receive_state.hpp"

#include "base/assert.hpp"
#include "sennit/datagram_provider.hpp"
#include "wire/envelope.hpp"
#include "wire/packet_key.hpp"

namespace sennit::reliable {
namespace {

using wire::AckFrame;

// Waiting any longer for an overtaken packet would cost more than repeating it.
constexpr Duration kMostReordering = std::chrono::milliseconds(20);
// A grant is repeated a few times before it is taken back: the sender may only be busy.
constexpr int kLevelOfStall = 3;
// An acknowledgement must get through where data does not. It always fits the smallest packet, and if the sender
// seems not to hear it, it gets smaller still.
constexpr std::size_t kMostSackBlocks = 59;
constexpr std::size_t kFewSackBlocks = 4;
static_assert(wire::Envelope::kBytes + wire::Header::kBytes + AckFrame::kFixedBytes + wire::InboxName::kBytes +
                  AckFrame::kPaddingSizeBytes + kMostSackBlocks * AckFrame::kBytesPerSackBlock +
                  wire::PacketKey::kTrailerBytes <
              ProviderLimits::least_packet_bytes);

}  // namespace

ReceiveState::ReceiveState(PeerIndex peer, wire::Offset start, const NetworkEstimates& network, Random& jitter)
    : reassembly(start),
      credit{.limit = start, .demand = start, .arrived = start, .ceiling = start, .peer = peer},
      network_(&network),
      jitter_(&jitter) {}

void ReceiveState::saw_timestamp(wire::Timestamp timestamp, Time arrived) {
  if (!timestamp_ || timestamp > *timestamp_) {
    timestamp_ = timestamp;
    timestamp_arrived_ = arrived;
  }
}

void ReceiveState::saw_reordered(wire::Timestamp timestamp, Time arrived) {
  SENNIT_ASSERT(timestamp_ && timestamp <= *timestamp_);
  const Duration lateness = arrived - timestamp_arrived_ + age_behind_newest(timestamp);
  reordering_ =
      std::clamp(std::max(reordering_ - reordering_ / kGapsRemembered, lateness), wire::kTick, kMostReordering);
}

bool ReceiveState::is_newest_ack(wire::Timestamp timestamp) {
  if (timestamp < ack_timestamp_) return false;
  ack_timestamp_ = timestamp;
  return true;
}

void ReceiveState::take(const AckFrame& ack) {
  spread = ack.spread;
  peer_inbox = ack.inbox;
  credit.demand = ack.sent + ack.backlog;
  credit.limit = std::max(credit.limit, std::min(ack.sent, reassembly.in_order() + kMaxWindow));
}

std::uint64_t ReceiveState::widen_gap(wire::Offset highest, wire::Offset end) {
  const wire::Offset known = std::max(highest, gaps_end_);
  gaps_end_ = std::max(known, end);
  return gaps_end_ - known;
}

void ReceiveState::invite(std::uint64_t bytes, GrantScheduler& grants) {
  const wire::Offset end = reassembly.highest() + bytes + kLeastUsefulGrant;
  if (end <= std::max(credit.limit, credit.demand)) return;
  credit.demand = end;
  settle(false, grants);
}

std::uint64_t ReceiveState::turn_away() {
  // Having sent something unasked makes a sender active, but gives it no claim to a place.
  const bool being_served = credit.active && (credit.place != 0 || credit.expected() != 0);
  if (being_served || !credit.wants_more()) return 0;
  const wire::Offset demand = std::exchange(credit.demand, credit.limit);
  return demand - std::min(demand, reassembly.highest());
}

void ReceiveState::settle(bool progressed, GrantScheduler& grants) {
  credit.arrived = reassembly.total();
  credit.ceiling = reassembly.in_order() + kMaxWindow;
  credit.demand = std::max(credit.demand, reassembly.highest());
  credit.limit = std::max(credit.limit, reassembly.highest());
  SENNIT_ASSERT(credit.arrived <= reassembly.highest());
  if (progressed || credit.expected() == 0) {
    credit.stalled = false;
    grant_timer_.answered();
  }
  if (progressed || credit.active || has_backlog()) grants.update(credit);
}

void ReceiveState::time_gap(Time now) {
  const wire::Offset next = reassembly.in_order();
  if (next >= known_sent()) {
    stuck_since_ = kNever;
  } else if (stuck_since_ == kNever || next != stuck_at_) {
    stuck_at_ = next;
    stuck_since_ = now;
  }
}

std::span<const wire::Range> ReceiveState::blocks_to_report(bool brief) const {
  return reassembly.ranges().first(
      std::min(reassembly.ranges().size(), brief || credit.stalled ? kFewSackBlocks : kMostSackBlocks));
}

std::size_t ReceiveState::ack_bytes(bool brief) const {
  return AckFrame{.inbox = own_inbox, .sack_blocks = blocks_to_report(brief)}.size_bytes();
}

void ReceiveState::describe(AckFrame& ack, const GrantScheduler& grants, bool brief, Time now) {
  ack.cumulative_ack = reassembly.in_order();
  ack.sack_blocks = blocks_to_report(brief);
  ack.more_sack_blocks = ack.sack_blocks.size() < reassembly.ranges().size();
  ack.limit = grants.announce(credit);
  ack.echo = timestamp_;
  ack.ack_delay = timestamp_ ? std::max(now - timestamp_arrived_, Duration::zero()) : Duration::zero();
  ack.reordering = reordering_;
  ack.inbox = own_inbox;
  acks.sent();
}

bool ReceiveState::predicts(const wire::Header& header) const {
  return caught_up() && header.offset == reassembly.in_order() && header.timestamp > *timestamp_;
}

void ReceiveState::take_predicted(const wire::SessionPacket& turn, Time arrived) {
  *timestamp_ = ack_timestamp_ = turn.header.timestamp;
  timestamp_arrived_ = arrived;
  spread = false;
  peer_inbox = turn.ack.inbox;
  reassembly.pass(turn.data.size());
  credit.arrived = credit.demand = reassembly.in_order();
  credit.ceiling = credit.arrived + kMaxWindow;
  credit.limit = std::max(credit.limit, credit.arrived);
}

void ReceiveState::expect(bool afresh, Duration pto, Time now) {
  if (credit.expected() == 0) {
    grant_timer_.stop();
  } else if (afresh || !grant_timer_.running()) {
    // The sender's own probe is the quicker remedy for all but a lost grant, so this waits for two. In an incast the
    // session has been quiet while the queue built up, so the other sessions' round trips count too.
    pto = std::max(pto, network_->typical_rtt().pto());
    grant_timer_.start(now,
                       2 * pto + (network_->lossy() ? Duration::zero() : NetworkEstimates::kDelayedAckWait) +
                           network_->ack_allowance(),
                       network_->ack_allowance(), *jitter_);
  }
}

ReceiveState::Grant ReceiveState::run_timers(Time now, GrantScheduler& grants) {
  acks.run_timer(now);
  if (!grant_timer_.expire(now)) return Grant::in_time;
  return grant_timer_.level() >= kLevelOfStall && take_grant_back(grants) ? Grant::taken_back : Grant::overdue;
}

bool ReceiveState::take_grant_back(GrantScheduler& grants) {
  if (credit.stalled) return false;
  credit.stalled = true;
  grants.update(credit);
  return true;
}

bool ReceiveState::idle() const {
  return acks.urgency() == AckUrgency::none && reassembly.ranges().empty() && position.between_records() &&
         !has_backlog() && !awaits_end_of_bundle;
}

}  // namespace sennit::reliable
