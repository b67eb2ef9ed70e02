#include "night/traffic/all_to_all.hpp"

#include <algorithm>

#include "night/contents.hpp"

namespace sennit::night {
namespace {

constexpr int kOctaves = 8;
constexpr std::size_t kMeanUnits = 48;  // Of a size drawn evenly from one of the octaves.
constexpr std::size_t kHotFactor = 3;

}  // namespace

AllToAll::AllToAll(Desk& desk)
    : Activity(desk, Channel::blocks),
      unit_bytes_(std::max<std::size_t>(1, desk.options.step_bytes / kMeanUnits / (ranks() + 1))),
      blocks_(desk.reserve_buffers(2 * ranks(), kHotFactor * unit_bytes_ << kOctaves)) {}

std::size_t AllToAll::block_bytes(std::uint32_t step, int from, int to) const {
  Random random(desk_.prng(Draw::block, step, from, to));
  const std::size_t octave_start = unit_bytes_ << random.below(kOctaves);
  const bool hot = static_cast<int>(desk_.prng(Draw::popularity, step) % ranks()) == to;
  return (octave_start + random.below(octave_start)) * (hot ? kHotFactor : 1);
}

void AllToAll::prepare() {
  for (int from = 0; from < ranks(); ++from) {
    if (from != rank()) receive(from, desk_.buffer(blocks_, from), from);
  }
}

void AllToAll::exchange() {
  for (int distance = 1; distance < ranks(); ++distance) {
    const int to = (rank() + distance) % ranks();
    const Bytes block = desk_.buffer(blocks_, ranks() + to).first(block_bytes(desk_.step(), rank(), to));
    fill(block, desk_.prng(Draw::block, desk_.step(), rank(), to));
    send(to, block, ranks() + to);
  }
}

void AllToAll::complete(std::size_t index, std::size_t size_bytes) {
  const int from = static_cast<int>(index);
  if (from >= ranks()) return;
  desk_.check(desk_.buffer(blocks_, from).first(size_bytes), block_bytes(desk_.step(), from, rank()),
              desk_.prng(Draw::block, desk_.step(), from, rank()));
}

void AllToAll::for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const {
  for (int from = 0; from < ranks(); ++from) {
    if (from != rank) visit(from, block_bytes(step, from, rank));
  }
}

}  // namespace sennit::night
