// What the plug-in's own collectives share: their state for each communicator, and their messages.
//
// Open MPI also makes collectives of its own while it starts and finalizes, when any MPI_ or PMPI_ call would end the
// process. So this uses only its inner functions.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "bindings/libfabric/open_mpi/forwarders.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"
#include "job/collectives/lockstep_group.hpp"

namespace sennit::plugin::open_mpi {

/// Only the thread that is in one of the communicator's collectives uses it, and MPI allows one such at a time.
struct CommunicatorState {
  /// Makes room for a state in each module of coll/tuned, of which a communicator has its own. Call it before the first
  /// is made. Returns false if this Open MPI has no such component.
  static bool extend_modules();
  static CommunicatorState& in(void* module) {
    return *std::launder(reinterpret_cast<CommunicatorState*>(static_cast<char*>(module) + offset_));
  }

  std::unique_ptr<Forwarders> forwarders;
  std::unique_ptr<collectives::LockstepGroup> lockstep;
  bool has_machine_for_each_rank = false;
  std::uint64_t small_calls = 0;  ///< Those that were made in lockstep, or could have been.

 private:
  static inline std::size_t offset_ = 0;
};

/// Gathers the host names of a communicator's ranks, which must all call it. Returns an error of MPI's, or 0.
int find_machines(void* group, void* module, Machines& found);

/// The messages of one collective. They are those of any collective of Open MPI's, on the same communicator and under
/// the same tags, so they are ordered, and fail, as those do.
class Messages {
 public:
  struct Receive {
    void* request = nullptr;
    std::size_t bytes = 0;
  };

  Messages(void* group, int tag) : group_(group), tag_(tag) {}

  Receive receive(std::byte* at, std::size_t bytes, int rank);
  /// Open MPI injects a small send that blocks, as it does in its own algorithms.
  void send(const std::byte* at, std::size_t bytes, int rank);
  void* start_send(const std::byte* at, std::size_t bytes, int rank);
  /// A message that is too short is an error too.
  void await(Receive& receive) {
    if (await(receive.request) != receive.bytes) note(kTruncated);
  }
  /// Returns the size of the message.
  std::size_t await(void*& request);

  void note(int error) { error_ = error_ != 0 ? error_ : error; }
  /// The first that there has been.
  int error() const { return error_; }

 private:
  void* group_;
  int tag_, error_ = 0;
};

}  // namespace sennit::plugin::open_mpi
