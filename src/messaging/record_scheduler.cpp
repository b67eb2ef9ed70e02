#include "messaging/record_scheduler.hpp"

namespace sennit::messaging {
namespace {

enum Lane : std::uint8_t { kMessages, kRma, kRendezvousSmall, kReplies, kRendezvousLarge, kLanes };

/// The bytes that one lane may send before the next gets its turn. With turns of one record, each small message would
/// wait for a whole chunk of bulk.
constexpr std::size_t kTurnBytes = 32 << 10;

std::size_t size_of(const OutRecord& record) { return record.header_size + record.payload.size(); }

bool next_in_lane(Mechanisms& mechanisms, PeerState& peer_state, std::size_t room, OutRecord& record) {
  switch (peer_state.lane) {
    case kMessages:
      return mechanisms.sender.next_message(peer_state, room, record);
    case kRma:
      return Initiator::next_record(peer_state, room, record);
    case kReplies:
      return mechanisms.responder.replies().next_record(peer_state, room, record);
    default:
      const Stage lane = peer_state.lane == kRendezvousSmall ? Stage::rendezvous_small : Stage::rendezvous_large;
      return MessageSender::next_rendezvous_data(peer_state, lane, room, record);
  }
}

void pass_turn(PeerState& peer_state) {
  peer_state.lane = peer_state.lane + 1 == kLanes ? 0 : peer_state.lane + 1;
  peer_state.lane_bytes = 0;
}

[[gnu::noinline]] bool take_turns(Mechanisms& mechanisms, PeerState& peer_state, std::size_t room, OutRecord& record) {
  for (int tried = 0; tried < kLanes; ++tried) {
    if (next_in_lane(mechanisms, peer_state, room, record)) {
      const std::size_t sent = peer_state.lane_bytes + size_of(record);
      peer_state.lane_bytes = static_cast<std::uint16_t>(sent);
      if (sent >= kTurnBytes) pass_turn(peer_state);
      return true;
    }
    pass_turn(peer_state);
  }
  return false;
}

bool next_besides_control(Mechanisms& mechanisms, PeerState& peer_state, std::size_t room, OutRecord& record) {
  if (peer_state.held && mechanisms.sender.next_candidate(peer_state, record)) return true;
  if (room == 0) return Initiator::next_record(peer_state, 0, record);
  if ((peer_state.requests.rma_bytes | peer_state.owed_bytes) != 0)
    return take_turns(mechanisms, peer_state, room, record);
  return peer_state.requests.queued_bytes != 0 && mechanisms.sender.next_message(peer_state, room, record);
}

// A peer that posts anew for each response that it reads can keep the queue of control messages from ever emptying.
[[gnu::noinline]] bool pass_control_messages(Mechanisms& mechanisms, PeerState& peer_state, std::size_t room,
                                             OutRecord& record) {
  if (!next_besides_control(mechanisms, peer_state, room, record)) return false;
  peer_state.control_lead -= std::min(kTurnBytes, size_of(record));
  return true;
}

Backlog backlog_with(const PeerState& peer_state, std::uint64_t control_messages, std::uint64_t rest) {
  const Urgency urgency = control_messages != 0 && rest == 0 ? peer_state.control_messages.urgency : Urgency::urgent;
  return {.bytes = control_messages + rest,
          .only_delivery_acks = urgency != Urgency::urgent,
          .deferrable = urgency == Urgency::deferrable};
}

}  // namespace

Backlog backlog_of(const PeerState& peer_state) {
  if (peer_state.aborted) return {};
  const std::uint64_t control_messages = ControlMessages::backlog(peer_state);
  if (!peer_state.requests.any() && peer_state.owed_bytes == 0 && !peer_state.held) {
    return backlog_with(peer_state, control_messages, 0);
  }
  Backlog backlog =
      backlog_with(peer_state, control_messages,
                   peer_state.owed_bytes + MessageSender::backlog(peer_state) + Initiator::backlog(peer_state));
  backlog.reply_bytes = Initiator::next_read_bytes(peer_state);
  return backlog;
}

bool schedule_record(Mechanisms& mechanisms, PeerState& peer_state, std::size_t room, OutRecord& record) {
  if (peer_state.aborted) return false;
  room = std::min(room, record.stretch * kChunkBytes);
  if (peer_state.control_messages.blocks.empty()) return next_besides_control(mechanisms, peer_state, room, record);
  if (peer_state.control_lead == kTurnBytes && pass_control_messages(mechanisms, peer_state, room, record)) return true;
  mechanisms.control_messages.next_record(peer_state, record);
  const bool emptied = peer_state.control_messages.blocks.empty();
  peer_state.control_lead = emptied ? 0 : std::min(kTurnBytes, peer_state.control_lead + record.header_size);
  return true;
}

}  // namespace sennit::messaging
