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
  /// Opens the channel. If the system refuses, it stays closed: the process runs, but `sennit stat` cannot look into
  /// it.
  StatChannel();

  /// A descriptor that is readable when a client has asked for a report, or -1 if the channel is closed.
  int descriptor() const { return request_pipe_.get(); }
  /// Publishes `report()`, unless the last one is so recent that answering would take over a twentieth of the time.
  void answer(const std::function<std::string()>& report);

 private:
  /// The two ends of the pipe on which clients ask. We keep the writing end open, or the pipe would always be readable.
  FileDescriptor request_pipe_, request_pipe_writer_;
  FileDescriptor report_file_;
  std::uint64_t answers_ = 0;
  Time rest_until_{};
};

/// Whether the process has a channel, and this user may see it.
bool has_stat_channel(pid_t process);

/// A fresh report from each channel of a process. Throws `Error` with the cause if there is none, or one stays silent.
std::vector<std::string> query_stat_channels(pid_t process, Duration timeout);

}  // namespace sennit::observe
