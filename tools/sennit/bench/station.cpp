#include "bench/station.hpp"

#include <fmt/core.h>

#include <utility>

namespace sennit::tool::bench {
namespace {

/// Far beyond the library's own deadline, since a message may wait its turn behind gigabytes.
constexpr Duration kStall = std::chrono::minutes(10);

}  // namespace

Station::Station(const Payloads& payloads, const Address& host, std::size_t endpoints) : payloads_(payloads) {
  const EndpointOptions any_port{.address = host};
  while (endpoints_.size() < endpoints) endpoints_.emplace_back(domain_, peers_, queue_, any_port);
}

std::vector<Address> Station::addresses() const {
  std::vector<Address> all;
  for (const Endpoint& endpoint : endpoints_) all.push_back(endpoint.address());
  return all;
}

template <class Post>
void Station::post(Post attempt) {
  Status status;
  while ((status = attempt()) == Errc::try_again) completions();
  status.check();
  ++pending_;
}

void Station::send(Peer to, Tag tag, std::size_t size, std::size_t endpoint) {
  post([&] { return endpoints_[endpoint].send(to, tag, payloads_.of(tag, size)); });
}

void Station::receive(Peer from, Tag tag, Bytes buffer, const ReceiveOptions& options, std::size_t endpoint) {
  post([&] { return endpoints_[endpoint].receive(from, tag, buffer, options); });
}

std::span<const Completion> Station::completions() {
  const auto batch = std::span(completions_).first(queue_.wait(completions_, kStall));
  if (batch.empty()) throw Error(Errc::timed_out, fmt::format("{} operations never ended", pending_));
  pending_ -= batch.size();
  for (const Completion& completion : batch) {
    if (!completion.status.ok() && tally_.failed++ == 0) fmt::print(stderr, "{}\n", completion.describe());
  }
  return batch;
}

void Station::complete_all() {
  while (pending_ > 0) completions();
}

Tally Station::take_tally() {
  Statistics sum;
  for (Endpoint& endpoint : endpoints_) {
    while (const auto event = endpoint.next_event()) {
      if (event->kind != PeerEvent::Kind::failed) continue;  // A new endpoint may draw the port of a closed one.
      if (tally_.false_deaths++ == 0) fmt::print(stderr, "{}\n", event->describe());
    }
    const Statistics counts = endpoint.statistics();
    sum.packets_sent += counts.packets_sent;
    sum.retransmissions += counts.retransmissions;
    sum.posts_backpressured += counts.posts_backpressured;
  }
  tally_.packets = sum.packets_sent - reported_.packets_sent;
  tally_.retransmissions = sum.retransmissions - reported_.retransmissions;
  tally_.pushed_back = sum.posts_backpressured - reported_.posts_backpressured;
  reported_ = sum;
  return std::exchange(tally_, {});
}

}  // namespace sennit::tool::bench
