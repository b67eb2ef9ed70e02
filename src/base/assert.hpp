// Assertions of the library's own invariants. They are never about what a peer has sent: a bad packet is counted and
// dropped. The simulator, the fuzzers and the sanitizer builds check them, and the shipped library does not.
#pragma once

namespace sennit {

/// Whether `SENNIT_ASSERT` checks its condition. The simulator shares its program with the benchmarks, so it turns this
/// on at run time. Nothing in the shipped library writes it, and the assertions there are optimised away.
#ifdef SENNIT_ASSERTIONS
inline bool assertions_enabled = true;
#else
inline bool assertions_enabled = false;
#endif

/// Prints the condition and its place, and aborts.
[[noreturn, gnu::cold]] void assertion_failed(const char* condition, const char* file, int line);

}  // namespace sennit

#define SENNIT_ASSERT(condition)                                         \
  (__builtin_expect(::sennit::assertions_enabled, false) && !(condition) \
       ? ::sennit::assertion_failed(#condition, __FILE__, __LINE__)      \
       : static_cast<void>(0))
