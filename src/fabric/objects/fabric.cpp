#include "sennit/fabric.hpp"

#include "base/interface.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/fabric_state.hpp"

namespace sennit {

Fabric::Fabric(Settings settings) : state_(fabric::make_state<fabric::FabricState>(std::move(settings))) {}
Fabric::Fabric(Fabric&&) noexcept = default;
Fabric& Fabric::operator=(Fabric&&) noexcept = default;
Fabric::~Fabric() = default;

void Fabric::add_provider(std::string name, ProviderFactory factory) {
  state_->add_provider({std::move(name), std::move(factory)});
}

std::vector<ProviderInfo> Fabric::providers() const { return state_->survey(); }

const Settings& Fabric::settings() const { return state_->settings(); }

Address Fabric::default_address() const {
  Address address = choose_interface(list_interfaces(), settings().interface).address;
  address.port = settings().port;
  return address;
}

}  // namespace sennit
