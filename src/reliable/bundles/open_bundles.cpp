#include "reliable/bundles/open_bundles.hpp"

#include <algorithm>

#include "link/trays.hpp"

namespace sennit::reliable {
namespace {

// Congestion control keeps no longer queue than this.
constexpr Duration kLongestInterleaving = std::chrono::milliseconds(50);

}  // namespace

OpenBundles::Bundle& OpenBundles::note_segment(const Address& from, wire::Segment::Place place, Time arrived,
                                               Time now) {
  auto found = std::ranges::find(bundles_, from, &Bundle::from);
  if (found != bundles_.end() && !continues(*found, place)) {
    release(*found);
    found = bundles_.end();
  }
  const bool is_new = found == bundles_.end();
  if (is_new && bundles_.size() == kMost) release(*std::ranges::min_element(bundles_, {}, &Bundle::until));
  Bundle& bundle = is_new ? bundles_.emplace_back(Bundle{.from = from, .began_at = arrived}) : *found;
  CongestionSample& sample = bundle.sample;
  const std::size_t expected = is_new ? 0 : bundle.last.number + 1;
  ++sample.packets;
  if (place.number >= expected) {
    const std::size_t gap = place.number - expected;
    ++sample.leading;
    sample.missing += gap;
    sample.gaps += gap != 0 ? 1 : 0;
    sample.longest_gap = std::max(sample.longest_gap, gap);
    bundle.last = place;
  } else if (sample.missing != 0) {
    --sample.missing;
    sample.longest_gap = std::min(sample.longest_gap, sample.missing);
  }
  // The segments of all other open bundles may lie between.
  const Duration gap = network_.typical_rtt().pto();
  bundle.until = now + gap + std::min(gap * static_cast<int>(bundles_.size() - 1), kLongestInterleaving) +
                 network_.ack_allowance();
  deadline_ = std::min(deadline_, bundle.until);
  return bundle;
}

std::optional<Time> OpenBundles::began_at(const Address& from, wire::Segment::Place place) const {
  const auto found = std::ranges::find(bundles_, from, &Bundle::from);
  return found != bundles_.end() && continues(*found, place) ? std::optional(found->began_at) : std::nullopt;
}

OpenBundles::Start& OpenBundles::start_from(const Address& from) {
  const auto found = std::ranges::find(bundles_, from, &Bundle::from);
  return found != bundles_.end() ? found->start : stray_;
}

Bytes OpenBundles::finish_split(const Address& from, wire::Segment::Place place, ConstBytes rest) {
  if (rest.empty()) return {};
  Start& start = start_from(from);
  if (start.from != from || start.next_segment != place.number || start.bytes.empty()) return {};
  joined_.assign(start.bytes.begin(), start.bytes.end());
  joined_.insert(joined_.end(), rest.begin(), rest.end());
  start.bytes.clear();
  return joined_;
}

void OpenBundles::begin_split(const Address& from, wire::Segment::Place place, ConstBytes start) {
  if (!wire::begins_packet(start) || start.size() > link::Trays::kMostBytes) return;
  Start& kept = start_from(from);
  kept.from = from;
  kept.next_segment = place.number + 1;
  kept.bytes.assign(start.begin(), start.end());
}

void OpenBundles::hold(Bundle& bundle, ActiveSession& active) {
  active.in.came_in_bundle = active.in.awaits_end_of_bundle = true;
  bundle.held.push_back(active.peer);
}

void OpenBundles::end_segment(Bundle& bundle) {
  if (bundle.last.number + 1 >= bundle.last.count || bundle.held.size() >= kMostHeld) release(bundle);
}

void OpenBundles::run(Time now) {
  if (now < deadline_) return;
  deadline_ = kNever;
  for (std::size_t index = bundles_.size(); index-- != 0;) {
    if (now >= bundles_[index].until) {
      release(bundles_[index]);
    } else {
      deadline_ = std::min(deadline_, bundles_[index].until);
    }
  }
}

void OpenBundles::release(Bundle& bundle) {
  for (const PeerIndex peer : bundle.held) {
    ActiveSession* active = sessions_[peer].active;
    if (active != nullptr && std::exchange(active->in.awaits_end_of_bundle, false)) {
      active->out.leave_timing_to_peer(active->in.acks.urgency() != AckUrgency::none);
      ready_list_.mark_ready(*active);
    }
  }
  std::swap(bundle, bundles_.back());
  bundles_.pop_back();
  if (bundles_.empty()) deadline_ = kNever;
}

}  // namespace sennit::reliable
