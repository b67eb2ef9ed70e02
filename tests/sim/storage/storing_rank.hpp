// One rank of one epoch, which restores, and then saves and writes a few versions, with the shipped procedures.
#pragma once

#include <set>
#include <variant>

#include "job/checkpoint/disk/roll_call.hpp"
#include "job/checkpoint/disk/takeover.hpp"
#include "job/checkpoint/disk/two_level_restore.hpp"
#include "job/checkpoint/disk/write.hpp"
#include "job/checkpoint/loose_step.hpp"
#include "job/checkpoint/save.hpp"
#include "sim/faults/marks.hpp"
#include "sim/storage/durability_checker.hpp"

namespace sennit::sim {

/// What outlives an epoch.
struct StoringProcess {
  checkpoint::FileSystem& disk;
  checkpoint::Store store;
  checkpoint::Folder folder;
};

/// What the ranks of an epoch have in common.
struct StoringEpoch {
  using State = DurabilityChecker::State;

  DurabilityChecker& checker;
  Marks& marks;
  test::LooseStep collectives;
  std::uint64_t wall_time_ns;
  unsigned saves;
  bool writes_what_it_restores;
  checkpoint::Allowed allowed{};
  /// Is told of each refusal, and throws `Violation` unless the faults so far explain it.
  std::function<void(const Error&)> on_refusal{};
  std::function<void()> on_durable{};

  const State promised_before = checker.promised();
  std::vector<State> states{};  ///< The one that was restored, and then those that are saved.
  std::set<int> parts_read{};
  std::size_t restores_returned = 0;
};

class StoringRank {
 public:
  StoringRank(std::shared_ptr<StoringEpoch> epoch, std::shared_ptr<StoringProcess> process, checkpoint::Seat seat);

  /// Takes a step, unless it must wait for another rank. Returns whether it has. Throws `Violation`.
  bool step();
  bool is_finished() const { return std::holds_alternative<std::monostate>(call_); }
  const std::shared_ptr<StoringProcess>& process() const { return process_; }

 private:
  void ended(const checkpoint::TwoLevelRestore& restore);
  void ended(const checkpoint::Takeover& takeover);
  void ended(const checkpoint::RollCall& call);
  void ended(const checkpoint::Save& save);
  void ended(const checkpoint::Write& write);
  void check_parts(const Restored& restored);
  void save_next();
  checkpoint::Site site() const;

  const std::shared_ptr<StoringEpoch> epoch_;
  const std::shared_ptr<StoringProcess> process_;
  const checkpoint::Seat seat_;
  DurabilityChecker::State state_ = 0;  ///< This and `data_` are the buffers.
  std::vector<std::uint64_t> data_;
  const NamedBuffers buffers_{{"state", state_}, {"data", data_}};
  unsigned saves_begun_ = 0;
  bool has_announced_ = false;  ///< Whether the checker has heard that the present write is durable.
  std::variant<std::monostate, checkpoint::TwoLevelRestore, checkpoint::Takeover, checkpoint::RollCall,
               checkpoint::Save, checkpoint::Write>
      call_;
};

}  // namespace sennit::sim
