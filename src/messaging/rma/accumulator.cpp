#include "messaging/rma/accumulator.hpp"

#include <atomic>

#include "base/strided_walk.hpp"
#include "messaging/memory/buffer.hpp"
#include "messaging/rma/atomics.hpp"

namespace sennit::messaging {
namespace {

Errc check_word(const RegionTable& regions, AccumulateFields::Word place, std::uint64_t& serial) {
  const Region* region = regions.find(place.key);
  if (region == nullptr) return regions.refusal_of(place.key);
  constexpr std::size_t kWordBytes = sizeof(std::uint64_t);
  if (const Errc flaw = region->check(place.offset, kWordBytes, Rights::write); flaw != Errc::ok) return flaw;
  serial = region->serial;
  return region->is_aligned(place.offset, kWordBytes, kWordBytes) ? Errc::ok : Errc::misaligned;
}

Errc find_word(const RegionTable& regions, AccumulateFields::Word place, std::uint64_t serial, std::uint64_t*& word) {
  const Region* region = regions.find(place.key, serial);
  if (region == nullptr) return regions.refusal_of(place.key);
  word = reinterpret_cast<std::uint64_t*>(region->at(place.offset).data());
  return Errc::ok;
}

bool is_aligned(const Accumulator::Target& target, std::uint64_t size, std::size_t element_bytes) {
  if (target.strides == nullptr) return target.region.is_aligned(target.offset, size, element_bytes);
  auto lengths = reinterpret_cast<std::uintptr_t>(target.region.at(target.offset).data()) | target.strides->run_bytes();
  for (const Dimension& level : target.strides->levels()) lengths |= static_cast<std::uintptr_t>(level.stride);
  return lengths % element_bytes == 0;
}

}  // namespace

Errc Accumulator::begin(const RegionTable& regions, const Target& target, std::uint64_t size) {
  if (!is_aligned(target, size, size_of(fields_.type))) return Errc::misaligned;
  if (!fields_.has_tally) return Errc::ok;
  Words words;
  Errc flaw = check_word(regions, fields_.tally, tally_serial_);
  if (flaw == Errc::ok && fields_.digest != 0) flaw = check_word(regions, fields_.digest_at, digest_serial_);
  if (flaw == Errc::ok) flaw = find_words(regions, words);
  if (flaw != Errc::ok) return flaw;
  if (words.tally == words.digest) return Errc::invalid_argument;
  const std::uint64_t done = std::atomic_ref(*words.tally).load(), all = size / size_of(fields_.type);
  // Such a tally is another accumulate's, or was never zeroed. To go on would drop every element in silence.
  if (done > all) return Errc::invalid_argument;
  return done == all || may_continue(words, done) ? Errc::ok : Errc::values_differ;
}

Errc Accumulator::find_words(const RegionTable& regions, Words& words) const {
  if (!fields_.has_tally) return Errc::ok;
  const Errc flaw = find_word(regions, fields_.tally, tally_serial_, words.tally);
  if (flaw != Errc::ok || fields_.digest == 0) return flaw;
  return find_word(regions, fields_.digest_at, digest_serial_, words.digest);
}

bool Accumulator::may_continue(Words words, std::uint64_t done) const {
  return words.digest == nullptr || done == 0 || std::atomic_ref(*words.digest).load() == fields_.digest;
}

Errc Accumulator::apply(const RegionTable& regions, const Target& target, std::uint64_t position, ConstBytes bytes) {
  Words words;
  if (const Errc flaw = find_words(regions, words); flaw != Errc::ok) return flaw;
  const std::size_t element_bytes = size_of(fields_.type);
  if (const std::size_t kept = position & (element_bytes - 1); kept != 0) {
    const std::size_t more = std::min(bytes.size(), element_bytes - kept);
    copy_bytes(&partial_[kept], bytes.first(more));
    if (kept + more != element_bytes) return Errc::ok;
    const Errc flaw = apply_elements(target, words, position - kept, {partial_.data(), element_bytes});
    if (flaw != Errc::ok) return flaw;
    position += more;
    bytes = bytes.subspan(more);
  }
  const std::size_t whole = bytes.size() & ~(element_bytes - 1);
  copy_bytes(partial_.data(), bytes.subspan(whole));
  return apply_elements(target, words, position, bytes.first(whole));
}

Errc Accumulator::apply_elements(const Target& target, Words words, std::uint64_t position, ConstBytes values) const {
  const std::size_t element_bytes = size_of(fields_.type);
  const std::uint64_t end = position + values.size();
  if (words.tally != nullptr) {
    const std::uint64_t done = std::atomic_ref(*words.tally).load(std::memory_order_relaxed);
    if (done >= end / element_bytes) return Errc::ok;
    if (done * element_bytes < position) return Errc::invalid_argument;  // Somebody has set it back.
    if (!may_continue(words, done)) return Errc::values_differ;  // Another has begun the tally since this one began.
    values = values.subspan(done * element_bytes - position);
    position = done * element_bytes;
  }
  if (values.empty()) return Errc::ok;

  const Region& region = target.region;
  const Combiner combine(fields_.op, fields_.type);
  if (target.strides != nullptr) {
    std::byte* const first = region.at(target.offset).data();
    for_each_row(*target.strides, position, values.size(),
                 [&](const Row& row, std::size_t done) { combine(first, row, &values[done]); });
  } else {
    const Errc flaw = region.probe ? region.check(target.offset + position, values.size(), Rights::write) : Errc::ok;
    if (flaw != Errc::ok) return flaw;
    region.for_each_piece(target.offset + position, values.size(), [&](Bytes piece, std::size_t done) {
      combine(piece.data(), {.run_bytes = piece.size()}, &values[done]);
    });
  }
  if (words.digest != nullptr) std::atomic_ref(*words.digest).store(fields_.digest, std::memory_order_relaxed);
  if (words.tally != nullptr) std::atomic_ref(*words.tally).store(end / element_bytes, std::memory_order_release);
  return Errc::ok;
}

}  // namespace sennit::messaging
