#pragma once

#include <string>
#include <vector>

namespace sennit::tool {

/// The command that runs these arguments on Sennit, with whichever mpirun is on the path. It also sets the variables
/// that this mpirun must inherit. Throws `Error` if the job would send its key for encryption in the clear.
std::vector<std::string> command_line(const std::vector<std::string>& arguments);

}  // namespace sennit::tool
