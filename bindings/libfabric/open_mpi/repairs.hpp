// Each repair puts functions of the plug-in into one of Open MPI's private tables. Such a function passes on an
// equivalent call that Open MPI gets right, or else refuses the call. layer.cpp says which versions get each repair.
#pragma once

#include <optional>

#include "sennit/settings.hpp"

struct fid_ep;

namespace sennit::plugin::open_mpi {

// These take the table of pml/cm.

void lock_requests(void** table);
void release_datatypes_of_sends(void** table);
void repair_send_offsets(void** table);
void refuse_persistent_buffered_sends(void** table);
void repair_persistent_buffered_sends(void** table);
void repair_blocking_sends(void** table);
void repair_matched_receives(void** table);
void watch_waits(void** table);
/// Whether the table has had `repair_blocking_sends`, which every version gets that gets any of these.
bool is_repaired(void* const* table);

/// Takes the table of Open MPI 4's mtl/ofi.
void repair_canceled_sends(void** table);

/// Takes Open MPI 4's component osc/rdma.
void refuse_faulty_windows(void** component);
/// Takes that of Open MPI 5.
void add_peers_for_windows(void** component);
/// Takes the table from which osc/pt2pt copies that of each window.
void repair_osc_pt2pt(void** first);
/// The same for osc/rdma. It gains nothing unless btl/ofi's endpoint has had `watch_for_accumulates`.
void repair_osc_rdma(void** first);
void watch_for_accumulates(fid_ep& endpoint);
void repair_epochs_of_osc_rdma(void** first);
/// Under ULFM, an access to the memory of this rank has failed.
void note_lost_access(std::optional<int> rank);

/// Keeps the daemons of Open MPI 5 alive when processes spawn others, or connect to them.
void connect_by_fences();

/// No repair: lets `sennit mpirun` find out that MPI_Finalize waits for the launcher's barrier.
void show_long_finalizing();

// No repairs, but faster collectives. They need `CommunicatorState::extend_modules`.

void stage_all_to_all();
void make_small_collectives(const Settings& settings);

/// Returns false if the faulty function is out of reach, as in a program that is linked statically.
bool repair_local_copies();

void repair_collectives_of_mixed_types();
void repair_scatter_between_groups();
void repair_exchanges();

}  // namespace sennit::plugin::open_mpi
