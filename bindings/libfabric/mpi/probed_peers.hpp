// The library watches a peer only while an operation waits for it. MPI_Probe peeks again and again, and has none
// between its peeks. So a peer that it names gets an `Endpoint::watch`. MPI_Iprobe
// gets none: it waits for nothing, and a right program may call it for a process that has long since finalized.
#pragma once

#include <mutex>
#include <unordered_map>

#include "sennit/endpoint.hpp"

namespace sennit::plugin {

class ProbedPeers {
 public:
  /// Call before each peek that names the peer. It ends the job if the watch has failed, since MPI would only peek
  /// again.
  void note_peek(sennit::Endpoint& endpoint, Peer peer);

 private:
  /// How often a thread that peeks looks whether it is in a blocking probe. The deadline of 10 s has room for this.
  static constexpr Duration kLookPeriod = std::chrono::milliseconds(100);
  /// For how long after the last such look a peer still counts as probed. A later failure of it concerns nobody.
  static constexpr Duration kInterest = std::chrono::seconds(10);

  struct Watch {
    Time probed_at;
    Request request;
  };

  std::mutex mutex_;
  std::unordered_map<Peer, Watch> watches_;
};

}  // namespace sennit::plugin
