#include "base/assert.hpp"

#include <cstdio>
#include <cstdlib>

namespace sennit {

void assertion_failed(const char* condition, const char* file, int line) {
  std::fprintf(stderr, "sennit: %s:%d: the invariant `%s` does not hold. This is a bug in Sennit.\n", file, line,
               condition);
  std::abort();
}

}  // namespace sennit
