// What the programs that act as ranks of a test job share.
#pragma once

#include <cstdlib>
#include <stdexcept>
#include <string>

namespace sennit::test {

/// The number in an environment variable, or `otherwise` if it is not set.
inline int number_in(const char* variable, int otherwise) {
  const char* text = std::getenv(variable);
  return text != nullptr ? std::atoi(text) : otherwise;
}

inline void require(bool holds, const std::string& what) {
  if (!holds) throw std::runtime_error("wrong: " + what);
}

}  // namespace sennit::test
