#include "reliable/short_path.hpp"

namespace sennit::reliable {

[[gnu::hot, gnu::flatten]] bool ShortPath::receive(const Arrival& arrival, wire::Opened& opened, Time now) {
  const Bytes sealed = arrival.bytes;
  if (!wire::may_be_whole_turn(sealed) || sealed.size() > arrival.packet_bytes || arrival.bounced || arrival.ecn_marked)
    return false;
  ActiveSession* active = sessions_.active_for(wire::id_of(sealed));
  if (active == nullptr || !predicted(*active, now)) return false;
  opened = active->protection.in.open(sealed, sealed.size());
  const ConstBytes packet = sealed.first(sealed.size() - active->protection.in.trailer_bytes());
  wire::SessionPacket turn;
  if (!opened.is_intact(0) || !protection_.is_latest(sealed, active->protection) ||
      !wire::parse(packet, {active->in.reassembly.in_order(), active->out.sent()}, range_storage_, turn) ||
      !wire::is_whole_turn(turn) || !active->in.predicts(turn.header) || !active->out.take_if_predicted(turn.ack, now))
    return false;

  protection_.admit(sealed, 1, active->protection);
  ++statistics_.packets_received;
  ++statistics_.packets_predicted;
  statistics_.bytes_received += sealed.size();
  active->note_packet(now);
  active->in.take_predicted(turn, std::min(arrival.at.value_or(now), now));
  if (!turn.data.empty()) deliver(*active, turn.data, now);
  records_.acknowledge(active->out.stream, turn.ack.cumulative_ack);
  active_sessions_.arm_for_streams(*active, now);
  return true;
}

void ShortPath::deliver(ActiveSession& active, ConstBytes data, Time now) {
  const wire::Offset end = active.in.reassembly.in_order();
  if (wire::wraps({end - data.size(), end})) ++statistics_.offset_wraps;
  active.in.acks.schedule(AckUrgency::delayed, now);
  RecordReader reader(client_, active.peer, active.in.position, active.session->close_reason);
  if (!reader.read(data)) sessions_.abort(active.peer, Errc::protocol_error);
  reader.finish();
}

bool ShortPath::pull_all(ActiveSession& active, std::size_t room) {
  SendStream& stream = active.out.stream;
  const wire::Offset end = active.out.sent() + room;
  // A record's head comes on top of its payload, and is smaller than the least useful grant.
  while (stream.end() + kLeastUsefulGrant <= end) {
    const std::size_t payload_room = end - stream.end() - (kLeastUsefulGrant - 1);
    SentRecord* record = records_.pull(stream, client_, active.peer, payload_room);
    if (record == nullptr) break;
    if (record->changing) std::memcpy(record->snapshot.get(), record->payload.data(), record->payload.size());
    if (!active.session->usable()) break;
    if (client_.backlog(active.peer).bytes == 0) return true;
  }
  return false;
}

bool ShortPath::send(ActiveSession& active, std::uint64_t backlog, Time now) {
  SendState& out = active.out;
  const std::size_t room = room_in_packet(active);
  const std::size_t bytes = out.stream.end() - out.sent() + backlog;
  if (!predicted(active, now) || bytes == 0 || bytes + kLeastUsefulGrant > room || !out.may_send_whole_turn(room) ||
      active.padding.pads() || (backlog != 0 && !pull_all(active, room))) {
    return false;
  }
  const wire::Range range{out.sent(), out.stream.end()};
  const paths::Departure departure = paths_.depart(*active.address, {.bytes = range.size()}, now);
  if (!packet_builder_.begin_packet(departure, active.mtu.packet_bytes())) return false;

  const wire::Header header{
      .session_id = active.ids.outgoing, .offset = range.begin, .timestamp = out.sent_whole_turn(now), .has_ack = true};
  wire::AckFrame ack{.crowd = pacer_.crowd(), .packet_bytes = active.session->packet_bytes, .sent = range.end};
  active.in.describe(ack, grants_, false, now);
  const std::size_t size = active.protection.out.overhead_bytes() + ack.size_bytes() + range.size();
  const Bytes packet(packet_builder_.extend(size), size);
  wire::write_ack(&packet[wire::Header::kBytes], ack, range.begin);
  protection_.seal(packet, size, header, ack.size_bytes(), out.stream, active.protection);
  packet_builder_.end_packet();

  active.note_packet(now);
  active.in.expect(false, out.rtt().pto(), now);
  active_sessions_.arm_for_streams(active, now);
  return true;
}

}  // namespace sennit::reliable
