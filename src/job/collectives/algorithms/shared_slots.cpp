#include "job/collectives/algorithms/shared_slots.hpp"

#include <algorithm>
#include <memory>

#include "base/assert.hpp"

namespace sennit::collectives {

std::size_t SharedSlots::bytes_for(std::size_t ranks) {
  return kApart + 2 * (sizeof(VerdictLine) + ranks * sizeof(Slot));
}

SharedSlots::SharedSlots(void* memory, std::size_t ranks, Rank self) : ranks_(ranks), self_(self) {
  std::size_t size = bytes_for(ranks);
  verdicts_ = static_cast<VerdictLine*>(std::align(kApart, size - kApart, memory, size));
  slots_ = reinterpret_cast<Slot*>(verdicts_ + 2);
}

void SharedSlots::arrive(Sequence sequence, std::uint64_t signature, ConstBytes part) {
  SENNIT_ASSERT(sequence >= stamp_ && part.size() <= kMostBytes);
  stamp_ = sequence + 1;
  Slot& own = slots()[self_];
  std::ranges::copy(part, own.part.begin());
  own.signature = signature;
  own.stamp = stamp_;
}

// It looks at every slot, even after an empty one, so that their cache misses overlap.
bool SharedSlots::all_present() const {
  std::uint64_t difference = 0;
  const std::uint64_t stamp = stamp_;
  for (const Slot& slot : slots()) difference |= slot.stamp ^ stamp;
  return difference == 0;
}

bool SharedSlots::all_signed(std::uint64_t signature) const {
  return std::ranges::all_of(slots(), [&](const Slot& slot) { return slot.signature == signature; });
}

void SharedSlots::doubt() const {
  if (std::uint64_t seen = verdict(); seen < word_for(Verdict::doubted))
    verdict().compare_exchange_strong(seen, word_for(Verdict::doubted));
}

bool SharedSlots::decide(Verdict proposal) const {
  std::uint64_t open = word_for(Verdict::doubted);
  verdict().compare_exchange_strong(open, word_for(proposal));
  return verdict() == word_for(Verdict::met);
}

}  // namespace sennit::collectives
