// Which disks a job writes to, so that a later job can tell whether it has enough of them. See journal/rolls.md.
//
// Before the first write of each epoch a job calls a *roll*: each of its disks gets one *token*, and then shows the
// roll. A job goes on from a version only with a *quorum* of the tokens of that version's roll, and of each later roll
// that it sees. It writes only once its own roll is shown beside so many of those tokens that the rest are no quorum.
// So whoever has a quorum of an outdated roll sees a later one.
#pragma once

#include "job/checkpoint/disk/steps.hpp"

namespace sennit::checkpoint {

/// The first of the rolls that a job has too few tokens of.
struct Shortfall {
  /// As in "the job has <1 of the 3 disks ..., and needs 2>".
  std::string in_words() const;

  std::uint64_t found = 0, needed = 0;
  std::uint64_t disks = 0;  ///< 0 if no disk shows the roll.
};

/// Counts the tokens of each roll from that of a write on, which is the last roll before it.
class TokenCount final : public DiskSteps {
 public:
  /// To `restore` takes a quorum. To `write` takes so many that the rest are none.
  enum class To : bool { restore, write };

  /// `files` are what this rank has listed. Without a write `from`, every roll counts. None from `until` on does.
  TokenCount(Site site, std::vector<RollFile> files, To purpose, const WriteId& from, const WriteId& until = {})
      : DiskSteps(std::move(site), [this] { find_next(); }),
        files_(std::move(files)),
        purpose_(purpose),
        from_(from),
        until_(until) {}

  // Once it is done, these are the same on every rank.
  const std::optional<Shortfall>& shortfall() const { return shortfall_; }
  std::uint64_t rolls() const { return rolls_; }

 private:
  void find_next();
  void count();

  const std::vector<RollFile> files_;
  const To purpose_;
  const WriteId from_;
  WriteId until_, roll_;
  std::vector<std::uint8_t> tokens_;  ///< For each token of `roll_`, whether any rank has listed it.
  std::optional<Shortfall> shortfall_;
  std::uint64_t rolls_ = 0;
};

/// What a leaver does last for each checkpoint's folder. A token is never on two disks, so this one no longer counts
/// afterwards, and the heir counts in its place. If it throws `std::system_error`, each token is still on one of the
/// two, except one that `deliver` has failed with. So that must not refuse a token for the heir's own notice.
void hand_over_tokens(FileSystem& own, const Path& folder, ReadableFiles& heir,
                      const std::function<void(const Path&)>& leave_at_heir,
                      const std::function<void(const Path& token)>& deliver);

/// Removes the files of the rolls before this write's epoch. The disk must have synced the write's commit.
void remove_earlier_rolls(FileSystem& files, const Path& folder, const Listing& listing, const WriteId& committed);

}  // namespace sennit::checkpoint
