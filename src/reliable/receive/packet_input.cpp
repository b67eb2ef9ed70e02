#include "reliable/receive/packet_input.hpp"

#include "base/prefetch.hpp"
#include "wire/bundle.hpp"

namespace sennit::reliable {

PacketInput::Run::Run(PacketInput& rx, PeerIndex peer, Time arrived, Time now)
    : rx_(rx),
      active_(rx.active_sessions_.of(peer, now)),
      peer_clock_(rx.sessions_.clock_of(peer)),
      reader_(rx.client_, peer, active_.in.position, active_.session->close_reason, rx.from_lane.copies),
      arrived_(arrived),
      now_(now) {}

std::size_t PacketInput::Run::take(Bytes packets, std::size_t packet_bytes, const wire::Opened& known) {
  const wire::BurstCodec& codec = active_.protection.in;
  const bool is_known = known.bytes.data() == packets.data() && known.key_id == codec.key_id();
  const wire::Opened opened = is_known ? known : open(packets, packet_bytes);
  for (std::size_t index = 0; index < opened.count && active_.session->usable(); ++index) {
    const ConstBytes rest = opened.bytes.subspan(index * packet_bytes);
    const ConstBytes packet = rest.first(std::min(packet_bytes, rest.size()));
    if (!opened.is_intact(index)) {
      ++rx_.statistics_.dropped_corrupt;
    } else if (rx_.protection_.admit(packet, 1, active_.protection) == 0) {
      ++rx_.statistics_.dropped_replayed;
    } else if (take_intact(packet.first(packet.size() - codec.trailer_bytes())) && opened.train_after(index) != 0) {
      index += take_train(rest.subspan(packet_bytes), packet_bytes, opened.train_after(index));
    }
  }
  return opened.count;
}

// The bytes' place is prefetched while the cipher works. A few packets are opened first, to learn where that is.
wire::Opened PacketInput::Run::open(Bytes packets, std::size_t packet_bytes) const {
  const wire::BurstCodec& codec = active_.protection.in;
  constexpr std::size_t kGroup = 4;  // What the widest cipher takes at once.
  if (codec.key_id() == 0 || packets.size() < 2 * kGroup * packet_bytes) return codec.open(packets, packet_bytes);
  const ConstBytes room = reader_.room_ahead();
  const std::size_t count = (room.size() / packet_bytes / kGroup + 1) * kGroup;
  const std::byte* ahead = room.size() > kPrefetchDistance ? &room[kPrefetchDistance] : nullptr;
  return codec.open(packets.first(std::min(packets.size(), count * packet_bytes)), packet_bytes, ahead);
}

bool PacketInput::Run::take_intact(ConstBytes packet) {
  wire::SessionPacket parsed;
  const wire::ExpectedNumbers expected{active_.in.reassembly.in_order(), active_.out.sent()};
  if (!wire::parse(packet, expected, rx_.range_storage_, parsed)) {
    ++rx_.statistics_.dropped_malformed;
    return false;
  }
  if (!is_recent(parsed)) [[unlikely]] {
    refuse_old(parsed.header);
    return false;
  }
  if (bundle_label_ == wire::Segment::kParked) parsed.ack.ack_delay.reset();  // It leaves out the time in the tray.
  ++sample_.packets;
  active_.session->took_packet = true;
  last_timestamp_ = parsed.header.timestamp;
  active_.in.saw_timestamp(last_timestamp_, arrived_);
  const bool is_in_order = !parsed.data.empty() && take_data(parsed, last_timestamp_);
  if (parsed.header.has_ack) take_ack(parsed.ack, last_timestamp_, parsed.data.empty());
  return is_in_order;
}

std::size_t PacketInput::Run::take_train(ConstBytes packets, std::size_t packet_bytes, std::size_t count) {
  count = rx_.protection_.admit(packets.first(packet_bytes), count, active_.protection);
  const std::size_t data_bytes = packet_bytes - rx_.protection_.overhead_bytes(), bytes = count * data_bytes;
  const std::optional<std::size_t> lane = rx_.from_lane.lane;
  for (std::size_t done = 0; done < count;) {
    const std::byte* data = &packets[done * packet_bytes + wire::Header::kBytes];
    const std::size_t left_to_lane =
        lane ? reader_.read_on_lane({nullptr, data, data_bytes, count - done, packet_bytes}, *lane) : 0;
    if (left_to_lane == 0) deliver({data, data_bytes});
    done += std::max<std::size_t>(left_to_lane, 1);
  }
  Reassembly& reassembly = active_.in.reassembly;
  if (wire::wraps({reassembly.in_order(), reassembly.in_order() + bytes})) ++rx_.statistics_.offset_wraps;
  reassembly.pass(bytes);
  sample_.new_bytes += bytes;
  sample_.packets += count;
  sample_.leading += count;
  return count;
}

void PacketInput::Run::deliver(ConstBytes bytes) {
  if (!reader_.read(bytes)) rx_.sessions_.abort(active_.peer, Errc::protocol_error);
}

bool PacketInput::Run::is_recent(const wire::SessionPacket& packet) {
  const wire::Header& header = packet.header;
  const Duration limit = rx_.sessions_.age_limit();
  const AgeClock& clock = rx_.sessions_.age_clock();
  const Time present = clock.present(now_);
  if (header.has_ack && packet.ack.echo) {
    const Time asked = clock.earliest(wire::time_of(*packet.ack.echo));
    peer_clock_.sent_after(header.timestamp, asked + packet.ack.ack_delay.value_or(Duration::zero()), present, limit);
  }
  // Until it has heard from us, the peer sends no data without a hello. A burst's only echo is in its last packet.
  if (const auto opened = active_.confirmation.opened_at(); opened && !header.has_hello && !header.has_ack)
    peer_clock_.sent_after(header.timestamp, clock.earliest(*opened), present, limit);
  if (!peer_clock_.admits(header.timestamp, present, limit)) return false;
  rx_.proof_of_life_.note_age(active_.peer, peer_clock_.age_of(header.timestamp, present), now_);
  return true;
}

// The packet may only seem old, because a clock has stood still. So the peer is probed: if it lives, its answer sets
// our idea of its clock right, and the echo in the probe shows it that the packet was lost.
void PacketInput::Run::refuse_old(const wire::Header& header) {
  ++rx_.statistics_.dropped_too_old;
  active_.in.saw_timestamp(header.timestamp, arrived_);
  active_.out.request_immediate_ack();
  rx_.ready_list_.mark_ready(active_);
}

bool PacketInput::Run::take_data(const wire::SessionPacket& packet, wire::Timestamp timestamp) {
  Reassembly& reassembly = active_.in.reassembly;
  const wire::Offset offset = packet.header.offset;
  const wire::Offset highest = reassembly.highest();
  const wire::Offset total = reassembly.total(), in_order = reassembly.in_order();
  if (const wire::Offset end = offset + packet.data.size(); packet.header.is_filler && end > reassembly.in_order()) {
    // Filler must never wait in the reassembly for a later record, whose client would take it for the payload.
    if (end > reassembly.in_order() + active_.in.position.payload_left) {
      schedule_ack(AckUrgency::now);
      return false;
    }
    reader_.lose_payload();
  }
  const auto kept = reassembly.add(offset, packet.data, rx_.pages_, [&](ConstBytes bytes) { deliver(bytes); });
  if (reassembly.in_order() != in_order) rx_.proof_of_life_.note_progress(active_, now_);
  sample_.new_bytes += reassembly.total() - total;
  if (!packet.header.retransmission && offset >= highest) ++sample_.leading;
  schedule_ack(packet.header.retransmission ? AckUrgency::soon : AckUrgency::delayed);

  if (kept == Reassembly::Kept::duplicate) {
    ++rx_.statistics_.dropped_duplicate;
    if (!packet.header.retransmission && active_.in.own_inbox)
      active_.in.repair_undo.came_late(timestamp, rx_.network_);
    if (!packet.header.retransmission) active_.in.saw_reordered(timestamp, arrived_);  // By its own retransmission.
  } else if (kept == Reassembly::Kept::no_room) {
    ++rx_.statistics_.dropped_no_room;
    active_.in.forget_reordering();
    schedule_ack(AckUrgency::now);  // It shows a gap as well as one that is kept (RFC 5681, section 4.2).
  } else if ((offset != highest || packet.header.retransmission || active_.in.striped) && is_striped()) {
    take_striped(packet.header, offset < highest, timestamp);
  } else if (offset > highest) {
    note_gap(active_.in.widen_gap(highest, offset));
    rx_.tracer_.trace(TraceEvent::gap, active_.peer, offset - highest);
  } else if (packet.header.retransmission) {
    if (active_.in.widen_gap(highest, offset + packet.data.size()) != 0) ++sample_.repaired_tails;
    sample_.filled_gap = true;
    active_.in.repair_undo.repaired(timestamp, rx_.network_);
    rx_.network_.saw_loss();
    active_.in.saw_gap_repaired();
  } else if (offset < highest) {
    ++rx_.statistics_.packets_reordered;
    active_.in.saw_reordered(timestamp, arrived_);
    if (reassembly.ranges().empty()) active_.in.suspects_overflow = false;
    schedule_ack(AckUrgency::soon);  // The sender may have heard of the gap, and is about to retransmit it.
  }
  if (wire::wraps({offset, offset + packet.data.size()})) ++rx_.statistics_.offset_wraps;
  return offset == in_order && offset == highest;
}

bool PacketInput::Run::is_striped() {
  active_.in.striped = active_.in.striped || rx_.paths_.may_stripe(*active_.address);
  return active_.in.striped || is_unsorted();
}

// Gaps open and close all the time as lanes overtake each other, so a loss is counted when it has been retransmitted.
void PacketInput::Run::take_striped(const wire::Header& header, bool overtaken, wire::Timestamp timestamp) {
  if (header.retransmission) {
    sample_.longest_gap = ++sample_.missing;
    sample_.filled_gap = true;
    rx_.network_.saw_loss();
  } else if (overtaken) {
    ++sample_.leading;
    active_.in.saw_reordered(timestamp, arrived_);
  }
}

void PacketInput::Run::note_gap(std::uint64_t bytes) {
  const std::size_t payload = active_.session->packet_bytes - rx_.protection_.overhead_bytes();
  const std::size_t packets = (bytes + payload - 1) / payload;
  sample_.missing += packets;
  sample_.gaps += packets != 0 ? 1 : 0;
  sample_.short_gaps += bytes != 0 && bytes < payload ? 1 : 0;
  sample_.longest_gap = std::max(sample_.longest_gap, packets);
}

void PacketInput::Run::take_ack(const wire::AckFrame& ack, wire::Timestamp timestamp, bool alone) {
  reader_.finish();
  saw_ack_frame_ = true;
  const bool newest = active_.in.is_newest_ack(timestamp);
  // Whether to pad was decided when the question left, which is long ago on a long path or after a pause.
  const Time asked = ack.echo ? std::min(wire::time_of(*ack.echo), now_) : now_;
  const bool proves_life = ack.padded_answer || !rx_.proof_of_life_.in_doubt(active_, asked);
  const wire::Timestamp echoed = active_.out.highest_echo();
  if (!active_.out.take(ack, newest, arrived_, now_)) {
    ++rx_.statistics_.dropped_malformed;
    return;
  }
  const bool new_echo = active_.out.highest_echo() != echoed;
  if (ack.cumulative_ack > active_.out.stream.acknowledged()) {
    rx_.proof_of_life_.note_progress(active_, now_);
    if (!new_echo && echoed != 0) sample_.burst_delay = arrived_ - wire::time_of(echoed);
  }
  rx_.records_.acknowledge(active_.out.stream, ack.cumulative_ack);
  if (new_echo) learnt_all_ = proves_life;
  const bool nothing_waits =
      !proves_life && active_.out.idle() && !active_.in.expects_bytes() && !rx_.client_.waiting_on(active_.peer);
  rx_.proof_of_life_.take(active_, ack,
                          {.proves_life = proves_life,
                           .newest = newest,
                           .new_echo = new_echo,
                           .nothing_waits = nothing_waits,
                           .arrived = arrived_},
                          now_);
  if (ack.padded_probe) {
    schedule_ack(AckUrgency::soon);
    if (alone && sample_.new_bytes == 0) rx_.ready_list_.mark_first(active_);
  }
  if (newest) {
    Credit& credit = active_.in.credit;
    const bool ends_bundle = bundle_label_ == wire::Segment::kCarriers;
    if (ends_bundle) credit.limit = active_.in.reassembly.highest();  // The bundle has spent the grant.
    credit.is_bundle = (credit.is_bundle || ends_bundle) && ack.backlog != 0;
    active_.in.take(ack);
    active_.limit_packets(ack.packet_bytes);
    // The end of what it has sent is missing.
    const wire::Offset highest = active_.in.reassembly.highest();
    // Lanes put only the first packet of an arrival in its place.
    const bool may_be_early = is_unsorted() || (ack.spread && sample_.packets > 1);
    if (ack.sent > highest && !may_be_early) {
      const std::uint64_t bytes = active_.in.widen_gap(highest, ack.sent);
      if (!is_striped()) note_gap(bytes);
      schedule_ack(AckUrgency::now);
    }
  }
  const bool prompt = ack.ack_request == wire::AckRequest::ack_shortly || ack.ack_request == wire::AckRequest::ack_soon;
  if (prompt && sample_.new_bytes != 0) active_.in.acks.peer_started_timer(arrived_);
  obey(ack.ack_request);
}

void PacketInput::Run::obey(wire::AckRequest ack_request) {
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
      if (rx_.network_.lossy()) active_.out.probe_tail(active_.mtu.lone_payload(), arrived_);
      break;
    case wire::AckRequest::fin:
      rx_.hellos_.answer_fin(active_, now_);
      rx_.sessions_.abort(active_.peer, Errc::peer_closed);
      break;
    case wire::AckRequest::reset:
      if (!asks_whether_lapsed()) rx_.sessions_.abort(active_.peer, Errc::session_reset);
      break;
  }
}

