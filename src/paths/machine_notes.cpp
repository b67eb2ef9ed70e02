#include "paths/machine_notes.hpp"

#include <algorithm>

namespace sennit::paths {
namespace {

// A note is, from the top, 16 bits of its key, a relay or a size, and 32 bits of these ticks, which wrap after 25 days.
using Ticks = std::chrono::duration<std::int64_t, std::ratio<1, 2000>>;

// Patience lasts for this multiple of itself, so a hiccup is soon forgotten and an overload outlasts a step of its job.
constexpr int kFading = 16;

std::uint32_t ticks_of(Time time) {
  return static_cast<std::uint32_t>(std::chrono::floor<Ticks>(time.time_since_epoch()).count());
}

std::uint64_t key_of(auto topic, std::uint64_t subject) { return mix(subject + mix(std::uint64_t(topic))); }

std::uint64_t tag_of(std::uint64_t key) { return key >> 48 | 1; }

}  // namespace

std::atomic_ref<std::uint64_t> MachineNotes::word(std::size_t index) {
  if (words_.empty()) [[unlikely]] {
    if (open_) words_ = open_();
    if (words_.empty()) words_ = own_words_ = std::vector<std::uint64_t>(kSharedWords / 16);
  }
  return std::atomic_ref(words_[index & (words_.size() - 1)]);
}

std::atomic_ref<std::uint64_t> MachineNotes::word_for(std::uint64_t key) {
  return word(key % 256 == 0 ? key + 1 : key);
}

void MachineNotes::write(std::uint64_t key, const Answer& note) {
  const std::uint64_t bits = tag_of(key) << 48 | std::uint64_t{note.relay} << 32 | ticks_of(note.at);
  // Most answers change nothing, and must not take the cache line from the other processes.
  const std::atomic_ref place = word_for(key);
  if (place.load(std::memory_order_relaxed) != bits) place.store(bits, std::memory_order_relaxed);
}

std::optional<MachineNotes::Answer> MachineNotes::read(std::uint64_t key, Time now) {
  const std::uint64_t bits = word_for(key).load(std::memory_order_relaxed);
  const Ticks age(static_cast<std::int32_t>(ticks_of(now) - static_cast<std::uint32_t>(bits)));
  // A neighbour may have read the clock after we did. A note from much further ahead is one that has wrapped.
  if (bits >> 48 != tag_of(key) || age < -std::chrono::minutes(1)) return std::nullopt;
  return Answer{now - age, static_cast<std::uint16_t>(bits >> 32)};
}

void MachineNotes::note_answer(Machine machine, const Answer& answer) {
  write(static_cast<std::uint64_t>(machine), answer);
}

std::optional<MachineNotes::Answer> MachineNotes::last_answer(Machine machine, Time now) {
  return read(static_cast<std::uint64_t>(machine), now);
}

void MachineNotes::note_packet_bytes(Machine machine, MtuSource source, std::uint16_t bytes, Time now) {
  write(key_of(source, static_cast<std::uint64_t>(machine)), {now, bytes});
}

std::optional<std::uint16_t> MachineNotes::packet_bytes(Machine machine, MtuSource source, Duration lifetime,
                                                        Time now) {
  const auto note = read(key_of(source, static_cast<std::uint64_t>(machine)), now);
  return note && now - note->at < lifetime ? std::optional(note->relay) : std::nullopt;
}

bool MachineNotes::take_turn(Turn turn, std::uint64_t subject, Duration gap, Time now, int burst) {
  const std::uint64_t key = key_of(turn, subject);
  const auto last = read(key, now);
  if (last && now - last->at + Ticks(1) < gap) return false;
  write(key, {.at = std::max(last ? last->at + gap : Time::min(), now - (burst - 1) * gap)});
  return true;
}

void MachineNotes::rest(Turn turn, std::uint64_t subject) {
  word_for(key_of(turn, subject)).store(0, std::memory_order_relaxed);
}

Duration MachineNotes::patience(Time now) {
  const Time faded(Duration(static_cast<Duration::rep>(word(0).load(std::memory_order_relaxed))));
  return faded > now ? (faded - now) / kFading : Duration::zero();
}

void MachineNotes::set_patience(Duration patience, Time now) {
  word(0).store((now + kFading * patience).time_since_epoch().count(), std::memory_order_relaxed);
}

}  // namespace sennit::paths
