#include "reliable/send/snapshots.hpp"

#include <algorithm>
#include <cstring>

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

Snapshots::Pointer make_snapshot(std::size_t size) {
  auto snapshot = std::make_unique<Snapshot>();
  snapshot->memory = std::make_unique_for_overwrite<std::byte[]>(size);
  return snapshot;
}

Snapshots::Pointer make_block(std::size_t size_class) {
  Snapshots::Pointer snapshot = make_snapshot(kClasses[size_class].bytes);
  snapshot->size_class = size_class;
  return snapshot;
}

}  // namespace

Snapshots::Pointer Snapshots::take(ConstBytes payload) {
  Pointer snapshot = allocate(payload.size());
  std::memcpy(snapshot->memory.get(), payload.data(), payload.size());
  return snapshot;
}

void Snapshots::give_back(Pointer snapshot) {
  if (snapshot->size_class == Snapshot::kNoClass) return;
  std::vector<Pointer>& spare = spare_[snapshot->size_class];
  if (spare.size() < spare.capacity()) spare.push_back(std::move(snapshot));
}

void Snapshots::stock_up(std::size_t size_class) {
  std::vector<Pointer>& spare = spare_[size_class];
  if (spare.capacity() != 0) return;
  spare.reserve(kClasses[size_class].most_spare);
  while (spare.size() < spare.capacity()) spare.push_back(make_block(size_class));
}

Snapshots::Pointer Snapshots::allocate(std::size_t size) {
  if (size <= kBlockBytes / 2 || size > kClasses.back().bytes) return make_snapshot(size);
  const std::size_t size_class = std::ranges::lower_bound(kClasses, size, {}, &SizeClass::bytes) - kClasses.begin();
  std::vector<Pointer>& spare = spare_[size_class];
  for (std::size_t each = 0; each < (size_class == 0 ? 1 : kClasses.size()); ++each) stock_up(each);
  if (spare.empty()) return make_block(size_class);
  Pointer snapshot = std::move(spare.back());
  spare.pop_back();
  return snapshot;
}

}  // namespace sennit::reliable
