// How `sennit stat` looks into a domain. The client writes a byte to a pipe, and the progress thread answers by
// rewriting a file in memory. Neither has a name: the client opens both through /proc/PID/fd. So the kernel admits only
// the process's own user and root, namespaces are no obstacle, and nothing outlives the process. We never write to a
// descriptor of the client's, so no client can make us wait. journal/observing.md has the alternatives.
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
  /// If the system refuses, the channel stays closed: the process runs, and cannot be looked into.
  StatChannel();

  /// Readable when a client has asked. -1 if closed.
  int descriptor() const { return request_pipe_.get(); }
  /// Publishes `report()`, unless the last one is so recent that answering would take over a twentieth of the time.
  void answer(const std::function<std::string()>& report);

 private:
  FileDescriptor request_pipe_, request_pipe_writer_;  ///< Without a writer, a pipe would always be readable.
  FileDescriptor report_file_;
  std::uint64_t answers_ = 0;
  Time rest_until_{};
};

/// A fresh report from each channel of a process. Throws `Error` with the cause if there is none, or one stays silent.
std::vector<std::string> query_stat_channels(pid_t process, Duration timeout);

}  // namespace sennit::observe
