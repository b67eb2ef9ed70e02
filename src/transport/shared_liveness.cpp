#include "transport/shared_liveness.hpp"

#include <algorithm>
#include <array>
#include <optional>

#include "base/byte_order.hpp"
#include "base/random.hpp"

namespace sennit {
namespace {

using std::chrono::microseconds;

// A note's low bits are the top of its key. The others are its time in microseconds, which wraps after 12 days.
constexpr int kTagBits = 24;
constexpr std::uint64_t kTagMask = (std::uint64_t{1} << kTagBits) - 1;

std::uint64_t note_of(std::uint64_t key, Time time) {
  const auto count = std::chrono::floor<microseconds>(time.time_since_epoch()).count();
  return static_cast<std::uint64_t>(count) << kTagBits | key >> (64 - kTagBits) | 1;
}

bool same_topic(std::uint64_t a, std::uint64_t b) { return ((a ^ b) & kTagMask) == 0; }

Duration between(std::uint64_t earlier, std::uint64_t later) {
  return microseconds(static_cast<std::int64_t>(later - earlier) >> kTagBits);
}

// A neighbour may have read the clock after we did. A note from much further ahead is one that has wrapped.
bool has_wrapped(Duration age) { return age < -std::chrono::minutes(1); }

using Neighbour = SharedLiveness::Neighbour;
using Turns = SharedLiveness::Turns;

constexpr std::array kTimesOfTurns{&Turns::probed, &Turns::asked, &Turns::answered, &Turns::patient};
constexpr std::uint64_t kTopicOfRespite = ~std::uint64_t{kTimesOfTurns.size()};
constexpr std::uint64_t kTopicOfProbes = kTopicOfRespite - 1;
constexpr Duration kLongestRespite = std::chrono::seconds(30);  // Its end must not seem to have wrapped.

// A mark is, from the top, a time that wraps after three days, the part of an incarnation, and a port.
constexpr int kPortBits = 16, kTimeShift = kPortBits + 8 * Neighbour::kIncarnationBytes;

std::uint64_t mark_time(Time time) {
  return static_cast<std::uint64_t>(std::chrono::floor<Neighbour::Age>(time.time_since_epoch()).count()) << kTimeShift;
}

/// Decodes the word by which a process marks itself awake. Returns nothing if it is empty or too old.
std::optional<Neighbour> read_mark(std::uint64_t mark, Time now) {
  const Neighbour::Age age(static_cast<std::int64_t>(mark_time(now) - (mark >> kTimeShift << kTimeShift)) >>
                           kTimeShift);
  if (mark == 0 || std::chrono::abs(age) >= Neighbour::kOldest) return std::nullopt;
  return Neighbour{static_cast<std::uint16_t>(mark), Neighbour::part_of(mark >> kPortBits),
                   std::max(age, Neighbour::Age(0)) + Neighbour::Age(1)};
}

}  // namespace

std::uint64_t SharedLiveness::key_of(const Address& peer, std::uint64_t topic) {
  const auto high = load<std::uint64_t>(reinterpret_cast<const std::byte*>(peer.ip.data()));
  const auto low = load<std::uint64_t>(reinterpret_cast<const std::byte*>(peer.ip.data()) + sizeof high);
  return mix(mix(mix(mix(high) + low) + peer.port) + topic);
}

std::atomic_ref<std::uint64_t> SharedLiveness::word_of(std::uint64_t key) const {
  return std::atomic_ref(words_[kMostNeighbours + key % (words_.size() - kMostNeighbours)]);
}

std::atomic_ref<std::uint64_t> SharedLiveness::mark_at(std::uint64_t place) const {
  return std::atomic_ref(words_[place % kMostNeighbours]);
}

void SharedLiveness::write(std::uint64_t key, Time time) {
  const std::uint64_t old = word_of(key).load(std::memory_order_relaxed);
  const std::uint64_t note = note_of(key, time);
  if (same_topic(old, note) && between(old, note) <= Duration::zero() && !has_wrapped(between(old, note))) return;
  word_of(key).store(note, std::memory_order_relaxed);
}

Time SharedLiveness::read(std::uint64_t key, Time now) const {
  const std::uint64_t note = word_of(key).load(std::memory_order_relaxed);
  const std::uint64_t present = note_of(key, now);
  if (!same_topic(note, present) || has_wrapped(between(note, present))) return kUnknown;
  return now - between(note, present);
}

void SharedLiveness::note(const Address& peer, const Turns& turns) {
  for (std::uint64_t topic = 0; topic < kTimesOfTurns.size(); ++topic) {
    if (const Time time = turns.*kTimesOfTurns[topic]; time != kUnknown) write(key_of(peer, ~topic), time);
  }
}

Turns SharedLiveness::turns(const Address& peer, Time now) const {
  Turns turns;
  for (std::uint64_t topic = 0; topic < kTimesOfTurns.size(); ++topic)
    turns.*kTimesOfTurns[topic] = read(key_of(peer, ~topic), now);
  return turns;
}

void SharedLiveness::note_behind(const Address& peer, Duration gap, Time now) {
  write(key_of(peer, kTopicOfRespite), now + std::min(gap, kLongestRespite));
}

Duration SharedLiveness::respite(const Address& peer, Time now) const {
  return std::max(read(key_of(peer, kTopicOfRespite), now), now) - now;
}

bool SharedLiveness::admit_probe(Duration gap, int burst, Time now) {
  const std::uint64_t key = key_of({}, kTopicOfProbes);
  const Time paid_until = std::max(read(key, now), now - gap * burst) + gap;
  if (paid_until > now) return false;
  write(key, paid_until);
  return true;
}

void SharedLiveness::note_awake(std::uint16_t port, std::uint64_t incarnation, Time now) {
  const std::uint64_t mark = mark_time(now) | std::uint64_t{Neighbour::part_of(incarnation)} << kPortBits | port;
  for (std::size_t step = 0; step < kMostNeighbours; ++step) {
    const auto holder = read_mark(mark_at(port + step).load(std::memory_order_relaxed), now);
    if (!holder || holder->port == port) return mark_at(port + step).store(mark, std::memory_order_relaxed);
  }
}

std::vector<Neighbour> SharedLiveness::awake(std::uint64_t rotation, Time now) const {
  std::vector<Neighbour> found;
  for (std::size_t place = 0; place < kMostNeighbours; ++place) {
    if (const auto neighbour = read_mark(mark_at(place).load(std::memory_order_relaxed), now))
      found.push_back(*neighbour);
  }
  if (!found.empty()) std::ranges::rotate(found, found.begin() + static_cast<std::ptrdiff_t>(rotation % found.size()));
  return found;
}

}  // namespace sennit
