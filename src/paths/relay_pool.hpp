// The processes that this endpoint may use as relays.
//
// Every process of a job picks the same 64 machines by a keyed hash, so any two have many relays in common although
// each keeps only 64 paths open. (The rows and columns of a grid need as many paths and leave a pair two relays.) In a
// smaller job every machine is in the pool. Nobody is asked beforehand: a trial through a relay shows whether it
// serves.
//
// An address is no proof that anything runs there, so all 64 may be absent. The first few machines, by the same hash,
// that have ever answered this one are therefore *spares*, unless they are in the pool already. Each machine has other
// spares, and together they would flood a peer that is only late. So members are pinged while spares are needed, and as
// many answers as there are spares put those out of use.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "paths/directory.hpp"
#include "paths/machine_notes.hpp"

namespace sennit::paths {

class RelayPool {
 public:
  /// `job_salt` decides which machines are relays, and must be the same in all processes of the job.
  RelayPool(const Directory& directory, MachineNotes& notes, const Address& own, std::uint64_t job_salt)
      : directory_(directory), notes_(notes), own_(own), job_salt_(job_salt) {}

  /// Draws a relay towards the peer, other than `avoid`. Consecutive numbers go round the machines, and round the
  /// processes of each, so that a search meets every relay. Machines that have lately answered this one come more
  /// often. Once the search is `hurried`, every other draw is a spare, if there is one.
  std::optional<Address> draw(const Address& peer, const Address& avoid, std::uint32_t number, bool hurried, Time now);
  /// Whether there are spares, and too few members of the pool have answered to do without them.
  bool needs_spares(Time now);
  /// The address of the relay that has this `short_name`, if it is in the pool or a spare.
  std::optional<Address> find(std::uint16_t name, Time now);
  /// How many are in the pool.
  std::size_t machines(Time now);
  /// Frees the list of relays. It is made again when it is next needed.
  void forget();

 private:
  using Processes = std::vector<Address>;

  /// Makes the lists of members and spares, unless they are fresh.
  void elect(Time now);

  const Directory& directory_;
  MachineNotes& notes_;
  Address own_;
  std::uint64_t job_salt_;
  std::vector<Processes> members_;  ///< For each machine in the pool except our own, the addresses of its processes.
  std::vector<Processes> spares_;   ///< The same for each spare.
  Time elected_at_{};
};

}  // namespace sennit::paths
