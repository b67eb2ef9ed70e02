// Works out who holds a job up, from one sample of each rank.
//
// Only two things take time: a rank that is not waiting, and a transfer between two ranks that are. Every other rank
// passes its blame on to a peer that it waits for, by the latest of its waits that leads to one of those. The two ends
// of a transfer share what it gets, so a machine with a slow link has half of the blame.
//
// Programs post receives early, so ranks often seem to wait for each other. Such a ring keeps no blame. Ranks whose
// waits lead to neither cause blame a rank that was starved of a core, if they wait for one, and otherwise nobody.
// A wait for any peer leads to every rank that is not waiting. Such a rank gets no blame if nobody can be waiting for
// it.
#pragma once

#include <map>
#include <set>

#include "wire/survey.hpp"

namespace sennit::tool {

struct Blame {
  double share = 0;         ///< The share of all ranks that a rank holds up, itself included.
  bool is_awaited = false;  ///< Whether a rank that waits has named it.
};

/// A rank that has never answered has an empty sample. One that has `ended` is blamed only by those who name it.
std::map<Address, Blame> share_blame(const std::map<Address, wire::RankSample>& samples,
                                     const std::set<Address>& ended = {});

}  // namespace sennit::tool
