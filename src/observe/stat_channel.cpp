#include "observe/stat_channel.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>

#include <array>
#include <filesystem>
#include <thread>

#include "base/clock.hpp"
#include "sennit/status.hpp"

namespace sennit::observe {
namespace {

using namespace std::chrono_literals;
namespace fs = std::filesystem;

// The report file's name ends with the request pipe's descriptor. It holds a serial number, a newline, the report and a
// zero byte.
constexpr std::string_view kReportName = "sennit-stat:";
constexpr int kPipeBytes = 4096;  // Pipes count against a limit for each user, by their size.
constexpr Duration kLeastRest = 10ms;
constexpr int kRestPerWork = 20;
// For all the reports of one process together.
constexpr std::size_t kMostReportBytes = 64 << 20;

/// The file is another process's, and may be of any size.
std::string contents_of(const FileDescriptor& file, std::size_t most_bytes) {
  std::string text;
  for (std::array<char, 1 << 16> piece;;) {
    const ssize_t size = pread(file.get(), piece.data(), piece.size(), std::ssize(text));
    if (size <= 0) return text;
    text.append(piece.data(), static_cast<std::size_t>(size));
    if (text.size() > most_bytes) throw Error(Errc::too_large, "the process's report is too large to be Sennit's");
  }
}

/// Opens one of another process's descriptors, if it is of the same kind as ours. Opening uses our rights, and root
/// must not be led to a file or a device of that process's choosing. A name proves nothing, since the process may have
/// mounts of its own. But all pipes are on one file system of the kernel's, and all memfds on another.
FileDescriptor open_like(const FileDescriptor& ours, const fs::path& link, int access) {
  const std::string what = "open " + link.string();
  const FileDescriptor pinned =
      own_or_throw(open(link.c_str(), O_PATH | O_CLOEXEC), what);  // It cannot be swapped now.
  struct stat expected{}, found{};
  if (fstat(ours.get(), &expected) != 0 || fstat(pinned.get(), &found) != 0 || found.st_dev != expected.st_dev)
    throw Error(Errc::invalid_argument, fmt::format("{} does not belong to a Sennit domain", link.string()));
  // A blocking call would wait for the owner's lease.
  return own_or_throw(open(fmt::format("/proc/self/fd/{}", pinned.get()).c_str(), access | O_NONBLOCK | O_CLOEXEC),
                      what);
}

FileDescriptor any_pipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) throw_system_error("make a pipe");
  const FileDescriptor writer(ends[1]);
  return FileDescriptor(ends[0]);
}

std::string visit(const fs::path& report_link, const fs::path& request_link, std::size_t most_bytes, Time deadline) {
  const FileDescriptor report_file =
      open_like(own_or_throw(memfd_create("", MFD_CLOEXEC), "make a memfd"), report_link, O_RDONLY);
  // With the reading end too, a process that dies meanwhile sends us no SIGPIPE.
  const FileDescriptor request_pipe = open_like(any_pipe(), request_link, O_RDWR);
  const auto serial_of = [](const std::string& text) { return std::strtoull(text.c_str(), nullptr, 10); };
  const std::uint64_t stale = serial_of(contents_of(report_file, most_bytes));
  for (; now() < deadline; std::this_thread::sleep_for(kLeastRest)) {
    const std::string text = contents_of(report_file, most_bytes);
    if (text.ends_with('\0') && serial_of(text) != stale && text == contents_of(report_file, most_bytes)) {
      return text.c_str() + text.find('\n') + 1;
    }
    if (write(request_pipe.get(), "?", 1) < 0 && errno != EAGAIN) throw_system_error("ring " + request_link.string());
  }
  throw Error(Errc::timed_out, "the process does not answer: it has ended, or is stopped (see `ps -o stat`)");
}

}  // namespace

StatChannel::StatChannel() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_NONBLOCK | O_CLOEXEC) != 0) return;
  request_pipe_ = FileDescriptor(ends[0]);
  request_pipe_writer_ = FileDescriptor(ends[1]);
  fcntl(request_pipe_.get(), F_SETPIPE_SZ, kPipeBytes);
  const std::string name = fmt::format("{}{}", kReportName, request_pipe_.get());
  report_file_ = FileDescriptor::not_inherited([&] { return memfd_create(name.c_str(), MFD_CLOEXEC); });
  fchmod(report_file_.get(), S_IRUSR);
}

void StatChannel::answer(const std::function<std::string()>& report) try {
  std::array<char, kPipeBytes> rings;
  const Time start = now();
  if (read(request_pipe_.get(), rings.data(), rings.size()) <= 0 || start < rest_until_) return;
  const std::string text = fmt::format("{}\n{}", ++answers_, report());
  if (ftruncate(report_file_.get(), 0) != 0 || pwrite(report_file_.get(), text.c_str(), text.size() + 1, 0) < 0)
    --answers_;
  const Time end = now();
  rest_until_ = end + std::max(kLeastRest, kRestPerWork * (end - start));
} catch (const std::bad_alloc&) {
  // The client asks again.
}

bool has_stat_channel(pid_t process) {
  const std::string prefix = fmt::format("/memfd:{}", kReportName);
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", process), error), end; entry != end;
       entry.increment(error)) {
    if (fs::read_symlink(*entry, error).native().starts_with(prefix)) return true;
  }
  return false;
}

std::vector<std::string> query_stat_channels(pid_t process, Duration timeout) {
  const fs::path folder = fmt::format("/proc/{}/fd", process);
  const std::string prefix = fmt::format("/memfd:{}", kReportName);
  const Time deadline = deadline_after(now(), timeout);
  std::vector<std::string> reports;
  std::size_t room = kMostReportBytes;
  std::error_code error;
  for (const fs::directory_entry& entry : fs::directory_iterator(folder, error)) {
    const std::string target = fs::read_symlink(entry, error);
    if (error == std::errc::permission_denied) break;
    if (!target.starts_with(prefix)) continue;
    reports.push_back(visit(entry, folder / std::to_string(std::stoi(target.substr(prefix.size()))), room, deadline));
    room -= reports.back().size();
  }
  if (!reports.empty()) return reports;
  if (error == std::errc::permission_denied) {
    throw Error(Errc::access_denied, fmt::format("process {} is another user's, or has changed its user", process));
  }
  throw Error(Errc::invalid_argument, fs::exists(folder) ? fmt::format("process {} has no Sennit domain open", process)
                                                         : fmt::format("there is no process {}", process));
}

}  // namespace sennit::observe
