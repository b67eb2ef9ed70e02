#pragma once

#include <string>
#include <vector>

#include "sennit/settings.hpp"

namespace sennit::tool {

struct CommandLine {
  std::vector<std::string> words;
  /// Whether this launcher ends all ranks when one has crashed, unless they use ULFM.
  bool ends_at_crash = false;
};

/// The command that runs these arguments on Sennit, with whichever mpirun is on the path. It also sets the variables
/// that this mpirun must inherit. Throws `Error` if the job would send its key for encryption in the clear.
CommandLine command_line(const std::vector<std::string>& arguments, const Settings& settings);

/// Sets the same choices as variables, for the ranks that srun starts. Throws `Error` if there is no mpirun to ask.
void set_variables_for_srun();

}  // namespace sennit::tool
