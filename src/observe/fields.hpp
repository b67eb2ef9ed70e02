// The one list of each inspected struct's fields, from which JSON is both written and read.
// `for_each_field(value, visit)` calls `visit(name, field, help)`, with the constness of `value`.
#pragma once

#include <concepts>
#include <type_traits>

#include "observe/domain_totals.hpp"
#include "sennit/inspection.hpp"

namespace sennit::observe {

template <class T, class Plain>
concept Some = std::same_as<std::remove_const_t<T>, Plain>;

#define SENNIT_VISIT(name, help) visit(#name, value.name, help);

void for_each_field(Some<Statistics> auto& value, auto visit) { SENNIT_STATISTICS(SENNIT_VISIT) }

void for_each_field(Some<Gauges> auto& value, auto visit) { SENNIT_GAUGES(SENNIT_VISIT) }

void for_each_field(Some<InspectedPeer> auto& value, auto visit) {
  SENNIT_VISIT(peer, "")
  SENNIT_VISIT(address, "")
  SENNIT_VISIT(trouble, "")
  SENNIT_VISIT(path, "")
  SENNIT_VISIT(retransmissions, "packets to one of the worst peers that repeated data")
  SENNIT_VISIT(probes, "probes sent to it because an answer was overdue")
  SENNIT_VISIT(sessions_failed, "sessions with it, or attempts at one, that failed")
  SENNIT_VISIT(unacknowledged_bytes, "bytes sent to it and not yet acknowledged")
  SENNIT_VISIT(rtt_us, "its smoothed round trip, or 0 while no packets flow")
  SENNIT_VISIT(min_rtt_us, "its shortest recent round trip")
}

void for_each_field(Some<InspectedOperation> auto& value, auto visit) {
  SENNIT_VISIT(what, "")
  SENNIT_VISIT(waits_for, "")
  SENNIT_VISIT(peer, "")
  SENNIT_VISIT(size, "")
  SENNIT_VISIT(age_ms, "")
}

void for_each_field(Some<Inspection> auto& value, auto visit) {
  SENNIT_VISIT(address, "")
  SENNIT_VISIT(providers, "")
  SENNIT_VISIT(statistics, "")
  SENNIT_VISIT(gauges, "")
  SENNIT_VISIT(worst_peers, "")
  SENNIT_VISIT(waiting, "")
}

void for_each_field(Some<DurationCounts> auto& value, auto visit) {
  SENNIT_VISIT(counts, "")
  SENNIT_VISIT(sum_ns, "")
}

void for_each_field(Some<DomainTotals> auto& value, auto visit) {
  SENNIT_VISIT(domain, "")
  SENNIT_VISIT(recoveries, "")
  SENNIT_VISIT(statistics, "")
  SENNIT_VISIT(round_trips, "")
  SENNIT_VISIT(waits, "")
}

#undef SENNIT_VISIT

}  // namespace sennit::observe
