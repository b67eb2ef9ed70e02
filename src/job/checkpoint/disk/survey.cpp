#include "job/checkpoint/disk/survey.hpp"

#include <fmt/core.h>

#include <algorithm>

namespace sennit::checkpoint {
namespace {

/// A job needs no right to list the user's folder. Without that, it asks for the further teams' signs by name.
std::vector<std::string> names_beside(ReadableFiles& files, const Folder::Teams& teams) try {
  return files.list(teams.named);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::permission_denied) throw;
  std::vector<std::string> signs;
  for (std::uint64_t team = teams.count; files.open(teams.named / sign_of_team(team)); ++team)
    signs.push_back(sign_of_team(team));
  return signs;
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

/// The last team beyond the job's own that has left its sign, unless it is seen to have no version of this checkpoint.
/// Otherwise 0.
std::uint64_t last_team_in(ReadableFiles& files, const Folder::Teams& teams, const Path& checkpoint,
                           std::span<const std::string> names) {
  std::uint64_t last = 0;
  for (const std::string& name : names) {
    const std::uint64_t team = team_of_sign(name).value_or(0);
    if (team >= teams.count && may_have_version(files, teams.named / folder_name_of_team(team) / checkpoint))
      last = std::max(last, team);
  }
  return last;
}

}  // namespace

void Survey::list() {
  const std::size_t ranks = site_.seat.placement.size();
  findings_.resize(ranks + borrowed().size());
  std::uint64_t last_team = 0;
  bool has_bare_sign = false;
  const auto add = [&](ReadableFiles& files, std::size_t disk) {
    const auto is_lost = [&] { return disk >= ranks && borrowed()[disk - ranks].is_lost(); };
    findings_[disk] = kUnreadable;
    attempt([&] {
      const Listing own(files, site_.folder.path);
      listing_.add(own);
      latest_on_[disk] = own.latest_committed();
      if (const auto& teams = site_.folder.teams) {
        const std::vector<std::string> names = names_beside(files, *teams);
        last_team = std::max(last_team, last_team_in(files, *teams, site_.folder.path.filename(), names));
        has_bare_sign |= own.entries.empty() && has_lost_folders(files, site_.folder, names) && !is_lost();
      }
      findings_[disk] = is_lost() ? kLost : kEmpty;
    });
  };
  add(site_.files, site_.seat.rank);
  for_each_borrowed(add);
  first_vote_ = {failure_,
                 listing_.later_format,
                 std::max(listing_.latest_job(), site_.folder.latest_job),
                 site_.borrow ? site_.borrow().absent : 0,
                 std::ranges::count(findings_, kLost) != 0,
                 last_team,
                 has_bare_sign};
  after_largest(first_vote_, [this] {
    require_of_peers(latest_job() <= kMostJob);
    after_greatest(listing_.latest_committed(), latest_, [this] { latest_ ? read_record() : judge(); });
  });
}

void Survey::read_record() {
  std::optional<Ancestry> record;
  bool is_damaged = false;
  const auto read = [&](ReadableFiles& files, std::size_t disk) {
    if (!record && latest_on_.contains(disk))
      attempt([&] { record = Ancestry::read(files, site_.folder.path, latest_, &is_damaged); });
  };
  failure_ = 0;
  if (std::ranges::count(listing_.entries, latest_, &Entry::id) != 0) {
    read(site_.files, site_.seat.rank);
    for_each_borrowed(read);
  }
  ancestry_ = record.value_or(Ancestry());
  record_vote_ = {record.has_value(), is_damaged, std::exchange(failure_, 0), bid_for(ancestry_, record.has_value())};
  after_largest(record_vote_, [this] {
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
    if (first_vote_.failure != 0 || lacks_record() || lacks_machines()) compare_disks();
  });
}

void Survey::compare_disks() {
  failure_ = lacks_record() ? record_vote_.failure : first_vote_.failure;
  for (const auto& [disk, id] : latest_on_) {
    if (id) findings_[disk] = id.job == latest_.job && id.epoch == latest_.epoch ? kCurrent : kStale;
  }
  after({Collective::Kind::all_reduce, findings_, findings_, ReduceOp::max}, [this] {
    // The team writes no version to a borrowed disk, so one that it can spare is in nobody's way.
    const auto own = std::span(findings_).first(site_.seat.placement.size());
    if (std::ranges::count(own, kUnreadable) == 0 && can_spare_unreadable()) failure_ = 0;
  });
}

std::size_t Survey::machines_with(std::optional<Finding> finding) const {
  const Placement& placement = site_.seat.placement;
  const auto counts = [&](std::uint8_t each) { return !finding || each == *finding; };
  std::vector<Rank> machines;  // One rank of each.
  for (Rank rank = 0; rank < placement.size(); ++rank) {
    const auto is_beside = [&](Rank other) { return placement.share_machine(rank, other); };
    if (counts(findings_[rank]) && std::ranges::none_of(machines, is_beside)) machines.push_back(rank);
  }
  return machines.size() + std::ranges::count_if(std::span(findings_).subspan(placement.size()), counts);
}

bool Survey::can_spare(std::size_t surveyed, std::size_t absent) const {
  const std::size_t count = surveyed + absent;
  return std::cmp_less_equal(count, site_.seat.placement.protection().machines) &&
         2 * count < machines_with(std::nullopt) + absent;
}

bool Survey::may_be_outdated() const {
  return lacks_machines() && !can_spare(machines_with(kUnreadable) + machines_with(kLost), first_vote_.absent) &&
         machines_with(kStale) != 0 && std::cmp_less_equal(machines_with(kCurrent), site_.seat.placement.copies()) &&
         std::cmp_less(std::ranges::count(findings_, kCurrent), latest_.parts);
}

std::optional<Error> Survey::conflict() const {
  if (site_.folder.job != 0) return std::nullopt;
  if (const auto& teams = site_.folder.teams; teams && first_vote_.last_team >= teams->count) {
    return Error(
        Errc::invalid_argument,
        fmt::format("{} has the work of {} teams, and this job has ranks for only {}: start it with enough for "
                    "all, or to go on without the others' work, remove the empty file {} and those with higher "
                    "numbers there, on every machine",
                    teams->named.string(), first_vote_.last_team + 1, teams->count, sign_of_team(teams->count)));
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

}  // namespace sennit::checkpoint
