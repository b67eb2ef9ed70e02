// The wrappers around the queue and the endpoint of mtl/ofi, by which the repairs of pml/cm follow what it does.
#pragma once

#include "bindings/libfabric/completion_queue.hpp"
#include "bindings/libfabric/open_mpi/library.hpp"
#include "bindings/libfabric/per_thread.hpp"

namespace sennit::plugin::open_mpi {

void wrap_queue_of_mtl(CompletionQueue& queue, const Version& version);
void wrap_endpoint_of_mtl(fid_ep& endpoint, const Version& version);

/// In Open MPI 4, the context of the receive that this thread has posted last.
using LastReceiveContext = PerThread<void*, struct LastReceive>;

}  // namespace sennit::plugin::open_mpi
