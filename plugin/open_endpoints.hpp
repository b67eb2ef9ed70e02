#pragma once

#include <sys/types.h>

#include <mutex>
#include <vector>

namespace sennit::plugin {

class Endpoint;

/// Finishes, at exit, the endpoints that a client never closed. Over TCP the kernel would deliver their last injected
/// messages and acknowledge the last ones received; here nobody else will.
class OpenEndpoints {
 public:
  static OpenEndpoints& of_process();

  void add(Endpoint& endpoint);
  void remove(Endpoint& endpoint);

 private:
  struct Entry {
    Endpoint* endpoint;
    pid_t opener;  ///< A forked child inherits the list, and must leave its parent's sessions alone.
  };

  OpenEndpoints();
  static void at_exit();
  void finish_all();

  std::mutex mutex_;
  std::vector<Entry> entries_;
};

}  // namespace sennit::plugin
