#include "recovery/suspicions.hpp"

#include <algorithm>

namespace sennit::recovery {

std::vector<Suspicions::Entry> Suspicions::silent() const {
  std::vector<Entry> found = entries();
  std::erase_if(found, [](const Entry& entry) { return entry.counter % 2 == 0 || entry.counter == kExited; });
  return found;
}

bool Suspicions::any() const {
  return std::ranges::any_of(counters_, [](const auto& entry) { return entry.second % 2 == 1; });
}

bool Suspicions::merge(const std::vector<Entry>& entries, const View& view) {
  bool changed = false;
  auto known = counters_.begin();
  for (const Entry& entry : entries) {
    // Most entries are old news, and both lists are in order, so one pass dismisses them.
    while (known != counters_.end() && known->first < entry.slot) ++known;
    if (known != counters_.end() && known->first == entry.slot && known->second >= entry.counter) continue;
    changed |= view.find(entry.slot) != nullptr && raise(entry.slot, entry.counter);
  }
  return changed;
}

std::vector<Suspicions::Entry> Suspicions::exits_among(std::vector<Entry> entries) {
  std::erase_if(entries, [](const Entry& entry) { return entry.counter != kExited; });
  return entries;
}

void Suspicions::forget_all_but(const View& view) {
  std::erase_if(counters_, [&](const auto& entry) { return view.find(entry.first) == nullptr; });
}

std::vector<Suspicions::Entry> Suspicions::entries() const {
  std::vector<Entry> all;
  all.reserve(counters_.size());
  for (const auto& [slot, value] : counters_) all.push_back({slot, value});
  return all;
}

std::uint32_t Suspicions::counter(Slot slot) const {
  const auto found = counters_.find(slot);
  return found == counters_.end() ? 0 : found->second;
}

bool Suspicions::raise(Slot slot, std::uint32_t value) {
  if (value <= counter(slot)) return false;
  counters_[slot] = value;
  return true;
}

}  // namespace sennit::recovery
