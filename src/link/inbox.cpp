#include "base/trial.hpp"
#include "link/inbox.hpp"

#include <algorithm>
#include <cstring>

#include "base/assert.hpp"
#include "base/byte_order.hpp"
#include "base/prefetch.hpp"

namespace sennit::link {
namespace {

using std::memory_order_acquire;
using std::memory_order_relaxed;
using std::memory_order_release;

constexpr std::size_t kMostPrefetchedBytes = 1280;  // The processor follows a longer copy by itself.

std::uint64_t encode(std::uint32_t number, Inbox::Room room) {
  return std::uint64_t{number + 1} << 32 | std::uint64_t{room.unit} << 16 | room.bytes;
}
Inbox::Room room_in(std::uint64_t word) {
  return {static_cast<std::uint16_t>(word >> 16), static_cast<std::uint16_t>(word)};
}
/// Negative if the word leaves the cell with this number free, and positive if it belongs to a later lap.
std::int32_t lead_of(std::uint64_t word, std::uint32_t number) {
  return static_cast<std::int32_t>(static_cast<std::uint32_t>(word >> 32) - (number + 1));
}

}  // namespace

void Inbox::prefetch() { prefetch_for_write(&reserved_units_); }

std::optional<Inbox::Room> Inbox::reserve(std::size_t bytes) {
  SENNIT_ASSERT(bytes != 0 && bytes <= kMostLetterBytes);
  const std::uint32_t units = units_for(bytes);
  std::uint32_t first = reserved_units_.load(memory_order_relaxed);
  do {
    // The slack is for letters that are published out of order, and so freed too early.
    const auto used = static_cast<std::int32_t>(first + units - freed_units_.load(memory_order_acquire));
    if (used > std::int32_t{kUnits - kMostLetterUnits}) return std::nullopt;
  } while (!reserved_units_.compare_exchange_weak(first, first + units, memory_order_relaxed));
  const Room room{static_cast<std::uint16_t>(first), static_cast<std::uint16_t>(bytes)};
  if (!trial::on(16)) for (std::size_t at = 0; at < std::min(sizeof(Postmark) + bytes, kMostPrefetchedBytes); at += kCacheLine)
    prefetch_for_write(bytes_at(room.unit) + at);
  return room;
}

std::byte* Inbox::stamp(Room room, const Postmark& postmark) {
  store(bytes_at(room.unit), postmark);
  return bytes_at(room.unit) + sizeof postmark;
}

bool Inbox::publish(Room room) {
  std::uint32_t number = next_cell_.load(memory_order_relaxed);
  for (std::uint32_t tries = 0; tries < kUnits; ++tries) {
    std::uint64_t word = cell(number).load(memory_order_relaxed);
    const std::int32_t lead = lead_of(word, number);
    if (lead >= 0) {
      if (room_in(word).bytes == 0) return false;
      number += lead + 1;
    } else if (cell(number).compare_exchange_strong(word, encode(number, room), memory_order_release,
                                                    memory_order_relaxed)) {
      next_cell_.store(number + 1, memory_order_relaxed);
      return true;
    }
  }
  return false;
}

void Inbox::report_delay(Duration delay) {
  if (delay.count() > reported_delay_.load(memory_order_relaxed))
    reported_delay_.store(delay.count(), memory_order_relaxed);
}

std::size_t Inbox::Reader::count_waiting(std::size_t most) {
  std::uint32_t waiting = 0;
  for (; waiting < most; ++waiting) {
    const std::uint64_t word = inbox_->cell(next_ + waiting).load(memory_order_relaxed);
    if (lead_of(word, next_ + waiting) < 0) break;
    const Room room = room_in(word);
    for (std::size_t at = 0; at < std::min(sizeof(Postmark) + room.bytes, kMostPrefetchedBytes); at += kCacheLine)
      sennit::prefetch(inbox_->bytes_at(room.unit) + at);
  }
  return waiting;
}

std::optional<Bytes> Inbox::Reader::take_next(Bytes& space, Time latest, Postmark& postmark) {
  const std::uint64_t word = inbox_->cell(next_).load(memory_order_acquire);
  const std::int32_t lead = lead_of(word, next_);
  if (lead < 0) return std::nullopt;
  next_ += lead;  // Whatever was overwritten is lost.
  const Room room = room_in(word);
  if (room.bytes == 0 || room.bytes > kMostLetterBytes) {
    ++next_;
    return Bytes{};
  }
  postmark = load<Postmark>(inbox_->bytes_at(room.unit));
  if (postmark.at > latest || room.bytes > space.size()) return std::nullopt;
  const Bytes packets = space.first(room.bytes);
  if (trial::on(17)) for (std::size_t at = 1280; at < room.bytes; at += 64) sennit::prefetch(inbox_->bytes_at(room.unit) + at);
  std::memcpy(packets.data(), inbox_->bytes_at(room.unit) + sizeof postmark, packets.size());
  space = space.subspan(std::min(space.size(), (packets.size() + kCacheLine - 1) / kCacheLine * kCacheLine));
  ++next_;
  // Room is freed in large steps, since each takes a cache line from the writers.
  const auto read = static_cast<std::int16_t>(room.unit + units_for(room.bytes) - freed_);
  if (read >= std::int32_t{kUnits / 8}) inbox_->freed_units_.store(freed_ += read, memory_order_release);
  return packets;
}

bool Inbox::Reader::shut() {
  if (is_shut_) return true;
  std::uint64_t word = inbox_->cell(next_).load();
  is_shut_ = lead_of(word, next_) < 0 && inbox_->cell(next_).compare_exchange_strong(word, encode(next_, {}));
  return is_shut_;
}

Duration Inbox::Reader::open() {
  is_shut_ = false;
  free_all();
  std::uint64_t shut = encode(next_, {});
  inbox_->cell(next_).compare_exchange_strong(shut, encode(next_ - kUnits, {}));
  return Duration(inbox_->reported_delay_.exchange(0, memory_order_relaxed));
}

// Writers that were refused or killed have left room that no letter frees.
void Inbox::Reader::free_all() {
  freed_ = inbox_->reserved_units_.load(memory_order_relaxed);
  inbox_->freed_units_.store(freed_, memory_order_release);
}

}  // namespace sennit::link
