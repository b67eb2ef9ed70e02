// Who sends what in an all-to-all of two stages. In the first stage each rank gives the block for a rank in seat s to
// its own neighbour in seat s, the *forwarder*, counting round again if its machine has fewer seats. In the second, a
// forwarder sends each of those ranks the blocks of its whole machine. So a rank receives one message from each other
// machine, and not one from each of their ranks.
#pragma once

#include <vector>

#include "bindings/libfabric/open_mpi/machines.hpp"

namespace sennit::plugin::open_mpi {

class Forwarders {
 public:
  using Ranks = std::vector<int>;

  explicit Forwarders(Machines machines);

  /// Whether the two stages are expected to beat Open MPI's own algorithms. All ranks get the same answer.
  bool pay_for(std::size_t block_bytes) const;

  /// The ranks of each machine, by seat. This rank's machine is the first, and the others follow in turn.
  const std::vector<Ranks>& machines() const { return machines_; }
  const Ranks& neighbours() const { return machines_.front(); }
  std::size_t seat() const { return seat_; }
  /// The ranks whose blocks go to the neighbour in this seat. That neighbour is the first of them.
  const Ranks& served_by(std::size_t seat) const { return served_[seat]; }

 private:
  std::size_t ranks_, seat_;
  std::vector<Ranks> machines_, served_;
  std::size_t fewest_seats_, most_seats_;
  std::size_t most_remote_sends_ = 0;  ///< Those of the first forwarder of the smallest machine.
};

}  // namespace sennit::plugin::open_mpi
