#pragma once

#include <span>

#include "sennit/job.hpp"

namespace sennit::tool {

/// Ends a lock-step job when a rank dies. The library tells only those that had something pending with it. Each of
/// them passes its name to their neighbours in the grid, who do the same, so that all name the rank that died and not
/// one that merely left before them.
class FailureBroadcast {
 public:
  /// Starts listening, with a receive of label 0 on the job's endpoint.
  explicit FailureBroadcast(Job& job);

  /// If one of these has failed or is the notice of a failure: passes it on, closes the endpoint, and throws `Error`.
  void inspect(std::span<const Completion> completions);

 private:
  struct Notice {
    Peer rank{};
    Errc reason = Errc::ok;
  };

  bool hear_within(Duration timeout);
  [[noreturn]] void raise(Notice notice, const std::string& details);

  Job& job_;
  Notice heard_;
};

}  // namespace sennit::tool
