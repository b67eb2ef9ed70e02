#pragma once

#include <sys/resource.h>
#include <sys/types.h>

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/file_descriptor.hpp"

namespace sennit::tool {

struct ProcessSpec {
  std::vector<std::string> command;
  std::vector<std::string> variables;  ///< NAME=VALUE, on top of our own environment.
  std::optional<int> cpu;              ///< Pin it here.
  bool keeps_input = false;            ///< Otherwise it reads /dev/null.
};

/// Processes that cannot outlive us, and nor can their children. The group is led by a guard process, which kills it
/// when a pipe from us closes; and that happens however we end, SIGKILL included. Those that leave the group still
/// count: see strays.hpp.
class ProcessGroup {
 public:
  /// Make it before starting any thread or opening anything that the guard should not hold. It raises our limit on
  /// open files as far as it goes, since a witness needs one for each rank that has died. The processes get the old
  /// one.
  ProcessGroup();
  ~ProcessGroup();

  /// Throws `Error` if the program cannot be run.
  pid_t start(const ProcessSpec& spec);
  /// Call it for a process from `start` that has been waited for, since its number may pass to another.
  void forget(pid_t pid);
  void signal(int number) const;
  /// How many processes there still are, with their descendants.
  std::size_t size() const;

 private:
  /// Runs between `fork` and `exec`. Fails with `errno`.
  bool prepare_child(const ProcessSpec& spec) const;
  void tell_guard(pid_t word);

  const std::string mark_;  ///< A variable that only our processes have.
  std::set<pid_t> started_;
  FileDescriptor lifeline_;
  pid_t guard_ = -1;
  rlimit given_file_limit_{};
};

}  // namespace sennit::tool
