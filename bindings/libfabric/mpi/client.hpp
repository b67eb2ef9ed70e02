// What the plug-in must know of a client that is an MPI library.
#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <string_view>
#include <vector>

#include "bindings/libfabric/per_thread.hpp"

namespace sennit::plugin {

/// Whether an MPI library is among the callers of this function. Another client in an MPI process is not taken for it,
/// unless MPI is linked statically. Then MPICH is known by its data, and others by FI_SENNIT_MPI.
bool is_called_by_mpi();

/// Whether the program has no shared MPI, and itself has the names of MPICH's settings for libfabric, as have the MPIs
/// that derive from that.
bool has_mpich_linked_in();

struct ThreadStack {
  /// Finds that of the calling thread. `end` is then not 0, even if the system does not tell.
  [[gnu::cold]] void find();

  std::uintptr_t start = 0, end = 0;
};

/// Whether an operation with this context must end before the MPI call that posts it returns, so that the program
/// cannot cancel it. That is known only of a context on the caller's stack, where Open MPI keeps that of MPI_Recv.
inline bool is_of_blocking_call(const void* context) {
  ThreadStack& stack = PerThread<ThreadStack, ThreadStack>::value();
  if (stack.end == 0) stack.find();
  // Not the stack's lower end: without a limit on its size, the heap may grow into that.
  const auto at = reinterpret_cast<std::uintptr_t>(context);
  const auto frame = reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
  return stack.start <= frame && frame < at && at < stack.end;
}

/// Whether the code belongs to one of these calls of MPI.
bool is_in_call(void* code, std::initializer_list<std::string_view> calls);
/// Whether one of these calls of MPI is among the callers of this function. It takes some microseconds to find out.
bool is_called_by(std::initializer_list<std::string_view> calls);

/// The return addresses on this thread's stack, innermost first.
std::vector<void*> callers();

/// The paths of the MPI library and of the components that it has loaded.
std::vector<std::string> libraries_of_mpi();

/// The address of a function or variable of the MPI library or of a component that it has loaded, or null.
void* find_in_mpi(const char* symbol);

template <class Signature>
Signature* function_of_mpi(const char* name) {
  return reinterpret_cast<Signature*>(find_in_mpi(name));
}

template <class... Arguments>
int call_mpi(const char* name, Arguments... arguments) {
  return function_of_mpi<int(Arguments...)>(name)(arguments...);
}

/// For searching a loaded object. The sanitizers are off in it, since a search reads the gaps between variables.
bool starts_with(const volatile char* memory, const char* text);

}  // namespace sennit::plugin
