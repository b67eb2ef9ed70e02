#include "fabric/witness/process_name.hpp"

#include <poll.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <cerrno>

#include "base/uncancelable.hpp"

namespace sennit::fabric {
namespace {

constexpr int kIdBits = 32;

}  // namespace

std::uint64_t own_process_name() {
  struct stat space{};
  if (stat("/proc/self/ns/pid", &space) != 0) return 0;
  return std::uint64_t{space.st_ino} << kIdBits | static_cast<std::uint32_t>(getpid());
}

pid_t process_id_of(std::uint64_t process_name) {
  return process_name >> kIdBits == own_process_name() >> kIdBits ? static_cast<pid_t>(process_name) : 0;
}

FileDescriptor open_process(std::uint64_t process_name) {
  const pid_t id = process_id_of(process_name);
  if (id == 0) {
    errno = EINVAL;
    return {};
  }
  return FileDescriptor::not_inherited([&] { return static_cast<int>(syscall(SYS_pidfd_open, id, 0)); });
}

bool has_ended(std::uint64_t process_name) {
  const Uncancelable uncancelable;
  const FileDescriptor process = open_process(process_name);
  if (!process) return errno == ESRCH;
  pollfd ended{process.get(), POLLIN, 0};  // It may still wait for its parent.
  return poll(&ended, 1, 0) == 1 && (ended.revents & POLLIN) != 0;
}

}  // namespace sennit::fabric
