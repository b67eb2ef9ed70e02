#include "base/log.hpp"

#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>
#include <exception>
#include <future>

#include "base/file_descriptor.hpp"
#include "base/library_thread.hpp"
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

/// For a stream that can only be written to by blocking. Lines are dropped while an earlier one is stuck.
ssize_t write_in_other_thread(std::string_view line) try {
  static std::atomic<pid_t> stuck_process = 0;  // A forked child has no such thread.
  if (stuck_process == getpid()) return -1;
  const auto promise = std::make_shared<std::promise<ssize_t>>();
  std::future<ssize_t> written = promise->get_future();
  start_library_thread("sennit-log", [promise, text = std::string(line)] {
    promise->set_value(::write(STDERR_FILENO, text.data(), text.size()));
    stuck_process = 0;
  }).detach();
  if (written.wait_for(std::chrono::milliseconds(kPatienceMs)) == std::future_status::ready) return written.get();
  stuck_process = getpid();
  if (written.wait_for(std::chrono::seconds(0)) == std::future_status::ready) stuck_process = 0;
  return -1;
} catch (const std::exception&) {
  return ::write(STDERR_FILENO, line.data(), line.size());  // It may be the line that says why no thread can be had.
}

/// Another writer may have taken the room. `O_NONBLOCK` would change the stream for all who share it, so it is opened
/// anew, if that is allowed.
ssize_t write_without_waiting(std::string_view line) {
  struct stat stream{};
  if (fstat(STDERR_FILENO, &stream) != 0) return -1;
  if (S_ISSOCK(stream.st_mode)) return send(STDERR_FILENO, line.data(), line.size(), MSG_DONTWAIT);
  const bool can_fill = S_ISFIFO(stream.st_mode) || isatty(STDERR_FILENO) != 0;
  if (!can_fill) return ::write(STDERR_FILENO, line.data(), line.size());
  const FileDescriptor own(open("/proc/self/fd/2", O_WRONLY | O_NONBLOCK | O_NOCTTY | O_CLOEXEC));
  return own ? ::write(own.get(), line.data(), line.size()) : write_in_other_thread(line);
}

}  // namespace

// One `write` and no stdio lock, since the ranks of a job share the stream and the progress thread may be logging.
void write_to_stderr(std::string_view line) noexcept {
  const WithoutWriteSignals without_signals;
  if (!stderr_has_room()) return;
  [[maybe_unused]] const ssize_t written = write_without_waiting(line);
}

void Log::write_line(fmt::string_view format, fmt::format_args arguments) noexcept try {
  write_to_stderr(fmt::format("sennit[{}]: {}\n", getpid(), fmt::vformat(format, arguments)));
} catch (const std::exception&) {
  // There is no memory for the line.
}

}  // namespace sennit
