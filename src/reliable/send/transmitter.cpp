#include "reliable/send/transmitter.hpp"

#include "base/assert.hpp"
#include "providers/burst_cutter.hpp"
#include "wire/cursor.hpp"

namespace sennit::reliable {
namespace {

constexpr std::size_t kMostPacketsOfSmallTurn = 4;

}  // namespace

/// What is known and decided within one turn.
class Transmitter::Turn {
 public:
  Turn(const Transmitter& tx, ActiveSession& active, Time now)
      : tx_(tx),
        active_(active),
        out_(active.out),
        now_(now),
        payload_(active.mtu.payload()),
        ack_bytes_(active.in.ack_bytes(active.confirmation.pending())) {}

  bool run(std::size_t most_packets, bool may_hand_over);
  void send_last(wire::AckRequest last_request);

 private:
  enum class Carries : std::uint8_t { new_data, retransmission, copy };

  /// Pulls records from the client until the stream holds `room` unsent bytes, or may take no more.
  void fill_stream(std::size_t room);
  /// Decides whether this turn's bulk goes by lanes. If so, returns the room for new data, and otherwise `room`.
  std::size_t choose_lanes(std::size_t room);
  /// Gives lanes a burst of the next new bytes, if they are many of one record. Returns whether it did.
  bool send_on_lane();
  /// Completes the snapshot of `uncopied_`, if there is such a record.
  void finish_copy();
  Uncopied take_uncopied(std::size_t end) {
    const std::size_t begin = std::exchange(copied_, std::max(end, copied_));
    return {uncopied_->payload.subspan(begin, copied_ - begin), uncopied_->snapshot.get() + begin};
  }
  /// Gives a lane the turn's full packets, if they are many and all new. Returns whether it did.
  bool hand_over();
  /// Describes the next new bytes for a lane, or returns nothing if they are in too many pieces.
  std::optional<LaneBurst> lane_burst(const paths::Departure& departure, std::size_t bytes);
  /// Whether each packet from this offset on needs care of its own.
  bool needs_care(wire::Offset offset) const {
    return !hello_.empty() || !departure_.envelope.empty() || out_.stream.has_filler_from(offset);
  }
  std::size_t burst_payload() const {
    return packets_in_burst(tx_.packet_builder_.limits(), active_.mtu.packet_bytes()) * payload_;
  }
  /// Asks for the path of this turn, whose envelope may leave less room in each packet.
  void choose_path(bool is_probe);
  bool may_pull() const { return tx_.records_.has_room_in(out_.stream); }
  bool can_go_on() const;
  void send_retransmissions();
  void send_new_data();
  /// Sends as many full packets from the start of the range as one burst takes, unless each needs care of its own.
  /// Returns whether it sent any.
  bool send_full_packets(wire::Range range, Carries carries);
  /// Notes the range as sent in so many packets, and returns the header of the first.
  wire::Header note_sent(wire::Range range, Carries carries, std::size_t packets);
  /// Whether the next ACK frame is a padded probe or answer.
  bool pads() const { return active_.padding.pads(); }
  /// Whether the range ends the turn's data, and leaves room for the ACK frame in its packet.
  bool ack_fits_after(wire::Range range) const;
  void send_lone_ack();
  /// Builds one packet with this range of the stream. Returns false if the packet builder has no room.
  bool send_packet(wire::Range range, Carries carries, bool with_ack, bool is_filler = false);
  void add_ack(wire::Range range, Carries carries);
  void add_padding(std::size_t stream_bytes);

