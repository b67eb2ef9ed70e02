// MPI injects small sends whether or not they are blocking, and retries a refused one without returning to the program.
// A safe program's MPI_Send may wait for its thread's earlier ones to be received, and for no other send. MPI_Isend may
// wait for none. This class takes the sends that have found the endpoint's room for copies full, and applies that rule.
#pragma once

#include <map>
#include <mutex>
#include <thread>

#include "sennit/counter.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::plugin {

/// It must outlive the endpoint.
class ExcessCopies {
 public:
  explicit ExcessCopies(sennit::Domain& domain) : domain_(domain) {}

  /// Posts the send beyond the room, unless it is an MPI_Send whose thread has too many of those pending.
  Status send(sennit::Endpoint& endpoint, Peer to, Tag tag, const ConstIoVec& data, SendOptions options);

 private:
  /// For each thread. That is at most 2 MiB, as is the endpoint's own room.
  static constexpr std::uint64_t kMostPending = (2 << 20) / Limits::inject_bytes;

  struct Thread {
    explicit Thread(sennit::Domain& domain) : ended(domain) {}
    sennit::Counter ended;
    std::uint64_t posted = 0;
  };

  /// The calling thread's count, or null unless the send is that of an MPI_Send. It takes a backtrace.
  Thread* blocked_thread();

  sennit::Domain& domain_;
  std::mutex mutex_;
  std::map<std::thread::id, Thread> threads_;
  std::map<void*, bool> is_in_send_;  ///< For each return address that was looked up, whether it lies in MPI_Send.
  /// The fewest frames that were ever found below MPI_Send. A send with more is made by the progress of another
  /// operation, such as a nonblocking collective, while MPI_Send waits.
  std::ptrdiff_t direct_depth_ = PTRDIFF_MAX;
};

}  // namespace sennit::plugin
