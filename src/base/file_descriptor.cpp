#include "base/file_descriptor.hpp"

#include <fmt/core.h>
#include <pthread.h>
#include <sys/resource.h>

#include <algorithm>
#include <bitset>
#include <cerrno>
#include <system_error>

#include "base/uncancelable.hpp"
#include "sennit/status.hpp"

namespace sennit {
namespace {

// The kernel's usual limit on a descriptor's number, fs.nr_open. Only the pages of the set that are used are resident.
constexpr int kMostDescriptors = 1 << 20;

/// The descriptors that a child closes. It changes only while forks are held off, and never allocates.
struct NotInherited {
  void close_all() {
    const Uncancelable uncancelable;
    for (int fd = 0; fd < end; ++fd) {
      if (members[fd]) ::close(fd);
      members[fd] = false;
    }
  }

  int end = 0;  ///< A number above every descriptor in the set.
  std::bitset<kMostDescriptors> members;
};
constinit NotInherited not_inherited_set;

[[maybe_unused]] const int kClosingOnFork = pthread_atfork(nullptr, nullptr, [] { not_inherited_set.close_all(); });

}  // namespace

FileDescriptor::FileDescriptor(int fd, const ForksHeldOff& /*since_it_was_opened*/) : fd_(fd) {
  if (fd_ < 0 || fd_ >= kMostDescriptors) return;
  owner_.emplace();
  not_inherited_set.members[fd_] = true;
  not_inherited_set.end = std::max(not_inherited_set.end, fd_ + 1);
}

int FileDescriptor::release() {
  const int fd = std::exchange(fd_, -1);
  if (fd < 0 || !owner_) return fd;
  if (owner_->inherited()) return -1;
  const ForksHeldOff held_off;
  not_inherited_set.members[fd] = false;
  return fd;
}

void FileDescriptor::close() {
  const Uncancelable uncancelable;
  if (!owner_) {
    ::close(fd_);
  } else if (!owner_->inherited()) {  // Or the number may be another file's by now.
    const ForksHeldOff held_off;
    not_inherited_set.members[fd_] = false;
    ::close(fd_);
  }
}

std::size_t quarter_of_descriptors() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::max<std::size_t>(limit.rlim_cur / 4, 1);
}

void throw_system_error(std::string_view what) {
  const int cause = errno;
  const bool exhausted = cause == EMFILE || cause == ENFILE || cause == ENOMEM || cause == ENOSPC || cause == ENOBUFS;
  throw Error(exhausted ? Errc::out_of_resources : Errc::system,
              fmt::format("cannot {}: {}{}", what, std::generic_category().message(cause),
                          cause == EMFILE ? " (raise `ulimit -n`)" : ""));
}

}  // namespace sennit
