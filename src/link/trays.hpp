// Where the endpoints of a machine leave their packets for a busy receiver, so that one of them can send all together.
//
// Each endpoint has one *tray*, which only it fills, and one word that says what it is doing. Anybody may empty a tray:
// it copies the bytes out, and then claims them by a compare-and-swap of the word. So nothing here is a lock. One that
// is paused or killed after its claim has only lost packets, and a copy that was torn fails its claim or its checksum.
#pragma once

#include <array>
#include <atomic>
#include <optional>

#include "base/cache_line.hpp"
#include "sennit/address.hpp"
#include "sennit/buffers.hpp"
#include "sennit/time.hpp"

namespace sennit::link {

class Trays {
 public:
  static constexpr std::size_t kSlots = 256;
  static constexpr std::size_t kMostBytes = (1 << 12) - 1;

  enum class State : std::uint8_t {
    idle,
    asks,     ///< It has sent a packet directly, which counts as unanswered until `time`.
    carries,  ///< So it has, and it will send the trays for that receiver. That holds until `time`.
    data,     ///< Its tray holds packets that wait for a carrier.
    ack,      ///< Its tray holds an acknowledgement. All such trays for that receiver leave by `time`.
    taken,    ///< Its tray was emptied at `time`.
  };
  struct Label {
    State state = State::idle;
    std::uint32_t receiver = 0;  ///< From `tag_of`.
    Time time{};                 ///< It is kept in microseconds, and wraps after nine minutes.
    std::size_t bytes = 0;
  };
  /// What the other endpoints are doing for one receiver.
  struct Survey {
    std::size_t asking = 0;
    std::size_t data_bytes = 0;
    bool has_carrier = false;
    bool collects_acks = false;
  };

  /// A short hash. Packets that are sent to another receiver with the same one are lost.
  static std::uint32_t tag_of(const Address& receiver);

  // For the slot's owner.

  void set(std::uint8_t slot, const Label& label);
  Label label(std::uint8_t slot, Time now) const;
  /// Makes the slot idle, and returns how many bytes nobody has taken. They stay at the start of `bytes_of`.
  std::size_t clear(std::uint8_t slot);
  Bytes bytes_of(std::uint8_t slot) { return bytes_[slot].array; }

  // For anybody.

  /// No slot from this number on has been used.
  std::size_t used() const { return std::min<std::size_t>(used_.load(std::memory_order_relaxed), kSlots); }
  /// A `time` that is over `longest` ahead has wrapped, and so is past.
  Survey survey(std::uint32_t receiver, std::uint8_t own_slot, Duration longest, Time now) const;
  /// Empties the tray into `space`, if it is in that state for that receiver, and fits. Returns the copy.
  Bytes take(std::uint8_t slot, State state, std::uint32_t receiver, Bytes space, Time now);

 private:
  struct alignas(kCacheLine) Tray {
    std::array<std::byte, kMostBytes> array;
  };

  std::atomic<std::uint32_t> used_;
  alignas(kCacheLine) std::array<std::atomic<std::uint64_t>, kSlots> words_;
  std::array<Tray, kSlots> bytes_;
};

}  // namespace sennit::link
