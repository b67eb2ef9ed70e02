// The built-in reductions.
#pragma once

#include <string_view>

#include "sennit/buffers.hpp"
#include "sennit/values.hpp"

namespace sennit::collectives {

/// The reduction with its `combine` filled in. Throws `Error` with `unsupported` if the type has no such operation.
Reduction built_in(ReduceOp op, ElementType element);
/// Turns the values of all ranks, once they are combined, into the result. Only an average needs it.
void finish_reduction(const Reduction& reduction, Bytes combined, std::uint32_t ranks);

/// Whether the type exists, and has this size.
bool is_valid(ElementType element);
std::string_view name_of(DataType type);
std::string_view name_of(ReduceOp op);

}  // namespace sennit::collectives
