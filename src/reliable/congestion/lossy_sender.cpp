#include "reliable/congestion/lossy_sender.hpp"

namespace sennit::reliable {
namespace {

// A period ends after so many gaps, or else after so many packets, in which case the sender counts as sound.
constexpr std::uint64_t kGapsInPeriod = 16, kPacketsInPeriod = 2048;
constexpr std::uint64_t kTimesTheOthers = 4;

std::uint64_t gaps_in(std::uint64_t tally) { return tally >> 32; }
std::uint64_t packets_in(std::uint64_t tally) { return tally & UINT32_MAX; }

}  // namespace

bool LossySender::observe(const CongestionSample& sample, std::atomic<std::uint64_t>& machine_tally) {
  const std::uint64_t run = (std::uint64_t{sample.gaps} << 32) + sample.leading;
  if (run == 0) return stands_out_;
  const std::uint64_t before = machine_tally.fetch_add(run, std::memory_order_relaxed);
  if (tally_ == 0) machine_tally_before_ = before;
  tally_ += run;

  if (gaps_in(tally_) >= kGapsInPeriod) {
    const std::uint64_t others = before + run - machine_tally_before_ - tally_;
    // How many gaps the others would have had at this sender's rate.
    const std::uint64_t expected = packets_in(others) * gaps_in(tally_) / (packets_in(tally_) + 1);
    if (expected >= 2 * kTimesTheOthers) {
      stands_out_ = gaps_in(others) * kTimesTheOthers < expected;
      tally_ = 0;
    }
  }
  if (packets_in(tally_) >= kPacketsInPeriod) {
    if (gaps_in(tally_) < kGapsInPeriod) stands_out_ = false;
    tally_ = 0;
  }
  return stands_out_;
}

}  // namespace sennit::reliable
