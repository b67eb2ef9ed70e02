// Wakes a witness as soon as a process of its machine ends.
//
// The processes of the table stand in a ring, in the order of their names, and each witness holds a pidfd for the two
// that follow its own. So an exit wakes two threads, however many there are, and one that is paused delays nothing.
#pragma once

#include <poll.h>

#include <map>
#include <set>
#include <span>
#include <vector>

#include "base/file_descriptor.hpp"
#include "fabric/witness/process_name.hpp"

namespace sennit::fabric {

class ExitWatch {
 public:
  /// Takes the names of the machine's processes.
  void follow(const std::set<std::uint64_t>& processes);
  void add_to(std::vector<pollfd>& watched) const;
  /// Takes the results of polling those, and returns whether a process has ended.
  bool take(std::span<const pollfd> polled);

 private:
  const std::uint64_t own_ = own_process_name();
  std::map<std::uint64_t, FileDescriptor> watched_;
  std::set<std::uint64_t> ended_;  ///< Those that have ended, and are still in the table.
};

}  // namespace sennit::fabric
