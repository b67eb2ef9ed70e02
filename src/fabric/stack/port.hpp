#pragma once

#include <memory>
#include <optional>
#include <string>

#include "fabric/stack/sockets.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::fabric {

/// An endpoint's place in the network: its address, the sockets that are bound to it, and the key of its epoch.
class Port {
 public:
  /// Throws `Error` with the cause and the remedy.
  Port(const FabricState& fabric, const EndpointOptions& options);
  /// The same place in another epoch. It has no sockets until `take_sockets`.
  Port(const FabricState& fabric, const Port& predecessor, std::uint32_t epoch);

  const Address& address() const { return address_; }
  /// The fabric's, with the endpoint's own options applied.
  const Settings& settings() const { return settings_; }
  bool peers_have_started() const { return peers_have_started_; }
  std::uint32_t epoch() const { return epoch_; }
  std::uint64_t incarnation() const { return incarnation_; }
  /// For when a successor runs under it. Another successor might take the same epoch, and so must not have it too.
  void give_up_incarnation() { incarnation_ = draw_incarnation(); }
  /// The job's, or one made from it for the endpoint's epoch.
  const Secret& key() const { return key_; }
  bool binds_kernel_port() const { return selection_.binds_kernel_port(); }
  bool allows_shm() const { return selection_.shm; }
  DatagramProvider* provider() const { return sockets_ ? sockets_->provider() : nullptr; }
  const std::string& provider_name() const { return selection_.datagrams->name; }
  /// Null if another process has the name.
  const shm::Listener* listener() { return sockets_->listener(); }
  /// Those of this epoch. There must be a provider.
  ProviderDrops drops() const;

  /// Frees the address for others, unless the sockets are kept. It can still be asked for.
  void release();
  /// Keeps the sockets for a successor, once nothing of this epoch is left in the device. A device that does not finish
  /// within the peer timeout is broken, and is not kept.
  void keep_sockets();
  /// Takes over what the other has kept. Failing that it binds the address afresh, or throws `Error`.
  void take_sockets(Port& from);

 private:
  const Selection selection_;
  const bool peers_have_started_;
  const std::uint32_t epoch_;
  const Secret key_;
  std::uint64_t incarnation_;
  Settings settings_;
  std::vector<std::string> interfaces_;
  std::unique_ptr<Sockets> sockets_;
  bool kept_ = false;
  ProviderDrops earlier_drops_;  ///< What the provider had counted when this epoch began.
  Address address_;
};

}  // namespace sennit::fabric
