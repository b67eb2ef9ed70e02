// Judges, from the faults that really struck, whether a living member deserved to be written off.
#pragma once

#include <vector>

#include "job/membership/view.hpp"
#include "sim/world/topology.hpp"

namespace sennit::sim {

class WriteOffChecker {
 public:
  explicit WriteOffChecker(const Topology& topology) : topology_(topology) {}

  void cut(std::uint32_t from_host, std::uint32_t to_host, Time begin, Time end);
  void paused(const membership::Member& member, Time begin, Time end);
  /// The member has exited. It still counts towards a quorum, but passes no news on.
  void exited(const membership::Member& member, Time time) { exits_.emplace_back(Span{time, kNever}, member); }
  /// The host's link loses so many packets that it may count as cut, or as whole.
  void lossy(std::uint32_t host, Time begin, Time end);

  /// Throws a `Violation` unless `lost` has been away from every quorum of `view` for the whole peer timeout, and for
  /// longer than a harmless outage while there was a quorum without it. If it shares its host with other
  /// members, and all of them have been away together, 5.3 s take the place of the peer timeout.
  void check(const membership::View& view, const membership::Member& lost, Time now) const;

 private:
  struct Span {
    bool holds(Time time) const { return begin <= time && time < end; }

    Time begin, end;
  };
  enum class Quorum : std::uint8_t { none, with_it, without_it };

  /// Whether none of these members has been in a quorum for so long, and for longer than a harmless outage while there
  /// was one.
  bool were_away(const membership::View& view, const membership::SlotSet& lost, Duration least, Time now) const;
  /// Whether members that are awake and reach each other, if only through others, are a quorum at that time. At worst
  /// a lossy link is cut, and only members pass news on. At best it is whole, and any host serves as a relay.
  Quorum quorum_at(Time time, const membership::View& view, const membership::SlotSet& lost, bool at_worst) const;

  const Topology& topology_;
  std::vector<std::tuple<Span, std::uint32_t, std::uint32_t>> cuts_;
  std::vector<std::pair<Span, membership::Member>> pauses_, exits_;
  std::vector<std::pair<Span, std::uint32_t>> lossy_;
  Time first_fault_ = kNever;
};

}  // namespace sennit::sim
