// Restoring never gives up an intact copy of the version that it restores, so a failure in the middle costs only what
// the failed ranks held, and the next restore starts afresh:
//
//   1. The ranks vote on the latest version.
//   2. Each verifies its copies, drops those that are corrupt, and tells all others which it has.
//   3. All compute the same `RepairPlan`, and move copies to the ranks that need them.
//   4. A last vote shows that every rank has its new copies, and that they fit its buffers. Only then are those filled.
//
// If nothing was ever saved, a barrier follows the first vote, so that no rank returns before all know that.
#pragma once

#include "job/checkpoint/procedure.hpp"
#include "job/checkpoint/repair_plan.hpp"

namespace sennit::checkpoint {

class Restore final : public Procedure {
 public:
  Restore(Store& store, const Seat& seat, StartCollective start, NamedBuffers buffers)
      : Procedure(store, seat, std::move(start)), buffers_(std::move(buffers)) {}

  /// What was restored. Valid once the procedure is done, with no refusal.
  const Restored& restored() const { return restored_; }
  /// How many of this rank's copies were found to be corrupt.
  std::size_t corrupt_copies() const { return corrupt_copies_; }

 private:
  void take_step() override { (this->*next_step_)(); }
  void open();
  void count_holdings();
  void gather_holdings();
  void exchange_sizes();
  void move_copies();
  void check_arrivals();
  void fill_buffers();

  std::vector<Holding> all_holdings() const;
  /// Returns whether it has refused, since a part has no rank or a rank no part, and no caller has allowed that.
  bool refuse_other_size();
  void refuse_for_loss(std::span<const Part> lost);
  BufferIndex own_buffers() const;
  /// What is wrong with the first of the caller's buffers that cannot be filled, if there is one.
  std::optional<std::string> misfit() const;

  void (Restore::*next_step_)() = &Restore::open;
  const NamedBuffers buffers_;
  /// Holdings as they travel: this rank's, and all in the order of their ranks. Every rank gets them all, so each is
  /// packed into one word.
  std::vector<std::uint32_t> own_words_, all_words_;
  std::vector<std::uint32_t> counts_;      ///< For each rank, how many holdings it reports.
  std::vector<RepairPlan::Move> moves_;    ///< Those of the plan that begin or end at this rank.
  std::vector<std::uint64_t> move_sizes_;  ///< The size in bytes of the copy that each of `moves_` carries.
  /// The copies that other ranks are sending to this one. They join the store once they are whole.
  std::map<Part, Copy> arriving_;
  /// For the last vote: the numbers, plus one, of a rank that got a corrupt copy and of one whose buffers do not fit.
  std::array<Rank, 2> own_complaints_{}, complaints_{};
  std::size_t own_parts_ = 0;  ///< How many ranks have a part of their own.
  std::size_t corrupt_copies_ = 0;
  Restored restored_;
};

}  // namespace sennit::checkpoint
