#include "providers/udp/interface.hpp"
#include "sennit/fabric.hpp"

namespace sennit {

Address Fabric::default_address() const {
  Address address = udp::choose_interface(udp::list_interfaces(), settings().interface).address;
  address.port = settings().port;
  return address;
}

}  // namespace sennit
