#pragma once

#include <sys/types.h>

#include <map>
#include <optional>
#include <string>

#include "base/secret.hpp"
#include "sennit/address.hpp"
#include "sennit/settings.hpp"

namespace sennit::tool {

/// What a rank tells its own user, so that `sennit top` can ask its job.
struct Invitation {
  Address rank;
  Secret survey_key;
  Settings settings;  ///< Those of a socket that reaches what the rank reaches.
  std::string job;    ///< Its name, or else the program's.
};

/// The name of the process's job, or else of its program.
std::string job_of(pid_t process);
/// The machine's processes and their owners, with the highest id first.
std::map<pid_t, uid_t, std::greater<>> list_processes();

/// Asks that process, or else the one of this user's ranks that has the highest process id. Throws `Error`.
Invitation get_invitation(std::optional<pid_t> process);

}  // namespace sennit::tool
