#include "reliable/receive/packet_input.hpp"

#include "reliable/session/keepalive.hpp"
#include "reliable/session/roll_call.hpp"
#include "reliable/short_path.hpp"

namespace sennit::reliable {
namespace {

// Each transmission takes a new timestamp, so when transmissions come quickly they run a little ahead of the clock.
constexpr Duration kTimestampLead = std::chrono::milliseconds(100);

}  // namespace

PacketInput::PacketInput(SharedState& shared, ActiveSessions& active_sessions, PeerIndex peer,
                         std::vector<wire::Range>& range_storage, Time arrived, Time now)
    : shared_(shared),
      active_sessions_(active_sessions),
      active_(active_sessions.of(peer, now)),
      reader_(shared.client, peer, active_.in.position, active_.session->close_reason),
      range_storage_(range_storage),
      arrived_(arrived),
      now_(now) {}

bool PacketInput::unseal(Bytes& packet) {
  if (!shared_.cipher) {
    if (wire::checksum_holds(packet)) return true;
  } else if (const auto number = shared_.cipher->decrypt(shared_.sessions.incoming_key(*active_.session), packet)) {
    packet = packet.first(packet.size() - wire::Cipher::kTrailerBytes);
    if (active_.replay_window.accept(*number)) return true;
    ++shared_.statistics.dropped_replayed;
    return false;
  }
  ++shared_.statistics.dropped_corrupt;
  return false;
}

void PacketInput::take(Bytes packet) {
  if (!active_.session->usable() || !unseal(packet)) return;
  wire::SessionPacket parsed;
  const wire::ExpectedNumbers expected{active_.in.reassembly.in_order(), active_.out.sent(), wire::timestamp_of(now_)};
  if (!wire::parse(packet, expected, range_storage_, parsed)) {
    ++shared_.statistics.dropped_malformed;
    return;
  }
  ++sample_.packets;
  active_.session->took_packet = true;
  last_timestamp_ = active_.in.saw_timestamp(parsed.header.timestamp, arrived_);
  if (!parsed.data.empty()) take_data(parsed, last_timestamp_);
  if (parsed.header.has_ack) take_ack(parsed.ack, last_timestamp_, parsed.data.empty());
}

void PacketInput::take_data(const wire::SessionPacket& packet, wire::Timestamp timestamp) {
  Reassembly& reassembly = active_.in.reassembly;
  const wire::Offset offset = packet.header.offset;
  const wire::Offset highest = reassembly.highest();
  const wire::Offset total = reassembly.total();
  const auto kept = reassembly.add(offset, packet.data, shared_.pages, [&](ConstBytes bytes) {
    if (!reader_.read(bytes)) active_sessions_.abort(active_.peer, Errc::protocol_error);
  });
  sample_.new_bytes += reassembly.total() - total;
  if (!packet.header.retransmission && offset >= highest) ++sample_.leading;
  schedule_ack(packet.header.retransmission ? AckUrgency::soon : AckUrgency::delayed);

  if (kept == Reassembly::Kept::duplicate) {
    ++shared_.statistics.dropped_duplicate;
    if (!packet.header.retransmission) active_.in.saw_reordered(timestamp, arrived_);  // By its own retransmission.
  } else if (kept == Reassembly::Kept::no_room) {
    ++shared_.statistics.dropped_no_room;
    active_.in.forget_reordering();
  } else if ((offset != highest || packet.header.retransmission || active_.in.striped) && is_striped()) {
    take_striped(packet.header, offset < highest, timestamp);
  } else if (offset > highest) {
    note_gap(active_.in.widen_gap(highest, offset));
    shared_.trace(TraceEvent::gap, active_, offset - highest);
  } else if (packet.header.retransmission) {
    sample_.filled_gap = true;
    shared_.network.saw_loss();
  } else if (offset < highest) {
    ++shared_.statistics.packets_reordered;
    active_.in.saw_reordered(timestamp, arrived_);
    if (reassembly.ranges().empty()) active_.in.suspects_overflow = false;
    schedule_ack(AckUrgency::soon);  // The sender may have heard of the gap, and is about to retransmit it.
  }
  if (wire::wraps({offset, offset + packet.data.size()})) ++shared_.statistics.offset_wraps;
}

bool PacketInput::is_striped() {
  active_.in.striped = active_.in.striped || shared_.paths.may_stripe(shared_.peers.address_of(active_.peer));
  return active_.in.striped;
}

// Gaps open and close all the time as lanes overtake each other, so a loss is counted when it has been retransmitted.
void PacketInput::take_striped(const wire::Header& header, bool overtaken, wire::Timestamp timestamp) {
  if (header.retransmission) {
    sample_.longest_gap = ++sample_.missing;
    sample_.filled_gap = true;
    shared_.network.saw_loss();
  } else if (overtaken) {
    ++sample_.leading;
    active_.in.saw_reordered(timestamp, arrived_);
  }
}

void PacketInput::note_gap(std::uint64_t bytes) {
  const std::size_t payload = shared_.payload_in(active_.session->packet_bytes);
  const std::size_t packets = (bytes + payload - 1) / payload;
  sample_.missing += packets;
  sample_.longest_gap = std::max(sample_.longest_gap, packets);
}

void PacketInput::take_ack(const wire::AckFrame& ack, wire::Timestamp timestamp, bool alone) {
  reader_.finish();
  saw_ack_frame_ = true;
  const bool newest = active_.in.is_newest_ack(timestamp);
  const bool proves_life = ack.padded_answer || !in_doubt(shared_, active_, now_);
  const wire::Timestamp echoed = active_.out.highest_echo();
  if (!active_.out.take(ack, newest, arrived_, now_, shared_.network)) {
    ++shared_.statistics.dropped_malformed;
    return;
  }
  active_.out.stream.acknowledge(ack.cumulative_ack, shared_.records,
                                 [&](const SentRecord& record) { shared_.device_buffers.retire(record); });
  if (newest) shared_.liveness.contract().take_advertised(active_.peer, ack.probe_gap);
  if (active_.out.highest_echo() != echoed) {
    note_path_works(proves_life);
    learnt_all_ = proves_life;
  }
  // An echo from the future proves nothing.
  if (ack.echo && wire::time_of(*ack.echo) <= now_ + kTimestampLead) {
    const Time asked = std::min(wire::time_of(*ack.echo), now_);
    if (proves_life) {
      shared_.liveness.answered(active_.peer, asked, ack.padded_answer, now_);
    } else {
      shared_.liveness.contract().answered(active_.peer, asked, false, now_);
    }
    if (ack.padded_answer && alone) take_roll_call(shared_, active_.peer, ack.padding, asked, now_);
  }
  if (ack.padded_probe) take_padded_probe(ack);
  if (newest) {
    active_.in.take(ack);
    active_.limit_packets(ack.packet_bytes);
    // The end of what it has sent is missing.
    const wire::Offset highest = active_.in.reassembly.highest();
    if (ack.sent > highest) {
      const std::uint64_t bytes = active_.in.widen_gap(highest, ack.sent);
      if (!is_striped()) note_gap(bytes);
      schedule_ack(AckUrgency::now);
    }
  }
  const bool prompt = ack.ack_request == wire::AckRequest::ack_shortly || ack.ack_request == wire::AckRequest::ack_soon;
  if (prompt && sample_.new_bytes != 0) active_.in.acks.peer_started_timer(arrived_);
  obey(ack.ack_request);
}

void PacketInput::take_padded_probe(const wire::AckFrame& ack) {
  RateContract& contract = shared_.liveness.contract();
  contract.join_roll_call(active_.peer, now_);
  active_.padded_answers_owed = ack.retry ? contract.copies_of_answer(active_.peer, now_) : 1;
  schedule_ack(AckUrgency::soon);
  if (ack.retry) shared_.ready_list.mark_first(active_);
  // If we need a proof too, our probe is piggybacked on the answer. That saves a packet, and gives one more try under
  // heavy loss.
  active_.owes_padded_probe |= !ack.padded_answer && long_silent(shared_, active_.peer, now_);
}

void PacketInput::note_path_works(bool proves_life) {
  shared_.liveness.contract().earn_probes();
  const Address& address = shared_.peers.address_of(active_.peer);
  // A relay that passes probes and drops data must not keep the session from looking for another.
  if ((!proves_life || active_.out.retransmissions_keep_failing()) && shared_.paths.on_detour(address)) return;
  shared_.paths.answered(address, now_);
}

void PacketInput::obey(wire::AckRequest ack_request) {
  switch (ack_request) {
    case wire::AckRequest::nothing:
      break;
    case wire::AckRequest::ack_shortly:
      schedule_ack(AckUrgency::shortly);
      break;
    case wire::AckRequest::ack_soon:
      schedule_ack(AckUrgency::soon);
      break;
    case wire::AckRequest::ack_now:
      schedule_ack(AckUrgency::soon);  // A gap that the probe shows makes it urgent.
      if (shared_.network.lossy()) active_.out.probe_tail(shared_.lone_payload(active_), arrived_);
      break;
    case wire::AckRequest::fin:
      // The answer is what any later copy will draw too.
      shared_.send_or_drop(shared_.peers.address_of(active_.peer), {.needs_source = true},
                           wire::make_rejection(wire::Kind::stateless_reset, active_.ids.incoming), now_);
      active_sessions_.abort(active_.peer, Errc::peer_closed);
      break;
    case wire::AckRequest::reset:
      active_sessions_.abort(active_.peer, Errc::session_reset);
      break;
  }
}

void PacketInput::judge_congestion() {
  const bool incast = shared_.grants.incast();
  QueueingDelay& queueing_delay = active_.session->queueing_delay;
  const auto rtt = active_.out.take_sample();
  if (rtt && incast) queueing_delay.presume_min_rtt(shared_.network.min_rtt);
  const Duration delay = queueing_delay.measure(last_timestamp_, arrived_, rtt);
  if (queueing_delay.has_rtt()) sample_.queueing_delay = delay;
  sample_.lag = shared_.network.wait_for_cores();
  sample_.min_rtt = shared_.network.min_rtt;
  if (sample_.ecn_marked) shared_.statistics.packets_ecn_marked += sample_.packets;
  if (shared_.congestion.on_arrival(sample_, incast, active_.in.suspects_overflow, now_)) {
    ++shared_.statistics.cwnd_reductions;
    shared_.trace(TraceEvent::cwnd_reduction, active_);
  }
  shared_.network.high_random_loss = shared_.congestion.random_loss() > NetworkEstimates::kHighRandomLoss;
}

void PacketInput::finish() {
  reader_.finish();
  if (sample_.packets == 0 || !active_.session->usable()) return;
  active_.last_packet_at = now_;
  active_.heard = true;
  active_.out.set_withheld(false);
  active_.confirming = false;

  judge_congestion();
  // While there is a gap, every arrival is evidence that the sender needs: its retransmission may be lost too.
  // Where lanes make gaps of their own, the end of each burst is.
  const bool is_evidence = !active_.in.striped || saw_ack_frame_;
  if (!active_.in.reassembly.ranges().empty() && urgency_ != AckUrgency::none && is_evidence)
    schedule_ack(AckUrgency::now);

  active_.in.acks.schedule(urgency_, now_);
  active_.in.time_gap(now_);
  if (shared_.grants.waiting() >= shared_.options.most_waiters && active_.in.turn_away())
    ++shared_.statistics.requests_turned_away;
  active_.in.settle(sample_.new_bytes != 0, shared_.grants);
  active_.in.expect(sample_.new_bytes != 0, active_.out.rtt().pto(), now_, shared_.network);
  shared_.ready_list.mark_ready(active_);
  active_sessions_.arm(active_, now_);
  predict();
}

void PacketInput::predict() {
  if (!active_.in.reassembly.ranges().empty()) {
    active_.predicted_until = {};
  } else if (learnt_all_ && active_.out.sent() == active_.out.stream.end() && !shared_.cipher &&
             !shared_.network.fixed_policy) {
    active_.predicted_until = now_ + ShortPath::kPrediction;
  }
}

}  // namespace sennit::reliable
