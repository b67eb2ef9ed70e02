#include "night/traffic/all_to_all.hpp"

#include <algorithm>

#include "night/contents.hpp"

namespace sennit::night {
namespace {

constexpr int kOctaves = 8;
constexpr std::size_t kMeanUnits = 48;  // Of a size drawn evenly from one of the octaves.
constexpr std::size_t kHotFactor = 3;

}  // namespace

AllToAll::AllToAll(RankContext& context)
    : Activity(context, Channel::blocks),
      unit_bytes_(std::max<std::size_t>(1, context.options.step_bytes / kMeanUnits / (ranks() + 1))),
      blocks_(context.reserve_buffers(2 * ranks(), kHotFactor * unit_bytes_ << kOctaves)) {}

std::size_t AllToAll::block_bytes(std::uint32_t step, int from, int to) const {
  Random random(context_.prng(Draw::block, step, from, to));
  const std::size_t octave_start = unit_bytes_ << random.below(kOctaves);
  const bool hot = static_cast<int>(context_.prng(Draw::popularity, step) % ranks()) == to;
  return (octave_start + random.below(octave_start)) * (hot ? kHotFactor : 1);
}

void AllToAll::prepare() {
  for (int from = 0; from < ranks(); ++from) {
    if (from != rank()) receive(from, context_.buffer(blocks_, from), from);
  }
}

void AllToAll::exchange() {
  for (int distance = 1; distance < ranks(); ++distance) {
    const int to = (rank() + distance) % ranks();
    const Bytes block = context_.buffer(blocks_, ranks() + to).first(block_bytes(context_.step(), rank(), to));
    fill(block, context_.prng(Draw::block, context_.step(), rank(), to));
    send(to, block, ranks() + to);
  }
}

void AllToAll::complete(std::size_t index, std::size_t size_bytes) {
  const int from = static_cast<int>(index);
  if (from >= ranks()) return;
  context_.check(context_.buffer(blocks_, from).first(size_bytes), block_bytes(context_.step(), from, rank()),
                 context_.prng(Draw::block, context_.step(), from, rank()));
}

void AllToAll::for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const {
  for (int from = 0; from < ranks(); ++from) {
    if (from != rank) visit(from, block_bytes(step, from, rank));
  }
}

}  // namespace sennit::night
