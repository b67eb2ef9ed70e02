#pragma once

#include <cstdlib>
#include <string_view>

namespace sennit::test {

inline bool is_in_ci() {
  const char* value = std::getenv("CI");
  return value != nullptr && std::string_view(value) == "true";
}

}  // namespace sennit::test

/// For a right or an installation that a contributor may lack. ./test ends by listing such skips. With CI=true the test
/// fails instead.
#define SENNIT_SKIP_WITHOUT(is_there, what)                                           \
  do {                                                                                \
    if (is_there) break;                                                              \
    if (::sennit::test::is_in_ci()) FAIL() << "CI may not skip this: needs " << what; \
    GTEST_SKIP() << "needs " << what;                                                 \
  } while (false)
