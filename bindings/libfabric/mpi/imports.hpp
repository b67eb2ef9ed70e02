// Changes what one loaded library calls in another.
#pragma once

#include <string_view>

namespace sennit::plugin {

/// Makes the library that contains `code` call `replacement` wherever it calls the function `name` of another library.
/// Returns false if it imports no such function.
bool redirect_import(const void* code, std::string_view name, void* replacement);

}  // namespace sennit::plugin
