#include "reliable/send/snapshots.hpp"

#include <algorithm>

#include "base/cache_line.hpp"
#include "sennit/datagram_provider.hpp"

namespace sennit::reliable {
namespace {

constexpr std::size_t kBlockBytes = ProviderLimits::most_burst_bytes + kCacheLine;

struct SizeClass {
  std::size_t bytes, most_spare;
};
constexpr std::array<SizeClass, 3> kClasses{
    {{kBlockBytes, 32}, {4 * kBlockBytes, 8}, {Snapshots::kMostBursts * kBlockBytes, 4}}};

bool is_used_again(std::size_t size) { return size > kBlockBytes / 2 && size <= kClasses.back().bytes; }
std::size_t class_of(std::size_t size) {
  return std::ranges::lower_bound(kClasses, size, {}, &SizeClass::bytes) - kClasses.begin();
}
Snapshot make(std::size_t size) { return std::make_unique_for_overwrite<std::byte[]>(size); }

}  // namespace

Snapshot Snapshots::allocate(std::size_t size) {
  if (!is_used_again(size)) return make(size);
  const std::size_t size_class = class_of(size);
  // All spare blocks are taken at the first use, so that the heap does not grow later. Unused pages cost nothing.
  for (std::size_t each = 0; each < (size_class == 0 ? 1 : kClasses.size()); ++each) {
    if (spare_[each].capacity() != 0) continue;
    spare_[each].reserve(kClasses[each].most_spare);
    while (spare_[each].size() < spare_[each].capacity()) spare_[each].push_back(make(kClasses[each].bytes));
  }
  std::vector<Snapshot>& spare = spare_[size_class];
  if (spare.empty()) return make(kClasses[size_class].bytes);
  Snapshot snapshot = std::move(spare.back());
  spare.pop_back();
  return snapshot;
}

void Snapshots::give_back(Snapshot snapshot, std::size_t size) {
  if (!is_used_again(size)) return;
  std::vector<Snapshot>& spare = spare_[class_of(size)];
  if (spare.size() < spare.capacity()) spare.push_back(std::move(snapshot));
}

}  // namespace sennit::reliable
