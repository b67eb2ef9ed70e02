// `fi_atomic`, `fi_fetch_atomic`, `fi_compare_atomic` and their variants.
#pragma once

#include <rdma/fi_atomic.h>

#include <cstdint>

namespace sennit::plugin {

extern fi_ops_atomic atomic_table;

/// The answer to `fi_query_atomic`, whose `flags` say which of the three families of calls is meant.
int describe_atomic(fi_datatype type, fi_op op, std::uint64_t flags, fi_atomic_attr& answer);

}  // namespace sennit::plugin
