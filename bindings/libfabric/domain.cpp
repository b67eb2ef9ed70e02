#include "bindings/libfabric/domain.hpp"

#include <cstring>

#include "bindings/libfabric/address_vector.hpp"
#include "bindings/libfabric/atomics.hpp"
#include "bindings/libfabric/completion_queue.hpp"
#include "bindings/libfabric/counter.hpp"
#include "bindings/libfabric/endpoint.hpp"
#include "bindings/libfabric/memory_region.hpp"
#include "bindings/libfabric/mpi/client.hpp"
#include "bindings/libfabric/mpi/mpich.hpp"
#include "bindings/libfabric/poll_set.hpp"
#include "bindings/libfabric/socket_address.hpp"
#include "fabric/objects/exit_guard.hpp"

namespace sennit::plugin {
namespace {

template <class T, class Attributes>
int open_object(Domain& domain, Attributes* attributes, typename T::Struct** opened, void* context) {
  *opened = new T(domain, attributes != nullptr ? *attributes : Attributes{}, context);
  return 0;
}

// Where the client leaves a choice to the provider, it is told which was made.

int open_address_vector(Domain& domain, fi_av_attr* attributes, fid_av** opened, void* context) {
  if (attributes != nullptr && attributes->type == FI_AV_UNSPEC) attributes->type = FI_AV_TABLE;
  return open_object<AddressVector>(domain, attributes, opened, context);
}

int open_queue(Domain& domain, fi_cq_attr* attributes, fid_cq** opened, void* context) {
  if (attributes != nullptr && attributes->format == FI_CQ_FORMAT_UNSPEC) attributes->format = FI_CQ_FORMAT_CONTEXT;
  return open_object<CompletionQueue>(domain, attributes, opened, context);
}

int open_poll_set(Domain& domain, fi_poll_attr* /*attributes*/, fid_poll** opened) {
  *opened = new PollSet(domain);
  return 0;
}

int query_atomic(Domain& /*domain*/, fi_datatype type, fi_op op, fi_atomic_attr* answer, std::uint64_t flags) {
  return describe_atomic(type, op, flags, *answer);
}

fi_ops_domain table = {
    .size = sizeof(fi_ops_domain),
    .av_open = Call<&open_address_vector>::from_c,
    .cq_open = Call<&open_queue>::from_c,
    .endpoint = Call<&open_object<Endpoint, fi_info>>::from_c,
    .scalable_ep = NotOffered<"scalable endpoints">::from_c,
    .cntr_open = Call<&open_object<Counter, fi_cntr_attr>>::from_c,
    .poll_open = Call<&open_poll_set>::from_c,
    .stx_ctx = NotOffered<"shared contexts">::from_c,
    .srx_ctx = NotOffered<"shared contexts">::from_c,
    .query_atomic = Call<&query_atomic>::from_c,
    .query_collective = NotOffered<"collectives">::from_c,
};

std::uint32_t format_for(const fi_info& info, const sennit::Fabric& fabric) {
  if (info.addr_format == FI_SOCKADDR_IN || info.addr_format == FI_SOCKADDR_IN6) return info.addr_format;
  const std::optional<Address> source = read_address(info.src_addr, info.src_addrlen);
  return format_of(source ? *source : fabric.default_address());
}

}  // namespace

Domain::Domain(Fabric& fabric, const fi_info& info, void* context)
    : Object(context),
      fabric_(fabric),
      native_(fabric.native()),
      address_format_(format_for(info, fabric.native())),
      mr_mode_(info.domain_attr != nullptr ? info.domain_attr->mr_mode : 0),
      client_{.is_mpi = is_called_by_mpi()} {
  ops = &table;
  mr = &registration_table;
  fabric::keep_regions_through_exit(native_);
  if (serves_mpi()) configure_mpich();
}

// A raw key is the key itself.
int Domain::control(int command, void* argument) {
  if (command != FI_MAP_RAW_MR) return command == FI_UNMAP_KEY ? 0 : Object::control(command, argument);
  const auto& raw = *static_cast<struct fi_mr_map_raw*>(argument);
  require(raw.key_size == sizeof *raw.key, FI_EINVAL, "a raw key has 8 bytes");
  std::memcpy(raw.key, raw.raw_key, raw.key_size);
  return 0;
}

int Domain::bind(::fid* other, std::uint64_t flags) {
  EventQueue::from(other);  // Accepted, though a domain has no events of its own.
  require((flags & kAsynchronousRegistration) == 0, FI_EBADFLAGS,
          "registration is always synchronous: leave out FI_REG_MR");
  return 0;
}

}  // namespace sennit::plugin
