#include "fabric/port.hpp"

#include "providers/loss/injected_loss.hpp"
#include "providers/multi_adapter/multi_adapter.hpp"

namespace sennit::fabric {
namespace {

/// An address that is asked for comes first. If several interfaces are set, the others still serve beside it.
std::vector<std::string> interfaces_for(const Settings& settings, const std::optional<Address>& address) {
  std::vector<std::string> interfaces = udp::split_interfaces(settings.interface);
  if (!address) return interfaces;
  if (interfaces.size() == 1) return {udp::host_text(*address)};
  const std::vector<udp::Interface> all = udp::list_interfaces();
  std::erase_if(interfaces,
                [&](const std::string& entry) { return udp::choose_interface(all, entry).address.ip == address->ip; });
  interfaces.insert(interfaces.begin(), udp::host_text(*address));
  return interfaces;
}

}  // namespace

Port::Port(const FabricState& fabric, const EndpointOptions& options)
    : selection_(fabric.select()),
      peers_have_started_(options.peers_have_started),
      key_(options.epoch == 0 ? fabric.key() : Secret(fabric.key().sign("sennit epoch 1", {bytes_of(options.epoch)}))),
      settings_(fabric.settings()) {
  const std::vector<std::string> interfaces = interfaces_for(settings_, options.address);
  settings_.interface = interfaces.front();
  if (options.address) settings_.port = options.address->port;
  if (!selection_.datagrams) {
    address_ = placeholder_.emplace(settings_).address();
    return;
  }
  provider_ = with_injected_loss(open_adapters(selection_.datagrams->open, settings_, interfaces),
                                 settings_.inject_loss, unguessable_number());
  address_ = provider_->address();
}

void Port::release() {
  provider_.reset();
  placeholder_.reset();
}

}  // namespace sennit::fabric
