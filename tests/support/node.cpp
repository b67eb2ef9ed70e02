#include "support/node.hpp"

#include <unistd.h>

#include <random>
#include <thread>

namespace sennit::test {
namespace {

Fabric prepared(const Settings& settings, const std::function<void(Fabric&)>& prepare) {
  Fabric fabric(settings);
  if (prepare) prepare(fabric);
  return fabric;
}

}  // namespace

Settings private_settings(std::string providers) {
  const pid_t id = getpid();  // Of at most 22 bits.
  const auto octet = [](int value) { return "." + std::to_string(value & 0xff); };
  return {.providers = std::move(providers),
          .interface = "127" + octet(128 + (id >> 16)) + octet(id >> 8) + octet(id),
          .key = "test " + std::to_string(std::random_device()())};
}

Node::Node(const Settings& settings, const EndpointOptions& options, const std::function<void(Fabric&)>& prepare)
    : fabric(prepared(settings, prepare)),
      domain(fabric),
      peers(domain),
      queue(domain),
      endpoint(domain, peers, queue, options) {}

Completion Node::next() {
  const std::optional<Completion> completion = queue.next(kPatience);
  if (!completion) throw std::runtime_error("no completion came");
  return *completion;
}

std::vector<Completion> Node::finish(std::size_t count) {
  std::vector<Completion> all;
  while (all.size() < count) all.push_back(next().check());
  return all;
}

Completion Node::finish(Status posted) {
  posted.check();
  return next().check();
}

Status Node::outcome(Status posted) { return posted.ok() ? next().status : posted; }

Completion Node::await_message(Peer from, Tag tag, PeekAction action, ReceiveOptions options) {
  for (const auto end = std::chrono::steady_clock::now() + kPatience;;) {
    endpoint.peek(from, tag, action, options).check();
    const Completion found = next();
    if (found.status != Errc::no_message || std::chrono::steady_clock::now() > end) return found.check();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace sennit::test
