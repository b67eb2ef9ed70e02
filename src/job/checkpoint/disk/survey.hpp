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
  /// Why `latest` may not be the latest, if a later release has written to the folder or a disk cannot be read.
  std::optional<Error> obstacle() const;
  /// Whether the disks that cannot be read may count as lost: they are those of at most `copies` machines, and of fewer
  /// than half. Otherwise those that can be read may all have sat out a later job.
  bool can_spare_unreadable() const { return !lacks_record() && can_spare(machines_with(kUnreadable), 0); }
  /// Whether the job has lost a machine, or has a spare that has not come.
  bool lacks_machines() const { return first_vote_.absent != 0 || first_vote_.has_lost_lender != 0; }
  /// Whether the work may have passed to those: they are too many to count as lost, it is seen to have left one disk
  /// behind, and the machines that know the epoch of `latest` are so few that a job could have outlived them all. That
  /// needs a writer of `latest` beyond the ranks that those have.
  bool may_be_outdated() const;
  /// A new job's refusal to leave saved work behind: a version from which `latest` does not stem, or a team for which
  /// the job has no ranks.
  std::optional<Error> conflict() const;

  /// The entries of the disks that this rank has listed.
  const Listing& listing() const { return listing_; }

 private:
  /// A disk is *current* if it commits any write of the epoch of `latest`, and *stale* if only earlier ones.
  enum Finding : std::uint8_t { kEmpty, kStale, kCurrent, kUnreadable, kLost };

  std::size_t machines_with(std::optional<Finding> finding) const;
  bool can_spare(std::size_t surveyed, std::size_t absent) const;
  /// Whether a record may exist, and none could be read.
  bool lacks_record() const { return !has_record() && record_vote_.failure != 0; }
  void list();
  void compare_disks();
  void read_record();
  void judge();

  struct {
    std::uint64_t failure = 0, later_format = 0, latest_job = 0, absent = 0, has_lost_lender = 0, last_team = 0;
    std::uint64_t has_bare_sign = 0;
  } first_vote_;
  struct {
    std::uint64_t has_record = 0, is_damaged = 0, failure = 0;
    Bid bid;
  } record_vote_;
  struct {
    std::uint64_t is_replaceable = 0;
    std::uint64_t forked_version = 0;  ///< The number of the version that `conflict` speaks of, or 0.
  } last_vote_;
  Listing listing_;
  WriteId latest_;
  Ancestry ancestry_;
  std::map<std::size_t, WriteId> latest_on_;  ///< For each disk that this rank has listed.
  std::vector<std::uint8_t> findings_;        ///< For each rank's disk, and then each borrowed one.
};

}  // namespace sennit::checkpoint
