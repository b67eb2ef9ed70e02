// Hands the parts of broadcasts and reductions from rank to rank within a machine, without a meeting: a rank that has
// given its part goes on at once. Each has a ring of cells that it alone writes, and counts the calls that it has
// ended.
//
// Nobody waits here for long, since only messages know how to fail. A writer that finds no free cell says that it has
// skipped the call, and its part goes by a message. A reader that is tired of waiting leaves a wish, and waits for an
// empty message from the writer. The invariant is that all readers of a call agree with its writer on the way, and that
// a wish is either withdrawn or answered. Any rank may be paused or killed at any instruction. See
// journal/small-messages.md.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "job/collectives/algorithms/shared_slots.hpp"

namespace sennit::collectives {

class Outboxes {
 public:
  /// For how many calls a writer can be ahead of the last rank.
  static constexpr std::size_t kCells = 16;

  static std::size_t bytes_for(std::size_t seats);

  /// `memory` is as for `SharedSlots`.
  Outboxes(void* memory, std::size_t seats, std::size_t self);

  /// Gives this rank's part of the present call, and waits for a free cell as long as `patient()`. Then it calls
  /// `wake(seat)` for each reader that waits for an empty message. Returns false if the part must follow by messages.
  template <class Patient, class Wake>
  bool give(ConstBytes part, Patient patient, Wake wake) {
    bool is_free = has_free_cell();
    while (!is_free && !is_skipping_ && patient()) is_free = has_free_cell();
    is_skipping_ = !is_free;
    is_free ? write(part) : boxes_[self_].last_skipped.store(stamp_);
    for (std::size_t seat = 0; seat < boxes_.size() && boxes_[self_].wishes != 0; ++seat) {
      if (std::uint64_t wish = wish_for(self_); boxes_[seat].wish.compare_exchange_strong(wish, 0)) wake(seat);
    }
    return is_free;
  }

  /// Waits for that rank's part of the present call: as long as `patient()`, and then by `sleep()`, which must receive
  /// an empty message from it. Returns nothing if the part follows by messages. It stays there until `end_call`.
  template <class Patient, class Sleep>
  std::optional<ConstBytes> take(std::size_t seat, Patient patient, Sleep sleep) {
    while (!has_given(seat)) {
      if (patient()) continue;
      boxes_[self_].wish = wish_for(seat);
      ++boxes_[seat].wishes;
      if (!has_given(seat) || boxes_[self_].wish.exchange(0) == 0) sleep();
      --boxes_[seat].wishes;
      break;
    }
    const Cell& cell = cell_of(seat);
    if (cell.stamp != stamp_) return std::nullopt;
    return ConstBytes(cell.part).first(std::min(cell.size, cell.part.size()));
  }

  /// Starts to fetch that rank's part, so that the waits for many overlap.
  void expect(std::size_t seat, std::size_t size_bytes) const;

  /// Every rank ends every call, and names its only writer if it had just one.
  void end_call(std::optional<std::size_t> only_writer);

 private:
  /// Processors fetch cache lines in pairs.
  static constexpr std::size_t kApart = 2 * kCacheLine;

  struct alignas(kApart) Cell {
    std::atomic<std::uint64_t> stamp;  ///< Stored last.
    std::size_t size;
    std::array<std::byte, SharedSlots::kMostBytes> part;
  };
  struct Box {
    alignas(kApart) std::atomic<std::uint64_t> last_ended;
    // Seldom written, and so always in the others' caches.
    alignas(kApart) std::atomic<std::uint64_t> last_skipped;
    std::atomic<std::uint64_t> wishes;  ///< How many others have one that names this rank.
    std::atomic<std::uint64_t> wish;    ///< This rank's own, or 0. Whoever clears it has withdrawn or must answer it.
    std::array<Cell, kCells> cells;
  };

  std::size_t cell_number(std::size_t seat) const { return (calls_of_all_ + calls_of_one_[seat]) % kCells; }
  Cell& cell_of(std::size_t seat) const { return boxes_[seat].cells[cell_number(seat)]; }
  std::uint64_t wish_for(std::size_t seat) const { return stamp_ * boxes_.size() + seat; }
  /// One that has skipped a later call is through with this one too.
  bool has_given(std::size_t seat) const {
    return cell_of(seat).stamp == stamp_ || boxes_[seat].last_skipped >= stamp_;
  }
  /// The lines of that rank's cell that a part of this size takes.
  ConstBytes used_of(std::size_t seat, std::size_t size_bytes) const;
  bool has_free_cell();
  void write(ConstBytes part);

  std::span<Box> boxes_;
  std::size_t self_;
  std::uint64_t stamp_ = 1;  ///< The number of the present call.
  /// A ring turns with each call in which its rank may write, so that the root of many can seldom look for room.
  std::uint64_t calls_of_all_ = 0;
  std::vector<std::uint64_t> calls_of_one_;
  std::array<std::uint64_t, kCells> written_in_{};  ///< The call whose part each of our cells holds.
  std::uint64_t ended_by_all_ = 0;                  ///< A call that every rank is known to have ended.
  bool is_skipping_ = false;  ///< Whether the last part found no cell. Then the next does not wait for one again.
};

}  // namespace sennit::collectives
