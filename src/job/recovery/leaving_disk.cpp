#include "job/recovery/leaving_disk.hpp"

#include "job/recovery/exit_status.hpp"
#include "job/recovery/notice.hpp"

namespace sennit::recovery {

using membership::Membership;

constexpr std::string_view kKeepDisk = "keep this machine's disk for the next job";

LeavingDisk::~LeavingDisk() try {
  if (is_checked_ || notice() == Notice::none || job_.launch.size == 1) return;
  if (monitor_.with_disk_loans([](DiskLoans& loans) { return loans.folders().all().empty(); })) return;
  Log(job_.fabric.settings())
      .write(LogLevel::warn, "this process has had notice, and ends before it could hand its files on: {}", kKeepDisk);
} catch (const std::exception&) {
  return;  // It had no memory for the line.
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
  if (!reason_to_keep) return;
  const std::string text = fmt::format("this process leaves on notice, but {}; {}", reason_to_keep->cause, kKeepDisk);
  if (reason_to_keep->has_heirs) throw Error(Errc::system, text);
  Log(job_.fabric.settings()).write(LogLevel::warn, "{}", text);
  run_again_after_exit();
}

}  // namespace sennit::recovery
