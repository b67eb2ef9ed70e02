#include "base/log.hpp"

#include <unistd.h>

#include <exception>

#include "base/without_write_signals.hpp"

namespace sennit {

// One system call and no stdio lock, since the ranks of a job share the stream and the progress thread may be logging.
void Log::write_line(fmt::string_view format, fmt::format_args arguments) noexcept try {
  const WithoutWriteSignals without_signals;
  const std::string line = fmt::format("sennit[{}]: {}\n", getpid(), fmt::vformat(format, arguments));
  [[maybe_unused]] const ssize_t written = ::write(STDERR_FILENO, line.data(), line.size());
} catch (const std::exception&) {
  // There is no memory for the line.
}

}  // namespace sennit
