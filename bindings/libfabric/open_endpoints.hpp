#pragma once

#include <sys/types.h>

#include <atomic>
#include <mutex>
#include <vector>

#include "sennit/completion.hpp"

namespace sennit::plugin {

class Endpoint;

/// Finishes, at exit, the endpoints that a client never closed. Over TCP the kernel would deliver their last injected
/// messages and acknowledge the last ones received; here nobody else will.
class OpenEndpoints {
 public:
  static OpenEndpoints& of_process();

  void add(Endpoint& endpoint);
  /// Returns false in a forked child of the process that added it.
  bool remove(Endpoint& endpoint);
  /// Tells the endpoints of MPI that the program can no longer cancel the receive with this context.
  void cease_outlasting(void* context);
  /// Tells them that the rank has long waited in MPI_Finalize.
  void show_finalizing();
  /// Tells the endpoints that the client has read this entry.
  void note_error_entry(const Completion& failure);
  /// For libfabric to call as it shuts down, which is after the client's own exit handlers: those may still send.
  static void at_exit();

 private:
  struct Entry {
    Endpoint* endpoint;
    pid_t opener;  ///< A forked child inherits the list, and must leave its parent's sessions alone.
  };

  OpenEndpoints();
  void wait_for_receivers();
  void finish_all();

  std::mutex mutex_;
  std::vector<Entry> entries_;
  std::atomic<std::size_t> count_ = 0;    ///< Of `entries_`, for reading without the lock.
  std::atomic<bool> exits_well_ = false;  ///< Whether `exit` was called with status 0.
  std::atomic<bool> waits_for_receivers_ = false;
};

}  // namespace sennit::plugin
