// What the plug-in must know of a client that is an MPI library.
#pragma once

#include <initializer_list>
#include <string_view>

namespace sennit::plugin {

/// Whether an MPI library is among the callers of this function. Another client in an MPI process is not taken for it,
/// unless MPI is linked statically. Then Open MPI and MPICH are known by their data, and others by FI_SENNIT_MPI.
bool is_called_by_mpi();

/// The major version of the Open MPI whose component `ofi` of this framework, "mtl" or "btl", is in the same program or
/// library as a caller of this function, or else 0. It needs no symbols.
int calling_open_mpi(const char* framework);

/// Whether Open MPI 4 carries this process's messages over libfabric. It follows the context of every error entry,
/// though libfabric gives an inject's none.
bool open_mpi_is_client();

/// Whether a safe MPI program needs no inject to pass those of its thread that wait for their receives. That is so if
/// only blocking sends are injected, as by Open MPI before 4.1.6.
bool injects_may_wait();

/// Whether an operation with this context must end before the MPI call that posts it returns, so that the program
/// cannot cancel it. That is known only of a context on the caller's stack, where Open MPI keeps that of MPI_Recv.
bool is_of_blocking_call(const void* context);

/// Whether one of these calls of MPI is among the callers of this function. It takes some microseconds to find out.
bool is_called_by(std::initializer_list<std::string_view> calls);

/// The address of a function or variable of the MPI library or of a component that it has loaded, or null.
void* find_in_mpi(const char* symbol);

template <class Signature>
Signature* function_of_mpi(const char* name) {
  return reinterpret_cast<Signature*>(find_in_mpi(name));
}

/// Ends the process with status 1, and so the job. MPI cannot go on past a lost message, and has no way to be told of
/// one: it ignores the failure of a send that it has called complete, and whatever `fi_close` returns.
[[noreturn]] void end_mpi_job(std::string_view loss);

}  // namespace sennit::plugin
