// The receiving side of fan-in bundles: keeps account of those whose last segment has yet to come.
//
// Their packets are taken in as they arrive. But the answers are held until the bundle ends, so that they leave as one
// bundle too. And congestion control is shown each bundle as one run of its carrier's session, since the parked
// packets' own times and sequences say nothing about the path.
//
// Invariant: only an authentic packet opens a bundle or prolongs a hold, and no hold outlasts that by more
// than an answer is allowed to take.
#pragma once

#include <vector>

#include "reliable/congestion/congestion_sample.hpp"
#include "reliable/send/ready_list.hpp"
#include "wire/bundle.hpp"

namespace sennit::reliable {

class OpenBundles {
 public:
  struct Bundle {
    Address from;
    wire::Segment::Place last{};  ///< Of the latest segment.
    Time began_at{};              ///< When the first segment arrived.
    Time until{};                 ///< When the rest count as lost.
    CongestionSample sample{};    ///< Its packets are the segments.
    std::vector<PeerIndex> held{};
  };

  OpenBundles(Sessions& sessions, const NetworkEstimates& network, ReadyList& ready_list)
      : sessions_(sessions), network_(network), ready_list_(ready_list) {}

  /// Call with the first authentic packet of each segment. The result is valid until the next call of any kind.
  Bundle& note_segment(const Address& from, wire::Segment::Place place, Time arrived, Time now);
  std::optional<Time> began_at(const Address& from, wire::Segment::Place place) const;
  void hold(Bundle& bundle, ActiveSession& active);
  /// Call after all the packets of that segment.
  void end_segment(Bundle& bundle);

  Time next_deadline() const { return deadline_; }
  void run(Time now);

 private:
  static constexpr std::size_t kMost = 2048;
  static constexpr std::size_t kMostHeld = 1024;  ///< The packets of one bundle, which might otherwise never end.

  static bool continues(const Bundle& bundle, wire::Segment::Place place) {
    return bundle.last.count == place.count && place.number != 0;
  }
  void release(Bundle& bundle);

  Sessions& sessions_;
  const NetworkEstimates& network_;
  ReadyList& ready_list_;
  std::vector<Bundle> bundles_;
  Time deadline_ = kNever;  ///< No later than any `until`.
};

}  // namespace sennit::reliable
