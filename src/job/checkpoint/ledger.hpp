// Which of a job's checkpoints have been saved, as far as one process knows. It tells a checkpoint that is new from one
// whose keepers have all died, since every rank's `Store` is empty in both.
//
// At its first save a checkpoint gets a *mark*, one of 64 bits, and is *open* until a rank destroys it and lives on. A
// process that comes to a running job is told the open marks, and has *missed* each until it has met all of that mark's
// checkpoints in a save or a restore. One that misses none has a store for every checkpoint that was ever saved and is
// still open. So a store of its that is empty belongs to a new one.
//
// Several checkpoints may have one mark. Each therefore has a *serial* number too, and a mark's *census* is a checksum
// of those. A process has met them all once its census equals that of a rank which does not miss the mark.
#pragma once

#include <array>
#include <cstdint>
#include <functional>
#include <memory>
#include <mutex>

namespace sennit::checkpoint {

class Ledger {
 public:
  using Marks = std::uint64_t;
  static constexpr Marks kAll = ~Marks{0};
  /// The last mark, which checkpoints share when all others are taken.
  static constexpr unsigned kSharedMark = 63;

  /// Keeps a mark open while a store has its checkpoint.
  class Hold {
   public:
    Hold(std::shared_ptr<Ledger> ledger, unsigned its_mark, std::uint64_t its_serial);
    Hold(const Hold&) = delete;
    ~Hold();

    Marks bit() const { return Marks{1} << mark; }

    const unsigned mark;
    const std::uint64_t serial;

   private:
    const std::shared_ptr<Ledger> ledger_;
  };

  explicit Ledger(Marks missed = kAll) : missed_(missed) {}

  /// Has `keep` called with the open marks whenever a save or a restore has changed them.
  void keep_with(std::function<void(Marks)> keep);
  /// Does so now, for a process that has outlived the checkpoints which it has destroyed.
  void keep() { learn(kAll); }
  /// Takes in that no other marks than these were open, at some time since this process came.
  void learn(Marks open);
  /// The open marks, as they would be without the hold `apart_from`.
  Marks open(const Hold* apart_from = nullptr) const;
  bool misses_none() const;
  /// The census of these marks, or 0 if one is missed. Of two, that of fewer checkpoints is the larger.
  std::uint64_t census(Marks marks) const;
  /// Takes in the census of another rank.
  void compare(Marks marks, std::uint64_t census);

  /// Marks are handed out in turn, so that few are shared. The turn is past the serial of every checkpoint here.
  std::uint64_t turn() const;
  void catch_up(std::uint64_t turn);
  /// Gives the first free mark from this turn on, and moves the turn past it.
  unsigned choose(Marks free, std::uint64_t from_turn);

 private:
  Marks open_locked(const Hold* apart_from = nullptr) const;
  std::uint64_t census_locked(Marks marks) const;
  void keep_locked();

  mutable std::mutex mutex_;  ///< Each checkpoint may have a thread of its own.
  Marks missed_;
  std::array<unsigned, kSharedMark + 1> holds_{};      ///< For each mark, how many stores hold it.
  std::array<std::uint64_t, kSharedMark + 1> sums_{};  ///< For each mark, the sum of the hashes of their serials.
  std::uint64_t turn_ = 0;
  std::function<void(Marks)> keep_;
  Marks kept_ = kAll;  ///< What `keep_` was last called with.
};

}  // namespace sennit::checkpoint
