#pragma once

#include "bindings/libfabric/deprecated.hpp"
#include "bindings/libfabric/fabric.hpp"

namespace sennit::plugin {

/// `fid_domain`: opens everything else, and remembers the conventions that the client chose for them.
class Domain : public Object<Domain, fid_domain, FI_CLASS_DOMAIN> {
 public:
  Domain(Fabric& fabric, const fi_info& info, void* context);

  int bind(::fid* other, std::uint64_t flags);

  sennit::Domain& native() { return native_; }
  std::uint32_t api_version() const { return fabric_->api_version; }
  Address default_address() const { return fabric_->native().default_address(); }
  /// FI_SOCKADDR_IN or FI_SOCKADDR_IN6.
  std::uint32_t address_format() const { return address_format_; }
  /// Peers name a region's bytes by their virtual addresses, not by offsets.
  bool virtual_addresses() const { return mr_mode_ == kBasicRegistration || (mr_mode_ & FI_MR_VIRT_ADDR) != 0; }
  /// Sennit draws the regions' keys; the client does not choose them.
  bool provider_keys() const { return mr_mode_ == kBasicRegistration || (mr_mode_ & FI_MR_PROV_KEY) != 0; }
  /// Whether an MPI library opened the domain.
  bool serves_mpi() const { return serves_mpi_; }

 private:
  Use<Fabric> fabric_;
  sennit::Domain native_;
  std::uint32_t address_format_;
  int mr_mode_;
  bool serves_mpi_;
};

}  // namespace sennit::plugin
