#include "chaos/worker/sender.hpp"

#include <cstring>

namespace sennit::chaos {
namespace {

constexpr Instant kGreetingInterval = 200 * kMillisecond;

}  // namespace

Sender::Sender(Workshop& shop, Contact& contact, Desk& desk) : shop_(shop), contact_(contact), desk_(desk) {
  for (std::uint8_t slot = kInjectSlot + 1; slot < kSendSlots; ++slot) free_slots_.push_back(slot);
}

void Sender::greet_if_due(Instant now) {
  if (greeting_ || now < next_greeting_) return;
  next_greeting_ = now + kGreetingInterval;
  greeting_ = post(Kind::greeting, kGreeting, kGreetingSlot, kSmallestPayload) != nullptr;
}

bool Sender::send() {
  if (free_slots_.empty()) return false;
  const std::uint8_t slot = free_slots_.back();
  const std::uint64_t draw = shop_.dice.below(400);
  const Lane lane = draw < 1 ? kPeeked : draw < 5 ? kOversized : draw < 40 ? kUntagged : draw % 2 ? kLeft : kRight;
  const std::uint32_t size =
      shop_.draw_size(slot >= kFirstLargeSlot && lane != kUntagged ? kLargestPayload : kMediumPayload);
  const Entry* entry = lane == kOversized
                           ? post(Kind::oversized, lane, slot, std::max<std::uint32_t>(size, kTooSmallReceive + 1))
                           : post(Kind::send, lane, slot, size);
  if (entry != nullptr) free_slots_.pop_back();
  return entry != nullptr;
}

Entry* Sender::inject() {
  return post(Kind::inject, shop_.dice.one_in(2) ? kLeft : kRight, kInjectSlot, shop_.draw_size(Limits::inject_bytes));
}

Entry* Sender::post(Kind kind, Lane lane, std::uint8_t slot, std::uint32_t size) {
  const Entry operation{.life = contact_.life,
                        .sequence = contact_.next_sequence,
                        .size = size,
                        .seat = contact_.seat,
                        .kind = kind,
                        .slot = slot,
                        .lane = lane};
  Entry* entry = shop_.post(operation, [this](Entry& recorded) { return call(recorded); });
  if (entry != nullptr && kind != Kind::oversized) ++contact_.next_sequence;
  return entry;
}

Status Sender::call(Entry& entry) {
  std::byte* buffer = desk_.sends[entry.slot].data();
  write_payload(buffer, {shop_.life(), entry.posted, entry.sequence, entry.size, entry.lane}, entry.seat);
  const Pieces<const std::byte> pieces(buffer, entry.size, shop_.dice);
  const Tag tag = tag_of(entry.lane) | (entry.lane == kPeeked ? entry.sequence : 0);

  SendOptions options = entry.kind == Kind::greeting ? SendOptions{.context = &entry} : shop_.draw_options(entry);
  options.untagged = entry.lane == kUntagged;
  options.copy = entry.kind == Kind::inject || (entry.size <= Limits::inject_bytes && shop_.dice.one_in(16));
  if (entry.lane == kPeeked) options.data = shop_.life();
  if (entry.lane == kGreeting) options.data = static_cast<std::uint64_t>(shop_.library.key());

  const Status status = entry.kind == Kind::inject ? shop_.library.inject(contact_.peer(), tag, pieces)
                                                   : shop_.library.send(contact_.peer(), tag, pieces, options);
  if (options.copy) std::memset(buffer, 0, entry.size);
  return status;
}

void Sender::complete(Entry& entry, const Completion& done) {
  if (entry.kind == Kind::oversized && done.status.ok()) entry.flaw = Flaw::not_truncated;
  shop_.end(entry, done.status);
  if (entry.kind == Kind::inject) return;
  // If the library reads the buffer after this, somebody receives nonsense.
  std::memset(desk_.sends[entry.slot].data(), 0, entry.size);
  if (entry.kind != Kind::greeting) return free_slots_.push_back(entry.slot);
  greeting_ = false;
  if (done.status.ok()) contact_.reachable = true;
}

}  // namespace sennit::chaos
