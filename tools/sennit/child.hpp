#pragma once

#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

#include "base/file_descriptor.hpp"
#include "sennit/time.hpp"

namespace sennit::tool {

/// The ends of a pipe. Neither outlasts an `exec`.
struct Pipe {
  static Pipe open();

  FileDescriptor reading, writing;
};

/// Runs a program in this process. If it cannot, it says so, with the `remedy`, and exits with 127.
[[noreturn]] void replace_process(std::vector<std::string> words, const char* remedy);

/// A program that a command has started. It gets SIGTERM if the command dies, and is killed with this object.
class Child {
 public:
  /// The descriptors that it gets in place of ours, where they are not -1.
  struct Streams {
    int input = -1, output = -1, errors = -1;
  };

  /// The child calls `replace_process`.
  Child(std::vector<std::string> words, Streams streams, const char* remedy);
  Child(const Child&) = delete;
  Child& operator=(const Child&) = delete;
  ~Child();

  pid_t id() const { return id_; }
  /// Its status as a shell gives it, or nothing if it has not ended in time.
  std::optional<int> wait(Duration timeout = kForever);
  /// Sends SIGTERM, and after this time SIGKILL. Returns its status.
  int stop(Duration time_to_obey);

 private:
  pid_t id_;
  std::optional<int> status_;
};

}  // namespace sennit::tool
