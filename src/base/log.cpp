#include "base/log.hpp"

#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <exception>

#include "base/without_write_signals.hpp"

namespace sennit {
namespace {

constexpr int kPatienceMs = 100;

/// Waits a little for a reader that is slow, but only once for one that has stopped.
bool stderr_has_room() {
  static std::atomic<bool> had_room = true;
  pollfd stream{STDERR_FILENO, POLLOUT, 0};
  const bool has_room = poll(&stream, 1, had_room ? kPatienceMs : 0) > 0;
  had_room = has_room;
  return has_room;
}

}  // namespace

// One `write` and no stdio lock, since the ranks of a job share the stream and the progress thread may be logging.
void write_to_stderr(std::string_view line) noexcept {
  const WithoutWriteSignals without_signals;
  if (!stderr_has_room()) return;
  [[maybe_unused]] const ssize_t written = ::write(STDERR_FILENO, line.data(), line.size());
}

void Log::write_line(fmt::string_view format, fmt::format_args arguments) noexcept try {
  write_to_stderr(fmt::format("sennit[{}]: {}\n", getpid(), fmt::vformat(format, arguments)));
} catch (const std::exception&) {
  // There is no memory for the line.
}

}  // namespace sennit
