#include "job/bootstrap/succession.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <bit>
#include <ctime>
#include <filesystem>
#include <sstream>

#include "base/file_descriptor.hpp"
#include "base/random.hpp"
#include "base/secret.hpp"

namespace sennit::bootstrap {
namespace {

struct LastLaunch {
  Attempts next(std::uint64_t next_command) const {
    if (has_started != 0) return {.first = attempts.last() + 1};
    if (next_command == command && attempts.repeats < UINT16_MAX)
      return {attempts.first, static_cast<std::uint16_t>(attempts.repeats + 1), attempts.failures};
    const int failures = std::min(attempts.failures + attempts.repeats + 1, UINT8_MAX);
    return {.first = attempts.last() + 1, .failures = static_cast<std::uint8_t>(failures)};
  }

  std::uint64_t command = 0;
  Attempts attempts;
  std::uint64_t was_admitted = 0, has_started = 0;
  JobId started_job = 0;
  JobId left_job = 0;  ///< It is kept from launch to launch.
};

// Not TMPDIR, which a scheduler may set anew for each launch.
constexpr const char* kFolder = "/tmp";

std::string path_of(std::uint64_t place) {
  return fmt::format("{}/sennit-launches-{}-{:016x}", kFolder, geteuid(), place);
}

/// Gives nothing unless the file is this user's alone. It waits for no lease.
FileDescriptor open_if_own(const std::string& path, int flags = 0) {
  FileDescriptor file(open(path.c_str(), flags | O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status{};
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid() || status.st_nlink != 1) return {};
  return file;
}

/// Gives nothing unless the file can be written without a signal. If another user has taken its name, it has a suffix
/// that nobody can foresee, and keeps that when the name is free again.
FileDescriptor open_own(std::uint64_t place, int flags) {
  rlimit limit{};
  if (getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur < sizeof(LastLaunch)) return {};
  const std::string path = path_of(place);
  if (FileDescriptor file = open_if_own(path)) return file;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(kFolder, error), end; entry != end; entry.increment(error)) {
    if (!entry->path().native().starts_with(path)) continue;
    if (FileDescriptor file = open_if_own(entry->path())) return file;
  }
  if (FileDescriptor file = open_if_own(path, flags)) return file;
  return open_if_own(fmt::format("{}-{:016x}", path, unguessable_number()), flags);
}

/// Tells this network namespace from all others that share the folder, past ones too. It is 0 before Linux 5.14.
std::uint64_t network_cookie() {
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  std::uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  return getsockopt(socket.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size) == 0 ? cookie : 0;
}

}  // namespace

Succession Succession::count(const JobName& name, std::uint32_t job_size, Rank first_rank) {
  Succession succession;
  succession.place_ = mix(mix(mix(name.root + network_cookie()) + job_size) + first_rank) | 1;
  const FileDescriptor file = open_own(succession.place_, O_CREAT);
  struct stat status{};
  if (fstat(file.get(), &status) != 0) return {};
  const bool is_recent = std::chrono::seconds(std::time(nullptr) - status.st_mtime) < kMemory;
  LastLaunch last;
  if (pread(file.get(), &last, sizeof last, 0) == sizeof last && is_recent)
    succession.attempts_ = last.next(name.command);
  const LastLaunch own{.command = name.command, .attempts = succession.attempts_, .left_job = last.left_job};
  return pwrite(file.get(), &own, sizeof own, 0) == sizeof own ? succession : Succession{};
}

Succession Succession::from_text(const std::string& text) {
  Succession succession;
  std::uint64_t attempts = 0;
  if (!(std::istringstream(text) >> succession.place_ >> attempts)) return {};
  succession.attempts_ = std::bit_cast<Attempts>(attempts);
  return succession;
}

std::string Succession::to_text() const {
  return fmt::format("{} {}", place_, std::bit_cast<std::uint64_t>(attempts_));
}

Attempts Succession::attempts_of_restart() const {
  LastLaunch last;
  const bool was_admitted =
      is_counted() && pread(open_own(place_, 0).get(), &last, sizeof last, 0) == sizeof last && last.was_admitted != 0;
  Attempts attempts = was_admitted ? last.attempts : attempts_;
  attempts.is_restart = was_admitted ? Attempts::kAfterAdmission : 1;
  return attempts;
}

void Succession::note_admission(const JobName& name) const {
  if (!is_counted()) return;
  // Only the first part is written, since another rank of this machine may have noted the start already.
  const LastLaunch own{.command = name.command, .attempts = name.attempts, .was_admitted = 1};
  if (pwrite(open_own(place_, 0).get(), &own, offsetof(LastLaunch, has_started), 0) < 0) return;
}

void Succession::note_start(std::uint32_t number, JobId job) const {
  if (!is_counted()) return;
  const LastLaunch own{.attempts = {.first = number}, .was_admitted = 1, .has_started = 1, .started_job = job};
  // If this fails, the next launch follows a failure.
  if (pwrite(open_own(place_, 0).get(), &own, offsetof(LastLaunch, left_job), 0) < 0) return;
}

bool Succession::has_started() const {
  LastLaunch last;
  return is_counted() && pread(open_own(place_, 0).get(), &last, sizeof last, 0) == sizeof last &&
         last.has_started != 0;
}

JobId Succession::started_job() const {
  LastLaunch last;
  return is_counted() && pread(open_own(place_, 0).get(), &last, sizeof last, 0) == sizeof last ? last.started_job : 0;
}

void Succession::note_orderly_end(JobId job) const {
  if (!is_counted()) return;
  if (pwrite(open_own(place_, 0).get(), &job, sizeof job, offsetof(LastLaunch, left_job)) < 0) return;
}

bool Succession::has_left(JobId job) const {
  LastLaunch last;
  return is_counted() && pread(open_own(place_, 0).get(), &last, sizeof last, 0) == sizeof last && last.left_job == job;
}

}  // namespace sennit::bootstrap
