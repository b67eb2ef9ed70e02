// What /proc says of a process, which is named as it is there. Each answer is empty if it cannot be read.
#pragma once

#include <string>
#include <string_view>

namespace sennit {

std::string parent_of(const std::string& process);
/// A variable's value as the process's present program began, whatever it has set since.
std::string initial_variable(const std::string& process, std::string_view name);

}  // namespace sennit
