#include "job/recovery/bequests.hpp"

namespace sennit::recovery {

using namespace checkpoint;

Bequests::Bequests(Monitor& monitor, Heirs::Leaver leaver, const Log& log)
    : monitor_(monitor), leaver_(std::move(leaver)), log_(log) {
  thread_ = start_library_thread("sennit-bequests", [this] { task_(); });
}

bool Bequests::await(Duration longest) const {
  if (done_.wait_for(longest) != std::future_status::ready) return false;
  return done_.get(), true;
}

std::map<std::string, int> Bequests::folders() {
  return monitor_.with_disk_loans([](DiskLoans& loans) { return loans.folders().all(); });
}

// Nothing but the members' programs can tell a job without folders from one that has yet to name them.
std::optional<std::string> Bequests::learn_folders() {
  const auto know = [this](auto question) {
    return monitor_.with_disk_loans([&](DiskLoans& loans) { return (loans.folders().*question)(); });
  };
  for (Time warns_at = deadline_after(now(), leaver_.peer_timeout); !is_stopped_;
       std::this_thread::sleep_for(kOnWaitPeriod)) {
    heirs_.call();
    if (heirs_.is_relieved()) return std::nullopt;
    if (heirs_.awaits_neighbour()) continue;
    if (!leaver_.leavers.empty()) return std::nullopt;  // A member leaves in `resize` or `recover`.
    if (!heirs_.has_heard_member()) {
      if (!heirs_.may_grow()) break;
    } else if (know(&JobFolders::lacks_own_path)) {
      return "the members have different paths for one folder, so it cannot know its own";
    } else if (know(&JobFolders::are_named)) {
      return std::nullopt;
    } else {
      heirs_.greet_member_again();
      if (now() < warns_at) continue;
      warns_at = kNever;
      log_.write(LogLevel::warn,
                 "this spare has had notice, and its disk may be needed until it has left: it waits for a member to "
                 "name a checkpoint's folder, or to show by `save`, `should_resize` or `recover` that there is none");
    }
  }
  return "no member of the job has told this process of the job's folders";
}

void Bequests::run() {
  if (const std::optional<std::string> cause = learn_folders()) reason_to_keep_ = {false, *cause};
  std::set<std::string> settled;
  // A process that answers late may know of further folders.
  for (bool is_new = true; std::exchange(is_new, false) && !heirs_.is_relieved();) {
    for (const auto& [named, copies] : folders()) {
      if (!settled.insert(named).second) continue;
      settle_all_in(named, copies);
      is_new = true;
    }
  }
}

void Bequests::settle_all_in(const Path& named, int copies) {
  KernelFileSystem files(named);
  const Settlement::Setting setting{monitor_, heirs_, log_, is_stopped_, leaver_.peer_timeout};
  std::map<std::uint64_t, Path> teams;
  reading(named, [&] { teams = teams_in(files, named); });
  for (const auto& team : teams) {
    std::vector<Path> folders;
    reading(team.second, [&] { folders = checkpoints_in(files, team.second); });
    for (const Path& folder : folders) {
      reading(folder, [&] {
        if (const auto reason_to_keep = Settlement(setting, named, folder, copies).run()) note(folder, *reason_to_keep);
      });
    }
  }
}

void Bequests::reading(const Path& folder, const std::function<void()>& work) try {
  if (!is_stopped_) work();
} catch (const std::system_error& error) {
  // No job of this user could restore what is another's, or is no folder.
  const int code = error.code().value();
  if (code != kForeign && code != ENOTDIR) note(folder, {true, "this process cannot read it: " + cause_of(code)});
}

void Bequests::note(const Path& folder, const ReasonToKeep& reason_to_keep) {
  if (reason_to_keep_ && reason_to_keep_->has_heirs) return;
  reason_to_keep_ = {reason_to_keep.has_heirs,
                     fmt::format("{} is still needed: {}", folder.string(), reason_to_keep.cause)};
}

}  // namespace sennit::recovery
