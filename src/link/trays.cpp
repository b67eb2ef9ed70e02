#include "link/trays.hpp"

#include <cstring>

#include "base/assert.hpp"
#include "transport/peer_table.hpp"

namespace sennit::link {
namespace {

using std::chrono::microseconds;
using Label = Trays::Label;

// A word is, from the top, the time, the receiver, the state and the bytes.
constexpr int kStateBit = 12, kReceiverBit = 15, kTimeBit = 35;
constexpr std::uint32_t kReceivers = 1 << (kTimeBit - kReceiverBit);
static_assert(Trays::kMostBytes < 1 << kStateBit);

std::uint64_t microsecond_bits(Time time) {
  return static_cast<std::uint64_t>(std::chrono::ceil<microseconds>(time.time_since_epoch()).count()) << kTimeBit;
}

std::uint64_t word_for(const Label& label) {
  return microsecond_bits(label.time) | std::uint64_t{label.receiver} << kReceiverBit |
         std::uint64_t(label.state) << kStateBit | label.bytes;
}

std::uint32_t receiver_in(std::uint64_t word) { return (word >> kReceiverBit) % kReceivers; }

Label label_in(std::uint64_t word, Time now) {
  const auto ahead = static_cast<std::int64_t>((word >> kTimeBit << kTimeBit) - microsecond_bits(now)) >> kTimeBit;
  return {Trays::State(word >> kStateBit & 7), receiver_in(word), now + microseconds(ahead), word & Trays::kMostBytes};
}

}  // namespace

std::uint32_t Trays::tag_of(const Address& receiver) { return (PeerTable::hash_of(receiver) >> 32) % kReceivers; }

void Trays::set(std::uint8_t slot, const Label& label) {
  SENNIT_ASSERT(label.bytes <= kMostBytes && label.receiver < kReceivers);
  std::uint32_t used = used_.load(std::memory_order_relaxed);
  while (used <= slot && !used_.compare_exchange_weak(used, slot + 1)) continue;
  words_[slot] = word_for(label);
}

Label Trays::label(std::uint8_t slot, Time now) const { return label_in(words_[slot], now); }

std::size_t Trays::clear(std::uint8_t slot) { return words_[slot].exchange(0) & kMostBytes; }

Trays::Survey Trays::survey(std::uint32_t receiver, std::uint8_t own_slot, Duration longest, Time now) const {
  Survey survey;
  for (std::size_t slot = 0, end = used(); slot < end; ++slot) {
    const std::uint64_t word = words_[slot];
    if (receiver_in(word) != receiver || slot == own_slot) continue;
    const Label label = label_in(word, now);
    const bool holds = label.time > now && label.time <= now + longest;
    survey.asking += label.state == State::asks && holds ? 1 : 0;
    survey.data_bytes += label.state == State::data ? label.bytes : 0;
    survey.has_carrier |= label.state == State::carries && holds;
    survey.collects_acks |= label.state == State::ack && holds;
  }
  return survey;
}

Bytes Trays::take(std::uint8_t slot, State state, std::uint32_t receiver, Bytes space, Time now) {
  std::uint64_t word = words_[slot];
  const Label label = label_in(word, now);
  if (label.state != state || label.receiver != receiver || label.bytes > space.size()) return {};
  std::memcpy(space.data(), bytes_of(slot).data(), label.bytes);
  const bool is_ours = words_[slot].compare_exchange_strong(word, word_for({State::taken, receiver, now}));
  return space.first(is_ours ? label.bytes : 0);
}

}  // namespace sennit::link