// A reset may have been on its way since before those operations were posted. It is dropped as if it had been lost, and
// the peer's answer to our request or keepalive then moves them into a new session.
bool PacketInput::Run::asks_whether_lapsed() const {
  return rx_.active_sessions_.stays_dormant(active_, now_) && active_.out.idle() &&
         (rx_.client_.backlog(active_.peer).bytes != 0 || rx_.client_.waiting_on(active_.peer));
}

void PacketInput::Run::observe_congestion(CongestionSample* bundle) {
  if (bundle != nullptr) {
    bundle->new_bytes += sample_.new_bytes;
    bundle->ecn_marked |= sample_.ecn_marked;
    if (bundle_label_ != wire::Segment::kCarriers) return;
    bundle->filled_gap = bundle->missing != 0;  // The repairs will come in other sessions.
    rx_.congestion_.observe(active_, *bundle, last_timestamp_, arrived_, rx_.grants_, now_);
    *bundle = {};
    return;
  }
  if (active_.in.spread) sample_.burst_packets = ProviderLimits::most_burst_bytes / active_.session->packet_bytes;
  sample_.local = active_.address->ip == rx_.sessions_.own_address().ip;
  rx_.congestion_.observe(active_, sample_, last_timestamp_, arrived_, rx_.grants_, now_);
}

