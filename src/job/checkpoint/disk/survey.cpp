#include "job/checkpoint/disk/survey.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace sennit::checkpoint {
namespace {

/// For a job that has no right to list the user's folder. Each team up to the first that has no folder is assumed.
std::vector<std::string> guess_names_beside(ReadableFiles& files, const Folder& folder) {
  std::vector<std::string> names;
  if (!folder.teams) return names;
  for (std::uint64_t team = 1;
       team < folder.teams->count || !files.list(folder.named / folder_name_of_team(team)).empty(); ++team)
    names.push_back(folder_name_of_team(team));
  return names;
}

bool may_have_version(ReadableFiles& files, const Path& folder) try {
  const Listing listing(files, folder);
  return listing.latest_committed() || listing.later_format != 0;
} catch (const std::system_error&) {
  return true;
}

/// Whether the team has left its sign on this disk, and has no checkpoint's folder there. That comes before the sign.
bool has_lost_folders(ReadableFiles& files, const Folder& folder, std::span<const std::string> names) {
  if (std::ranges::count(names, folder.sign().filename().string()) == 0) return false;
  return std::ranges::none_of(files.list(folder.path.parent_path()), is_checkpoints_folder);
}

/// One more than the last team but `own` that may have a version of this checkpoint there, or else `known`.
std::uint64_t other_teams_in(ReadableFiles& files, const Folder& folder, std::span<const std::string> names,
                             std::uint64_t own, std::uint64_t known) {
  std::set<std::uint64_t, std::greater<>> teams{0};
  for (const std::string& name : names) teams.insert(team_of_folder(name).value_or(0));
  for (const std::uint64_t team : teams) {
    if (team < known) break;
    const Path above = team == 0 ? folder.named : folder.named / folder_name_of_team(team);
    if (team != own && may_have_version(files, above / folder.path.filename())) return team + 1;
  }
  return known;
}

}  // namespace

void Survey::look_beside(ReadableFiles& files, const Listing& own, const std::function<bool()>& is_lost) {
  const Folder& folder = site_.folder;
  const std::optional<std::vector<std::string>> listed = names_beside(files, folder);
  const std::vector<std::string> names = listed ? *listed : guess_names_beside(files, folder);
  first_vote_.has_sign |= std::ranges::count(names, sign_of_checkpoint(folder.named, folder.path).filename().string());
  if (!folder.teams) return;
  first_vote_.other_teams = other_teams_in(files, folder, names, folder.teams->own, first_vote_.other_teams);
  first_vote_.has_bare_sign |= own.entries.empty() && has_lost_folders(files, folder, names) && !is_lost();
}

void Survey::list() {
  const std::size_t ranks = site_.seat.placement.size();
  const auto add = [&](ReadableFiles& files, std::size_t disk) {
    const auto is_lost = [&] { return disk >= ranks && borrowed()[disk - ranks].is_lost(); };
    attempt([&] {
      const Listing own(files, site_.folder.path);
      listing_.add(own);
      listed_.insert(disk);
      look_beside(files, own, is_lost);
      first_vote_.has_lost_lender |= is_lost();
    });
  };
  if (site_.borrow) site_.borrow();  // It may wait, and meanwhile a leaver may add to this disk.
  add(site_.files, site_.seat.rank);
  first_vote_.own_failure = failure_;
  for_each_borrowed(add);
  first_vote_.failure = failure_;
  first_vote_.later_format = listing_.later_format;
  first_vote_.latest_job = std::max(listing_.latest_job(), site_.folder.latest_job);
  first_vote_.absent = site_.borrow ? site_.borrow().absent : 0;
  after_largest(first_vote_, [this] {
    require_of_peers(latest_job() <= kMostJob);
    after_greatest(listing_.latest_committed(), latest_, [this] { latest_ ? read_record() : judge(); });
  });
}

