// Once the network has healed, what must still move, whatever the programs do next.
#pragma once

#include <vector>

#include "sim/faults/ledger.hpp"

namespace sennit::sim {

/// An operation that has no right to be waiting, or null.
const Op* find_overdue(const Ledger& ledger);
/// The messages that wait for nothing but a receive, oldest first.
std::vector<const Op*> unmatched_messages(const Ledger& ledger);

}  // namespace sennit::sim