void PacketInput::Run::finish(CongestionSample* bundle) {
  reader_.finish();
  if (sample_.packets == 0 || !active_.session->usable()) return;
  active_.note_packet(now_);
  const bool is_awake = sample_.new_bytes != 0 || rx_.active_sessions_.has_recent_echo(active_, now_);
  if (is_awake) active_.note_peer_heard(std::min(arrived_, now_));
  active_.confirmation.peer_heard();
  if (active_.in.spread && (sample_.new_bytes != 0 || is_unsorted())) rx_.spread_session = active_.ids.incoming;

  active_.in.awaits_end_of_bundle = false;
  observe_congestion(bundle);
  // While there is a gap, every arrival is evidence that the sender needs: its retransmission may be lost too.
  // Where lanes make gaps of their own, the end of each burst is.
  const bool is_evidence = !active_.in.striped || saw_ack_frame_;
  if (!active_.in.reassembly.ranges().empty() && urgency_ != AckUrgency::none && is_evidence)
    schedule_ack(AckUrgency::now);

  active_.in.acks.schedule(urgency_, now_);
  active_.in.time_gap(now_);
  if (sample_.new_bytes != 0 && active_.in.credit.wants_more() && rx_.client_.intake(active_.peer).refused)
      [[unlikely]] {
    active_.in.forget_request();
    active_.in.credit.found_no_room();
  }
  if (const std::uint64_t asked = rx_.active_sessions_.too_many_wait() ? active_.in.turn_away() : 0) {
    ++rx_.statistics_.requests_turned_away;
    rx_.grants_.turned_away().add(active_.peer, asked);
  } else if (active_.in.credit.wants_more()) {
    rx_.grants_.turned_away().remove(active_.peer);
  }
  active_.in.settle(sample_.new_bytes != 0, rx_.grants_);
  active_.in.expect(sample_.new_bytes != 0, active_.out.rtt().pto(), now_);
  rx_.ready_list_.mark_ready(active_);
  rx_.active_sessions_.arm(active_, now_);
  if (is_awake) predict();  // The short path would send without asking.
}

void PacketInput::Run::predict() {
  if (!active_.in.reassembly.ranges().empty()) {
    active_.prediction.withdraw();
  } else if (learnt_all_ && active_.out.sent() == active_.out.stream.end()) {
    active_.prediction.renew(now_);
  }
}

}  // namespace sennit::reliable
