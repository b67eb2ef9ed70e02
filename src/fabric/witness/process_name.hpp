// Names a process in one word, so that another of its machine can ask the kernel whether it has ended.
#pragma once

#include <sys/types.h>

#include <cstdint>

#include "base/file_descriptor.hpp"

namespace sennit::fabric {

/// This process's id and the namespace in which that holds, or 0 if there is no /proc to tell.
std::uint64_t own_process_name();

/// The id of that process, or 0 if it is in another namespace.
pid_t process_id_of(std::uint64_t process_name);

/// A pidfd, which becomes readable once that process has ended. Empty if there is none to be had, with `errno` set.
FileDescriptor open_process(std::uint64_t process_name);

/// Whether all threads of that process have ended. False if that is unknown: it is in another namespace, the kernel is
/// older than 5.3, or its id has been given out again.
bool has_ended(std::uint64_t process_name);

}  // namespace sennit::fabric
