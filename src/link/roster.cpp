#include "link/roster.hpp"

#include <span>

namespace sennit::link {
namespace {

using std::chrono::milliseconds;

// A word is, from the top, milliseconds that wrap after 12 days, the state, the incarnation and the port.
constexpr int kIncarnationShift = 16, kStateShift = 32, kMillisecondsShift = 34;
constexpr std::uint64_t kFree = 0;

std::uint64_t time_bits(Time time) {
  return static_cast<std::uint64_t>(std::chrono::floor<milliseconds>(time.time_since_epoch()).count())
         << kMillisecondsShift;
}

std::uint64_t encode(const Roster::Mark& mark) {
  return time_bits(mark.at) | std::uint64_t(mark.state) << kStateShift |
         std::uint64_t{mark.incarnation} << kIncarnationShift | mark.port;
}

Roster::Mark decode(std::uint64_t word, Time now) {
  const milliseconds age(
      static_cast<std::int64_t>(time_bits(now) - (word >> kMillisecondsShift << kMillisecondsShift)) >>
      kMillisecondsShift);
  return {static_cast<std::uint16_t>(word), static_cast<std::uint16_t>(word >> kIncarnationShift),
          Roster::State(word >> kStateShift & 3), std::chrono::floor<milliseconds>(now) - age};
}

}  // namespace

void Roster::put(const Mark& mark) {
  for (auto& place : std::span(places_).first(size())) {
    std::uint64_t word = place;
    while (word != kFree && static_cast<std::uint16_t>(word) == mark.port) {
      if (place.compare_exchange_strong(word, encode(mark))) return;
    }
  }
  for (std::size_t index = 0; index < places_.size(); ++index) {
    std::uint64_t word = places_[index];
    if (word != kFree || !places_[index].compare_exchange_strong(word, encode(mark))) continue;
    std::uint64_t used = used_;
    while (used <= index && !used_.compare_exchange_weak(used, index + 1)) continue;
    return;
  }
}

void Roster::remove(std::uint16_t port, std::uint16_t incarnation) {
  for (auto& place : std::span(places_).first(size())) {
    std::uint64_t word = place;
    const Mark mark = decode(word, {});
    if (mark.port == port && mark.incarnation == incarnation) place.compare_exchange_strong(word, kFree);
  }
}

std::vector<Roster::Mark> Roster::list(Duration kept_for, Time now) {
  std::vector<Mark> marks;
  for (auto& place : std::span(places_).first(size())) {
    std::uint64_t word = place;
    if (word == kFree) continue;
    const Mark mark = decode(word, now);
    // One from far in the future has wrapped, or else `now` is from before a pause of ours.
    if (mark.state == State::asleep || std::chrono::abs(now - mark.at) <= kept_for) {
      marks.push_back(mark);
    } else if (mark.at < now) {
      place.compare_exchange_strong(word, kFree);
    }
  }
  return marks;
}

std::vector<std::uint16_t> Roster::wake_all(Time now) {
  std::vector<std::uint16_t> ports;
  for (auto& place : std::span(places_).first(size())) {
    std::uint64_t word = place;
    const Mark mark = decode(word, now);
    if (mark.state == State::asleep)
      place.compare_exchange_strong(word, encode({mark.port, mark.incarnation, State::woken, now}));
    if (mark.state == State::asleep || mark.state == State::woken) ports.push_back(mark.port);
  }
  return ports;
}

}  // namespace sennit::link
