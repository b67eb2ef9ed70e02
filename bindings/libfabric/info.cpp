#include "bindings/libfabric/info.hpp"

#include <new>
#include <utility>

#include "bindings/libfabric/constants.hpp"
#include "bindings/libfabric/errors.hpp"
#include "bindings/libfabric/offer.hpp"
#include "bindings/libfabric/socket_address.hpp"
#include "sennit/job.hpp"
#include "src/base/interface.hpp"
#include "src/job/bootstrap/hosts.hpp"

namespace sennit::plugin {
namespace {

struct Ends {
  std::optional<Address> source, destination;
};

std::optional<Address> hinted_address(const void* bytes, std::size_t size) {
  const std::optional<Address> address = read_address(bytes, size);
  require(address || bytes == nullptr, FI_ENODATA, "an address in the hints is no IP socket address");
  return address;
}

/// `node` and `service` name our own end with FI_SOURCE and the peer's without, and there the hints are ignored.
Ends named_ends(const char* node, const char* service, std::uint64_t flags, const fi_info& hints) {
  Ends ends;
  if (node != nullptr || service != nullptr) {
    const std::optional<Address> named = resolve(node, service, hints.addr_format, flags);
    require(named.has_value(), FI_ENODATA, "the node or the service does not resolve");
    ((flags & FI_SOURCE) != 0 ? ends.source : ends.destination) = named;
  }
  if (!ends.source) ends.source = hinted_address(hints.src_addr, hints.src_addrlen);
  if (!ends.destination) ends.destination = hinted_address(hints.dest_addr, hints.dest_addrlen);
  return ends;
}

/// An endpoint is known by one address, so "any" must become one: that of the interface in the settings, else the one
/// that routes to the destination, else the default one of the IP version that the client has asked for.
void fill_in_this_host(Ends& ends, const sennit::Fabric& fabric, std::uint32_t format) {
  const bool names_peer = ends.destination && !is_wildcard(*ends.destination);
  if (names_peer) format = format_of(*ends.destination);
  Address here = default_address(fabric, format);
  if (names_peer && fabric.settings().interface.empty()) {
    const std::string facing =
        bootstrap::interface_towards(ends.destination->to_string(), {}, std::chrono::steady_clock::now());
    if (!facing.empty()) here.ip = choose_interface(list_interfaces(), facing).address.ip;
  }
  if (!ends.source) ends.source = here;
  for (std::optional<Address>* end : {&ends.source, &ends.destination}) {
    if (*end && is_wildcard(**end)) (*end)->ip = here.ip;
  }
}

std::uint32_t choose_format(const Ends& ends, std::uint32_t wanted) {
  const std::uint32_t format = format_of(*ends.source);
  require(wanted == FI_FORMAT_UNSPEC || wanted == FI_SOCKADDR || wanted == kAnyIpFormat || wanted == format, FI_ENODATA,
          "the hints ask for an address format other than that of the interface (see SENNIT_INTERFACE)");
  require(!ends.destination || format_of(*ends.destination) == format, FI_ENODATA,
          "the destination is of another IP version than the interface (see SENNIT_INTERFACE)");
  return format;
}

}  // namespace

fi_info* make_info(std::uint32_t api_version, const char* node, const char* service, std::uint64_t flags,
                   const fi_info* given_hints) {
  const fi_info hints = given_hints != nullptr ? *given_hints : fi_info{};
  const sennit::Fabric fabric(settings_under_launcher());
  Offer offer(api_version, fabric.settings());
  offer.narrow_to(hints);

  Ends ends = named_ends(node, service, flags, hints);
  fill_in_this_host(ends, fabric, hints.addr_format);
  const std::uint32_t format = choose_format(ends, hints.addr_format);
  SocketAddress source(*ends.source, format);
  SocketAddress destination(ends.destination.value_or(Address{}), format);

  const fi_info info{.caps = offer.caps,
                     .addr_format = format,
                     .src_addrlen = source.size(),
                     .dest_addrlen = ends.destination ? destination.size() : 0,
                     .src_addr = source.data(),
                     .dest_addr = ends.destination ? destination.data() : nullptr,
                     .tx_attr = &offer.transmit,
                     .rx_attr = &offer.receive,
                     .ep_attr = &offer.endpoint,
                     .domain_attr = &offer.domain,
                     .fabric_attr = &offer.fabric};
  fi_info* const copy = fi_dupinfo(&info);
  if (copy == nullptr) throw std::bad_alloc();
  return copy;
}

}  // namespace sennit::plugin
