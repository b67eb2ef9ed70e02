#pragma once

#include <functional>
#include <thread>

namespace sennit {

/// Starts a thread of the library's own: named, and deaf to the application's signals. Throws `Error` if it cannot.
std::jthread start_library_thread(const char* name, std::function<void()> body);

}  // namespace sennit
