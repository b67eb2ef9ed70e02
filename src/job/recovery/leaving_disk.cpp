#include "job/recovery/leaving_disk.hpp"

#include "job/recovery/exit_status.hpp"
#include "job/recovery/notice.hpp"

namespace sennit::recovery {

using membership::Membership;

void LeavingDisk::check_at_end() noexcept try {
  if (is_checked_ || notice() == Notice::none || job_.launch.size == 1) return;
  const auto [folders, are_named] = monitor_.with_disk_loans(
      [](DiskLoans& loans) { return std::pair(loans.folders().all(), loans.folders().are_named()); });
  const bool knows_all = are_named || monitor_.ask(&Membership::finished);
  const auto is_shared = [this](const auto& each) { return job_.ledger->is_shared(each.first); };
  if (knows_all && std::ranges::all_of(folders, is_shared)) return;
  keep({false, "its job has ended before it could hand its files on"});
} catch (const std::exception&) {
  run_again_after_exit();  // It had no memory for the line.
}

bool LeavingDisk::hand_on(Occasion occasion, const membership::SlotSet& leavers, Duration longest) {
  if (!bequests_.contains(occasion)) {
    const auto [view, self] = monitor_.ask([](const Membership& each) { return std::pair(each.view(), each.self()); });
    if (!view || job_.launch.size == 1) return true;
    const Time since = monitor_.with_disk_loans([](DiskLoans& loans) { return loans.begin_leaving(); });
    const Settings& settings = job_.fabric.settings();
    bequests_.try_emplace(occasion, monitor_,
                          Heirs::Leaver{self, leavers, since, job_.launch.size, settings.peer_timeout}, Log(settings));
  }
  return bequests_.at(occasion).await(longest);
}

void LeavingDisk::stay() {
  for (auto& [occasion, bequests] : bequests_) bequests.stop();
  if (!bequests_.empty()) monitor_.with_disk_loans([](DiskLoans& loans) { loans.end_leaving(); });
}

void LeavingDisk::check(Occasion occasion) {
  is_checked_ = true;
  if (job_.launch.size == 1) return;
  const auto found = bequests_.find(occasion);
  std::optional<ReasonToKeep> reason_to_keep = ReasonToKeep{false, "it has not learned which folders the job has"};
  if (found != bequests_.end() && found->second.await(Duration::zero()))
    reason_to_keep = found->second.reason_to_keep();
  if (reason_to_keep) keep(*reason_to_keep);
}

void LeavingDisk::keep(const ReasonToKeep& reason) {
  is_checked_ = true;
  const std::string text =
      fmt::format("this process leaves on notice, but {}; keep this machine's disk for the next job", reason.cause);
  if (reason.has_heirs) throw Error(Errc::system, text);
  Log(job_.fabric.settings()).write(LogLevel::warn, "{}", text);
  run_again_after_exit();
}

}  // namespace sennit::recovery
