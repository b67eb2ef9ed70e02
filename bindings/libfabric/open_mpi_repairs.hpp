// Open MPI 4 gives wrong answers in both components that it needs to run on the plug-in, `pml/cm` and `osc/pt2pt`, and
// no parameter avoids them. So the plug-in puts functions of its own into their tables of calls. Each passes on an
// equivalent call that the component gets right, or else refuses the call. The series has ended, so its tables no
// longer change. Open MPI 5 has kept the faults of `pml/cm`, and both drop bytes in copies within a rank.
// journal/bugs/mpi_sends_from_wrong_offset.md has the faults, and what else was tried.
#pragma once

namespace sennit::plugin {

/// Call when an MPI library opens a domain: Open MPI has then loaded its components, and not yet copied their tables.
/// Does nothing in any other MPI, or a second time. Refuses the domain if the tables are out of reach.
void repair_open_mpi();

/// The context of the receive that this thread has posted last.
inline constinit thread_local void* last_receive_context = nullptr;

}  // namespace sennit::plugin
