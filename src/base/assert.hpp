// Assertions of the library's own invariants. They are never about what a peer has sent: a bad packet is counted and
// dropped. The simulator, the fuzzers and the sanitizer builds check them, and the shipped library does not.
#pragma once

namespace sennit {

// Prints the condition and its place, and aborts.
[[noreturn]] void assertion_failed(const char* condition, const char* file, int line);

}  // namespace sennit

#ifdef SENNIT_ASSERTIONS
#define SENNIT_ASSERT(condition) \
  ((condition) ? static_cast<void>(0) : ::sennit::assertion_failed(#condition, __FILE__, __LINE__))
#else
#define SENNIT_ASSERT(condition) static_cast<void>(sizeof(!(condition)))
#endif
