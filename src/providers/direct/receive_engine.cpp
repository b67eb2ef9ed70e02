#include "providers/direct/receive_engine.hpp"

#include <cerrno>

namespace sennit::direct {
namespace {

/// How many units it takes to hold so many bytes: at least one, even for no bytes.
std::size_t units_for(std::size_t bytes, std::size_t unit) { return bytes == 0 ? 1 : (bytes + unit - 1) / unit; }

}  // namespace

ReceiveEngine::ReceiveEngine(const udp::Socket& port, const KeyTable& keys, std::size_t depth)
    : port_(port.descriptor()),
      bounces_(port.bounces()),
      keys_(keys),
      descriptors_(depth),
      completions_(depth * kCompletionsPerDescriptor),
      reader_(port) {}

std::optional<ReceiveCompletion> ReceiveEngine::poll() {
  if (!has_completion()) return std::nullopt;
  const ReceiveCompletion completion = *completions_.peek();
  completions_.pop();
  return completion;
}

ReceiveEngine::Outcome ReceiveEngine::run() {
  if (!has_room()) return drop();
  const ReceiveDescriptor* oldest = descriptors_.peek();
  const CompletionStatus status =
      oldest->buffer.size() < kSmallestBuffer ? CompletionStatus::malformed : keys_.check(oldest->buffer, oldest->key);
  if (status == CompletionStatus::ok) return fill(*oldest);
  complete({.status = status, .buffer_returned = true});
  return Outcome::completed;
}

ReceiveEngine::Outcome ReceiveEngine::fill(const ReceiveDescriptor& descriptor) {
  Arrival arrival;
  if (reader_.read(descriptor.buffer.subspan(used_bytes_), {&arrival, 1}) == 0) return Outcome::idle;
  used_bytes_ += units_for(arrival.bytes.size(), kStrideBytes) * kStrideBytes;
  complete({.buffer_returned = used_bytes_ + udp::kLargestArrival > descriptor.buffer.size(), .arrival = arrival});
  return Outcome::completed;
}

ReceiveEngine::Outcome ReceiveEngine::drop() {
  // Look again once a packet is known to wait: the host may have made room for it just before it came.
  if (::recv(port_, nullptr, 0, MSG_PEEK) < 0) {
    if (errno != EAGAIN) bounces_.suspect();
    if (!bounces_.suspected()) return Outcome::idle;
  }
  if (has_room()) return run();
  Arrival arrival;
  if (reader_.read({discard_buffer_.get(), udp::kLargestArrival}, {&arrival, 1}) == 0) return Outcome::idle;
  dropped_ += units_for(arrival.bytes.size(), arrival.packet_bytes);
  return Outcome::dropped;
}

void ReceiveEngine::complete(const ReceiveCompletion& completion) {
  if (completion.buffer_returned) {
    descriptors_.pop();
    used_bytes_ = 0;
  }
  completions_.push(completion);
}

}  // namespace sennit::direct
