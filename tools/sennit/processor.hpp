#pragma once

#include <string>

namespace sennit::tool {

/// This machine's processor as the kernel names it, with the numbers of its model, since virtual machines blur names.
std::string describe_processor();

}  // namespace sennit::tool
