#include "reliable/congestion/receiver_credit.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"

namespace sennit::reliable {
namespace {

// SRPT with ageing: a waiter's place is `granted_ + min(ungranted backlog, kLargestSizeRanked) * kSizeWeight`, and the
// lowest is served first. So a sender that joins after another 16 MiB have been granted cannot overtake it.
constexpr std::uint64_t kLargestSizeRanked = 1 << 20;
constexpr std::uint64_t kSizeWeight = 16;
constexpr std::uint64_t kLargestQuantum = 256 << 10;
constexpr std::uint64_t kLargestBundle = 64 << 10;  // About one burst.
// A sender that is retransmitting holds its share and sends little. Among many small shares that evens out.
constexpr std::uint64_t kSharesInIncast = 8;
constexpr std::uint64_t kLeastPacketsInShare = 8;
// Room for one record with any header, and a few bytes of payload.
constexpr std::uint64_t kHeaderGrant = kLeastUsefulGrant + 1;
// A sender that claims much and sends a trickle never counts as stalled. It may keep the others waiting this long.
constexpr Duration kLongestStandstill = std::chrono::seconds(1);
// A standstill of so many round trips is not the doing of any queue.
constexpr int kRoundTripsInStandstill = 200;

}  // namespace

std::uint64_t Credit::expected() const {
  const wire::Offset end = wants_more() ? limit : demand;
  const std::uint64_t bytes = end > arrived ? end - arrived : 0;
  return wants_more() && bytes < kLeastUsefulGrant ? 0 : bytes;
}

std::uint64_t GrantScheduler::contested_share() const {
  const std::uint64_t half = cwnd_.window() / 2;
  if (!incast()) return half;
  return std::min(half, std::max<std::uint64_t>(cwnd_.window() / kSharesInIncast, kLeastPacketsInShare * packet_));
}

std::uint64_t GrantScheduler::quantum() const {
  // Half a share keeps a sender busy while its next grant travels. But each grant costs a packet, so a small share is
  // granted whole.
  const std::uint64_t share = contested_share();
  const std::uint64_t least = std::clamp<std::uint64_t>(share / packet_, 1, kLeastPacketsInShare) * packet_;
  return std::min(std::max(share / 2, least), kLargestQuantum);
}

std::uint64_t GrantScheduler::worth_granting(const Credit& credit) const {
  if (credit.stalled || !credit.wants_more() || credit.ceiling <= credit.limit) return 0;
  if ((credit.last_grant == Credit::Grant::header || credit.is_bundle) && credit.expected() != 0) return 0;
  // A little more, so that a backlog that was counted a little short still fits.
  const std::uint64_t wanted = credit.demand - credit.limit + 2 * kLeastUsefulGrant;
  // One busy sender must not hold the whole window while others could use it.
  const std::uint64_t share = std::min<std::uint64_t>(
      queue_.size() > (credit.place != 0 ? 1 : 0) ? contested_share() : cwnd_.window(), credit.own_window);
  const std::uint64_t room =
      std::min(share - std::min<std::uint64_t>(share, credit.counted), credit.ceiling - credit.limit);
  return room >= std::min({wanted, quantum(), std::uint64_t{credit.own_window / 2}}) ? std::min(wanted, room) : 0;
}

bool GrantScheduler::uncount(const Credit& credit) {
  if (credit.write_offs != write_offs_) return credit.counted == 0;
  SENNIT_ASSERT(credit.counted <= in_flight_);
  in_flight_ -= credit.counted;
  return true;
}

void GrantScheduler::update(Credit& credit) {
  if (!credit.active) ++senders_;
  credit.active = true;
  if (queue_.empty()) nearest_ = Distance::world;
  if (incast()) nearest_ = std::min(nearest_, credit.distance);
  if (credit.stalled) cwnd_.on_stall(credit.counted);
  const bool counts = uncount(credit);
  credit.counted = credit.stalled ? 0 : credit.expected();
  // A header takes a packet's room in the provider's queue.
  if (credit.counted != 0 && credit.last_grant == Credit::Grant::header)
    credit.counted = std::max<std::uint64_t>(credit.counted, packet_);
  if (credit.arrived >= credit.demand) credit.last_grant = Credit::Grant::none;
  // A window below the size of a bundle must not leave the link idle. So one may arrive, while the grant for the next
  // is on its way, and that for a third waits behind it in the host's queue.
  if (credit.is_bundle) credit.counted = std::min<std::uint64_t>(credit.counted, cwnd_.window() / 4);
  const bool resumes = std::exchange(credit.was_stalled, credit.stalled) && !credit.stalled;
  if (resumes && credit.counted > cwnd_.window()) {
    // A sender that trickles stalls again and again. Each time lets one grant through, which postpones the write-off.
    credit.write_offs = write_offs_ - 1;
  } else if (counts) {
    credit.write_offs = write_offs_;
    in_flight_ += credit.counted;
  }

  if (credit.wants_more() && paced_until_ == kNever) cwnd_.on_limited();
  if (credit.place != 0 || worth_granting(credit) == 0) return;
  credit.place = granted_ + std::min(credit.demand - credit.limit, kLargestSizeRanked) * kSizeWeight;
  queue_.push_back({credit.place, &credit});
  std::ranges::push_heap(queue_, std::ranges::greater{}, &Waiter::place);
}

void GrantScheduler::leave_queue() {
  SENNIT_ASSERT(!queue_.empty());
  const Waiter first = queue_.front();
  if (first.credit->place == first.place) first.credit->place = 0;
  std::ranges::pop_heap(queue_, std::ranges::greater{}, &Waiter::place);
  queue_.pop_back();
}

void GrantScheduler::set_overloaded(bool overloaded, Duration round_trip) {
  overloaded_ = overloaded && round_trip * kRoundTripsInStandstill > kLongestStandstill;
}

std::uint64_t GrantScheduler::free_window(Time now) {
  if (now - kLongestStandstill * (overloaded_ ? 8 : 1) >= blocked_since_) {
    in_flight_ = 0;
    ++write_offs_;
  }
  return cwnd_.window() - std::min(cwnd_.window(), in_flight_);
}

std::uint64_t GrantScheduler::size_grant(const Credit& credit, std::uint64_t worth, std::uint64_t most, Time now) {
  const bool paced = pacer_ != nullptr && credit.distance != Distance::local;
  const std::uint64_t allowed =
      paced ? pacer_->draw(std::min(nearest_, credit.distance), most, credit.limit + most >= credit.demand, now) : most;
  if (paced && allowed == 0) {
    paced_until_ = pacer_->due();
    return 0;
  }
  // The slack beyond the demand is not in flight, and without it the last few bytes would need a grant of their own.
  std::uint64_t bytes = worth;
  if (credit.is_bundle) {
    bytes =
        std::min({credit.demand + 2 * kLeastUsefulGrant, credit.ceiling, credit.limit + kLargestBundle}) - credit.limit;
  } else if (credit.limit + allowed < credit.demand) {
    bytes = allowed > packet_ ? allowed - allowed % packet_ : allowed;
    // The sender's ACK frame would otherwise trail each of the pacer's small grants as a packet of its own.
    if (allowed < most) bytes -= wire::AckFrame::kFixedBytes;
  }
  if (paced) pacer_->spend(bytes);
  return bytes;
}

Credit* GrantScheduler::grant_next(Time now) {
  paced_until_ = kNever;
  for (; !queue_.empty(); leave_queue()) {
    Credit& credit = *queue_.front().credit;
    std::uint64_t worth = credit.place == queue_.front().place ? worth_granting(credit) : 0;
    if (worth == 0) continue;
    const bool header_first = credit.last_grant == Credit::Grant::none && !credit.is_bundle && worth > packet_ &&
                              room_at_client(credit) < in_flight_ + worth;
    if (header_first) worth = packet_;
    const std::uint64_t free = free_window(now);
    if (free < std::min(worth, quantum())) {
      blocked_since_ = std::min(blocked_since_, now);
      return nullptr;
    }
    blocked_since_ = kNever;

    std::uint64_t bytes = size_grant(credit, worth, std::min(worth, free), now);
    if (bytes == 0) return nullptr;
    if (header_first) {
      bytes = kHeaderGrant;
      credit.found_no_room();
    } else if (credit.last_grant != Credit::Grant::payload && credit.probation != 0) {
      --credit.probation;
    }
    credit.last_grant = header_first ? Credit::Grant::header : Credit::Grant::payload;
    if (credit.write_offs != write_offs_) credit.counted = 0;  // With a new grant it counts again.
    SENNIT_ASSERT(bytes != 0 && credit.active && !credit.stalled && credit.limit + bytes <= credit.ceiling);
    credit.limit += bytes;
    granted_ += bytes;
    leave_queue();
    update(credit);
    return &credit;
  }
  blocked_since_ = kNever;
  return nullptr;
}

wire::Offset GrantScheduler::announce(Credit& credit) const {
  if (credit.active && !credit.wants_more()) {
    SENNIT_ASSERT(senders_ != 0);
    const std::uint64_t window =
        std::min<std::uint64_t>({cwnd_.unattended(), credit.own_window, room_at_client(credit)});
    const std::uint64_t share = credit.probation != 0 ? 0 : window / senders_ / (queue_.empty() ? 1 : 2);
    const wire::Offset granted = std::min(credit.limit, credit.demand + 2 * kLeastUsefulGrant);
    credit.limit = std::max(granted, std::min(credit.ceiling, credit.demand + (share < packet_ ? 0 : share)));
  }
  return credit.limit;
}

void GrantScheduler::forget(Credit& credit) {
  SENNIT_ASSERT(!credit.active || senders_ != 0);
  uncount(credit);
  if (credit.active && --senders_ == 0) {
    queue_ = std::vector<Waiter>();
    blocked_since_ = kNever;
  }
  credit = {};
}

}  // namespace sennit::reliable
