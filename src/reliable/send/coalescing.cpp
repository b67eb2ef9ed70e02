#include "base/trial.hpp"
#include "reliable/send/coalescing.hpp"

namespace sennit::reliable {
namespace {

// What sending costs the kernel, roughly.
constexpr std::uint64_t kNanosecondsPerSend = 10'000;
constexpr std::uint64_t kBytesPerNanosecond = 3;

Duration time_to_send(std::uint64_t sends, std::uint64_t bytes = 0) {
  const std::uint64_t nanoseconds = sends * kNanosecondsPerSend + bytes / kBytesPerNanosecond;
  return Duration(std::min<std::uint64_t>(nanoseconds, Coalescing::kLongestHold.count()));
}

}  // namespace

Coalescing::Plan Coalescing::leaving(const CallerState& state, Moment moment, std::size_t sends, Time now) {
  const AbsenceEstimator::Estimate estimate = absence_.leaving(state, moment, now);
  const std::uint64_t new_bytes = state.posted_bytes - std::exchange(posted_bytes_, state.posted_bytes);
  trial::quiet = state.receives == 0 && state.awaited_sends == 0;
  if (trial::on(4) && estimate.absence > std::chrono::microseconds(60) && !estimate.posts_again &&
      (state.awaited_sends != 0 && moment == Moment::posting || (trial::on(5) && state.receives != 0))) {
    trial::wants_go = true;
    if (trial::on(6)) return posts_held_ = 0, Plan::hold_everything;
  }
  if (moment == Moment::posting && (posts_held_ != 0 || (estimate.posted && estimate.posts_again))) {
    if (posts_held_ == 0) {
      first_post_at_ = now;
      bytes_held_ = 0;
    }
    posts_held_ += estimate.posted ? 1 : 0;
    bytes_held_ += new_bytes;
    // After the last post of a run there is nothing more to share a packet with, unless a poll follows at once and
    // brings messages to acknowledge.
    const bool worth_waiting = estimate.posts_again || estimate.absence < time_to_send(1);
    const Duration delay = now - first_post_at_ + estimate.absence;
    if (worth_waiting && trial::on(13) && estimate.absence < time_to_send(1)) return Plan::hold_everything;
    if (worth_waiting && delay < time_to_send(posts_held_ + 1, bytes_held_)) return Plan::hold_everything;
  }
  posts_held_ = 0;
  return estimate.absence < time_to_send(sends) ? Plan::hold_acks : Plan::send_all;
}

}  // namespace sennit::reliable
