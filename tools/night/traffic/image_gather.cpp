#include "night/traffic/image_gather.hpp"

#include "night/contents.hpp"
#include "night/plan/mix.hpp"

namespace sennit::night {
namespace {

constexpr int kRoot = 0;

}  // namespace

ImageGather::ImageGather(RankContext& context)
    : Activity(context, Channel::gather),
      shares_(context.reserve_buffers(rank() == kRoot ? ranks() : 1, Mix(context.options, ranks()).share_bytes)) {}

void ImageGather::prepare() {
  if (rank() != kRoot || !Mix::gathers(context_.step())) return;
  for (int from = 1; from < ranks(); ++from) receive(from, context_.buffer(shares_, from), from);
}

void ImageGather::exchange() {
  if (!Mix::gathers(context_.step())) return;
  const Bytes share = context_.buffer(shares_, 0);
  fill(share, context_.prng(Draw::share, context_.step(), rank()));
  if (rank() != kRoot) send(kRoot, share, 0);
}

void ImageGather::complete(std::size_t index, std::size_t size_bytes) {
  if (rank() != kRoot) return;
  context_.check(context_.buffer(shares_, index), size_bytes, context_.prng(Draw::share, context_.step(), index));
}

void ImageGather::for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const {
  if (rank != kRoot || !Mix::gathers(step)) return;
  for (int from = 1; from < ranks(); ++from) visit(from, shares_.size_bytes);
}

}  // namespace sennit::night
