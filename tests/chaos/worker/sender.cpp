#include "chaos/worker/sender.hpp"

#include <cstring>

#include "chaos/record/sparse.hpp"
#include "chaos/record/tiny.hpp"

namespace sennit::chaos {
namespace {

constexpr Instant kIntroductionInterval = 200 * kMillisecond;
constexpr std::uint64_t kHugeOneIn = 1500;
constexpr Instant kSlowCall = 500 * kMillisecond;

}  // namespace

Sender::Sender(Workshop& shop, Contact& contact, Desk& desk) : shop_(shop), contact_(contact), desk_(desk) {
  for (std::uint8_t slot = kInjectSlot + 1; slot < kSendSlots; ++slot) free_slots_.push_back(slot);
}

void Sender::introduce_if_due(Instant now) {
  if (introduction_ || now < next_introduction_) return;
  // A tiny one does not bring the key, so another follows it.
  if (!tiny_stamp(shop_.incarnation(), contact_.next_sequence)) next_introduction_ = now + kIntroductionInterval;
  introduction_ = post(Kind::introduction, kIntroduction, kIntroductionSlot, kSmallestPayload) != nullptr;
}

bool Sender::send() {
  if (free_slots_.empty()) return false;
  const std::uint8_t slot = free_slots_.back();
  const std::uint64_t draw = shop_.prng.below(400);
  const Lane lane = draw < 1 ? kPeeked : draw < 5 ? kOversized : draw < 40 ? kUntagged : draw % 2 ? kLeft : kRight;
  // The first that can be is huge, or a short run on a slow machine might have none.
  const std::uint64_t odds = has_sent_huge_ ? kHugeOneIn : 1;
  const std::uint32_t size =
      slot >= kFirstLargeSlot && lane != kUntagged ? shop_.draw_any_size(odds) : shop_.draw_size(kMediumPayload);
  const Entry* entry = lane == kOversized
                           ? post(Kind::oversized, lane, slot, std::max<std::uint32_t>(size, kTooSmallReceive + 1))
                           : post(Kind::send, lane, slot, size);
  if (entry == nullptr) return false;
  free_slots_.pop_back();
  has_sent_huge_ |= entry->kind == Kind::send && entry->size > kLargePayload;
  return true;
}

Entry* Sender::inject() {
  return post(Kind::inject, shop_.prng.one_in(2) ? kLeft : kRight, kInjectSlot, shop_.draw_size(Limits::inject_bytes));
}

Entry* Sender::post(Kind kind, Lane lane, std::uint8_t slot, std::uint32_t size) {
  Entry operation{.incarnation = contact_.incarnation,
                  .sequence = contact_.next_sequence,
                  .size = size,
                  .rank = contact_.rank,
                  .kind = kind,
                  .slot = slot,
                  .lane = lane};
  if (const auto tiny = tiny_stamp(shop_.incarnation(), operation.sequence); tiny && kind != Kind::oversized) {
    operation.size = tiny->size;
    if (lane != kIntroduction) operation.lane = tiny->lane;
  }
  Entry* entry = shop_.post(operation, [this](Entry& recorded) { return call(recorded); });
  if (entry != nullptr && kind != Kind::oversized) ++contact_.next_sequence;
  return entry;
}

std::optional<std::uint64_t> Sender::fill(std::byte* buffer, Entry& entry) {
  if (entry.size < kSmallestPayload) {
    const Stamp stamp = tiny_stamp(shop_.incarnation(), entry.sequence).value();
    std::memcpy(buffer, tiny_bytes(stamp, entry.rank).data(), entry.size);
    entry.posted = wall_clock();
    if (entry.size < kShortNameBytes) return stamp.short_name();
    return shop_.prng.one_in(2) ? std::optional<std::uint64_t>(entry.posted) : std::nullopt;
  }
  write_payload(buffer, {shop_.incarnation(), entry.posted, entry.sequence, entry.size, entry.lane}, entry.rank);
  entry.posted = wall_clock();
  restamp(buffer, entry.posted, entry.rank);
  if (entry.lane == kPeeked) return shop_.incarnation();
  if (entry.lane == kIntroduction) return static_cast<std::uint64_t>(shop_.library.key());
  return std::nullopt;
}

Status Sender::call(Entry& entry) {
  std::byte* buffer = desk_.sends[entry.slot].data();
  const Pieces<const std::byte> pieces(buffer, entry.size, shop_.prng);
  const Tag tag = tag_of(entry.lane) | (entry.lane == kPeeked ? entry.sequence : 0);

  SendOptions options = entry.kind == Kind::introduction ? SendOptions{.context = &entry} : shop_.draw_options(entry);
  options.untagged = entry.lane == kUntagged && shop_.has_untagged_lane;
  options.copy = entry.kind == Kind::inject || (entry.size <= Limits::inject_bytes && shop_.prng.one_in(16));
  options.data = fill(buffer, entry);

  const Status status = entry.kind == Kind::inject ? shop_.library.inject(contact_.peer(), tag, pieces, options.data)
                                                   : shop_.library.send(contact_.peer(), tag, pieces, options);
  if (const Instant returned = wall_clock(); returned - entry.posted >= kSlowCall) {
    shop_.record.add(Note{entry.posted, returned, Note::Topic::in_send});
  }
  if (options.copy) clear({buffer, entry.size});
  return status;
}

void Sender::complete(Entry& entry, const Completion& done) {
  if (entry.kind == Kind::oversized && done.status.ok()) entry.flaw = Flaw::not_truncated;
  shop_.end(entry, done.status);
  if (entry.kind == Kind::inject) return;
  // If the library reads the buffer after this, somebody receives garbage.
  clear({desk_.sends[entry.slot].data(), entry.size});
  if (entry.kind != Kind::introduction) return free_slots_.push_back(entry.slot);
  introduction_ = false;
  if (done.status.ok()) contact_.reachable = true;
}

}  // namespace sennit::chaos
