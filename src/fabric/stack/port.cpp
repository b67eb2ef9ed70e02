#include "fabric/stack/port.hpp"

#include "base/clock.hpp"
#include "base/interface.hpp"
#include "base/library_epoch.hpp"
#include "base/uncancelable.hpp"
#include "sennit/limits.hpp"

namespace sennit::fabric {
namespace {

/// The interfaces for an endpoint to bind to. That of a requested address comes first, and any others in the settings
/// follow. The library opens endpoints of its own in the course of a job, which must outlast the loss of an adapter.
std::vector<std::string> interfaces_for(const Settings& settings, const EndpointOptions& options) {
  std::vector<std::string> interfaces = split_interfaces(
      options.epoch == kLibraryEpoch ? without_adapters_that_are_down(settings.interface) : settings.interface);
  const std::optional<Address>& address = options.address;
  if (!address) return interfaces;
  if (interfaces.size() == 1) return {host_text(*address)};
  const std::vector<Interface> all = list_interfaces();
  const auto is_requested = [&](const std::string& entry) {
    return choose_interface(all, entry).address.ip == address->ip;
  };
  // The bootstrap's relay serves only its own machine, and on the adapters its port may be the contact point's.
  if (std::erase_if(interfaces, is_requested) == 0 && options.epoch == kLibraryEpoch && is_loopback(*address))
    interfaces.clear();
  interfaces.insert(interfaces.begin(), host_text(*address));
  return interfaces;
}

}  // namespace

Secret key_of(const FabricState& fabric, std::uint32_t epoch) {
  return epoch == 0 ? fabric.key() : Secret(fabric.key().sign("sennit epoch 1", {bytes_of(epoch)}));
}

Port::Port(FabricState& fabric, const EndpointOptions& options)
    : selection_(fabric.select()),
      options_(options),
      epoch_(options.epoch),
      key_(key_of(fabric, epoch_)),
      incarnation_(options.incarnation != 0 ? options.incarnation : draw_incarnation()),
      born_(now()),
      settings_(fabric.settings()),
      interfaces_(interfaces_for(settings_, options)) {
  settings_.interface = interfaces_.front();
  if (options.address) settings_.port = options.address->port;
  if (options.deepest_queues) settings_.send_queue = settings_.receive_queue = Limits::queue_depth;
  // Ranks call the library's own endpoints in order to be listed, whatever the program allows at its own.
  if (options.buffers_outlast_exit)
    settings_.unlisted_peers = std::max(settings_.unlisted_peers, Settings{}.unlisted_peers);
  sockets_ = std::make_unique<Sockets>(selection_, settings_, interfaces_);
  // The kernel may give out the port of an endpoint that has just died, before a witness has passed on its last words.
  const bool may_draw_again = settings_.port == 0 && selection_.datagrams && binds_kernel_port();
  // Last words have no term, so a whole range may have some. A port that is passed over is left to the neighbours at
  // once.
  std::uint64_t draws_left = settings_.port_range.empty() ? UINT16_MAX : settings_.port_range.size();
  while (may_draw_again && draws_left-- != 0 && fabric.neighbourhood().keeps_last_words_at(sockets_->address())) {
    sockets_.reset();
    sockets_ = std::make_unique<Sockets>(selection_, settings_, interfaces_);
  }
  address_ = sockets_->address();
}

Port::Port(const FabricState& fabric, const Port& predecessor, std::uint32_t epoch)
    : selection_(predecessor.selection_),
      options_(predecessor.options_),
      epoch_(epoch),
      key_(key_of(fabric, epoch_)),
      incarnation_(predecessor.incarnation_),
      born_(predecessor.born_),
      suspensions_(predecessor.suspensions_),
      settings_(predecessor.settings_),
      interfaces_(predecessor.interfaces_),
      address_(predecessor.address_) {
  settings_.interface = interfaces_.front() = host_text(address_);
  settings_.port = address_.port;
}

void Port::give_up_incarnation() {
  incarnation_ = draw_incarnation();
  born_ = now();
}

ProviderDrops Port::drops() const {
  const ProviderDrops all = provider()->drops();
  return {all.by_kernel - earlier_drops_.by_kernel, all.by_adapter - earlier_drops_.by_adapter};
}

void Port::release() {
  const Uncancelable uncancelable;
  if (!kept_) sockets_.reset();
}

void Port::keep_sockets() { kept_ = sockets_ && sockets_->finish_sends(settings_.peer_timeout); }

void Port::take_sockets(Port& from) {
  sockets_ = from.sockets_ ? std::move(from.sockets_) : std::make_unique<Sockets>(selection_, settings_, interfaces_);
  if (provider() != nullptr) earlier_drops_ = provider()->drops();
}

}  // namespace sennit::fabric
