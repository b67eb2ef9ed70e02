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
    if (!trial::on(5) && worth_waiting && delay < (trial::on(24) ? 3 : 1) * time_to_send(posts_held_ + 1, bytes_held_)) return Plan::hold_everything;
  }
  posts_held_ = 0;
  if (trial::on(12) && moment == Moment::posting && !estimate.posted && estimate.absence < std::chrono::microseconds(100)) return Plan::hold_acks;
  return estimate.absence < time_to_send(sends) ? Plan::hold_acks : Plan::send_all;
}

}  // namespace sennit::reliable
