// Brings a committed version from the disks into the ranks' stores, where a `Restore` then finds it.
//
//   1. Rank r reads part r, and every n-th after it. That is all, if the folder is shared or each rank has its old
//   disk.
//   2. Otherwise the ranks that see one folder on one machine divide the missing parts, and each reads those it finds.
//      What is still missing is looked for on the borrowed disks.
//   3. Every rank forgets what its store had. Only then does any take in the new copies, so no two versions meet.
#pragma once

#include "job/checkpoint/disk/steps.hpp"

namespace sennit::checkpoint {

class Load final : public DiskSteps {
 public:
  Load(Site site, Store& store, const WriteId& id)
      : DiskSteps(std::move(site), [this] { read_own_share(); }), store_(store), id_(id) {}

  const WriteId& id() const { return id_; }
  /// The last failure of this rank to read a file that exists, in words, if it has had one.
  const std::string& damage() const { return damage_; }
  /// After a refusal, whether any rank has had such a failure.
  bool has_met_damage() const { return failure_ != 0; }

 private:
  /// Only a missing or damaged file is lost. Any other error leaves open what it holds.
  enum Finding : std::uint8_t { kLost, kUnreadable, kIntact };

  void read_own_share();
  void find_neighbours();
  void read_missing();
  void read_borrowed();
  void refuse_for_loss();
  void forget();
  void take_in();

  void read(ReadableFiles& files, std::span<const Part> parts);
  /// Takes one step if every part has been found by some rank, and otherwise the other.
  void count(void (Load::*if_complete)(), void (Load::*otherwise)());
  std::vector<Part> missing() const;

  Store& store_;
  const WriteId id_;
  std::map<Part, Copy> copies_;
  std::vector<std::uint8_t> found_;        ///< For each part, the best `Finding` of any rank.
  std::vector<std::uint64_t> identities_;  ///< For each rank, its folder's `FileSystem::identity`.
  std::string damage_;
  std::uint64_t hindrance_ = 0;  ///< The last `failure_` that has left a part `kUnreadable`.
};

}  // namespace sennit::checkpoint
