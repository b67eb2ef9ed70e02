// The plug-in tells `sennit mpirun` about its rank in lines on standard error, which mpirun forwards. Each begins with
// `kAnnouncement`. One of these may follow, of which all but the first are for ULFM:
//
//     ended                     the rank has lost a message, so the job must end
//     joined ADDRESS            the rank has started
//     failed ADDRESS TEXT       a rank has declared this one failed
//     exited ADDRESS STATUS     the rank's process has ended
#pragma once

#include <optional>

#include "base/file_descriptor.hpp"

namespace sennit::tool {

inline constexpr char kAnnouncement[] = "sennit: this rank's messages go through the plug-in";

struct Relayed {
  /// Whether a rank uses Sennit. One is enough, since MPI ends a job whose ranks choose different transports.
  bool announced = false;
  /// The job's status, if the announcements tell it: 1 if a rank has ended the job. If some ranks have failed and all
  /// others have exited, it is the highest of those others.
  std::optional<int> status;
  /// Whether mpirun still runs although the job is over.
  bool mpirun_is_stuck = false;
};

/// Passes mpirun's standard error on to ours, less the announcements, until the job has ended.
Relayed relay(const FileDescriptor& errors);

}  // namespace sennit::tool
