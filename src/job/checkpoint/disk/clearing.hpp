// Frees the room that an interrupted commit has taken, for a write that has found a disk full.
//
//   1. Every folder of an earlier write that is not committed is renamed `discarded`, so no paused keeper can commit
//   it.
//   2. A survey then finds the latest commit. Disks that lag commit that too, and later writes are removed.
#pragma once

#include "job/checkpoint/disk/survey.hpp"

namespace sennit::checkpoint {

class Clearing final : public DiskSteps {
 public:
  Clearing(Site site, const WriteId& refused) : DiskSteps(std::move(site), [this] { discard(); }), refused_(refused) {}

 private:
  void discard();
  void settle();
  /// Does nothing if another rank has been quicker.
  void rename(const Entry& entry, Entry::Kind kind) const;

  const WriteId refused_;
  Survey survey_{site_};
};

}  // namespace sennit::checkpoint
