#pragma once

#include <vector>

#include "chaos/prng.hpp"
#include "chaos/worker/vital_signs.hpp"
#include "sennit/address.hpp"

namespace sennit::chaos {

/// What one incarnation of a worker is given, whatever its workload.
struct Life {
  std::vector<Address> roster;
  Rank rank;
  std::filesystem::path folder;
  std::size_t largest_payload;
  Record& record;
  VitalSigns& signs;
  const std::atomic<bool>& asked_to_close;

  void add_neighbour(Rank other) const { record.add(Neighbour{other, roster[other].ip == roster[rank].ip}); }
  /// Records that the endpoint is open, and says so in the folder.
  void announce() const;
  /// The last incarnation of a rank that has said so, or 0. Workers learn it this way only where they share the folder.
  IncarnationId announced_at(Rank other) const;
};

/// Rank 0 is a hub, and every other rank has so many endpoints that the hub's peers must share their proofs of
/// liveness. Each pair waits for the other with a receive that nothing matches, and only seldom exchanges an atomic.
void live_in_crowd(const Life& life, Prng prng);

}  // namespace sennit::chaos
