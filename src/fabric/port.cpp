#include "fabric/port.hpp"

#include "providers/loss/injected_loss.hpp"

namespace sennit::fabric {

Port::Port(const FabricState& fabric, const EndpointOptions& options)
    : selection_(fabric.select()), peers_have_started_(options.peers_have_started), settings_(fabric.settings()) {
  if (options.address) {
    settings_.interface = udp::host_text(*options.address);
    settings_.port = options.address->port;
  }
  if (!selection_.datagrams) {
    address_ = placeholder_.emplace(settings_).address();
    return;
  }
  provider_ = with_injected_loss(selection_.datagrams->open(settings_), settings_.inject_loss, unguessable_number());
  address_ = provider_->address();
}

void Port::release() {
  provider_.reset();
  placeholder_.reset();
}

}  // namespace sennit::fabric
