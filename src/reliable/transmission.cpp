#include "reliable/transmission.hpp"

namespace sennit::reliable {
namespace {

// Caps on records in flight. Past the endpoint's, each link still gets a few.
constexpr std::size_t kMostRecordsOnLink = 2048;
constexpr std::size_t kMostRecords = 8192;
constexpr std::size_t kFewRecords = 4;

constexpr std::size_t kMostRepairsInTurn = 64;

}  // namespace

Transmission::Transmission(Commons& commons, Link& link, Time now)
    : commons_(commons),
      link_(link),
      out_(link.out),
      address_(commons.peers.address_of(link.peer)),
      now_(now),
      payload_(commons.payload_in(link.packet_bytes)),
      control_bytes_(link.in.control_bytes()) {}

bool Transmission::run(std::size_t most_packets) {
  fill_stream(most_packets == 0 ? 0 : most_packets * payload_ - std::min(control_bytes_, payload_ / 2));
  // Only an acknowledgement frees records.
  if (backlog_ != 0 && !may_pull() && out_.sent() < out_.stream.end()) out_.demand_answer();
  send_repairs();
  send_new_data();
  const bool requests = backlog_ != 0 && !can_go_on() && out_.must_request() && may_pull();
  if (!sent_control_ && (sent_new_data_ || requests || out_.must_probe() || link_.in.urgency() >= Urgency::soon)) {
    send_lone_control();
  }

  if (packets_ != 0) link_.active_at = now_;
  if (sent_new_data_ || sent_repair_ || ask_ != wire::Ask::nothing) {
    // A turn's packets leave one after another, and the answer's clock starts with the last.
    const std::size_t ahead = commons_.outbox.waiting_bytes() / link_.packet_bytes;
    out_.await_answer(sent_repair_ || ask_ != wire::Ask::nothing, now_ + static_cast<int>(ahead) * kTimePerPacket,
                      commons_.weather);
  }
  link_.in.expect(false, out_.round_trip().overdue(), now_, commons_.weather);
  return jammed_ || can_go_on();
}

void Transmission::say(wire::Ask farewell) {
  ask_ = farewell;
  send_lone_control();
}

bool Transmission::may_pull() const {
  const std::size_t most = commons_.records.lent() < kMostRecords ? kMostRecordsOnLink : kFewRecords;
  return out_.stream.record_count() < most;
}

bool Transmission::can_go_on() const {
  return out_.must_repair() ||
         (backlog_ != 0 && may_pull() && out_.credit(backlog_, commons_.lone_payload(link_)) != 0);
}

void Transmission::fill_stream(std::size_t room) {
  TransportClient& client = commons_.client;
  backlog_ = client.backlog(link_.peer).bytes;
  if (backlog_ == 0) return;
  const std::size_t lone_payload = commons_.lone_payload(link_);
  const wire::Offset granted_end = out_.stream.end() + out_.credit(backlog_, lone_payload);
  const wire::Offset end = std::min(granted_end, out_.sent() + room);
  while (link_.session->usable() && may_pull()) {
    // A record's head comes on top of its payload, and is smaller than a crumb.
    const bool has_room = end >= out_.stream.end() + kCrumbBytes;
    const bool has_urgent_room =
        out_.may_overdraw(lone_payload) && out_.stream.end() - out_.sent() < room + lone_payload;
    if (!has_room && !has_urgent_room) break;
    const std::size_t payload_room = has_room ? end - out_.stream.end() - (kCrumbBytes - 1) : 0;
    SentRecord* record = out_.stream.pull(client, link_.peer, payload_room, commons_.records);
    if (record == nullptr) break;
    if (record->changing || commons_.cipher) continue;
    record->key = commons_.loans.key_for(record->payload);
    record->lent = record->key.has_value();
  }
  backlog_ = client.backlog(link_.peer).bytes;
}

void Transmission::send_repairs() {
  while (out_.must_repair() && packets_ < kMostRepairsInTurn) {
    wire::Range range = out_.recovery.first_loss();
    range.end = std::min(range.end, range.begin + payload_);
    // A small tail is repeated in one packet with all else that there is to say.
    const bool alone = range.end == out_.stream.end() && range.size() + control_bytes_ <= payload_;
    if (!send_packet(range, Carries::repair, alone)) return;
    ++commons_.statistics.retransmissions;
    commons_.notice(Incident::retransmission, link_, range.size());
    sent_repair_ = true;
  }
}

void Transmission::send_new_data() {
  while (out_.sent() < out_.stream.end()) {
    const wire::Range range{out_.sent(), std::min(out_.stream.end(), out_.sent() + payload_)};
    const bool ends_turn = range.end == out_.stream.end() && range.size() + control_bytes_ <= payload_;
    if (!send_packet(range, Carries::new_data, ends_turn)) return;
    sent_new_data_ = true;
  }
}

void Transmission::send_lone_control() {
  // Under a later stamp than the data before it, so that its echo shows whether that was lost.
  stamp_ = 0;
  send_packet({out_.sent(), out_.sent()}, Carries::new_data, true);
}

bool Transmission::send_packet(wire::Range range, Carries carries, bool with_control) {
  Outbox& outbox = commons_.outbox;
  if (range.size() == 0 && packets_ != 0) {
    outbox.begin_trailing_packet(address_, link_.packet_bytes);
  } else if (jammed_ || !outbox.begin_packet(address_, link_.packet_bytes)) {
    jammed_ = true;
    return false;
  }
  ++packets_;
  // Only now: turns that find no room come faster than the clock ticks, and would carry the stamps into the future.
  if (stamp_ == 0) stamp_ = out_.next_stamp(now_);
  if (carries == Carries::repair) {
    out_.sent_repair(range.size(), stamp_);
  } else if (range.size() != 0) {
    out_.sent_new(range.size(), stamp_);
  }

  wire::write_header(outbox.extend(wire::Header::kBytes), {.session_id = link_.ids.outgoing,
                                                           .offset = range.begin,
                                                           .stamp = stamp_,
                                                           .has_control = with_control,
                                                           .repair = carries == Carries::repair});
  if (with_control) add_control(range.begin);
  if (range.size() != 0) {
    out_.stream.read(range, [&](ConstBytes bytes, std::optional<MemoryKey> key) {
      commons_.cipher ? outbox.add_plain(bytes) : outbox.add(bytes, key);
    });
  }
  if (commons_.cipher) {
    outbox.extend(wire::Cipher::kTrailerBytes);
    commons_.cipher->encrypt(commons_.sessions.outgoing_key(*link_.session), link_.next_packet_number++,
                             outbox.end_plain_packet());
  } else {
    outbox.end_packet();
  }
  return true;
}

void Transmission::add_control(wire::Offset offset) {
  wire::Control control;
  link_.in.describe(control, commons_.grants, now_);
  out_.describe(control, backlog_, !can_go_on(), commons_.weather);
  // A bare acknowledgement asks for none, or two idle peers would go on for ever.
  const bool bare = packets_ == 1 && offset == out_.sent() && control.ask == wire::Ask::ack_soon && !out_.requesting();
  ask_ = control.ask = std::max(ask_, bare ? wire::Ask::nothing : control.ask);
  wire::write_control(commons_.outbox.extend(control_bytes_), control, offset);
  sent_control_ = true;
}

}  // namespace sennit::reliable
