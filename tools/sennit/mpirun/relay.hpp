// The ranks tell `sennit mpirun` about themselves in lines on standard error, which mpirun forwards. Each begins with
// `kAnnouncement`, and roster.hpp says what follows.
#pragma once

#include "base/file_descriptor.hpp"
#include "base/mpirun_stream.hpp"
#include "mpirun/key_sender.hpp"
#include "mpirun/machine_watch.hpp"
#include "mpirun/roster.hpp"

namespace sennit::tool {

/// Passes mpirun's standard error on to ours, and the announcements in it to the other arguments. Returns true once
/// mpirun has ended, or false if it still runs although the job is over.
bool relay(const FileDescriptor& errors, Roster& roster, KeySender& keys, MachineWatch& machines);

}  // namespace sennit::tool
