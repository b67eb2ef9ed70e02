// Judges the saves and restores of one simulated job by what the callers got back and by which processes were lost. It
// never looks at the copies, and knows nothing of where they lie.
#pragma once

#include <map>
#include <set>

#include "job/membership/view.hpp"
#include "sennit/checkpoint.hpp"

namespace sennit::sim {

/// Names one attempt to save, which a version's number does not. All zero stands for "nothing was saved".
struct Attempt {
  std::uint32_t epoch = 0, number = 0;  ///< Numbers start at 1 in each epoch.

  auto operator<=>(const Attempt&) const = default;
};

class CheckpointChecker {
 public:
  explicit CheckpointChecker(int copies) : copies_(copies) {}

  // Each of these throws `Violation`.

  void entered(const membership::View& view) { epochs_[view.epoch].members = view.members; }
  /// A copy that the member holds was damaged, as it entered the epoch.
  void corrupted(std::uint32_t epoch, const membership::Member& member) { epochs_[epoch].corrupted.insert(member); }
  void save_returned(Attempt attempt, std::uint64_t version);
  void restore_returned(std::uint32_t epoch, std::uint32_t rank, Attempt attempt, const Restored& restored);
  void loss_reported(std::uint32_t epoch, const std::string& message);

  /// Whether some rank's save has returned and another's has not.
  bool is_split(Attempt attempt) const;
  /// The number of ranks that took part.
  std::size_t parts_of(Attempt attempt) const { return epochs_.at(attempt.epoch).members.size(); }

 private:
  struct Epoch {
    Table<membership::Member> members;
    std::set<membership::Member> corrupted;
    std::optional<Attempt> restored;  ///< What its restore gave, if that has returned on any rank.
    std::optional<std::string> loss;  ///< Or else the error that it gave.
    std::optional<Attempt> saved;     ///< The last of its saves that has returned on any rank.
    std::set<int> parts_read;         ///< By the ranks whose restore has returned.
    std::size_t restores_returned = 0;
  };
  struct Returns {
    std::uint64_t version = 0;
    std::size_t count = 0;
  };

  void check_nothing_is_lost() const;
  void check_own_part(const membership::Member& member, Attempt attempt, const Restored& restored) const;
  void check_loss_was_unavoidable(std::uint32_t epoch, const std::string& message) const;

  int copies_;
  std::map<std::uint32_t, Epoch> epochs_;
  std::map<Attempt, Returns> saves_;
};

}  // namespace sennit::sim
