// Whether a process knows of every checkpoint that has been saved. That tells a checkpoint that is new from one whose
// keepers have all died, since every rank's `Store` is empty in both.
//
// A checkpoint is *open* from its first save until a rank destroys it and lives on. It is *met* in an epoch once all
// that epoch's ranks have heard its version in a save or a restore. A process that comes to a running job may *miss*
// some. It misses none once it learns, from one that misses none, that every open checkpoint has been met since it
// came. Then it has a store for each, and so a store of its that is empty belongs to a new one.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>
#include <set>

namespace sennit::checkpoint {

class Ledger {
 public:
  using Epoch = std::uint64_t;
  /// What `met_since` gives if no checkpoint is open.
  static constexpr Epoch kNoneOpen = UINT64_MAX;

  /// Keeps a checkpoint open while a store has it.
  class Hold {
   public:
    Hold(std::shared_ptr<Ledger> ledger, Epoch met_in);
    Hold(const Hold&) = delete;
    ~Hold();

    /// The latest epoch in which the checkpoint is known to have been met.
    Epoch met_in() const { return *entry_; }
    void note_met_in(Epoch epoch);

   private:
    const std::shared_ptr<Ledger> ledger_;
    std::multiset<Epoch>::iterator entry_;
  };

  /// Takes in that this process is a rank in that epoch. One that is a rank in epoch 0 misses none.
  void enter(Epoch epoch);
  /// Takes in the `met_since` of another process, from some time since this one came.
  void learn(Epoch met_since);
  /// Takes in that an open checkpoint has lost every rank that knew of it.
  void note_loss();
  bool misses_none() const;
  /// Every open checkpoint but `apart_from` has been met in this epoch or later. It is 0 if one may be missed.
  Epoch met_since(const Hold* apart_from = nullptr) const;

  /// Has `keep` called with `met_since` whenever a save or a restore has changed that.
  void keep_with(std::function<void(Epoch)> keep);
  /// Does so now, for a process that has outlived the checkpoints which it has destroyed.
  void keep() { learn(0); }

 private:
  bool misses_none_locked() const { return learned_ >= came_in_ && !has_lost_one_; }
  Epoch met_since_locked(const Hold* apart_from = nullptr) const;
  void keep_locked();

  mutable std::mutex mutex_;   ///< Each checkpoint may have a thread of its own.
  Epoch came_in_ = kNoneOpen;  ///< The first epoch that this process has entered.
  Epoch learned_ = 0;          ///< The highest value that `learn` has been given.
  bool has_lost_one_ = false;
  std::multiset<Epoch> holds_;  ///< The `met_in` of each hold.
  std::function<void(Epoch)> keep_;
  Epoch kept_ = 0;  ///< What `keep_` was last called with.
};

}  // namespace sennit::checkpoint
