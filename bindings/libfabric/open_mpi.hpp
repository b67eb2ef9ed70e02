#pragma once

namespace sennit::plugin {

/// Whether Open MPI carries this process's messages over libfabric. Its version 4 follows the context of every error
/// entry, though libfabric gives an inject's none.
bool open_mpi_is_client();

}  // namespace sennit::plugin