  const Transmitter& tx_;
  ActiveSession& active_;
  SendState& out_;
  paths::Departure departure_;
  Time now_;
  wire::Timestamp timestamp_ = 0;  ///< The timestamp of this turn's packets. It is 0 until the first packet is built.
  /// The stream bytes that fit in a full packet of this turn, after any envelope and confirmation.
  std::size_t payload_;
  std::size_t ack_bytes_;  ///< The size in bytes of the ACK frame that this turn will send.
  /// The bytes that the client still has for the peer, after this turn has pulled what it may.
  std::uint64_t backlog_ = 0;
  std::size_t packets_ = 0;
  /// The signed hello that follows each packet of this turn. Empty unless the session's confirmation is pending.
  std::vector<std::byte> hello_;
  /// The last record, while its snapshot is unfinished. Each lane copies what it sends.
  const SentRecord* uncopied_ = nullptr;
  std::size_t copied_ = 0;  ///< How much of its payload is copied, or left to lanes.
  TurnEnd end_;
  wire::AckRequest ack_request_ = wire::AckRequest::nothing;
  bool on_lanes_ = false;
  bool sent_retransmission_ = false;
  bool sent_new_data_ = false;
  bool sent_ack_ = false;
  bool jammed_ = false;  ///< Whether the packet builder has refused a packet of this turn for lack of room.
};

bool Transmitter::Turn::run(std::size_t most_packets, bool may_hand_over) {
  SENNIT_ASSERT(active_.session->usable() && out_.sent() <= out_.stream.end());
  if (active_.confirmation.pending()) [[unlikely]] {
    hello_ = tx_.sessions_.sealed_confirmation(active_, now_);
    payload_ -= hello_.size();
  }
  fill_stream(most_packets == 0 ? 0 : choose_lanes(most_packets * payload_ - std::min(ack_bytes_, payload_ / 2)));
  // Only an acknowledgement frees records.
  if (backlog_ != 0 && !may_pull() && out_.sent() < out_.stream.end()) out_.request_immediate_ack();
  choose_path(out_.suspects_silence());
  const auto requests = [&] { return backlog_ != 0 && !can_go_on() && out_.must_request() && may_pull(); };
  // Padding would take a hub's packet out of its bundle. If anything still waits after the answer, keepalives ask.
  if (tx_.proof_of_life_.long_silent(active_.peer, now_) && !active_.in.joins_fan_in && !out_.peer_times_next())
      [[unlikely]] {
    tx_.proof_of_life_.probe_in_passing(active_, out_.sent() < out_.stream.end() || requests(), now_);
  }
  send_retransmissions();
  if (sent_retransmission_ && on_lanes_) tx_.packet_builder_.flush();  // Or the lanes' bursts would overtake them.
  if (!on_lanes_) finish_copy();
  const bool hands_over = may_hand_over && hand_over();
  send_new_data();
  finish_copy();
  const bool has_news = sent_new_data_ && !(on_lanes_ && can_go_on() && out_.peer_knows_of(backlog_));
  if (!sent_ack_ &&
      (has_news || requests() || out_.must_probe() || pads() || active_.in.acks.urgency() >= AckUrgency::soon)) {
    send_lone_ack();
  }
  if (hands_over) {
    tx_.packet_builder_.flush();
    tx_.records_.lanes().end_turn();
  }

  if (packets_ != 0) active_.note_packet(now_);
  // The next ACK must put the session on the ready list, and the short path sends only whole records.
  if (backlog_ != 0 || out_.sent() < out_.stream.end()) active_.prediction.withdraw();
  if (sent_new_data_ || sent_retransmission_ || ack_request_ != wire::AckRequest::nothing) {
    // A turn's packets leave one after another, and the answer's clock starts with the last.
    const std::size_t ahead = hands_over ? packets_ : tx_.packet_builder_.waiting_bytes() / active_.mtu.packet_bytes();
    out_.arm_pto(sent_retransmission_ ? wire::AckRequest::ack_soon : ack_request_,
                 now_ + static_cast<int>(ahead) * kTimePerPacket);
  }
  active_.in.expect(false, out_.rtt().pto(), now_);
  return jammed_ || can_go_on();
}

void Transmitter::Turn::send_last(wire::AckRequest last_request) {
  ack_request_ = last_request;
  choose_path(last_request == wire::AckRequest::fin);
  send_lone_ack();
}

std::size_t Transmitter::Turn::choose_lanes(std::size_t room) {
  if (room <= (kMostPacketsOfSmallTurn + 1) * payload_) return room;
  LaneOutput& lanes = tx_.records_.lanes();
  const std::uint64_t backlog = tx_.client_.backlog(active_.peer).bytes;
  const bool goes_on = out_.spread() || (out_.chose_lanes() && backlog > lanes::kStretch * room);
  on_lanes_ = (goes_on || lanes.suits(backlog, now_)) && hello_.empty() && tx_.paths_.may_spread(*active_.address) &&
              !out_.stream.has_filler_from(out_.sent());
  out_.note_choice(on_lanes_);
  if (!on_lanes_) return room;
  // The rest of a grant waits for the next, since a short burst costs nearly as much as a full one.
  const std::uint64_t bursts = out_.credit(backlog, active_.mtu.lone_payload()) / burst_payload();
  return std::min(std::max(bursts, 1UL), lanes.bursts_wanted(*active_.address, now_)) * burst_payload();
}

std::optional<LaneBurst> Transmitter::Turn::lane_burst(const paths::Departure& departure, std::size_t bytes) {
  LaneBurst burst{
      .route = {departure.to, {}, active_.mtu.packet_bytes(), departure.flow, departure.adapter, departure.ecn},
      .header = {.session_id = active_.ids.outgoing, .offset = out_.sent()},
      .bytes = bytes,
      .codec = active_.protection.out};
  if (!burst.gather(out_.stream)) return std::nullopt;
  const std::size_t packets = (bytes + payload_ - 1) / payload_;
  burst.first_number = tx_.protection_.take_numbers(packets, active_.protection);
  tx_.statistics_.packets_sent += packets;
  tx_.statistics_.bytes_sent += bytes + packets * tx_.protection_.overhead_bytes();
  tx_.statistics_.bytes_on_lanes += bytes;
  return burst;
}

bool Transmitter::Turn::send_on_lane() {
  SentRecord& record = out_.stream.record_at(out_.sent());
  LaneOutput& lanes = tx_.records_.lanes();
  if (record.payload.size() <= kMostPacketsOfSmallTurn * payload_ || !lanes.has_free_job()) return false;
  const std::size_t bytes = std::min<std::size_t>(record.end() - out_.sent(), burst_payload());
  const paths::Departure departure = tx_.paths_.spread(*active_.address, departure_, bytes, now_);
  LaneBurst burst = lane_burst(departure, bytes).value();
  if (&record == uncopied_) burst.uncopied = take_uncopied(out_.sent() + bytes - record.begin - record.head_size);
  timestamp_ = out_.next_timestamp(now_, departure.lane);
  out_.begin_spreading(bytes);
  burst.header = note_sent({out_.sent(), out_.sent() + bytes}, Carries::new_data, (bytes + payload_ - 1) / payload_);
  timestamp_ = 0;
  lanes.spread(burst, record);
  return true;
}

void Transmitter::Turn::finish_copy() {
  if (uncopied_ == nullptr) return;
  take_uncopied(uncopied_->payload.size()).copy();
  if (uncopied_->on_lanes) tx_.records_.lanes().finish_copies(now_);
  uncopied_ = nullptr;
  copied_ = 0;
}

bool Transmitter::Turn::hand_over() {
  const wire::Offset begin = out_.sent();
  const std::size_t packets = std::min<std::size_t>(out_.stream.end() - begin, burst_payload()) / payload_;
  if (packets <= kMostPacketsOfSmallTurn || packets_ != 0 || jammed_ || on_lanes_ || out_.spread() ||
      needs_care(begin) || !departure_.offload || departure_.to != *active_.address)
    return false;
  std::optional<LaneBurst> burst = lane_burst(departure_, packets * payload_);
  if (!burst) return false;
  burst->header = note_sent({begin, begin + burst->bytes}, Carries::new_data, packets);
  tx_.records_.lanes().begin_turn(*burst, out_.stream.record_at(begin));
  return true;
}

void Transmitter::Turn::choose_path(bool is_probe) {
  // Small messages and retransmissions are waited for, so they stay on the path that is surest.
  const std::size_t new_bytes = out_.stream.end() - out_.sent();
  const bool is_bulk = new_bytes > kMostPacketsOfSmallTurn * payload_ && !out_.must_retransmit() && !on_lanes_;
  const paths::Turn turn{.is_probe = is_probe,
                         .is_first = out_.must_probe() && !is_probe,
                         .bytes = new_bytes,
                         .is_bulk = is_bulk,
                         .bytes_in_flight = out_.sent() - out_.stream.acknowledged(),
                         .retransmits = out_.must_retransmit(),
                         .losses = out_.losses_in_a_row()};
  departure_ = tx_.paths_.depart(*active_.address, turn, now_);
  payload_ -= departure_.envelope.size();
  on_lanes_ = on_lanes_ && departure_.envelope.empty() && departure_.offload;
}

bool Transmitter::Turn::can_go_on() const {
  return out_.must_retransmit() ||
         (backlog_ != 0 && may_pull() && out_.credit(backlog_, active_.mtu.lone_payload()) != 0);
}

void Transmitter::Turn::fill_stream(std::size_t room) {
  TransportClient& client = tx_.client_;
  const Backlog backlog = client.backlog(active_.peer);
  backlog_ = backlog.bytes;
  if (backlog_ == 0) return;
  end_.deferrable = backlog.deferrable;
  const std::size_t lone_payload = active_.mtu.lone_payload();
  const wire::Offset granted_end = out_.stream.end() + out_.credit(backlog_, lone_payload);
  const wire::Offset end = std::min(granted_end, out_.sent() + room);
  while (active_.session->usable() && may_pull()) {
    // A record's head comes on top of its payload, and is smaller than the least useful grant.
    const bool has_room = end >= out_.stream.end() + kLeastUsefulGrant;
    const bool has_urgent_room =
        out_.may_overdraw(lone_payload) && out_.stream.end() - out_.sent() < room + lone_payload;
    if (!has_room && !has_urgent_room) break;
    const std::size_t payload_room = has_room ? end - out_.stream.end() - (kLeastUsefulGrant - 1) : 0;
    SentRecord* record = tx_.records_.pull(out_.stream, client, active_.peer, payload_room);
    if (record == nullptr) break;
    end_.draws_response |= record->draws_response;
    if (record->changing) {
      uncopied_ = record;
      if (on_lanes_ && record->payload.size() > 2 * burst_payload()) {
        take_uncopied(payload_).copy();  // So much may share a packet with the record before.
        break;
      }
      finish_copy();
    }
  }
  backlog_ = client.backlog(active_.peer).bytes;
}

void Transmitter::Turn::send_retransmissions() {
  while (out_.must_retransmit()) {
    wire::Range range = out_.loss_detector.first_loss();
    range.end = std::min(range.end, range.begin + out_.may_retransmit() + payload_ - 1);
    // The oldest bytes may need spare copies, or to go alone.
    const bool is_oldest = range.begin == out_.stream.acknowledged();
    if (!is_oldest && send_full_packets(range, Carries::retransmission)) continue;
    range.end = std::min(range.end, range.begin + payload_);
    const bool is_filler = out_.stream.has_filler_from(range.begin) && out_.stream.cut_at_filler(range);
    // A small tail shares its packet with the ACK frame.
    const bool alone = !pads() && ack_fits_after(range);
    if (!send_packet(range, Carries::retransmission, alone, is_filler)) return;
    for (int left = is_oldest ? tx_.proof_of_life_.spare_copies(active_, now_) : 0; left > 0; --left)
      send_packet(range, Carries::copy, false, is_filler);
  }
}

void Transmitter::Turn::send_new_data() {
  while (out_.sent() < out_.stream.end()) {
    if (on_lanes_ && send_on_lane()) continue;
    if (uncopied_ != nullptr && out_.sent() >= uncopied_->begin) finish_copy();
    const wire::Offset end = on_lanes_ ? out_.stream.record_at(out_.sent()).end() : out_.stream.end();
    if (send_full_packets({out_.sent(), end}, Carries::new_data)) continue;
    wire::Range range{out_.sent(), std::min(out_.stream.end(), out_.sent() + payload_)};
    const bool is_filler = out_.stream.has_filler_from(range.begin) && out_.stream.cut_at_filler(range);
    // A probe that is overdue travels alone, in case only packets of the least size get through.
    const bool ends_turn = !(pads() && out_.must_probe()) && ack_fits_after(range);
    if (!send_packet(range, Carries::new_data, ends_turn, is_filler)) return;
  }
}

bool Transmitter::Turn::send_full_packets(wire::Range range, Carries carries) {
  if (range.size() < payload_ || needs_care(range.begin) || jammed_) return false;
  const std::size_t packet_bytes = active_.mtu.packet_bytes();
  SENNIT_ASSERT(tx_.protection_.overhead_bytes() + payload_ == packet_bytes);
  const Bytes packets = tx_.packet_builder_.add_packets(departure_, packet_bytes, range.size() / payload_);
  jammed_ = packets.empty();
  if (jammed_) return false;
  const std::size_t count = packets.size() / packet_bytes;
  const wire::Header header = note_sent({range.begin, range.begin + count * payload_}, carries, count);
  tx_.protection_.seal(packets, packet_bytes, header, 0, out_.stream, active_.protection);
  return true;
}

wire::Header Transmitter::Turn::note_sent(wire::Range range, Carries carries, std::size_t packets) {
  packets_ += packets;
  // Not taken before a packet is built, since turns that find no room come faster than the clock ticks, and would run
  // ahead of it.
  if (timestamp_ == 0) timestamp_ = out_.next_timestamp(now_, departure_.lane);
  if (carries == Carries::retransmission) {
    out_.sent_retransmission(range.size(), timestamp_);
    tx_.statistics_.retransmissions += packets;
    for (std::size_t left = packets; left != 0; --left)
      tx_.tracer_.trace(TraceEvent::retransmission, active_.peer, range.size() / packets);
    sent_retransmission_ = true;
  } else if (carries == Carries::new_data && range.size() != 0) {
    out_.sent_new(range.size(), timestamp_);
    sent_new_data_ = true;
  }
  return {.session_id = active_.ids.outgoing,
          .offset = range.begin,
          .timestamp = timestamp_,
          .retransmission = carries != Carries::new_data && range.size() != 0,
          .has_hello = !hello_.empty()};
}

bool Transmitter::Turn::ack_fits_after(wire::Range range) const {
  const std::size_t bytes = range.size() + ack_bytes_ + (pads() ? wire::AckFrame::kPaddingSizeBytes : 0);
  return range.end == out_.stream.end() && bytes <= payload_;
}

void Transmitter::Turn::send_lone_ack() {
  // Under a later timestamp than the data before it, so that its echo shows whether that was lost.
  timestamp_ = 0;
  send_packet({out_.sent(), out_.sent()}, Carries::new_data, true);
}

bool Transmitter::Turn::send_packet(wire::Range range, Carries carries, bool with_ack, bool is_filler) {
  SENNIT_ASSERT(range.size() <= payload_ && out_.stream.acknowledged() <= range.begin &&
                range.end <= out_.stream.end());
  PacketBuilder& packet_builder = tx_.packet_builder_;
  if (range.size() == 0 && packets_ != 0 && !on_lanes_ && carries != Carries::copy) {
    packet_builder.begin_trailing_packet(departure_, active_.mtu.packet_bytes());
  } else if (jammed_ || !packet_builder.begin_packet(departure_, active_.mtu.packet_bytes())) {
    jammed_ = true;
    return false;
  }
  wire::Header header = note_sent(range, carries, 1);
  header.has_ack = with_ack;
  header.is_filler = is_filler;
  packet_builder.extend(wire::Header::kBytes);
  if (with_ack) add_ack(range, carries);
  const std::size_t frame_bytes = packet_builder.staged().size() - wire::Header::kBytes;
  packet_builder.extend(range.size() + active_.protection.out.trailer_bytes());
  const Bytes packet = packet_builder.staged();
  tx_.protection_.seal(packet, packet.size(), header, frame_bytes, out_.stream, active_.protection);
  if (!hello_.empty()) packet_builder.add(hello_);
  packet_builder.end_packet();
  return true;
}

void Transmitter::Turn::add_ack(wire::Range range, Carries carries) {
  wire::AckFrame ack;
  ack.packet_bytes = active_.session->packet_bytes;
  tx_.proof_of_life_.describe(active_, ack, now_);
  end_.has_data = packets_ > 1 || range.begin != out_.sent();
  end_.lone_packet = packets_ == 1 && carries == Carries::new_data;
  // In an incast the senders' timers are held back by their pacers.
  end_.peer_times_it = active_.in.acks.peer_times_next_packet(now_) && !tx_.grants_.incast();
  active_.in.describe(ack, tx_.grants_, active_.confirmation.pending(), now_);
  out_.describe(ack, backlog_, active_.mtu.lone_payload(), can_go_on() ? std::nullopt : std::optional(end_));
  ack_request_ = ack.ack_request = std::max(ack_request_, ack.ack_request);
  wire::write_ack(tx_.packet_builder_.extend(ack_bytes_), ack, range.begin);
  if (ack.padded_probe || ack.padded_answer) add_padding(range.size());
  sent_ack_ = true;
}

void Transmitter::Turn::add_padding(std::size_t stream_bytes) {
  constexpr std::size_t kSizeBytes = wire::AckFrame::kPaddingSizeBytes;
  const std::size_t least = ProviderLimits::least_packet_bytes - tx_.protection_.overhead_bytes();
  const std::size_t used = departure_.envelope.size() + ack_bytes_ + kSizeBytes + stream_bytes + hello_.size();
  const std::size_t size = least - std::min(least, used);
  wire::Writer(tx_.packet_builder_.extend(kSizeBytes)).put<kSizeBytes>(size);
  std::fill_n(tx_.packet_builder_.extend(size), size, std::byte{0});
}

bool Transmitter::run(ActiveSession& active, std::size_t most_packets, Time now, bool may_hand_over) {
  return Turn(*this, active, now).run(most_packets, may_hand_over);
}

void Transmitter::send_last(ActiveSession& active, wire::AckRequest last_request, Time now) {
  Turn(*this, active, now).send_last(last_request);
}

}  // namespace sennit::reliable
