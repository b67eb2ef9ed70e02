// The checks that hold one incarnation's digest against others', and against the faults.
#pragma once

#include "chaos/check/history.hpp"

namespace sennit::chaos {

/// What was measured on the way.
struct Figures {
  /// From the later of posting and the fault to the error, less the time for which the owner itself did not run.
  std::array<Instant, kKinds> longest_to_error{};
  Instant longest_half_received = 0;
  Instant longest_undisturbed = 0;  ///< The same with nothing taken off, among owners that ran throughout.
  Instant longest_interval = 0;     ///< Without a success on an untroubled path.
  std::uint64_t failed_by_death = 0, failed_by_silence = 0, half_received = 0, timed_sends = 0, tiny_after_death = 0;
};

void check_messages(const History& history, Verdict& verdict, Figures& figures);
void check_regions(const History& history, Verdict& verdict);
void check_paths(const History& history, Verdict& verdict, Figures& figures);
/// Prints the figures of an incarnation that is long enough to judge.
void check_footprint(const Digest& digest, Verdict& verdict);

/// Prints the latency between the ranks that the fault spared, in the 10 s before it and in the 10 s after.
void print_latency_around(const std::string& folder, const Fault& fault);

struct CheckOptions {
  std::vector<std::string> folders;
  std::string faults;
  double skew_seconds = 0;
  bool records_can_be_lost = true;  ///< With their machine. If not, an incarnation that left none is a violation.
};

/// Makes every check on the digests under the folders, and prints the report. Returns whether all held.
bool check_and_report(const CheckOptions& options);

}  // namespace sennit::chaos
