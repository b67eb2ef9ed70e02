// The built-in reductions.
#pragma once

#include <string_view>

#include "sennit/values.hpp"

namespace sennit::collectives {

/// The reduction with its `combine` filled in. Throws `Error` with `unsupported` if the type has no such operation.
Reduction built_in(ReduceOp op, ElementType element);

/// Whether the type exists, and has this size.
bool is_valid(ElementType element);
std::string_view name_of(DataType type);
std::string_view name_of(ReduceOp op);

}  // namespace sennit::collectives
