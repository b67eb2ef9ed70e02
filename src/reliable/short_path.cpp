#include "reliable/short_path.hpp"

namespace sennit::reliable {

[[gnu::hot, gnu::flatten]] bool ShortPath::receive(const Arrival& arrival, Time now) {
  const ConstBytes packet = arrival.bytes;
  if (!wire::is_whole_turn(packet) || packet.size() > arrival.packet_bytes || arrival.bounced || arrival.ecn_marked) {
    return false;
  }
  ActiveSession* active = shared_.sessions.active_for(wire::id_of(packet));
  if (active == nullptr || !predicted(*active, now) || !wire::checksum_holds(packet)) return false;
  const wire::WholeTurn turn =
      wire::parse_whole_turn(packet, {active->in.reassembly.in_order(), active->out.sent(), wire::timestamp_of(now)});
  const ConstBytes data = packet.subspan(wire::WholeTurn::kBytes);
  if (!active->in.predicts(turn) || !active->out.take_if_predicted(turn, now, shared_.network)) return false;

  ++shared_.statistics.packets_received;
  ++shared_.statistics.packets_predicted;
  shared_.statistics.bytes_received += packet.size();
  active->last_packet_at = now;
  active->in.take_predicted(turn, data.size(), std::min(arrival.at.value_or(now), now));
  if (!data.empty()) deliver(*active, data, now);
  active->out.stream.acknowledge(turn.cumulative_ack, shared_.records,
                                 [&](const SentRecord& record) { shared_.device_buffers.retire(record); });
  active_sessions_.arm_for_streams(*active, now);
  return true;
}

void ShortPath::deliver(ActiveSession& active, ConstBytes data, Time now) {
  const wire::Offset end = active.in.reassembly.in_order();
  if (wire::wraps({end - data.size(), end})) ++shared_.statistics.offset_wraps;
  active.in.acks.schedule(AckUrgency::delayed, now);
  RecordReader reader(client_, active.peer, active.in.position, active.session->close_reason);
  if (!reader.read(data)) active_sessions_.abort(active.peer, Errc::protocol_error);
  reader.finish();
}

bool ShortPath::pull_all(ActiveSession& active, std::size_t room) {
  SendStream& stream = active.out.stream;
  const wire::Offset end = active.out.sent() + room;
  // A record's head comes on top of its payload, and is smaller than the least useful grant.
  while (stream.end() + kLeastUsefulGrant <= end) {
    const std::size_t payload_room = end - stream.end() - (kLeastUsefulGrant - 1);
    if (stream.pull(client_, active.peer, payload_room, shared_.records) == nullptr) break;
    if (!active.session->usable()) break;
    if (client_.backlog(active.peer).bytes == 0) return true;
  }
  return false;
}

[[gnu::hot, gnu::flatten]] bool ShortPath::push(PeerIndex peer, const PushedRecords& records) {
  const Session* session = shared_.sessions.all().find(peer);
  ActiveSession* active = session != nullptr ? session->active : nullptr;
  // A post reads no clock, so the prediction may have run out. The general path then sends what was pushed.
  if (active == nullptr || !records.payload.empty() || !predicted(*active, Time{}) ||
      !shared_.liveness.watching(peer)) {
    return false;
  }
  SendStream& stream = active->out.stream;
  const std::size_t room = room_in_packet(*active);
  const std::size_t unsent = stream.end() - active->out.sent();
  if (unsent + 2 * kLeastUsefulGrant > room || !active->out.may_send_whole_turn(room) || shared_.records.spare() < 2) {
    return false;
  }
  if (!records.first_header.empty()) stream.push(records.first_header, shared_.records);
  stream.push(records.header, shared_.records);
  active->pushed = true;
  shared_.ready_list.mark_ready(*active);
  return true;
}

bool ShortPath::send(ActiveSession& active, std::uint64_t backlog, Time now) {
  SendState& out = active.out;
  const std::size_t room = room_in_packet(active);
  const std::size_t bytes = out.stream.end() - out.sent() + backlog;
  if (!predicted(active, now) || bytes == 0 || bytes + kLeastUsefulGrant > room || !out.may_send_whole_turn(room) ||
      active.owes_padded_probe || active.padded_answers_owed != 0 || (backlog != 0 && !pull_all(active, room))) {
    return false;
  }
  const wire::Range range{out.sent(), out.stream.end()};
  PacketBuilder& packet_builder = shared_.packet_builder;
  const paths::Departure departure =
      shared_.paths.depart(shared_.peers.address_of(active.peer), {.bytes = range.size()}, now);
  if (!packet_builder.begin_packet(departure, active.packet_bytes)) return false;

  wire::WholeTurn turn{.offset = range.begin, .timestamp = out.sent_whole_turn(now, shared_.network)};
  active.in.describe(turn, shared_.grants, now);
  std::byte* to = packet_builder.extend(wire::WholeTurn::kBytes + range.size());
  wire::write_whole_turn(to, active.ids.outgoing, turn, range.size(), active.session->packet_bytes,
                         shared_.liveness.contract().advertised_gap());
  out.stream.copy_last(range.size(), to + wire::WholeTurn::kBytes);
  packet_builder.end_packet();

  active.last_packet_at = now;
  active.in.expect(false, out.rtt().pto(), now, shared_.network);
  active_sessions_.arm_for_streams(active, now);
  return true;
}

}  // namespace sennit::reliable
