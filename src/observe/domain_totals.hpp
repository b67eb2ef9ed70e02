// What a domain has counted since it was opened, for `sennit exporter`. Unlike an endpoint's counters, these only grow:
// a recovery replaces the endpoints, just when their counts of failures matter.
#pragma once

#include <string>

#include "base/duration_counts.hpp"
#include "sennit/statistics.hpp"

namespace sennit::observe {

struct DomainTotals {
  std::uint64_t domain = 0;  ///< It differs between the domains of a process.
  std::uint64_t recoveries = 0;
  Statistics statistics;
  DurationCounts round_trips, waits;

  void add(const Statistics& more) {
#define SENNIT_ADD(name, help) statistics.name += more.name;
    SENNIT_STATISTICS(SENNIT_ADD)
#undef SENNIT_ADD
  }
};

std::string to_json(const DomainTotals& totals);

}  // namespace sennit::observe
