// A layer between Open MPI and the provider. Only the entry point, provider.cpp, knows of it. When Open MPI opens a
// domain, the layer repairs the faults that this version is known to have on any provider, and wraps the calls of the
// queues and endpoints that it goes on to open. Every other client gets the provider's own tables.
// journal/open-mpi-layer.md has the design.
#pragma once

#include <rdma/fabric.h>

namespace sennit::plugin::open_mpi {

/// Call on each fabric that the provider has opened.
void interpose(fid_fabric& fabric);

}  // namespace sennit::plugin::open_mpi
