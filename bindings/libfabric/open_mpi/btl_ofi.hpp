// What the layer does for btl/ofi, which carries Open MPI 5's one-sided calls, and under ULFM its messages too.
#pragma once

#include "bindings/libfabric/endpoint.hpp"
#include "bindings/libfabric/open_mpi/library.hpp"

namespace sennit::plugin::open_mpi {

/// The component sleeps for a second as it closes, for the sake of another provider.
void skip_sleep_at_close(Component& btl);

/// Whether the job was started for ULFM. If so, this sets the parameters that it needs, or ends the rank if this
/// version of Open MPI could not survive a failure. Call it while Open MPI initializes.
bool prepare_fault_tolerance(const Version& version);

/// Under ULFM, runs a `FailureDetector` on the endpoint from when it is enabled, and tells Open MPI its verdicts.
void report_failed_ranks(Endpoint& endpoint);

}  // namespace sennit::plugin::open_mpi
