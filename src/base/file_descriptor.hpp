#pragma once

#include <unistd.h>

#include <string_view>
#include <utility>

namespace sennit {

/// Owns a descriptor, or nothing (-1).
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int fd) : fd_(fd) {}
  FileDescriptor(FileDescriptor&& other) noexcept : fd_(std::exchange(other.fd_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(fd_, other.fd_);
    return *this;
  }
  ~FileDescriptor() {
    if (fd_ >= 0) ::close(fd_);
  }

  int get() const { return fd_; }
  /// The caller becomes responsible for closing it.
  int release() { return std::exchange(fd_, -1); }
  explicit operator bool() const { return fd_ >= 0; }

 private:
  int fd_ = -1;
};

/// Throws `Error` for the current `errno`: "cannot <what>: <cause>".
[[noreturn]] void throw_system_error(std::string_view what);

/// Takes the result of a call that makes a descriptor, or throws as above.
inline FileDescriptor own_or_throw(int fd, std::string_view what) {
  if (fd < 0) throw_system_error(what);
  return FileDescriptor(fd);
}

}  // namespace sennit
