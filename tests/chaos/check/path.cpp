#include "chaos/check/path.hpp"

#include "chaos/check/reachability.hpp"

namespace sennit::chaos {
namespace {

/// One thread notes that its process was frozen. It may have waited for a core while the others answered, both before
/// the lab stopped them all and after it let them go on.
Span surely_stopped(const History& history, Rank rank, Span frozen) {
  Span paused{kEndOfTime, 0};
  for (const Fault& fault : history.faults) {
    if (fault.kind == "pause" && fault.hits(rank) && frozen.within(fault.possibly()).length() > 0)
      paused = {std::min(paused.begin, fault.possibly().begin), std::max(paused.end, fault.possibly().end)};
  }
  return paused.end != 0 ? frozen.within(paused) : frozen;
}

}  // namespace

Path::Path(const History& history, const Digest& from, const Neighbour& to)
    : troubled(from.noted({Note::Topic::frozen, Note::Topic::starved})),
      away(from.noted({Note::Topic::frozen, Note::Topic::starved, Note::Topic::computing})) {
  add_incarnations(history, to.rank);
  add_faults(history, from, to);
  // What a closing endpoint leaves unfinished may fail for any reason.
  if (from.totals.facts.closing != 0) vacant_.add({from.totals.facts.closing, kEndOfTime});
  troubled.add(vacant_);
  for (const auto& [begin, end] : vacant_) after_deaths_.add({begin, troubled.advance(end, kSettling)});
  for (const auto& [begin, end] : vacant_) {
    if (begin > 0) after_exits_.add({begin, troubled.advance(end, kSettling)});
  }
  find_long_silences(from.noted({Note::Topic::frozen}));
  find_long_silences(peer_frozen_);
}

void Path::add_incarnations(const History& history, Rank rank) {
  Incarnation before;
  for (const auto& [id, incarnation] : history.lives_at(rank)) {
    vacant_.add({before.well_until - history.skew, incarnation.ready + history.skew});
    outages.push_back({{before.gone_by, birth_of(id) - history.skew}, "dead"});
    before = incarnation;
    if (incarnation.digest == nullptr) {
      peer_computing.add({birth_of(id), incarnation.gone_by});
      continue;
    }
    troubled.add(incarnation.digest->noted({Note::Topic::frozen, Note::Topic::starved}));
    peer_computing.add(incarnation.digest->noted({Note::Topic::computing}));
    for (const auto& [begin, end] : incarnation.digest->noted({Note::Topic::frozen})) {
      outages.push_back({surely_stopped(history, rank, {begin, end - history.skew}), "paused"});
      peer_frozen_.add({begin, end - history.skew});
    }
  }
  vacant_.add({before.well_until - history.skew, kEndOfTime});
  outages.push_back({{before.gone_by, kEndOfTime}, "dead"});
}

void Path::add_faults(const History& history, const Digest& from, const Neighbour& to) {
  const Rank own = rank_of(from.incarnation());
  troubled.add(times_without_a_path(history, own, to.rank));
  for (const Fault& fault : history.faults) {
    const bool ours = fault.hits(own), theirs = fault.hits(to.rank), narrow = fault.kind.starts_with("narrow");
    if (fault.kind == "pause" && (ours || theirs)) {
      troubled.add(fault.possibly());
      if (theirs) outages.push_back({fault.surely(), "paused"});
    } else if ((fault.kind.starts_with("cut") || narrow) && ours != theirs && !to.same_host) {
      troubled.add(fault.possibly());
      outages.push_back({fault.surely(), fault.kind, narrow});
    } else if (fault.breaks_one_path() && from.totals.facts.workload == Workload::crowd && (ours || theirs) &&
               !to.same_host) {
      troubled.add(fault.possibly());  // An endpoint of a crowd knows no machine that could relay.
    }
  }
}

// Either end may give the session up, but only for a silence that it was awake to see. Its own pauses add to that only
// where the deadline demands it: beyond 8 s, if it has then listened for a second, and unless they outlast the
// deadline.
void Path::find_long_silences(const Spans& observer_frozen) {
  constexpr Instant kHarmlessInTurn = 8 * kSecond;
  Instant silence = 0, began = 0, last_end = 0;
  for (const auto& [begin, end] : troubled) {
    if (begin - last_end >= kRespite) silence = 0, began = begin;
    const auto bound_demands_error_at = [&, from = begin] {
      return observer_frozen.advance(std::max(began + kHarmlessInTurn - kSecond, from), kSecond);
    };
    // A long pause that begins only after that moment cannot undo the error.
    for (const auto& [stopped, woke] : observer_frozen) {
      if (woke - stopped >= kDeadline && stopped < std::min(end, bound_demands_error_at()))
        began = std::max(began, woke);
    }
    const Instant harmful_from = std::min(
        silence >= kHarmless ? begin : observer_frozen.advance(begin, kHarmless - silence), bound_demands_error_at());
    if (harmful_from <= end) after_silences_.add({harmful_from, troubled.advance(end, kSettling)});
    silence += end - begin - observer_frozen.overlap({begin, end});
    last_end = end;
  }
}

bool Path::explains_event(Span raised, Errc reason) const {
  return after_exits_.overlap(raised) != 0 || (!says_gone(reason) && after_silences_.overlap(raised) != 0);
}

bool Path::may_seem_gone(Span pending) const {
  return after_exits_.overlap({pending.begin, pending.end + 1}) != 0 ||
         vacant_.overlap({pending.end - kSettling, pending.end}) != 0;
}

bool Path::excuses(Span pending) const { return excused_by_death(pending) || excused_by_silence(pending); }

}  // namespace sennit::chaos
