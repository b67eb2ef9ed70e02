// `fi_send`, `fi_recv`, their tagged twins and all their variants.
#pragma once

#include <rdma/fi_endpoint.h>
#include <rdma/fi_tagged.h>

namespace sennit::plugin {

extern fi_ops_msg message_table;
extern fi_ops_tagged tagged_table;

}  // namespace sennit::plugin
