// How `sennit stat` looks into a domain: a pipe to ring, and a file in memory for the answer. Neither has a name. The
// visitor reaches both through /proc/PID/fd, so the kernel admits only the process's own user (and root), namespaces
// are no obstacle, and nothing outlives the process. We never write to a visitor, so none can make us wait.
// journal/observing.md has the alternatives.
#pragma once

#include <sys/types.h>

#include <functional>
#include <string>
#include <vector>

#include "base/file_descriptor.hpp"
#include "sennit/time.hpp"

namespace sennit::observe {

class StatChannel {
 public:
  /// If the system refuses, the hatch stays shut: the process runs, and cannot be looked into.
  StatChannel();

  /// Readable when somebody has rung. -1 if shut.
  int descriptor() const { return request_pipe_.get(); }
  /// Publishes `report()`, unless the last one is so recent that answering would take over a twentieth of the time.
  void answer(const std::function<std::string()>& report);

 private:
  FileDescriptor request_pipe_, request_pipe_writer_;  ///< Without a writer, a pipe would always be readable.
  FileDescriptor report_file_;
  std::uint64_t answers_ = 0;
  Time rest_until_{};
};

/// A fresh report from each hatch of a process. Throws `Error` with the cause if there is none, or one stays silent.
std::vector<std::string> query_stat_channels(pid_t process, Duration timeout);

}  // namespace sennit::observe
