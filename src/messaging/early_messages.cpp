#include "messaging/early_messages.hpp"

namespace sennit::messaging {

EarlyMessages::EarlyMessages(Commons& commons, const Settings& settings)
    : commons_(commons),
      index_(slab_),
      headers_(std::min<std::uint64_t>(settings.early_messages, kSlots / 2)),
      bytes_(settings.early_bytes) {}

void EarlyMessages::reserve_headers(Link& link, std::uint32_t count) {
  headers_.take(count);
  link.early.headers += count;
}

void EarlyMessages::release_headers(Link& link, std::uint32_t count) {
  headers_.give_back(count);
  link.early.headers -= count;
}

Early* EarlyMessages::keep(Link& link, const Announcement& message, ConstBytes first) {
  Early* early = slab_.take();
  if (early == nullptr) return nullptr;
  early->message = message;
  early->payload = nullptr;
  early->claim = {};
  early->filled = 0;
  early->arrived_at = commons_.stamp();
  early->lost = Errc::ok;
  link.early.unclaimed.push_back(*early);
  arrived_.push_back(*early);
  reserve_headers(link, 1);

  if (message.eager != 0 && !keep_payload(link, *early, first)) {
    early->message.eager = 0;
    if (message.size > kInlineBytes) commons_.notices.advise(link, true);
  }
  ++(early->payload || message.size == 0 ? commons_.statistics.early_with_payload
                                         : commons_.statistics.early_header_only);
  return early;
}

bool EarlyMessages::keep_payload(Link& link, Early& early, ConstBytes first) {
  const std::size_t size = early.message.eager;
  early.payload = size <= early.tiny.size() ? early.tiny.data() : take_block(link, size);
  if (early.payload == nullptr) return false;
  copy_bytes(early.payload, first);
  early.filled = first.size();
  if (early.filled < size) link.early.arriving = &early;
  return true;
}

std::byte* EarlyMessages::take_block(Link& link, std::size_t size) {
  if (size > BufferPool::kLargest) return nullptr;
  const std::size_t cost = BufferPool::cost(size);
  std::byte* block = cost <= bytes_.allowance(link.early.bytes) ? commons_.buffers.take(size) : nullptr;
  if (block) {
    bytes_.take(cost);
    link.early.bytes += cost;
  }
  return block;
}

void EarlyMessages::reconsider_advice(Link& link, const Announcement& message, bool matched) {
  const bool keeping_up = matched && link.early.unclaimed.empty();
  const std::size_t cost = BufferPool::cost(std::min(message.size, commons_.eager_bytes));
  if (keeping_up || (bytes_.half_free() && cost <= bytes_.allowance(link.early.bytes))) {
    commons_.notices.advise(link, false);
  }
}

void EarlyMessages::landed(Link& link, std::size_t size) {
  Early& early = *link.early.arriving;
  early.filled += size;
  if (early.filled == early.message.eager) link.early.arriving = nullptr;
}

void EarlyMessages::remove(Link& link, Early& early) {
  if (early.arrival_hook.linked()) {
    unlist(link, early);
  } else {
    link.early.claimed.remove(early);
  }
  drop_payload(link, early);
  slab_.give_back(early);
}

Claim EarlyMessages::claim(Link& link, Early& early) {
  unlist(link, early);
  link.early.claimed.push_back(early);
  return early.claim = Claim{++claims_ * kSlots + slot_of(early.id)};
}

Early* EarlyMessages::find_claimed(Claim claim) const {
  Early* early = slab_.find_in_slot(static_cast<std::uint64_t>(claim) % kSlots);
  return early && claim != Claim{} && early->claim == claim ? early : nullptr;
}

void EarlyMessages::purge(Link& link, Errc reason) {
  while (Early* early = link.early.unclaimed.front()) {
    ++commons_.statistics.early_purged;
    remove(link, *early);
  }
  while (Early* early = link.early.claimed.pop_front()) {
    drop_payload(link, *early);
    early->lost = reason;
  }
}

void EarlyMessages::drop_payload(Link& link, Early& early) {
  if (link.early.arriving == &early) link.early.arriving = nullptr;
  if (early.payload == nullptr || early.payload == early.tiny.data()) return;
  const std::size_t cost = BufferPool::cost(early.message.eager);
  bytes_.give_back(cost);
  link.early.bytes -= cost;
  commons_.buffers.give_back(std::exchange(early.payload, nullptr), early.message.eager);
}

void EarlyMessages::unlist(Link& link, Early& early) {
  index_.remove(early);
  link.early.unclaimed.remove(early);
  arrived_.remove(early);
  release_headers(link, 1);
}

}  // namespace sennit::messaging
