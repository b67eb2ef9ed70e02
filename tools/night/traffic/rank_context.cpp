#include "night/traffic/rank_context.hpp"

#include <algorithm>
#include <cstring>

#include "night/contents.hpp"

namespace sennit::night {
namespace {

constexpr std::size_t kCacheLineBytes = 64;
constexpr std::uint32_t kDetails = 32;
constexpr std::uint32_t kStepsTold = 64;  // Ranks are never more than a step apart.
static_assert((static_cast<std::uint32_t>(Channel::phases) + 1) * kStepsTold * kDetails < kTagLimit);

}  // namespace

Slots RankContext::reserve(std::size_t& used_bytes, std::size_t count, std::size_t size_bytes) {
  const Slots slots{used_bytes, size_bytes, (size_bytes + kCacheLineBytes - 1) / kCacheLineBytes * kCacheLineBytes};
  used_bytes = slots.offset(count);
  return slots;
}

Slots RankContext::reserve_counter(std::uint64_t per_step) {
  return counters_.emplace_back(reserve_window(1, sizeof per_step), step_ * per_step).first;
}

void RankContext::open(Backend& backend) {
  backend_ = &backend;
  window_ = backend.allocate_window(std::max(window_bytes_, kCacheLineBytes));
  buffers_ = backend.allocate_buffers(buffer_bytes_);
  for (const auto& [counter, value] : counters_) std::memcpy(window(counter, 0).data(), &value, sizeof value);
}

Bytes RankContext::window(const Slots& slots, std::size_t slot) const {
  return window_.subspan(slots.offset(slot), slots.size_bytes);
}

Bytes RankContext::buffer(const Slots& slots, std::size_t slot) const {
  return buffers_.subspan(slots.offset(slot), slots.size_bytes);
}

void RankContext::next_step() {
  if (++step_ == options.warmup_steps) tally_ = {.wrong = tally_.wrong};
}

std::uint32_t RankContext::tag(Channel channel, int detail) const {
  return (static_cast<std::uint32_t>(channel) * kStepsTold + step_ % kStepsTold) * kDetails + detail;
}

void RankContext::post(const Request& request) {
  using enum Request::Kind;
  if (request.kind != receive) tally_.bytes += request.buffer.size();
  tally_.messages += request.kind == send;
  tally_.reads += request.kind == read;
  tally_.writes += request.kind == write;
  tally_.atomics += request.kind == fetch_add;
  ++pending;
  backend_->post(request);
}

void RankContext::compute(Duration duration, Token token) {
  tally_.computing += duration;
  ++pending;
  backend_->compute(duration, token);
}

void RankContext::check(Bytes received, std::size_t expected_bytes, std::uint64_t key) {
  if (options.flip_bit && !bit_flipped_ && place.rank == place.ranks - 1 && step_ >= options.steps / 2) {
    received[key % received.size()] ^= std::byte{1} << (key >> 61);
    bit_flipped_ = true;
  }
  expect(received.size() == expected_bytes && holds(received, key));
}

}  // namespace sennit::night
