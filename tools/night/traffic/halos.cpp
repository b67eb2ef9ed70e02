#include "night/traffic/halos.hpp"

#include "night/contents.hpp"
#include "night/plan/mix.hpp"

namespace sennit::night {

Halos::Halos(RankContext& context, std::function<void()> on_received)
    : Activity(context, Channel::halos), grid_(ranks()), on_received_(std::move(on_received)) {
  const Mix mix(context.options, ranks());
  for (int direction = 0; direction < Grid::kDirections; ++direction) {
    buffers_[direction] = context.reserve_buffers(2, mix.halo_bytes(direction));
  }
}

void Halos::prepare() {
  missing_ = Grid::kDirections;
  for (int direction = 0; direction < Grid::kDirections; ++direction) {
    receive(source(rank(), direction), context_.buffer(buffers_[direction], kIncoming), direction, direction);
  }
}

void Halos::exchange() {
  for (int direction = 0; direction < Grid::kDirections; ++direction) {
    const Bytes halo = context_.buffer(buffers_[direction], kOutgoing);
    fill(halo, context_.prng(Draw::halo, context_.step(), rank(), direction));
    send(grid_.neighbour(rank(), direction), halo, Grid::kDirections + direction, direction);
  }
}

void Halos::complete(std::size_t index, std::size_t size_bytes) {
  if (index >= Grid::kDirections) return;
  const int direction = static_cast<int>(index);
  const Bytes halo = context_.buffer(buffers_[direction], kIncoming);
  context_.check(halo, size_bytes, context_.prng(Draw::halo, context_.step(), source(rank(), direction), direction));
  if (--missing_ == 0) on_received_();
}

void Halos::for_each_arrival(int rank, std::uint32_t, const Arrival& visit) const {
  for (int direction = 0; direction < Grid::kDirections; ++direction) {
    visit(source(rank, direction), buffers_[direction].size_bytes);
  }
}

}  // namespace sennit::night
