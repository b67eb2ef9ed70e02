// The receiving side of fan-in bundles: keeps account of those whose last segment has yet to come.
//
// Their packets are taken in as they arrive. But the answers are held until the bundle ends, so that they leave as one
// bundle too. And congestion control is shown each bundle as one run of its carrier's session, since the parked
// packets' own times and sequences say nothing about the path.
//
// Invariant: only an authentic packet opens a bundle or prolongs a hold, and no hold outlasts that by more
// than an answer is allowed to take. What is kept of a split packet is checked only once it is whole.
#pragma once

#include <vector>

#include "reliable/congestion/congestion_sample.hpp"
#include "reliable/send/ready_list.hpp"
#include "wire/bundle.hpp"

namespace sennit::reliable {

class OpenBundles {
 public:
  /// The label and the first bytes of a packet that goes on in a later segment.
  struct Start {
    Address from{};
    std::uint16_t next_segment = 0;
    std::vector<std::byte> bytes{};
  };
  struct Bundle {
    Address from;
    wire::Segment::Place last{};  ///< Of the latest segment.
    Time began_at{};              ///< When the first segment arrived.
    Time until{};                 ///< When the rest count as lost.
    CongestionSample sample{};    ///< Its packets are the segments.
    std::vector<PeerIndex> held{};
    Start start{};
  };

  OpenBundles(Sessions& sessions, const NetworkEstimates& network, ReadyList& ready_list)
      : sessions_(sessions), network_(network), ready_list_(ready_list) {}

  /// Call with the first authentic packet of each segment. The result is valid until the next call of any kind.
  Bundle& note_segment(const Address& from, wire::Segment::Place place, Time arrived, Time now);
  std::optional<Time> began_at(const Address& from, wire::Segment::Place place) const;
  /// Returns the labelled packet whose `rest` the segment begins with, or nothing if its start is missing. It is valid
  /// until the next call.
  Bytes finish_split(const Address& from, wire::Segment::Place place, ConstBytes rest);
  /// Call with what follows the segment's last whole packet.
  void begin_split(const Address& from, wire::Segment::Place place, ConstBytes start);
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
  Start& start_from(const Address& from);

  Sessions& sessions_;
  const NetworkEstimates& network_;
  ReadyList& ready_list_;
  std::vector<Bundle> bundles_;
  Start stray_;  ///< For all bundles that have had no authentic packet yet.
  std::vector<std::byte> joined_;
  Time deadline_ = kNever;  ///< No later than any `until`.
};

}  // namespace sennit::reliable
