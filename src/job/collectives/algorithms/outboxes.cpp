#include "job/collectives/algorithms/outboxes.hpp"

#include <algorithm>
#include <memory>

#include "base/assert.hpp"
#include "base/prefetch.hpp"

namespace sennit::collectives {

std::size_t Outboxes::bytes_for(std::size_t seats) { return kApart + seats * sizeof(Box); }

Outboxes::Outboxes(void* memory, std::size_t seats, std::size_t self) : self_(self), calls_of_one_(seats) {
  std::size_t size = bytes_for(seats);
  boxes_ = {static_cast<Box*>(std::align(kApart, size - kApart, memory, size)), seats};
}

ConstBytes Outboxes::used_of(std::size_t seat, std::size_t size_bytes) const {
  return std::as_bytes(std::span(&cell_of(seat), 1)).first(offsetof(Cell, part) + size_bytes);
}

void Outboxes::expect(std::size_t seat, std::size_t size_bytes) const {
  const ConstBytes used = used_of(seat, size_bytes);
  for (std::size_t at = 0; at < used.size(); at += kCacheLine) prefetch(&used[at]);
}

bool Outboxes::has_free_cell() {
  const std::uint64_t needed = written_in_[cell_number(self_)];
  if (ended_by_all_ >= needed) return true;
  std::uint64_t least = stamp_;
  for (const Box& box : boxes_) {
    least = std::min(least, box.last_ended.load(std::memory_order_acquire));
    if (least < needed) return false;
  }
  ended_by_all_ = least;
  return true;
}

void Outboxes::write(ConstBytes part) {
  Cell& cell = cell_of(self_);
  SENNIT_ASSERT(part.size() <= cell.part.size());
  const ConstBytes used = used_of(self_, part.size());
  for (std::size_t at = kCacheLine; at < used.size(); at += kCacheLine) prefetch_for_write(&used[at]);
  std::ranges::copy(part, cell.part.begin());
  cell.size = part.size();
  cell.stamp = written_in_[cell_number(self_)] = stamp_;
}

void Outboxes::end_call(std::optional<std::size_t> only_writer) {
  ++(only_writer ? calls_of_one_[*only_writer] : calls_of_all_);
  boxes_[self_].last_ended.store(stamp_++, std::memory_order_release);
}

}  // namespace sennit::collectives
