// The processes that this endpoint may use as relays.
//
// Every process of a job picks the same 64 machines by a keyed hash, so any two have many relays in common although
// each keeps only 64 paths open. (The rows and columns of a grid need as many paths and leave a pair two relays.) In a
// smaller job every machine is in the pool. Nobody is asked beforehand: a trial through a relay shows whether it
// serves.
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
  RelayPool(const Directory& directory, const Address& own, std::uint64_t job_salt)
      : directory_(directory), own_(own), job_salt_(job_salt) {}

  /// Draws a relay towards the peer, other than `avoid`. Consecutive numbers go round the machines, and round the
  /// processes of each, so that a search meets every relay. Machines that have lately answered this one come more
  /// often.
  std::optional<Address> draw(const Address& peer, const Address& avoid, std::uint32_t number, MachineNotes& notes,
                              Time now);
  /// The address of the relay that has this `short_name`, if it is in the pool.
  std::optional<Address> find(std::uint16_t name, Time now);
  std::size_t machines(Time now) { return members(now).size(); }
  /// Frees the list of relays. It is made again when it is next needed.
  void forget() { members_ = {}; }

 private:
  using Processes = std::vector<Address>;

  const std::vector<Processes>& members(Time now);

  const Directory& directory_;
  Address own_;
  std::uint64_t job_salt_;
  std::vector<Processes> members_;  ///< For each machine in the pool except our own, the addresses of its processes.
  Time elected_at_{};
};

}  // namespace sennit::paths
