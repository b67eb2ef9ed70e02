#pragma once

#include <poll.h>

#include <filesystem>

#include "sennit/time.hpp"

namespace sennit::test {

inline bool becomes_readable(int descriptor, Duration within) {
  pollfd watched{descriptor, POLLIN, 0};
  return ::poll(&watched, 1, static_cast<int>(std::chrono::ceil<std::chrono::milliseconds>(within).count())) == 1;
}
inline bool is_readable(int descriptor) { return becomes_readable(descriptor, Duration::zero()); }

/// `process` is a process id, or "self".
inline std::ptrdiff_t open_descriptors(const std::string& process = "self") {
  return std::distance(std::filesystem::directory_iterator("/proc/" + process + "/fd"), {});
}

}  // namespace sennit::test
