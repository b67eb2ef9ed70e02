// The endpoints of this machine, and when each last ran. It lies in shared memory, with one word for each.
//
// An idle endpoint is *asleep*, and makes no marks. While another machine waits for this one, the sleepers are woken,
// and each marks itself about twice a second. One that is neither asleep nor marking has been paused or killed, and
// drops out in time. If it runs again, its next mark enters it anew.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <vector>

#include "sennit/time.hpp"

namespace sennit::link {

class Roster {
 public:
  enum class State : std::uint8_t {
    awake,
    behind,  ///< It runs, but leaves packets unread or unanswered for want of time.
    asleep,
    woken,  ///< It was asleep, and has been told to make marks.
  };

  struct Mark {
    std::uint16_t port = 0;
    std::uint16_t incarnation = 0;  ///< Its low bits.
    State state = State::asleep;
    Time at{};  ///< When it ran, or was first told to. It is kept in whole milliseconds, rounded down.
  };

  /// Replaces the mark that has this port, or else takes a free place, if there is one.
  void put(const Mark& mark);
  void remove(std::uint16_t port, std::uint16_t incarnation);
  /// Returns all marks, after dropping those that should have been renewed and are older than `kept_for`.
  std::vector<Mark> list(Duration kept_for, Time now);
  /// Returns the ports of the endpoints that have yet to wake, and counts them as woken.
  std::vector<std::uint16_t> wake_all(Time now);
  /// The most endpoints that it has held at once.
  std::size_t size() const { return std::min<std::size_t>(used_, places_.size()); }

 private:
  std::atomic<std::uint64_t> used_;
  std::array<std::atomic<std::uint64_t>, 4096> places_;
};

}  // namespace sennit::link
