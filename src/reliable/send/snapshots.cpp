#include "reliable/send/snapshots.hpp"

#include <cstring>

#include "base/cache_line.hpp"
#include "sennit/datagram_provider.hpp"

namespace sennit::reliable {
namespace {

constexpr std::size_t kBlockBytes = ProviderLimits::most_burst_bytes + kCacheLine;
constexpr std::size_t kMostSpareBlocks = 32;

ConstBytes copy_to(std::byte* to, ConstBytes bytes) {
  std::memcpy(to, bytes.data(), bytes.size());
  return {to, bytes.size()};
}

}  // namespace

ConstBytes Snapshot::from(std::size_t skip) const {
  if (skip < lead.size()) return lead.subspan(skip);
  skip -= lead.size();
  const std::size_t payload = packet_bytes - wire::Header::kBytes, packet = skip / payload * packet_bytes;
  return (packet < train.size() ? train.subspan(packet + wire::Header::kBytes, payload) : tail).subspan(skip % payload);
}

Snapshots::Pointer Snapshots::take(ConstBytes payload) {
  Pointer snapshot = allocate(payload.size());
  snapshot->lead = copy_to(snapshot->memory.get(), payload);
  snapshot->train = snapshot->tail = {};
  return snapshot;
}

Snapshots::Pointer Snapshots::take_as_train(ConstBytes payload, std::size_t lead_bytes, std::size_t packet_bytes,
                                            const wire::Header& header) {
  const std::size_t packet_payload = packet_bytes - wire::Header::kBytes;
  const std::size_t count = (payload.size() - lead_bytes) / packet_payload;
  Pointer snapshot = allocate(payload.size() + count * wire::Header::kBytes + kCacheLine);
  std::byte* start = snapshot->memory.get() + lead_bytes;
  start += -reinterpret_cast<std::uintptr_t>(start) % kCacheLine;
  const Bytes train{start, count * packet_bytes};

  snapshot->lead = copy_to(snapshot->memory.get(), payload.first(lead_bytes));
  wire::write_train(train, packet_bytes, header, payload.data() + lead_bytes);
  snapshot->tail = copy_to(start + train.size(), payload.subspan(lead_bytes + count * packet_payload));
  snapshot->train = train;
  snapshot->packet_bytes = packet_bytes;
  return snapshot;
}

Snapshots::Pointer Snapshots::take_on_lanes(ConstBytes payload, Time now) {
  Pointer snapshot = allocate(payload.size());
  std::byte* const to = snapshot->memory.get();
  copies_.share(
      payload.size(), [&](std::size_t at, std::size_t size) { copy_to(to + at, payload.subspan(at, size)); }, now);
  snapshot->lead = {snapshot->memory.get(), payload.size()};
  snapshot->train = snapshot->tail = {};
  return snapshot;
}

void Snapshots::give_back(Pointer snapshot) {
  if (snapshot->bursts == 0) return;
  std::vector<Pointer>& spare = spare_of(snapshot->bursts);
  if (spare.size() < spare.capacity()) spare.push_back(std::move(snapshot));
}

Snapshots::Pointer Snapshots::allocate(std::size_t size) {
  const bool fits_blocks = size > kBlockBytes / 2 && size <= kMostBursts * kBlockBytes;
  const std::size_t bursts = !fits_blocks ? 0 : size <= kBlockBytes ? 1 : kMostBursts;
  if (bursts != 0) {
    std::vector<Pointer>& spare = spare_of(bursts);
    spare.reserve(bursts == 1 ? kMostSpareBlocks : kMostSpareBlocks / 2);
    if (!spare.empty()) {
      Pointer snapshot = std::move(spare.back());
      spare.pop_back();
      return snapshot;
    }
  }
  auto snapshot = std::make_unique<Snapshot>();
  snapshot->memory = std::make_unique_for_overwrite<std::byte[]>(bursts != 0 ? bursts * kBlockBytes : size);
  snapshot->bursts = bursts;
  return snapshot;
}

}  // namespace sennit::reliable
