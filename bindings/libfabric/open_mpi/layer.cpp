#include "bindings/libfabric/open_mpi/layer.hpp"

#include <climits>

#include "bindings/libfabric/endpoint.hpp"
#include "bindings/libfabric/open_mpi/btl_ofi.hpp"
#include "bindings/libfabric/open_mpi/communicator.hpp"
#include "bindings/libfabric/open_mpi/library.hpp"
#include "bindings/libfabric/open_mpi/mtl_ofi.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"
#include "bindings/libfabric/provider.hpp"
#include "bindings/libfabric/socket_address.hpp"

namespace sennit::plugin::open_mpi {
namespace {

/// From `first` up to, but without, `end`. Open MPI keeps its tables as they are within a series, and no further. So
/// a fault that is not fixed yet ends with the last series whose source was read.
struct Versions {
  Version first, end;

  bool contain(const Version& version) const { return first <= version && version < end; }
};

constexpr Versions kSeries4{{4, 0, 0}, {5, 0, 0}};
constexpr Versions kSeries4And5{{4, 0, 0}, {5, 1, 0}};

struct Repair {
  Versions versions;
  void (*apply)(void** table);
};

/// A later repair wraps an earlier one of the same call.
constexpr Repair kRepairsOfPmlCm[] = {
    {kSeries4And5, lock_requests},
    {{{4, 0, 0}, {4, 1, 7}}, release_datatypes_of_sends},
    {{{5, 0, 0}, {5, 0, 4}}, release_datatypes_of_sends},
    {{{4, 0, 0}, {4, 1, 6}}, repair_send_offsets},
    {{{4, 0, 0}, {5, 0, 11}}, refuse_persistent_buffered_sends},
    {{{5, 0, 11}, kSeries4And5.end}, repair_persistent_buffered_sends},
    {kSeries4And5, repair_blocking_sends},
    {kSeries4And5, repair_matched_receives},
    {kSeries4, watch_waits},
};

/// The slots of a pml's table, or null. Version 5 has `pml_revoke_comm` ahead of them.
void** find_pml(const char* name, const Version& version) {
  auto** const table = static_cast<void**>(find_in_mpi(name));
  return table != nullptr && version[0] == 5 ? table + 1 : table;
}

/// Open MPI has loaded its components by now, and has not yet copied their tables.
void repair(const Version& version, bool has_mtl, const Settings& settings) {
  constexpr char kOutOfReach[] =
      "Open MPI gives wrong answers unless the plug-in repairs some of its calls, and this program hides them. Link it "
      "with the shared libmpi.";
  void** const messages = find_pml("ompi_pml_cm", version);
  if ((messages == nullptr && has_mtl) || !repair_local_copies()) refuse_aloud(FI_ENOSYS, kOutOfReach);
  if (messages != nullptr && !is_repaired(messages)) {
    for (const Repair& each : kRepairsOfPmlCm) {
      if (each.versions.contain(version)) each.apply(messages);
    }
  }
  selected_pml = find_pml("mca_pml", version);
  if (has_mtl && selected_pml != nullptr && CommunicatorState::extend_modules()) {
    stage_all_to_all();
    make_small_collectives(settings);
  }
  if (has_mtl && !announcement().empty()) show_long_finalizing();
  if (void* const windows = find_in_mpi("ompi_osc_pt2pt_module_template");
      windows != nullptr && kSeries4.contain(version))
    repair_osc_pt2pt(static_cast<void**>(windows));
  if (void* const windows = find_in_mpi("ompi_osc_rdma_module_rdma_template"); windows != nullptr && version[0] == 5) {
    repair_osc_rdma(static_cast<void**>(windows));
    repair_epochs_of_osc_rdma(static_cast<void**>(windows));
  }
  if (void* const component = find_in_mpi("mca_osc_rdma_component"))
    (kSeries4.contain(version) ? refuse_faulty_windows : add_peers_for_windows)(static_cast<void**>(component));
  repair_collectives_of_mixed_types();
  repair_scatter_between_groups();
  if (!kSeries4.contain(version)) return connect_by_fences();
  if (void* const mtl = find_in_mpi("ompi_mtl_ofi")) repair_canceled_sends(static_cast<void**>(mtl));
}

/// The provider's table, and behind it the same calls with some wrapped. An object's `ops` points at the first member.
template <class Table>
struct Wrapped {
  Table outer, inner;
  Version version{};

