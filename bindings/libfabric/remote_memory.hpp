// `fi_read`, `fi_write` and their variants.
#pragma once

#include <rdma/fi_rma.h>

namespace sennit::plugin {

extern fi_ops_rma remote_memory_table;

}  // namespace sennit::plugin
