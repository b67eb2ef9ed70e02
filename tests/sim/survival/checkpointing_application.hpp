#pragma once

#include "job/checkpoint/restore.hpp"
#include "job/checkpoint/save.hpp"
#include "sim/faults/marks.hpp"
#include "sim/survival/checkpoint_checker.hpp"
#include "sim/survival/simulated_rank.hpp"

namespace sennit::sim {

/// From here on, for ten million seeds, the ranks also save a buffer that is the same on all, and skip it.
inline constexpr std::uint64_t kFirstAlikeSeed = 70'000'000, kAlikeSeeds = 10'000'000;

/// What the ranks of one job that keeps a checkpoint have in common.
struct CheckpointingJob {
  int copies = 1;
  double corruption = 0;  ///< The chance that a rank has a bit flipped in one of its copies as an epoch begins.
  Marks& marks;
  std::function<void(std::uint32_t epoch, const membership::Member&)>
      on_step;  ///< Called before each step of a save or restore.
  CheckpointChecker checker{copies};
};

/// Runs the shipped checkpoints. In each epoch it restores, except now and then, and then saves a few times. Each part
/// of each save has a size and contents of its own, and its buffer is overwritten as soon as that is allowed.
class CheckpointingApplication final : public Application {
 public:
  CheckpointingApplication(World& world, const SurvivingProgram& program, CheckpointingJob& job,
                           const membership::Member& self)
      : world_(world), program_(program), job_(job), self_(self) {}

  void begin_epoch(const membership::View& view, std::uint32_t rank, StartCollective start) override;
  std::optional<Time> advance(Time now) override;
  membership::SavedNames checkpoints() const override { return ledger_->saved(); }

 private:
  std::vector<std::byte> data_of(Attempt attempt, int part) const;
  void corrupt_a_copy();
  void advance_restore();
  void advance_save(Time now);
  void check_data(const Restored& restored) const;

  World& world_;
  const SurvivingProgram& program_;
  CheckpointingJob& job_;
  const membership::Member self_;
  Attempt attempt_;  ///< This and `data_` are the buffers.
  std::vector<std::byte> data_;
  std::vector<std::byte> alike_;  ///< A third buffer, if `skips_alike_`.
  const bool skips_alike_ = program_.seed - kFirstAlikeSeed < kAlikeSeeds;
  const NamedBuffers buffers_ = skips_alike_ ? NamedBuffers{{"attempt", attempt_}, {"data", data_}, {"alike", alike_}}
                                             : NamedBuffers{{"attempt", attempt_}, {"data", data_}};
  const std::shared_ptr<checkpoint::Ledger> ledger_ = std::make_shared<checkpoint::Ledger>();
  checkpoint::Store store_{ledger_};

  // Of the epoch.
  StartCollective start_;
  std::optional<checkpoint::Seat> seat_;
  std::optional<checkpoint::Restore> restore_;
  std::optional<checkpoint::Save> save_;
  std::uint32_t saves_begun_ = 0;
  Time computes_until_{};
};

}  // namespace sennit::sim
