// Finds the latest version that is committed on any disk, the borrowed ones included. The `Folder` must have been
// recalled. It changes no file, and never refuses: a disk that cannot be read counts as an empty one until `obstacle`
// is asked.
#pragma once

#include "job/checkpoint/disk/steps.hpp"

namespace sennit::checkpoint {

class Survey final : public DiskSteps {
 public:
  explicit Survey(Site site) : DiskSteps(std::move(site), [this] { list(); }) {}

  // Once it is done, these are the same on every rank.

  const WriteId& latest() const { return latest_; }
  std::uint64_t latest_job() const { return first_vote_.latest_job; }
  /// Whether this job may replace `latest`: there is none, or the job has written it, or its restore has met it.
  bool is_replaceable() const { return last_vote_.is_replaceable != 0; }
  /// Whether any disk has an intact record of what `latest` stems from.
  bool has_record() const { return record_vote_.has_record != 0; }
  const Ancestry& ancestry() const { return ancestry_; }
  /// Whether a disk has this team's sign, but has lost all that the team wrote there.
  bool has_bare_sign() const { return first_vote_.has_bare_sign != 0; }
  /// Whether a record may exist, and none could be read.
  bool lacks_record() const { return !has_record() && record_vote_.failure != 0; }
  /// Whether a disk has this checkpoint's sign.
  bool has_sign() const { return first_vote_.has_sign != 0; }
  /// Whether another team has a version of this checkpoint.
  bool has_other_team() const { return first_vote_.other_teams != 0; }
  /// One more than the number of the last such team, or 0.
  std::uint64_t other_teams() const { return first_vote_.other_teams; }
  /// Why the job cannot use the folder: a later release has written to it, or the record or a rank's own disk cannot be
  /// read.
  std::optional<Error> obstacle() const;
  /// The failure to read some disk, in words, if there was one. That may be a borrowed disk.
  std::optional<std::string> unreadable() const;
  /// Whether the job has lost a machine, or has a spare that has not come.
  bool lacks_machines() const { return first_vote_.absent != 0 || first_vote_.has_lost_lender != 0; }
  /// A new job's refusal to leave saved work behind: a version from which `latest` does not stem, or a team for which
  /// the job has no ranks.
  std::optional<Error> conflict() const;

  /// The entries of the disks that this rank has listed.
  const Listing& listing() const { return listing_; }

 private:
  void list();
  void look_beside(ReadableFiles& files, const Listing& own, const std::function<bool()>& is_lost);
  void read_record();
  void judge();

  struct {
    std::uint64_t own_failure = 0, failure = 0, later_format = 0, latest_job = 0, absent = 0, has_lost_lender = 0;
    std::uint64_t other_teams = 0, has_sign = 0, has_bare_sign = 0;
  } first_vote_;
  struct {
    std::uint64_t has_record = 0, is_damaged = 0, failure = 0, has_lost_lender = 0;
    Bid bid;
  } record_vote_;
  struct {
    std::uint64_t is_replaceable = 0;
    std::uint64_t forked_version = 0;  ///< The number of the version that `conflict` speaks of, or 0.
  } last_vote_;
  Listing listing_;
  WriteId latest_;
  Ancestry ancestry_;
  std::set<std::size_t> listed_;  ///< The disks that this rank could list.
};

}  // namespace sennit::checkpoint
