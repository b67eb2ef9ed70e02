#include "reliable/send/transmission.hpp"

#include "reliable/session/keepalive.hpp"
#include "reliable/session/roll_call.hpp"
#include "wire/cursor.hpp"

namespace sennit::reliable {
namespace {

// Caps on records in flight. Past the endpoint's, each active session still gets a few.
constexpr std::size_t kMostRecordsOfSession = 2048;
constexpr std::size_t kMostRecords = 8192;
constexpr std::size_t kFewRecords = 4;

constexpr std::size_t kMostRetransmissionsInTurn = 64;
constexpr std::size_t kMostPacketsOfSmallTurn = 4;

}  // namespace

Transmission::Transmission(SharedState& shared, ActiveSession& active, Time now)
    : shared_(shared),
      active_(active),
      out_(active.out),
      now_(now),
      payload_(shared.payload_in(active.packet_bytes)),
      ack_bytes_(active.in.ack_bytes(active.confirming)) {}

bool Transmission::run(std::size_t most_packets) {
  if (active_.confirming) [[unlikely]] {
    hello_ =
        wire::sign(shared_.sessions.hello_to(active_.peer, active_.hello_timestamp, now_), shared_.options.job_key);
    payload_ -= hello_.size();
  }
  fill_stream(most_packets == 0 ? 0 : most_packets * payload_ - std::min(ack_bytes_, payload_ / 2));
  // Only an acknowledgement frees records.
  if (backlog_ != 0 && !may_pull() && out_.sent() < out_.stream.end()) out_.request_immediate_ack();
  choose_path(out_.suspects_silence());
  const auto requests = [&] { return backlog_ != 0 && !can_go_on() && out_.must_request() && may_pull(); };
  // What is answered anyway may as well serve as a keepalive. Once the proof is overdue, so may any ACK of data.
  if (long_silent(shared_, active_.peer, now_)) [[unlikely]] {
    active_.owes_padded_probe |= out_.sent() < out_.stream.end() || requests() ||
                                 (active_.in.expects_bytes() && shared_.liveness.contract().retrying(active_.peer));
  }
  send_retransmissions();
  send_new_data();
  if (!sent_ack_ &&
      (sent_new_data_ || requests() || out_.must_probe() || pads() || active_.in.acks.urgency() >= AckUrgency::soon)) {
    send_lone_ack();
  }
  while (active_.padded_answers_owed != 0 && !jammed_) send_lone_ack(Carries::copy);

  if (packets_ != 0) active_.last_packet_at = now_;
  // The next ACK must put the session on the ready list, and the short path sends only whole records.
  if (backlog_ != 0 || out_.sent() < out_.stream.end()) active_.predicted_until = {};
  if (sent_new_data_ || sent_retransmission_ || ack_request_ != wire::AckRequest::nothing) {
    // A turn's packets leave one after another, and the answer's clock starts with the last.
    const std::size_t ahead = shared_.packet_builder.waiting_bytes() / active_.packet_bytes;
    out_.arm_pto(sent_retransmission_ ? wire::AckRequest::ack_soon : ack_request_,
                 now_ + static_cast<int>(ahead) * kTimePerPacket, shared_.network);
  }
  active_.in.expect(false, out_.rtt().pto(), now_, shared_.network);
  return jammed_ || can_go_on();
}

void Transmission::send_last(wire::AckRequest last_request) {
  ack_request_ = last_request;
  choose_path(last_request == wire::AckRequest::fin);
  send_lone_ack();
}

void Transmission::choose_path(bool is_probe) {
  // Small messages and retransmissions are waited for, so they stay on the path that is surest.
  const std::size_t new_bytes = out_.stream.end() - out_.sent();
  const bool is_bulk = new_bytes > kMostPacketsOfSmallTurn * payload_ && !out_.must_retransmit();
  const paths::Turn turn{
      .is_probe = is_probe, .is_first = out_.must_probe() && !is_probe, .bytes = new_bytes, .is_bulk = is_bulk};
  departure_ = shared_.paths.depart(shared_.peers.address_of(active_.peer), turn, now_);
  payload_ -= departure_.envelope.size();
}

bool Transmission::may_pull() const {
  const std::size_t most = shared_.records.lent() < kMostRecords ? kMostRecordsOfSession : kFewRecords;
  return out_.stream.record_count() < most;
}

bool Transmission::can_go_on() const {
  return out_.must_retransmit() ||
         (backlog_ != 0 && may_pull() && out_.credit(backlog_, shared_.lone_payload(active_)) != 0);
}

void Transmission::fill_stream(std::size_t room) {
  TransportClient& client = shared_.client;
  const Backlog backlog = client.backlog(active_.peer);
  backlog_ = backlog.bytes;
  if (backlog_ == 0) return;
  end_.deferrable = backlog.deferrable;
  const std::size_t lone_payload = shared_.lone_payload(active_);
  const wire::Offset granted_end = out_.stream.end() + out_.credit(backlog_, lone_payload);
  const wire::Offset end = std::min(granted_end, out_.sent() + room);
  while (active_.session->usable() && may_pull()) {
    // A record's head comes on top of its payload, and is smaller than the least useful grant.
    const bool has_room = end >= out_.stream.end() + kLeastUsefulGrant;
    const bool has_urgent_room =
        out_.may_overdraw(lone_payload) && out_.stream.end() - out_.sent() < room + lone_payload;
    if (!has_room && !has_urgent_room) break;
    const std::size_t payload_room = has_room ? end - out_.stream.end() - (kLeastUsefulGrant - 1) : 0;
    SentRecord* record = out_.stream.pull(client, active_.peer, payload_room, shared_.records);
    if (record == nullptr) break;
    end_.draws_response |= record->draws_response;
    if (record->changing || shared_.cipher) continue;
    record->key = shared_.device_buffers.key_for(record->payload);
    record->lent = record->key.has_value();
  }
  backlog_ = client.backlog(active_.peer).bytes;
}

void Transmission::send_retransmissions() {
  while (out_.must_retransmit() && packets_ < kMostRetransmissionsInTurn) {
    wire::Range range = out_.loss_detector.first_loss();
    range.end = std::min(range.end, range.begin + payload_);
    // A small tail shares its packet with the ACK frame.
    const bool alone = !pads() && ack_fits_after(range);
    if (!send_packet(range, Carries::retransmission, alone)) return;
    ++shared_.statistics.retransmissions;
    shared_.network.retransmission_budget.on_retransmitted(range.size());
    shared_.trace(TraceEvent::retransmission, active_, range.size());
    sent_retransmission_ = true;
  }
}

void Transmission::send_new_data() {
  while (out_.sent() < out_.stream.end()) {
    const wire::Range range{out_.sent(), std::min(out_.stream.end(), out_.sent() + payload_)};
    // A probe that is overdue travels alone, in case only packets of the least size get through.
    const bool ends_turn = !(pads() && out_.must_probe()) && ack_fits_after(range);
    if (!send_packet(range, Carries::new_data, ends_turn)) return;
    sent_new_data_ = true;
  }
}

bool Transmission::ack_fits_after(wire::Range range) const {
  const std::size_t bytes = range.size() + ack_bytes_ + (pads() ? wire::AckFrame::kPaddingSizeBytes : 0);
  return range.end == out_.stream.end() && bytes <= payload_;
}

void Transmission::send_lone_ack(Carries carries) {
  // Under a later timestamp than the data before it, so that its echo shows whether that was lost.
  timestamp_ = 0;
  send_packet({out_.sent(), out_.sent()}, carries, true);
}

bool Transmission::send_packet(wire::Range range, Carries carries, bool with_ack) {
  PacketBuilder& packet_builder = shared_.packet_builder;
  if (range.size() == 0 && packets_ != 0 && carries != Carries::copy) {
    packet_builder.begin_trailing_packet(departure_, active_.packet_bytes);
  } else if (jammed_ || !packet_builder.begin_packet(departure_, active_.packet_bytes)) {
    jammed_ = true;
    return false;
  }
  ++packets_;
  // Not taken earlier, since turns that find no room come faster than the clock ticks, and would run ahead of it.
  if (timestamp_ == 0) timestamp_ = out_.next_timestamp(now_, departure_.lane);
  if (carries == Carries::retransmission) {
    out_.sent_retransmission(range.size(), timestamp_);
  } else if (range.size() != 0) {
    out_.sent_new(range.size(), timestamp_);
  }

  wire::write_header(packet_builder.extend(wire::Header::kBytes), {.session_id = active_.ids.outgoing,
                                                                   .offset = range.begin,
                                                                   .timestamp = timestamp_,
                                                                   .has_ack = with_ack,
                                                                   .retransmission = carries == Carries::retransmission,
                                                                   .has_hello = !hello_.empty()});
  if (with_ack) add_ack(range, carries);
  shared_.cipher ? end_encrypted(range, with_ack) : end_checksummed(range);
  if (!hello_.empty()) packet_builder.append(hello_);
  return true;
}

void Transmission::end_checksummed(wire::Range range) {
  out_.stream.read(range,
                   [&](ConstBytes bytes, std::optional<MemoryKey> key) { shared_.packet_builder.add(bytes, key); });
  shared_.packet_builder.end_packet();
}

void Transmission::end_encrypted(wire::Range range, bool with_ack) {
  PacketBuilder& packet_builder = shared_.packet_builder;
  // Nearly every packet of a large message is one piece of it and nothing else. The cipher then does the copying.
  const std::byte* body = nullptr;
  out_.stream.read(range, [&](ConstBytes bytes, std::optional<MemoryKey>) {
    if (with_ack || bytes.size() != range.size()) return packet_builder.add_plain(bytes);
    body = bytes.data();
    packet_builder.extend(bytes.size());
  });
  packet_builder.extend(wire::Cipher::kTrailerBytes);
  const Bytes packet = packet_builder.end_plain_packet();
  shared_.cipher->encrypt(shared_.sessions.outgoing_key(*active_.session), active_.next_packet_number++, packet, body);
  packet_builder.mask_header();
}

void Transmission::add_ack(wire::Range range, Carries carries) {
  RateContract& contract = shared_.liveness.contract();
  wire::AckFrame ack;
  ack.probe_gap = contract.advertised_gap();
  ack.packet_bytes = active_.session->packet_bytes;
  if (pads()) [[unlikely]] {
    ack.padded_probe = active_.owes_padded_probe;
    ack.padded_answer = active_.padded_answers_owed != 0;
    ack.retry = ack.padded_probe && contract.retrying(active_.peer);
    if (ack.padded_probe) contract.sent_probe(active_.peer, true, now_);
    active_.padded_answers_owed -= ack.padded_answer ? 1 : 0;
    active_.owes_padded_probe &= active_.padded_answers_owed != 0;
  }
  end_.has_data = packets_ > 1 || range.begin != out_.sent();
  end_.lone_packet = packets_ == 1 && carries == Carries::new_data;
  // In an incast the senders' timers are held back by the rate contract.
  end_.peer_times_it = active_.in.acks.peer_times_next_packet(now_) && !shared_.grants.incast();
  active_.in.describe(ack, shared_.grants, active_.confirming, now_);
  out_.describe(ack, backlog_, can_go_on() ? std::nullopt : std::optional(end_), shared_.network);
  ack_request_ = ack.ack_request = std::max(ack_request_, ack.ack_request);
  wire::write_ack(shared_.packet_builder.extend(ack_bytes_), ack, range.begin);
  if (ack.padded_probe || ack.padded_answer) add_padding(range.size());
  sent_ack_ = true;
}

void Transmission::add_padding(std::size_t stream_bytes) {
  constexpr std::size_t kSizeBytes = wire::AckFrame::kPaddingSizeBytes;
  const std::size_t least = shared_.payload_in(ProviderLimits::least_packet_bytes);
  const std::size_t used = departure_.envelope.size() + ack_bytes_ + kSizeBytes + stream_bytes + hello_.size();
  const std::size_t size = least - std::min(least, used);
  wire::Writer(shared_.packet_builder.extend(kSizeBytes)).put<kSizeBytes>(size);
  write_roll_call(shared_, active_.peer, {shared_.packet_builder.extend(size), size}, now_);
}

}  // namespace sennit::reliable
