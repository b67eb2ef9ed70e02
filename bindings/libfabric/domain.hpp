#pragma once

#include "bindings/libfabric/constants.hpp"
#include "bindings/libfabric/fabric.hpp"
#include "bindings/libfabric/socket_address.hpp"

namespace sennit::plugin {

/// What is known of the library that has opened a domain, beyond what libfabric lets it say.
struct Client {
  bool is_mpi = false;
  /// Whether this MPI tells its program of a failed rank. Any other would go on past a lost message, and is ended.
  bool survives_failures = false;
  /// Whether it injects only blocking sends, so that an inject may wait until earlier ones have been received.
  bool injects_may_wait = false;
};

/// `fid_domain`: opens everything else, and remembers the conventions that the client chose for them.
class Domain : public Object<Domain, fid_domain, FI_CLASS_DOMAIN> {
 public:
  Domain(Fabric& fabric, const fi_info& info, void* context);

  int bind(::fid* other, std::uint64_t flags);
  int control(int command, void* argument);

  sennit::Domain& native() { return native_; }
  const Settings& settings() const { return fabric_->native().settings(); }
  std::uint32_t api_version() const { return fabric_->api_version; }
  Address default_address() const { return plugin::default_address(fabric_->native(), address_format_); }
  /// FI_SOCKADDR_IN or FI_SOCKADDR_IN6.
  std::uint32_t address_format() const { return address_format_; }
  /// Peers name a region's bytes by their virtual addresses, not by offsets.
  bool virtual_addresses() const { return mr_mode_ == kBasicRegistration || (mr_mode_ & FI_MR_VIRT_ADDR) != 0; }
  /// Sennit draws the regions' keys; the client does not choose them.
  bool provider_keys() const { return mr_mode_ == kBasicRegistration || (mr_mode_ & FI_MR_PROV_KEY) != 0; }
  bool serves_mpi() const { return client_.is_mpi; }
  const Client& client() const { return client_; }
  /// For a layer above that knows the client better. Call it before anything is opened in the domain.
  void set_client(const Client& client) { client_ = client; }

 private:
  Use<Fabric> fabric_;
  sennit::Domain native_;
  std::uint32_t address_format_;
  int mr_mode_;
  Client client_;
};

}  // namespace sennit::plugin
