// The sender's veto on a single copy. A single copy leaves the application's buffer in the receiver's cache, so that
// the application's next write to it must take every line back. Neither side can time that, and for a buffer that is
// rewritten between sends it outweighs the copy that was saved.
//
// So the sender allows a single copy in two cases only: while it sends buffers that it has sent before, unchanged, and
// after two copies have had to wait for room in the bounce pool. A wrong guess costs only speed.
// See journal/shm-large-payloads.md.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/byte_order.hpp"
#include "base/random.hpp"
#include "providers/shm/protocol_selector.hpp"
#include "sennit/buffers.hpp"

namespace sennit::shm {

class SingleCopyGate {
 public:
  bool open() const { return score_ >= kOpenFrom; }

  /// Notes whether a payload of at least `kLeastSingleCopy` bytes was sent before, unchanged. Two of its words stand
  /// for the whole.
  void sent(ConstBytes payload) {
    const std::uint64_t address = mix(reinterpret_cast<std::uintptr_t>(payload.data()));
    const auto first = load<std::uint64_t>(payload.data());
    const auto later = load<std::uint64_t>(payload.data() + kLeastSingleCopy / 2);
    const auto fingerprint = static_cast<std::uint16_t>(mix(mix(address ^ first) ^ later));
    std::uint16_t& known = fingerprints_[address % fingerprints_.size()];
    score_ = std::clamp(score_ + (known == fingerprint ? 1 : -1), 0, kHighest);
    known = fingerprint;
  }
  void bounce_pool_ran_out() { score_ = kHighest; }

 private:
  /// The score from which the gate is open, and the highest score. The difference lets it stay open for a whole
  /// measurement of the receiver's.
  static constexpr int kOpenFrom = ProtocolSelector::kSamples, kHighest = 2 * kOpenFrom;

  std::array<std::uint16_t, 256> fingerprints_{};
  int score_ = kHighest;
};

}  // namespace sennit::shm
