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
  for (Bytes rest = arrival.bytes; !rest.empty();) {
    Bytes packet = rest.first(std::min(packet_bytes, rest.size()));
    rest = rest.subspan(packet.size());
    ++statistics_.packets_received;
    if (wire::is_segment(packet)) continue;  // The carrier has handed its packets on, ours too.
    const Address* from = &arrival.from;
    const std::size_t arrived_bytes = packet.size();
    if (packet.size() >= wire::kPrefixBytes && wire::kind_of(packet) == wire::Kind::envelope) [[unlikely]] {
      // A path trial is answered at once. Answering those that are seconds old would keep us from ever catching up.
      if (now - arrived > 2 * link_.interval() && wire::is_path_trial(packet)) continue;
      // The packets before it must not count as having come by the path that it may confirm.
      if (input && !paths_.repeats_last_envelope(packet)) {
        input->finish();
        input.reset();
      }
      unwrapped_ = paths_.take(packet, arrival.adapter, arrived, now);
      if (!unwrapped_) continue;
      from = &unwrapped_->source;
      packet = unwrapped_->packet;
    }
    const bool in_session = wire::belongs_to_session(packet);
    if (input && (!in_session || wire::id_of(packet) != input_id)) {
      input->finish();
      input.reset();
    }
    const ConstBytes hello = in_session ? wire::detach_hello(packet) : ConstBytes{};
    if (!input && in_session) {
      input_id = wire::id_of(packet);
      auto peer = sessions_.addressed_by(input_id);
      if (!peer && !hello.empty()) [[unlikely]] {
        handshake_.take(*from, hello, arrived_bytes, now);
        peer = sessions_.addressed_by(input_id);
        if (!peer) {
          ++statistics_.dropped_no_session;  // The hello has drawn the only answer that is due.
          continue;
        }
      } else if (!hello.empty()) [[unlikely]] {
        handshake_.read_clock(*peer, hello, now);
      }
      if (peer && !active_sessions_.admits(*peer, now)) {
        ++statistics_.dropped_no_room;
        continue;
      }
      if (peer) input.emplace(packet_input_, *peer, true_arrival(arrival, now), now);
      if (peer && now - arrived > kFarBehind) [[unlikely]] {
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
  if (input) input->finish();
}

}  // namespace sennit::reliable
