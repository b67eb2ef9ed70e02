// Changes what one loaded library calls in another.
#pragma once

#include <string_view>

namespace sennit::plugin {

/// Makes the library that contains `code` call `replacement` wherever it calls the function `name` of another library.
/// Returns false if it imports no such function.
bool redirect_import(const void* code, std::string_view name, void* replacement);

/// Makes every name of this function lead to `replacement` for `dlsym`, and for the libraries that are loaded later.
void redirect_exports(const void* function, void* replacement);

}  // namespace sennit::plugin
