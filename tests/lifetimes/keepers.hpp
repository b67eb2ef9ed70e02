// The same small program in each binding. It holds a receive, a send and an unexpected message, all with one peer, and
// says what became of them. Each step is one message on its channel:
//
//     says its address, and is told the peer's
//     says "holding"
//     is told "fork" or "go"; for the first it forks a child that exits in the ordinary way, and says "forked"
//     says "ok" or "failed" of the receive and of the send
//     says what a receive from anybody gets, with the tag of the unexpected message
#pragma once

#include <cstdint>

#include "support/process.hpp"

namespace sennit::test {

inline constexpr std::uint64_t kAwaited = 1, kUnexpected = 2, kUnmatched = 3;

/// They take their settings from the environment.
void keep_in_c(const Channel& test);
void keep_in_python(const Channel& test);
void keep_in_libfabric(const Channel& test);

}  // namespace sennit::test
