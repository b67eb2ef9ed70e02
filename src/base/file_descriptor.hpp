#pragma once

#include <unistd.h>

#include <optional>
#include <string_view>
#include <utility>

#include "base/fork.hpp"

namespace sennit {

/// Owns a descriptor, or nothing (-1).
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int fd) : fd_(fd) {}
  /// Owns a descriptor that every forked child closes, as `exec` would. Linux has no FD_CLOFORK.
  FileDescriptor(int fd, const ForksHeldOff& since_it_was_opened);
  /// Calls `open()` while forks are held off, and owns the descriptor that it returns as one that forked children
  /// close.
  template <class Open>
  static FileDescriptor not_inherited(Open open) {
    const ForksHeldOff held_off;
    return {open(), held_off};
  }

  FileDescriptor(FileDescriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)), owner_(other.owner_) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    std::swap(owner_, other.owner_);
    return *this;
  }
  ~FileDescriptor() {
    if (fd_ >= 0) close();
  }

  int get() const { return fd_; }
  /// Gives up ownership and returns the descriptor. The caller must close it, and forked children inherit it.
  int release();
  explicit operator bool() const { return fd_ >= 0; }

 private:
  void close();

  int fd_ = -1;
  /// The process that opened the descriptor. It is set only for one that forked children close.
  std::optional<OwningProcess> owner_;
};

/// A quarter of the process's limit on open files: the most that one part of the library may use.
std::size_t quarter_of_descriptors();

/// Throws `Error` for the current `errno`: "cannot <what>: <cause>".
[[noreturn]] void throw_system_error(std::string_view what);

/// Owns the result of a call that makes a descriptor, or throws `Error` for the current `errno` if it failed.
inline FileDescriptor own_or_throw(FileDescriptor file, std::string_view what) {
  if (!file) throw_system_error(what);
  return file;
}
inline FileDescriptor own_or_throw(int fd, std::string_view what) { return own_or_throw(FileDescriptor(fd), what); }

}  // namespace sennit
