#include "transport/peer_table.hpp"

#include "base/assert.hpp"
#include "base/byte_order.hpp"
#include "base/random.hpp"
#include "sennit/status.hpp"

namespace sennit {

PeerIndex PeerTable::intern(const Address& address) {
  if (const auto known = find(address)) return *known;
  if (size_ == kMaxPeers) throw Error(Errc::out_of_resources, "an address vector holds at most 16,777,216 peers");
  if (std::size_t{size_} * 4 >= slots_.size() * 3) grow();
  addresses_[PeerIndex{size_}] = address;
  SENNIT_ASSERT(size_ < slots_.size() && slots_[slot_of(address)] == kEmpty);
  slots_[slot_of(address)] = size_;
  return PeerIndex{size_++};
}

std::optional<PeerIndex> PeerTable::admit(const Address& address, std::size_t most) {
  if (const auto known = find(address)) return known;
  if (strangers_ >= most) return std::nullopt;
  is_stranger_.resize(size_ + 1);
  const PeerIndex peer = intern(address);
  is_stranger_[number(peer)] = true;
  ++strangers_;
  return peer;
}

void PeerTable::note_listed(PeerIndex peer) {
  if (number(peer) >= is_stranger_.size() || !is_stranger_[number(peer)]) return;
  is_stranger_[number(peer)] = false;
  --strangers_;
}

std::optional<PeerIndex> PeerTable::find(const Address& address) const {
  const std::uint32_t index = slots_[slot_of(address)];
  return index == kEmpty ? std::nullopt : std::optional(PeerIndex{index});
}

std::uint64_t PeerTable::hash_of(const Address& address) {
  const std::uint64_t high = load<std::uint64_t>(address.ip.data());
  const std::uint64_t low = load<std::uint64_t>(address.ip.data() + 8);
  return mix(mix(mix(high) + address.port) ^ low);
}

std::size_t PeerTable::slot_of(const Address& address) const {
  return probe(short_hash_of(address), [&](PeerIndex peer) { return address_of(peer) == address; });
}

void PeerTable::grow() {
  slots_.assign(slots_.size() * 2, kEmpty);
  for (std::uint32_t index = 0; index < size_; ++index) slots_[slot_of(address_of(PeerIndex{index}))] = index;
}

}  // namespace sennit
