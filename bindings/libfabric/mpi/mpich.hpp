// Keeps MPICH away from the parts of its code that give wrong answers on any provider.
#pragma once

namespace sennit::plugin {

/// Call when an MPI opens a domain. It does nothing unless that is MPICH, and refuses a static one.
void configure_mpich();

}  // namespace sennit::plugin
