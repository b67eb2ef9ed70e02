#include "lanes/shared_copies.hpp"

#include <bit>

#include "base/copy_once.hpp"
#include "base/prefetch.hpp"

namespace sennit::lanes {
namespace {

void make(const Copy& copy) {
  const Bytes to{copy.to, copy.count * copy.piece_bytes};
  for (std::size_t piece = 0; piece < copy.count; ++piece) {
    prefetch_for_writing_ahead(to, piece * copy.piece_bytes, copy.piece_bytes);
    copy_once(&to[piece * copy.piece_bytes], copy.from + piece * copy.stride, copy.piece_bytes);
  }
}

}  // namespace

void SharedCopies::start(const Copy& copy, std::size_t lane) {
  if (started_ == copies_.size()) finish();
  const std::uint64_t bit = std::uint64_t{1} << started_;
  copies_[started_++] = copy;
  unfinished_.bits |= bit;
  waiting_[lane].bits |= bit;
}

bool SharedCopies::make_one(Mask& waiting) {
  for (std::uint64_t bits; (bits = waiting.bits.load(std::memory_order_relaxed)) != 0;) {
    const int index = std::countr_zero(bits);
    const std::uint64_t bit = std::uint64_t{1} << index;
    if ((waiting.bits.fetch_and(~bit) & bit) == 0) continue;
    make(copies_[index]);
    unfinished_.bits &= ~bit;
    return true;
  }
  return false;
}

bool SharedCopies::step(std::size_t lane, Time /*now*/) {
  bool worked = false;
  while (make_one(waiting_[lane]) || make_one(waiting_[0])) worked = true;
  return worked;
}

void SharedCopies::finish() {
  const auto all_made = [this] { return unfinished_.bits == 0; };
  while (make_one(waiting_[0])) continue;
  // A copy from another core's cache takes several times as long.
  crew_.linger(all_made);
  for (Mask& waiting : std::span(waiting_).first(crew_.size())) {
    while (make_one(waiting)) continue;
  }
  crew_.await(all_made);
  started_ = 0;
}

}  // namespace sennit::lanes
