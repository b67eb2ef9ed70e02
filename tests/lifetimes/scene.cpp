#include "lifetimes/scene.hpp"

#include <gtest/gtest.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "support/memory.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

constexpr Tag kTransfer = 100, kUnsentTag = 101;

std::string interface_of(const Address& adapter) {
  const std::string text = adapter.to_string();
  return text.substr(0, text.find(':'));
}

}  // namespace

// Each machine has an address on each of two rails. Its last two bytes keep tests that run side by side apart.
Address Scene::adapter_of(Peer machine, int rail) {
  return Address::ipv4(127U << 24 | (66U + 32 * rail + static_cast<unsigned>(machine)) << 16 | (getpid() & 0xffff), 0);
}

Scene::Scene(Ending ending, int adapters) : ending_(ending) {
  settings_.peer_timeout = kPeerTimeout;
  start(keeper, kKeeper, adapters);
  start(peer, kPeer, adapters);
  start(bystander, kBystander, 1);
  for (Node* node : {&*keeper, &*peer, &*bystander}) introduce(*node);
}

Scene::~Scene() {
  network.thaw();
  for (std::optional<Node>* node : {&keeper, &peer, &bystander}) {
    if (*node) (*node)->endpoint.abort();
  }
  if (child_ > 0) kill(child_, SIGKILL), waitpid(child_, nullptr, 0);
}

void Scene::start(std::optional<Node>& node, Peer machine, int adapters) {
  Address& address = addresses_[static_cast<std::size_t>(machine)];
  Settings settings = settings_;
  settings.interface = interface_of(adapter_of(machine, 0));
  if (adapters == 2) settings.interface += "," + interface_of(adapter_of(machine, 1));
  settings.port = address.port;
  node.emplace(settings, EndpointOptions{}, [this](Fabric& fabric) { network.add_provider_to(fabric); });
  address = node->endpoint.address();
}

void Scene::introduce(Node& node) const {
  for (const Address& address : addresses_) node.peers.insert(address);
}

void Scene::await_end_at(Node& node, Peer other) {
  for (;;) {
    const PeerEvent event = node.endpoint.next_event(kPatience).value();
    if (event.peer == other && (event.kind == PeerEvent::Kind::failed || event.kind == PeerEvent::Kind::closed)) return;
  }
}

void Scene::end_session() {
  if (ending_ == Ending::fork) {
    if ((child_ = fork()) == 0) alarm(120), pause();
    return;
  }
  const auto finds_no_new_path = [this](const Packet& packet) {
    return packet.uses_its_path() || keeps_to_default_path(packet);
  };
  // Only a peer that something waits for is watched.
  keeper->endpoint.async_receive(kPeer, kUnsentTag, {}).detach();
  switch (ending_) {
    case Ending::failure:
      peer->endpoint.async_receive(kKeeper, kUnsentTag, {}).detach();
      network.pass_only([](const Packet& packet) { return !is_on(packet.from, kPeer) && !is_on(packet.to, kPeer); });
      await_end_at(*peer, kKeeper);
      await_end_at(*keeper, kPeer);
      break;
    case Ending::restart:
      restart_peer();
      network.pass_only(finds_no_new_path);
      await_end_at(*keeper, kPeer);
      break;
    case Ending::epoch:
      keeper->endpoint.end_epoch();
      peer->endpoint.end_epoch();
      break;
    case Ending::close:
      peer->endpoint.close(500ms);
      await_end_at(*keeper, kPeer);
      break;
    case Ending::suspend:
      network.freeze({adapter_of(kKeeper, 0), adapter_of(kKeeper, 1)});
      peer->endpoint.async_receive(kKeeper, kUnsentTag, {}).detach();
      await_end_at(*peer, kKeeper);
      network.pass_only(finds_no_new_path);
      network.thaw();
      await_end_at(*keeper, kPeer);
      break;
    case Ending::fork:
      break;
  }
  network.pass_only(finds_no_new_path);
}

void Scene::restart_peer() {
  peer->endpoint.abort();
  start(peer, kPeer, 1);
  introduce(*peer);
}

void Scene::bring_peer_back() {
  if (ending_ == Ending::close) {
    start(peer, kPeer, 1);
    introduce(*peer);
  }
  if (ending_ != Ending::epoch) return;
  for (Node* node : {&*keeper, &*peer, &*bystander})
    node->endpoint = node->endpoint.successor(node->peers, node->queue, 1);
}

void Scene::transfer(Node& from, Peer to, Node& receiver) {
  const std::vector<std::byte> message = pattern(500'000, 1);
  std::vector<std::byte> inbox(message.size());
  Request receive = receiver.endpoint.async_receive(kAnyPeer, kTransfer, inbox);
  from.endpoint.async_send(to, kTransfer, message).wait().check();
  receive.wait().check();
  EXPECT_TRUE(inbox == message);
}

bool Scene::is_on(const Address& adapter, Peer machine) {
  return adapter.ip == adapter_of(machine, 0).ip || adapter.ip == adapter_of(machine, 1).ip;
}

bool Scene::is_from_keeper(const Packet& packet) { return is_on(packet.from, kKeeper); }

bool Scene::is_to_second_adapter(const Packet& packet) { return packet.to.ip == adapter_of(kPeer, 1).ip; }

bool Scene::is_between_keeper_and_peer(const Packet& packet) {
  return !is_on(packet.from, kBystander) && !is_on(packet.to, kBystander);
}

bool Scene::keeps_to_default_path(const Packet& packet) const {
  const auto is_first = [this](const Address& adapter) {
    return adapter == address_of(kKeeper) || adapter == address_of(kPeer);
  };
  return (!packet.envelope || packet.envelope->carries_packet()) && packet.flow == 0 && is_first(packet.from) &&
         is_first(packet.to);
}

}  // namespace sennit::test
