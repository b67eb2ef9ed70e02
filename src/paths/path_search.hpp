// Chooses what to try when a peer is silent, after Protective ReRoute (Wetherall et al., 2023) for flows and RON for
// detours. Direct trials go through the pairs of adapters, and through the flows of each. Once a relay has answered,
// they alternate with detours.
//
// A search sends the peer nothing of its own. Each trial is a probe that reliability was sending anyway, so a peer that
// is silent because it is overloaded gets no more packets than before, and a trial on a path that works is as good a
// probe as any.
#pragma once

#include <optional>

#include "paths/shared_state.hpp"
#include "paths/silence.hpp"

namespace sennit::paths {

class PathSearch {
 public:
  explicit PathSearch(SharedState& shared) : shared_(shared) {}

  /// Whether there could be any path to the peer but the default one.
  bool has_alternatives(const Address& peer) const;
  /// The path for the next probe of a peer that is silent.
  Path next_trial(const Address& peer, Route& route, Silence silence, Time now);
  /// Whether the present path has been silent for long enough again, since a candidate answered.
  static bool should_try_candidate(Route::Candidate& candidate, Silence silence);

  /// Whether a first contact should not be made directly, because that path is known to be slow to open or too many
  /// others are opening.
  bool should_start_on_detour(const Address& peer, Time now) const;
  std::optional<Path> first_detour(const Address& peer, Route& route, Time now);

  /// For a peer that has just answered on a detour or another adapter: a better path to try, if one is due.
  std::optional<Path> next_recheck(const Address& peer, Route& route, Time now);
  /// Sets when that is first due. `round_trip` is that of the trial, so a slow peer is left alone for longer.
  static void schedule_rechecks(Route& route, Duration round_trip, Time now);

 private:
  bool wants_relay(const Address& peer, const Route& route, Silence silence) const;
  Path direct_trial(const Address& peer, const Path& current, std::size_t number) const;
  std::optional<Path> detour(const Address& peer, Route& route, Time now);

  SharedState& shared_;
};

}  // namespace sennit::paths
