#include "connection.hpp"

#include <cstring>

namespace sennit::nccl {
namespace {

/// In NCCL's low-latency protocols the GPU takes data as soon as it sees the flag that follows it. Neither `memcpy`
/// nor a packet's boundary keeps that order, so whole words are stored one after the other.
void publish(const std::uint64_t* words, std::size_t size_bytes, void* destination) {
  auto* next = static_cast<std::uint64_t*>(destination);
  for (; size_bytes >= sizeof *words; size_bytes -= sizeof *words) {
    std::atomic_ref(*next++).store(*words++, std::memory_order_release);
  }
  std::memcpy(next, words, size_bytes);
}

}  // namespace

Connection::Connection(std::shared_ptr<Network> network, const Identity& peer, Tag tag)
    : network_(std::move(network)), peer_(network_->peers.insert(peer)), tag_(tag) {}

void Connection::introduce() {
  const Identity own = network_->endpoint.identity();
  network_->endpoint
      .send(peer_, tag_, bytes_of(own), {.counter = &network_->introductions, .quiet = true, .copy = true})
      .check();
}

Connection::Transfer& Connection::send(ConstBytes data, const void* region) {
  const std::lock_guard lock(mutex_);
  first_failure_.check();
  Transfer& transfer = transfers_.emplace_back(Transfer{*this, region});
  transfer.request = network_->endpoint.async_send(peer_, tag_, data);
  return transfer;
}

Connection::Transfer& Connection::receive(Bytes buffer, const void* region, bool is_watched) {
  const std::lock_guard lock(mutex_);
  first_failure_.check();
  Transfer& transfer = transfers_.emplace_back(Transfer{*this, region});
  if (is_watched) {
    transfer.staged = std::make_unique_for_overwrite<std::uint64_t[]>(buffer.size() / sizeof(std::uint64_t) + 1);
    transfer.watched = buffer.data();
    buffer = {reinterpret_cast<std::byte*>(transfer.staged.get()), buffer.size()};
  }
  transfer.request = network_->endpoint.async_receive(peer_, tag_, buffer);
  return transfer;
}

std::optional<std::size_t> Connection::test(Transfer& transfer) {
  const std::lock_guard lock(mutex_);
  first_failure_.check();
  if (!transfer.request.test()) return std::nullopt;
  const Completion completion = transfer.request.wait();
  if (!completion.status.ok()) (first_failure_ = completion).check();
  if (transfer.watched != nullptr) publish(transfer.staged.get(), completion.size, transfer.watched);
  transfers_.remove_if([&](const Transfer& each) { return &each == &transfer; });
  return completion.size;
}

void Connection::abandon(const void* region) {
  const std::lock_guard lock(mutex_);
  for (Transfer& transfer : transfers_) {
    if ((region != nullptr && transfer.region != region) || transfer.request.test()) continue;
    // To cancel one receive alone would give its message to the next.
    network_->endpoint.give_up(peer_);
    transfer.request.cancel();
    transfer.request.wait();
  }
}

Listener::Listener(std::shared_ptr<Network> network)
    : network_(std::move(network)),
      introduction_(network_->endpoint.async_receive(kAnyPeer, tag_, bytes_of(sender_))) {}

std::unique_ptr<Connection> Listener::accept() {
  if (!introduction_.test()) {
    network_->introductions.failures().second.check();
    return nullptr;
  }
  introduction_.wait().check();
  return std::make_unique<Connection>(network_, sender_, tag_);
}

}  // namespace sennit::nccl
