// Works out who holds a job up, from one sample of each rank.
//
// Only two things take time: a rank that is not waiting, and a transfer between two ranks that are. Every other rank
// passes its blame on to a peer that it waits for, by the latest of its waits that leads to one of those. The two ends
// of a transfer share what it gets, so a machine with a slow link has half of the blame.
//
// Programs post receives early, so ranks often seem to wait for each other. Such a ring keeps no blame. If no wait
// leads out of it, its ranks blame nobody.
#pragma once

#include <map>

#include "wire/survey.hpp"

namespace sennit::tool {

/// Returns the share of all ranks that each holds up, itself included.
std::map<Address, double> share_blame(const std::map<Address, wire::RankSample>& samples);

}  // namespace sennit::tool
