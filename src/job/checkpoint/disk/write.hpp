// Writes one version to the job's disks. Every rank offers all the copies that it keeps, and whoever makes a file first
// writes it. So a shared folder gets each part once, and the machines' own disks get every copy, though no rank knows
// which it has. In the same way, the rank that makes the version's folder is that disk's *keeper*.
//
//   1. Each rank makes the file of its own part. Keepers remove what interrupted writes have left. A disk with a
//      version that the job has overlooked, such as that of a spare, is left as it is, and fails the write.
//   2. Each writes and syncs its own part, and then any other that its disk lacks.
//   3. Keepers add the ancestry, sync the folder, and rename it `written`. Until then, a later write may remove it.
//   4. Keepers commit, by another rename and a mark. Once the lenders and every rank know that, the version is durable.
//   5. Each rank removes its files of the version before, and keepers remove the rest.
//
// A vote follows each step. So a commit on any disk proves that every disk has synced its parts.
#pragma once

#include <future>

#include "job/checkpoint/disk/clearing.hpp"

namespace sennit::checkpoint {

class Write final : public DiskSteps {
 public:
  /// A `RollCall` must have succeeded in this epoch. The version must last as long as this. `checking` says whether
  /// another thread may verify a copy while this one waits for the disk.
  Write(Site site, const Version& version, std::launch checking = std::launch::deferred)
      : DiskSteps(std::move(site), [this] { begin(); }), version_(version), checking_(checking) {}

  /// Whether the version is durable. It may be so before the write is `done`.
  bool is_durable() const { return is_durable_; }

 private:
  void begin();
  void write_parts();
  void seal();
  void commit();
  void announce();
  void remove_older();

  /// Does `work`, and takes the `next` step unless it has failed on any rank.
  void then(const std::function<void()>& work, void (Write::*next)());
  void refuse();
  /// The number of an earlier job's version there from which this job does not stem. Otherwise 0.
  std::uint64_t overlooked_version(const Listing& listing) const;
  void write_copy(Part part);
  /// Removes what is older than this disk's latest commit, and the `partial` folders of earlier writes. Marks stay
  /// until this write is durable.
  void tidy();
  Path path_as(Entry::Kind kind) const { return path_of({id_, kind}); }

  const Version& version_;
  const std::launch checking_;
  WriteId id_;
  struct {
    std::uint64_t failure = 0, is_overtaken = 0, has_keeper = 0;
    std::uint64_t overlooked = 0;  ///< The result of `overlooked_version`.
  } vote_;
  std::optional<Clearing> clearing_;
  bool is_keeper_ = false, has_own_file_ = false;
  bool may_be_committed_ = false, is_durable_ = false;
  std::vector<Path> own_files_;  ///< Those that this rank has written, as they are named once committed.
};

}  // namespace sennit::checkpoint
