#pragma once

#include <memory>
#include <optional>
#include <string>

#include "base/wall_clock.hpp"
#include "fabric/stack/sockets.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::fabric {

/// The key that signs the packets of an epoch.
Secret key_of(const FabricState& fabric, std::uint32_t epoch);

/// An endpoint's place in the network: its address, the sockets that are bound to it, and the key of its epoch.
class Port {
 public:
  /// Binds the endpoint's sockets. Throws `Error` with the cause and the remedy.
  Port(FabricState& fabric, const EndpointOptions& options);
  /// Takes the predecessor's address into another epoch. It has no sockets until `take_sockets`.
  Port(const FabricState& fabric, const Port& predecessor, std::uint32_t epoch);

  const Address& address() const { return address_; }
  /// The fabric's settings, with the endpoint's own options applied.
  const Settings& settings() const { return settings_; }
  /// The options that the endpoint of the first epoch was made with.
  const EndpointOptions& options() const { return options_; }
  bool peers_have_started() const { return options_.peers_have_started; }
  std::uint32_t epoch() const { return epoch_; }
  std::uint64_t incarnation() const { return incarnation_; }
  /// Draws a fresh incarnation, once a successor runs under the present one. A second successor might take the same
  /// epoch, and must not have it too.
  void give_up_incarnation();
  /// When the first endpoint at this address took the incarnation.
  Time born() const { return born_; }
  /// For how long the machine has been suspended since then, at the most.
  Duration time_suspended() { return suspensions_.total(); }
  /// The key that signs this endpoint's packets: the job's, or one derived from it for the endpoint's epoch.
  const Secret& key() const { return key_; }
  bool binds_kernel_port() const { return selection_.binds_kernel_port(); }
  bool allows_shm() const { return selection_.shm; }
  DatagramProvider* provider() const { return sockets_ ? sockets_->provider() : nullptr; }
  const std::string& provider_name() const { return selection_.datagrams->name; }
  bool uses_tcp() const { return selection_.datagrams && provider_name() == "tcp"; }
  /// The socket that accepts shared-memory sessions, or null if another process has its name.
  const shm::Listener* listener() { return sockets_->listener(); }
  /// The packets that the provider has dropped since this epoch began. There must be a provider.
  ProviderDrops drops() const;

  /// Closes the sockets, unless they are kept for a successor. `address` still works afterwards.
  void release();
  /// Keeps the sockets for a successor, once nothing of this epoch is left in the device. A device that does not finish
  /// within the peer timeout is broken, and is not kept.
  void keep_sockets();
  /// Takes over the sockets that `from` has kept. If it has none, binds the address afresh, or throws `Error`.
  void take_sockets(Port& from);

 private:
  const Selection selection_;
  const EndpointOptions options_;
  const std::uint32_t epoch_;
  const Secret key_;
  std::uint64_t incarnation_;
  Time born_;
  SuspensionMeter suspensions_;
  Settings settings_;
  std::vector<std::string> interfaces_;
  std::unique_ptr<Sockets> sockets_;
  bool kept_ = false;
  ProviderDrops earlier_drops_;  ///< The provider's counts of dropped packets when this epoch began.
  Address address_;
};

}  // namespace sennit::fabric
