#include "reliable/receive/demultiplexer.hpp"

#include "wire/bundle.hpp"
#include "wire/survey.hpp"

namespace sennit::reliable {
namespace {

// A process that loses its core within a pass reads packets that arrived after the pass's `now`. Dating them back would
// give RTT samples that are too short, and one such minimum makes all later packets seem to have met a queue.
// The bound is against a step of the wall clock, from which the kernel's stamps are converted.
Time true_arrival(const Arrival& arrival, Time now) {
  return std::min(arrival.at.value_or(now), now + std::chrono::milliseconds(50));
}

}  // namespace

void Demultiplexer::take(const Arrival& arrival, const wire::Opened& opened, Time now) {
  if (arrival.bounced) [[unlikely]] {
    if (arrival.too_large) return active_sessions_.path_shrank(arrival.from, now);
    const bool in_own_envelope = paths_.is_own_envelope(arrival.bytes, arrival.from, now);
    return exit_proofs_.take_bounce(arrival.from, wire::without_envelope(arrival.bytes), in_own_envelope, now);
  }
  const Time arrived = std::min(arrival.at.value_or(now), now);
  const std::size_t packet_bytes = arrival.packet_bytes != 0 ? arrival.packet_bytes : arrival.bytes.size();
  statistics_.bytes_received += arrival.bytes.size();
  network_.suspect_lateness(now - arrived);
  read_lag_.read(arrived, now);
  if (now - arrived > link_.interval() && read_lag_.at(now) != Duration::zero()) link_client_.note_behind();
  std::optional<PacketInput::Run> input;
  std::uint64_t input_id = 0;
  const auto end_run = [&] {
    if (input) input->finish();
    input.reset();
  };
  for (Bytes rest = arrival.bytes; !rest.empty();) {
    Bytes packet = rest.first(std::min(packet_bytes, rest.size()));
    rest = rest.subspan(packet.size());
    ++statistics_.packets_received;
    if (wire::is_segment(packet)) [[unlikely]] {
      if (!wire::is_fan_in(packet)) continue;  // The carrier has handed its packets on, ours too.
      end_run();
      take_fan_in(arrival, packet, now);
      continue;
    }
    const Address* from = &arrival.from;
    const std::size_t arrived_bytes = packet.size();
    if (packet.size() >= wire::kPrefixBytes && wire::kind_of(packet) == wire::Kind::envelope) [[unlikely]] {
      // A path trial is answered at once. Answering those that are seconds old would keep us from ever catching up.
      if (now - arrived > 2 * link_.interval() && wire::is_path_trial(packet)) continue;
      // The packets before it must not count as having come by the path that it may confirm.
      if (input && !paths_.repeats_last_envelope(packet)) end_run();
      unwrapped_ = paths_.take(packet, arrival.adapter, arrived, now);
      if (!unwrapped_) continue;
      from = &unwrapped_->source;
      packet = unwrapped_->packet;
    }
    const bool in_session = wire::belongs_to_session(packet);
    if (input && (!in_session || wire::id_of(packet) != input_id)) end_run();
    const ConstBytes hello = in_session ? wire::detach_hello(packet) : ConstBytes{};
    if (!input && in_session) {
      input_id = wire::id_of(packet);
      const auto peer = admit(*from, packet, hello, arrived_bytes, now);
      if (!peer) continue;
      input.emplace(packet_input_, *peer, true_arrival(arrival, now), now);
      if (now - arrived > kFarBehind) [[unlikely]] {
        tracer_.trace(TraceEvent::read_late, *peer, (now - arrived).count());
      }
    }
    if (input) {
      if (arrival.ecn_marked) input->saw_ecn_mark();
      // A packet that has lost an envelope or a hello no longer adjoins the next.
      if (packet.size() == arrived_bytes) packet = {packet.data(), packet.size() + rest.size()};
      const std::size_t more = input->take(packet, packet_bytes, opened) - 1;
      statistics_.packets_received += more;
      rest = rest.subspan(std::min(more * packet_bytes, rest.size()));
    } else if (wire::is_about_exit(packet)) {
      if (const std::optional<Address> exited = exit_proofs_.take(packet)) paths_.take_notice(*exited, packet);
    } else if (wire::is_heartbeat(packet)) {
      if (const auto heartbeat = link_client_.verify(packet)) link_.take(*heartbeat, arrived, now);
    } else if (wire::is_survey(packet)) {
      link_client_.take_survey(packet, now - arrived, now);
    } else {
      handshake_.take(*from, packet, arrived_bytes, now);
    }
  }
  end_run();
}

std::optional<PeerIndex> Demultiplexer::admit(const Address& from, ConstBytes packet, ConstBytes hello,
                                              std::size_t arrived_bytes, Time now) {
  auto peer = sessions_.addressed_by(wire::id_of(packet));
  if (!peer) [[unlikely]] {
    handshake_.take(from, hello.empty() ? packet : hello, arrived_bytes, now);
    if (hello.empty()) return std::nullopt;
    peer = sessions_.addressed_by(wire::id_of(packet));
    if (!peer) {
      ++statistics_.dropped_no_session;  // The hello has drawn the only answer that is due.
      return std::nullopt;
    }
  } else if (!hello.empty()) [[unlikely]] {
    handshake_.read_clock(*peer, hello, now);
  }
  if (active_sessions_.admits(*peer, now)) return peer;
  ++statistics_.dropped_no_room;
  return std::nullopt;
}

void Demultiplexer::take_fan_in(const Arrival& arrival, Bytes segment, Time now) {
  const auto place = wire::read_fan_in_prefix(segment);
  if (!place) {
    ++statistics_.dropped_corrupt;
    return;
  }
  const Time arrived = true_arrival(arrival, now);
  OpenBundles::Bundle* bundle = nullptr;
  Bytes joined =
      open_bundles_.finish_split(arrival.from, *place, segment.subspan(wire::kPrefixBytes, place->rest_bytes));
  Bytes body = segment.subspan(wire::kPrefixBytes + place->rest_bytes);
  for (auto labelled = wire::next_labelled(joined); labelled || (labelled = wire::next_labelled(body));
       labelled.reset()) {
    Bytes packet = labelled->packet;
    ++statistics_.packets_fanned_in;
    if (!wire::belongs_to_session(packet) || labelled->slot > wire::Segment::kCarriers) {
      ++statistics_.dropped_malformed;
      continue;
    }
    const ConstBytes hello = wire::detach_hello(packet);
    const auto peer = admit(arrival.from, packet, hello, labelled->packet.size(), now);
    if (!peer) continue;
    // The carrier's packet left with the first segment. That it waited for the others shows no queue.
    const bool is_carriers = labelled->slot == wire::Segment::kCarriers;
    const Time at = is_carriers ? open_bundles_.began_at(arrival.from, *place).value_or(arrived) : arrived;
    PacketInput::Run input(packet_input_, *peer, at, now);
    input.came_in_bundle(labelled->slot);
    if (arrival.ecn_marked) input.saw_ecn_mark();
    input.take(packet, packet.size(), {});
    if (input.took_any() && bundle == nullptr) bundle = &open_bundles_.note_segment(arrival.from, *place, arrived, now);
    input.finish(input.took_any() ? &bundle->sample : nullptr);
    if (input.took_any()) open_bundles_.hold(*bundle, active_sessions_.of(*peer, now));
  }
  open_bundles_.begin_split(arrival.from, *place, body);
  if (bundle != nullptr) open_bundles_.end_segment(*bundle);
}

}  // namespace sennit::reliable
