#pragma once

#include <fmt/core.h>

#include <stdexcept>
#include <string>

namespace sennit::sim {

/// A broken promise. It ends the run.
class Violation : public std::runtime_error {
 public:
  template <class... Arguments>
  Violation(const char* checker, fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)), checker_(checker) {}

  const char* checker() const { return checker_; }

 private:
  const char* checker_;
};

}  // namespace sennit::sim
