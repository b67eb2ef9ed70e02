// `fi_send`, `fi_recv`, their tagged twins and all their variants.
#pragma once

#include <rdma/fi_endpoint.h>
#include <rdma/fi_tagged.h>

namespace sennit::plugin {

/// If it is set, this thread's next empty receive is posted as an `Endpoint::watch`. Only an MPI knows which peer has a
/// rank, so a repair that wants to watch one has the MPI post a receive from it.
inline constinit thread_local bool next_receive_is_watch = false;

extern fi_ops_msg message_table;
extern fi_ops_tagged tagged_table;

}  // namespace sennit::plugin
