// Three machines: a keeper that holds some state about a peer, that peer, and a bystander that can relay.
#pragma once

#include <optional>

#include "lifetimes/endings.hpp"
#include "lifetimes/network.hpp"
#include "support/node.hpp"

namespace sennit::test {

class Scene {
 public:
  /// The same in every address vector.
  static constexpr Peer kKeeper{0}, kPeer{1}, kBystander{2};

  /// The keeper and the peer have so many adapters. A later incarnation of the peer has only the first.
  Scene(Ending ending, int adapters);
  ~Scene();

  /// Returns once the keeper's session with the peer has ended, unless the ending is a fork. The network then passes
  /// all packets but those by which another path than the default one could be found.
  void end_session();
  /// Gives the keeper a live peer again, at the same address.
  void bring_peer_back();

  /// Replaces the peer by a new incarnation at the same address, and tells nobody.
  void restart_peer();
  /// The address, without a port, that a machine has on a rail.
  static Address adapter_of(Peer machine, int rail);

  /// Sends a large message and checks what arrives.
  static void transfer(Node& from, Peer to, Node& receiver);
  static bool is_between_keeper_and_peer(const Packet& packet);
  static bool is_from_keeper(const Packet& packet);
  /// The peer's.
  static bool is_to_second_adapter(const Packet& packet);
  /// Whether it goes from one endpoint's first adapter to the other's, on the first flow, and tells of no other
  /// adapter.
  bool keeps_to_default_path(const Packet& packet) const;
  const Address& address_of(Peer machine) const { return addresses_[static_cast<std::size_t>(machine)]; }

  Network network;
  std::optional<Node> keeper, peer, bystander;

 private:
  void start(std::optional<Node>& node, Peer machine, int adapters);
  void introduce(Node& node) const;
  static void await_end_at(Node& node, Peer other);
  static bool is_on(const Address& adapter, Peer machine);

  const Ending ending_;
  Settings settings_ = private_settings("watched");
  std::array<Address, 3> addresses_;
  pid_t child_ = 0;
};

}  // namespace sennit::test
