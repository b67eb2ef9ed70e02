#include "sim/scenarios/checked_collective.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>

#include "base/random.hpp"
#include "job/collectives/signature.hpp"

namespace sennit::sim {
namespace {

using Kind = Collective::Kind;

/// The map x -> scale * x + shift. Composing such maps is associative and not commutative.
struct Affine {
  std::uint32_t scale, shift;
};

Affine then(const Affine& first, const Affine& second) {
  return {second.scale * first.scale, second.scale * first.shift + second.shift};
}

constexpr std::byte kUnwritten{0xa5};

}  // namespace

CollectivePlan CollectivePlan::draw(Kind kind, std::size_t bytes, int ranks, std::uint64_t seed) {
  Random random(seed);
  return {
      kind, bytes, static_cast<int>(random.below(ranks)), random.chance(0.5), random.chance(0.5), random.chance(0.5),
      seed};
}

std::string CollectivePlan::describe() const {
  return fmt::format("{} of {} bytes, root {}{}{}{}, seed {}", collectives::name_of(kind), bytes, root,
                     uneven ? ", uneven" : "", in_place ? ", in place" : "", ordered ? ", ordered" : "", seed);
}

CheckedCollective::CheckedCollective(const CollectivePlan& plan, int rank, int ranks)
    : plan_(plan), rank_(rank), ranks_(ranks), collective_{.kind = plan.kind, .root = plan.root} {
  const Kind kind = plan.kind;
  plan_.uneven &= kind >= Kind::gather;
  in_ = input();
  out_ = output();
  if (kind != Kind::broadcast || rank != plan.root) std::ranges::fill(out_, kUnwritten);

  ElementType element = element_type_of<std::uint8_t>();
  if (reduces()) element = plan.ordered ? element_type_of<Affine>() : element_type_of<std::uint64_t>();
  if (reduces() && plan.ordered) collective_.reduction = Reduction::of<Affine>(then);
  collective_.in = {in_.data(), in_.size() / element.size_bytes, element};
  collective_.out = {out_.data(), out_.size() / element.size_bytes, element};
  const bool gathers = kind == Kind::gather || kind == Kind::all_gather;
  if (plan.in_place && !out_.empty() && (gathers || kind == Kind::reduce || kind == Kind::all_reduce)) {
    std::byte* const place = out_.data() + (gathers ? bytes_before(rank) : 0);
    std::ranges::copy(in_, place);
    collective_.in.data = place;
  }

  for (int peer = 0; plan_.uneven && peer < ranks; ++peer) {
    counts_.push_back((kind == Kind::all_to_all ? block_bytes(rank, peer) : block_bytes(peer)) / element.size_bytes);
    if (kind == Kind::all_to_all) receive_counts_.push_back(block_bytes(peer, rank));
  }
  collective_.counts = counts_;
  collective_.receive_counts = receive_counts_;
}

bool CheckedCollective::right() const { return out_ == output() && in_ == input(); }

bool CheckedCollective::reduces() const {
  return plan_.kind == Kind::reduce || plan_.kind == Kind::all_reduce || plan_.kind == Kind::reduce_scatter;
}

std::size_t CheckedCollective::element_bytes() const { return reduces() ? 8 : 1; }

std::size_t CheckedCollective::block_bytes(int from, int to) const {
  std::size_t bytes = plan_.bytes;
  if (plan_.uneven) {
    Random random(plan_.seed + (std::uint64_t(from) << 20) + to);
    bytes = random.chance(0.25) ? 0 : random.below(2 * bytes + 1);
  }
  return bytes - bytes % element_bytes();
}

std::size_t CheckedCollective::bytes_before(int block) const {
  std::size_t bytes = 0;
  for (int each = 0; each < block; ++each) bytes += block_bytes(each);
  return bytes;
}

void CheckedCollective::append_block(std::vector<std::byte>& array, int from, int to, std::size_t bytes) const {
  Random random(mix(plan_.seed) + (std::uint64_t(from) << 20) + to);
  std::size_t at = array.size();
  array.resize(at + bytes);
  for (; at < array.size(); at += 8) {
    const std::uint64_t word = random.next();
    std::memcpy(&array[at], &word, std::min<std::size_t>(8, array.size() - at));
  }
}

// Rank r's element i is linear in a number that depends on i alone, so the ranks need to be combined only once.
std::vector<std::byte> CheckedCollective::reduced(int first, int last, std::size_t offset, std::size_t bytes) const {
  std::uint64_t sum = 0;
  Affine composed{1, 0};
  for (int rank = first; rank < last; ++rank) {
    const std::uint64_t own = mix(plan_.seed + rank + 1);
    sum += own;
    composed = then(composed, {static_cast<std::uint32_t>(own) | 1, static_cast<std::uint32_t>(own >> 32)});
  }
  std::vector<std::byte> array(bytes);
  for (std::size_t at = 0; at < bytes; at += 8) {
    const std::uint64_t factor = mix(offset + at) | 1;
    const std::uint64_t term = sum * factor;
    const Affine map{composed.scale, composed.shift * static_cast<std::uint32_t>(factor)};
    std::memcpy(&array[at], plan_.ordered ? static_cast<const void*>(&map) : &term, 8);
  }
  return array;
}

std::vector<std::byte> CheckedCollective::input() const {
  const Kind kind = plan_.kind;
  if (reduces())
    return reduced(rank_, rank_ + 1, 0, kind == Kind::reduce_scatter ? bytes_before(ranks_) : block_bytes(0));
  std::vector<std::byte> array;
  if (kind == Kind::gather || kind == Kind::all_gather) append_block(array, rank_, 0, block_bytes(rank_));
  for (int to = 0; to < ranks_; ++to) {
    if (kind == Kind::scatter && rank_ == plan_.root) append_block(array, to, 0, block_bytes(to));
    if (kind == Kind::all_to_all) append_block(array, rank_, to, block_bytes(rank_, to));
  }
  return array;
}

std::vector<std::byte> CheckedCollective::output() const {
  const Kind kind = plan_.kind;
  const bool at_root = rank_ == plan_.root;
  if (kind == Kind::all_reduce || (kind == Kind::reduce && at_root)) return reduced(0, ranks_, 0, block_bytes(0));
  if (kind == Kind::reduce_scatter) return reduced(0, ranks_, bytes_before(rank_), block_bytes(rank_));
  std::vector<std::byte> array;
  if (kind == Kind::broadcast) append_block(array, plan_.root, 0, plan_.bytes);
  if (kind == Kind::scatter) append_block(array, rank_, 0, block_bytes(rank_));
  for (int from = 0; from < ranks_; ++from) {
    if (kind == Kind::all_gather || (kind == Kind::gather && at_root)) append_block(array, from, 0, block_bytes(from));
    if (kind == Kind::all_to_all) append_block(array, from, rank_, block_bytes(from, rank_));
  }
  return array;
}

}  // namespace sennit::sim
