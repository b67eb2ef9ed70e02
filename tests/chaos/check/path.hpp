#pragma once

#include "chaos/check/history.hpp"

namespace sennit::chaos {

/// What stood between one incarnation and one of its neighbours' ranks, and when. It knows nothing of what the library
/// said.
class Path {
 public:
  /// A time during which the rank surely could not answer.
  struct Outage {
    Span time;
    std::string_view cause;
    bool only_large_packets = false;
  };

  Path(const History& history, const Digest& from, const Neighbour& to);

  /// Whether a death, or 5 s of pauses and cuts, had come by the span's end and was not long over at its beginning.
  bool excuses(Span pending) const;
  bool excused_by_death(Span pending) const { return after_deaths_.overlap({pending.begin, pending.end + 1}) != 0; }
  bool excused_by_silence(Span pending) const { return after_silences_.overlap({pending.begin, pending.end + 1}) != 0; }
  bool explains_event(Span raised, Errc reason) const;
  /// Whether the peer may be reported as exited or closed. A silence that follows its first start is no such cause.
  bool may_seem_gone(Span pending) const;

  std::vector<Outage> outages;
  Spans troubled;        ///< When anything, however brief, may have been in the way.
  Spans away;            ///< When this incarnation could not take completions.
  Spans peer_computing;  ///< When the peer posted no receives.

 private:
  void add_incarnations(const History& history, Rank rank);
  void add_faults(const History& history, const Digest& from, const Neighbour& to);
  void find_long_silences(const Spans& observer_frozen);

  Spans vacant_, peer_frozen_, after_deaths_, after_silences_;
  Spans after_exits_;  ///< As `after_deaths_`, without the time before the first incarnation.
};

}  // namespace sennit::chaos