void Survey::read_record() {
  std::optional<Ancestry> record;
  bool is_damaged = false;
  const auto lost_lenders = [this] { return std::ranges::count_if(borrowed(), &BorrowedDisk::is_lost); };
  const auto lost_before = lost_lenders();
  const auto read = [&](ReadableFiles& files, std::size_t disk) {
    if (!record && listed_.contains(disk))
      attempt([&] { record = Ancestry::read(files, site_.folder.path, latest_, &is_damaged); });
  };
  failure_ = 0;
  if (std::ranges::count(listing_.entries, latest_, &Entry::id) != 0) {
    read(site_.files, site_.seat.rank);
    for_each_borrowed(read);
  }
  ancestry_ = record.value_or(Ancestry());
  record_vote_ = {record.has_value(), is_damaged, std::exchange(failure_, 0), lost_lenders() != lost_before,
                  bid_for(ancestry_, record.has_value())};
  after_largest(record_vote_, [this] {
    if (!has_record() && record_vote_.has_lost_lender != 0) {  // It begins again, as if that had gone a moment earlier.
      first_vote_ = {};
      record_vote_ = {};
      listing_ = {};
      listed_.clear();
      return list();
    }
    if (!has_record()) ancestry_ = Ancestry::unrecorded(latest_, record_vote_.is_damaged != 0);
    after_sharing(ancestry_, record_vote_.bid, [this] { judge(); });
  });
}

void Survey::judge() {
  last_vote_.is_replaceable = latest_ <= site_.folder.met || latest_.job == site_.folder.job;
  last_vote_.forked_version = ancestry_.version_left_behind(listing_, latest_.job, latest_);
  after_largest(last_vote_, [this] {
    site_.folder.latest_job = first_vote_.latest_job;
    if (is_replaceable()) site_.folder.met = std::max(site_.folder.met, latest_);
    failure_ = lacks_record() ? record_vote_.failure : first_vote_.own_failure;
  });
}

std::optional<Error> Survey::conflict() const {
  if (site_.folder.job != 0) return std::nullopt;
  if (const auto& teams = site_.folder.teams; teams && !teams->redo_lost_work && other_teams() > teams->count) {
    return Error(
        Errc::invalid_argument,
        fmt::format("{} has the work of {} teams, and this job has ranks for only {}: start it with enough for "
                    "all, or if its teams redo the work of lost ones, join with `teams_redo_lost_work`; to give "
                    "that work up, move the folder {} and those with higher numbers away, on every machine",
                    site_.folder.named.string(), other_teams(), teams->count, folder_name_of_team(teams->count)));
  }
  if (last_vote_.forked_version == 0) return std::nullopt;
  if (!has_record() && record_vote_.is_damaged != 0) {
    return Error(
        Errc::data_lost,
        fmt::format("each file {} of version {} in {} is damaged, so nothing shows that it stems from version {} "
                    "there: remove the version that you do not want, or that file if you know that it does",
                    kAncestryFile, latest_.version, site_.folder.path.string(), last_vote_.forked_version));
  }
  return Error(
      Errc::invalid_argument,
      fmt::format("the disks hold two histories in {}: version {}, and version {} of a later job that did not "
                  "go on from it; find them with `sennit checkpoint list`, and remove the one that you do not want",
                  site_.folder.path.string(), last_vote_.forked_version, latest_.version));
}

std::optional<Error> Survey::obstacle() const {
  if (first_vote_.later_format != 0) {
    return Error(
        Errc::unsupported,
        fmt::format("{} holds a checkpoint of format {} that this release of Sennit cannot read: use a later release",
                    site_.folder.path.string(), first_vote_.later_format));
  }
  if (failure_ != 0) return Error(Errc::system, failure_to("read the checkpoint's folder"));
  return std::nullopt;
}

std::optional<std::string> Survey::unreadable() const {
  if (first_vote_.failure == 0) return std::nullopt;
  return failure_to("read the checkpoint's folder", first_vote_.failure);
}

}  // namespace sennit::checkpoint
