// A queue in shared memory, through which any endpoint of a machine hands packets on to one.
//
// It is as unreliable as the network, and that keeps it free of locks. A writer reserves room in a ring of bytes, fills
// it, and only then publishes it, by one compare-and-swap in a ring of cells. So a writer that is paused or killed
// holds up nobody. One that resumes after the ring has gone round spoils another's packet, whose checksum then fails:
// the reader copies a packet out before anybody checks it.
//
// A reader that goes to sleep *shuts* the next cell. That one word tells writers to use the kernel, which wakes it.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/cache_line.hpp"
#include "sennit/address.hpp"
#include "sennit/buffers.hpp"
#include "sennit/time.hpp"

namespace sennit::link {

class Inbox {
 public:
  /// The most bytes of packets in one letter.
  static constexpr std::size_t kMostLetterBytes = 16 << 10;

  /// What precedes a *letter*, which is a run of packets as in an `Arrival`.
  struct Postmark {
    Time at;  ///< When the packets reached the machine.
    Time handed_on;
    Address from;
    std::uint16_t packet_bytes = 0;
    std::uint8_t ecn_marked = 0;
  };
  /// Room for one letter.
  struct Room {
    std::uint16_t unit = 0;
    std::uint16_t bytes = 0;
  };

  // Writing. The steps are apart so that a carrier can wait for the cache lines of many inboxes at once.

  void prefetch();
  /// Returns nothing if the inbox is full.
  std::optional<Room> reserve(std::size_t bytes);
  /// Writes the postmark, and returns the place for the packets.
  std::byte* stamp(Room room, const Postmark& postmark);
  /// Returns false if the reader sleeps, and will therefore never see the letter.
  bool publish(Room room);
  /// Tells a reader that slept how long a packet for it has waited for its carrier.
  void report_delay(Duration delay);

  class Reader {
   public:
    /// It may also get letters that were meant for an earlier reader.
    explicit Reader(Inbox& inbox) : inbox_(&inbox), next_(inbox.next_cell_.load()) { free_all(); }

    /// Copies up to `most` letters to `space`, while they fit and reached the machine by `latest`, and calls
    /// `visit(postmark, packets)` for each.
    template <class Visit>
    void take(std::size_t most, Bytes space, Time latest, Visit visit) {
      Postmark postmark;
      for (std::size_t waiting = count_waiting(most); waiting != 0; --waiting) {
        const std::optional<Bytes> packets = take_next(space, latest, postmark);
        if (!packets) return;
        if (!packets->empty()) visit(postmark, *packets);
      }
    }
    /// Returns false if a letter waits. Otherwise writers are refused until `open`.
    bool shut();
    bool is_shut() const { return is_shut_; }
    /// Returns the longest delay that was reported meanwhile.
    Duration open();

   private:
    /// It also starts to fetch them.
    std::size_t count_waiting(std::size_t most);
    /// Returns nothing if the letter must wait, and no bytes if it is spoilt.
    std::optional<Bytes> take_next(Bytes& space, Time latest, Postmark& postmark);
    void free_all();

    Inbox* inbox_;
    std::uint32_t next_;       ///< The number of the next cell to read.
    std::uint32_t freed_ = 0;  ///< What this reader last stored in `freed_units_`.
    bool is_shut_ = true;      ///< An earlier reader may have left it so.
  };

 public:
  static constexpr std::size_t kUnitBytes = 2 * kCacheLine;
  static constexpr std::uint32_t kUnits = 2048;  // And as many cells, since a letter has at least one unit.
  static constexpr std::uint32_t kMostLetterUnits = (sizeof(Postmark) + kMostLetterBytes) / kUnitBytes + 1;

  static std::uint32_t units_for(std::size_t bytes) { return (sizeof(Postmark) + bytes - 1) / kUnitBytes + 1; }
  std::atomic<std::uint64_t>& cell(std::uint32_t number) { return cells_[number % kUnits]; }
  std::byte* bytes_at(std::uint16_t unit) { return &ring_[unit % kUnits * kUnitBytes]; }

  // These three are counts since the start, which wrap.
  alignas(kUnitBytes) std::atomic<std::uint32_t> reserved_units_;
  std::atomic<std::uint32_t> freed_units_;
  std::atomic<std::uint32_t> next_cell_;  ///< Only a hint: no later than the first cell that is free.
  std::atomic<Duration::rep> reported_delay_;
  /// From the top: the cell's number plus one, and a `Room`. One without bytes is shut. One of an earlier lap is free.
  alignas(kUnitBytes) std::array<std::atomic<std::uint64_t>, kUnits> cells_;
  /// A letter that starts near the end runs on beyond it.
  std::array<std::byte, (kUnits + kMostLetterUnits) * kUnitBytes> ring_;
};

}  // namespace sennit::link