  static const Wrapped& of(const Table* outer) { return *reinterpret_cast<const Wrapped*>(outer); }
};

// The two components may share a domain and a library. Only mtl/ofi uses tags.
int open_queue(fid_domain* domain, fi_cq_attr* attributes, fid_cq** opened, void* context) {
  const auto& table = Wrapped<fi_ops_domain>::of(domain->ops);
  const int error = table.inner.cq_open(domain, attributes, opened, context);
  if (error == 0 && attributes->format == FI_CQ_FORMAT_TAGGED)
    wrap_queue_of_mtl(object_of<CompletionQueue>(*opened), table.version);
  return error;
}

/// SENNIT_PORT may name a single port, and that is for the endpoint which carries messages.
void take_any_port(fi_info& info) {
  std::optional<Address> address = read_address(info.src_addr, info.src_addrlen);
  if (!address) return;
  address->port = 0;
  SocketAddress(*address, info.addr_format).copy_to(info.src_addr, &info.src_addrlen);
}

int open_endpoint(fid_domain* domain, fi_info* info, fid_ep** opened, void* context) {
  const auto& table = Wrapped<fi_ops_domain>::of(domain->ops);
  const bool is_of_mtl = (info->caps & FI_TAGGED) != 0;
  if ((info->caps & (FI_TAGGED | FI_MSG)) == 0) take_any_port(*info);
  if (const int error = table.inner.endpoint(domain, info, opened, context)) return error;
  if (is_of_mtl) {
    wrap_endpoint_of_mtl(**opened, table.version);
  } else if (object_of<Domain>(domain).client().survives_failures) {
    report_failed_ranks(object_of<Endpoint>(*opened));
  } else if (table.version[0] == 5) {
    watch_for_accumulates(**opened);
  }
  return 0;
}

/// If the caller is Open MPI, this applies the repairs that its version needs, and returns that version.
std::optional<Version> prepare_open_mpi(const Settings& settings) {
  Component *const mtl = calling_component("mtl"), *const btl = calling_component("btl");
  if (mtl == nullptr && btl == nullptr) return std::nullopt;
  const Version version = (mtl != nullptr ? mtl : btl)->project_version;
  if (!kSeries4And5.contain(version)) {
    constexpr char kUnknown[] =
        "Open MPI gives wrong answers unless the plug-in repairs some of its calls, which it can do only in versions 4 "
        "and 5.0. Use one of those, or MPICH.";
    refuse_aloud(FI_ENOSYS, kUnknown);
  }
  // Version 5 looks a peer up at its first use, which waits for ever if its machine is lost. Under ULFM, a majority
  // must also be one of all ranks, and not of those that this one talks to. In version 4 the plug-in answers some
  // senders, and needs their addresses.
  if (auto* const most_added_at_start = find_parameter<unsigned>("mpi_add_procs_cutoff"))
    *most_added_at_start = UINT_MAX;
  repair(version, mtl != nullptr, settings);
  if (btl != nullptr && version[0] == 5) skip_sleep_at_close(*btl);
  return version;
}

int open_domain(fid_fabric* fabric, fi_info* info, fid_domain** opened, void* context) try {
  const std::optional<Version> version = prepare_open_mpi(object_of<Fabric>(fabric).native().settings());
  const int error = Wrapped<fi_ops_fabric>::of(fabric->ops).inner.domain(fabric, info, opened, context);
  if (error != 0 || !version) return error;
  auto& domain = object_of<Domain>(*opened);
  domain.set_client({.is_mpi = true,
                     .survives_failures = prepare_fault_tolerance(*version),
                     .injects_may_wait = *version < Version{4, 1, 6}});
  static auto table = [&] {
    Wrapped<fi_ops_domain> both{*domain.ops, *domain.ops, *version};
    both.outer.cq_open = open_queue;
    both.outer.endpoint = open_endpoint;
    return both;
  }();
  domain.ops = &table.outer;
  return 0;
} catch (...) {
  return refuse_for_exception();
}

}  // namespace

void interpose(fid_fabric& fabric) {
  static auto table = [&] {
    Wrapped<fi_ops_fabric> both{*fabric.ops, *fabric.ops};
    both.outer.domain = open_domain;
    return both;
  }();
  fabric.ops = &table.outer;
}

}  // namespace sennit::plugin::open_mpi
