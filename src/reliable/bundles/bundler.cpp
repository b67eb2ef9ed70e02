#include "reliable/bundles/bundler.hpp"

#include <algorithm>

namespace sennit::reliable {
namespace {

/// The size of a full packet in a turn that was collected.
std::size_t full_packet_bytes(const ActiveSession& active) {
  return active.mtu.packet_bytes() - wire::Segment::kOverheadBytes;
}

}  // namespace

void Bundler::pay_for_repair(const ActiveSession& active, Time now) {
  if (!active.in.came_in_bundle) return carrier_.charge(allowance_, active.out.stuck_since(), now);
  // A hub has others to serve meanwhile, so it loses only the packets that the repair takes.
  constexpr int kSendsInRepair = 4;
  hub_allowance_.pay(kSendsInRepair * Allowance::kSavedPerSend, now);
}

bool Bundler::is_untroubled(const ActiveSession& active, Time now) const {
  const SendState& out = active.out;
  const bool is_in_trouble = out.loss_detector.has_losses() || out.is_overdue() || active.padding.pads();
  return is_allowed_ && !is_in_trouble && !out.spread() &&
         (active.in.came_in_bundle ? hub_allowance_ : allowance_).holds(now) && path_takes_segments(active);
}

// An ACK frame may need all of the smallest packet.
bool Bundler::path_takes_segments(const ActiveSession& active) const {
  return full_packet_bytes(active) >= ProviderLimits::least_packet_bytes && paths_.is_on_default_path(*active.address);
}

bool Bundler::suits_with_care(const ActiveSession& active, std::size_t backlog_bytes, Time now) const {
  const SendState& out = active.out;
  return backlog_bytes + (out.stream.end() - out.sent()) <= kMostTurnBytes && !out.must_probe() && !out.is_parked() &&
         !active.confirmation.pending() &&
         (active.in.came_in_bundle || (!carrier_.is_suspended(now) && paths_.is_plain(*active.address))) &&
         is_untroubled(active, now);
}

std::uint64_t Bundler::group_of(const ActiveSession& active) {
  return static_cast<std::uint64_t>(paths::machine_of(*active.address)) ^
         (std::uint64_t{active.in.peer_inbox.group()} << 16 | active.mtu.packet_bytes());
}

bool Bundler::send_collected() {
  if (!turns_.empty()) plan();
  return queue_.flush();
}

void Bundler::plan() {
  std::ranges::sort(turns_, {}, [](const Turn& turn) { return std::pair(turn.group, turn.first); });
  std::size_t peers = 0;
  for (auto first = turns_.begin(); first != turns_.end();) {
    const auto end = std::find_if(first, turns_.end(), [&](const Turn& turn) { return turn.group != first->group; });
    const std::span<const Turn> turns(first, end);
    if (const Turn* carrier = choose_carrier(turns)) {
      plan_bundle(turns, *carrier->active);
      peers += std::ranges::count_if(turns, &Turn::has_messages);
    } else {
      plan_direct(*first);
    }
    first = end;
  }
  if (peers > 1) exchange_.began(peers, collected_at_);
  turns_.clear();
  packets_.clear();
}

// One that has a packet in the bundle is likely to be waiting for it. Each sender starts from its own seat, so that in
// an all-to-all every rank carries as much, and a session's packets keep to one carrier.
const Bundler::Turn* Bundler::choose_carrier(std::span<const Turn> turns) const {
  if (turns.size() == 1) return nullptr;
  const std::uint8_t seat = carrier_.seat();
  return &*std::ranges::min_element(
      turns, {}, [&](const Turn& turn) { return static_cast<std::uint8_t>(packets_[turn.first].slot - seat); });
}

paths::Departure Bundler::departure_to(const ActiveSession& active, bool ecn) const {
  paths::Departure departure = paths_.plain_departure(*active.address);
  departure.ecn = ecn;
  return departure;
}

void Bundler::plan_bundle(std::span<const Turn> turns, const ActiveSession& carrier) {
  // Full packets fill their segments. The others come last, where they can share theirs.
  for (const bool full : {true, false}) {
    for (const Turn& turn : turns) {
      for (const Packet& packet : std::span(packets_).subspan(turn.first, turn.end - turn.first)) {
        if ((packet.bytes.size() == full_packet_bytes(carrier)) == full) queue_.push(packet);
      }
    }
  }
  for (const Turn& turn : turns) turn.active->out.sent_in_bundle();
  const paths::Departure departure = departure_to(carrier, std::ranges::any_of(turns, &Turn::ecn));
  queue_.end_bundle(departure, carrier.ids.outgoing, carrier.mtu.packet_bytes());
  (carrier.in.came_in_bundle ? hub_allowance_ : allowance_).saved_sends(turns.size() - 1);
}

void Bundler::plan_direct(const Turn& turn) {
  for (std::size_t index = turn.first; index < turn.end; ++index) queue_.push(packets_[index]);
  queue_.end_direct(departure_to(*turn.active, turn.ecn), full_packet_bytes(*turn.active));
}

}  // namespace sennit::reliable
