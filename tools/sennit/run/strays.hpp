// Finds the processes of a launch that have left its process group, as `timeout`, `setsid` and shells with job control
// do. They are the ranks, whatever has the launch's mark in its environment, and all that descend from those or from
// the group.
#pragma once

#include <sys/types.h>

#include <set>
#include <string>
#include <vector>

namespace sennit::tool {

/// `mark` is NAME=VALUE. Without a /proc of our own, only the ranks are found.
std::vector<pid_t> find_strays(pid_t group, const std::set<pid_t>& ranks, const std::string& mark);
/// The strays, and the members of the group.
std::vector<pid_t> find_launched(pid_t group, const std::set<pid_t>& ranks, const std::string& mark);

}  // namespace sennit::tool
