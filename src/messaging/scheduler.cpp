#include "messaging/scheduler.hpp"

namespace sennit::messaging {
namespace {

enum Lane : std::uint8_t { kMessages, kAccesses, kPulledSmall, kReplies, kPulledLarge, kLanes };

/// A lane keeps its turn for this long. Turns of one record would send one small message for each chunk of bulk.
constexpr std::size_t kTurnBytes = 32 << 10;

std::size_t message_room(std::size_t room, const OutRecord& record) { return std::max(room, record.fetch_room); }

bool next_in_lane(Mechanisms& mechanisms, Link& link, std::size_t room, OutRecord& record) {
  // clang-format off
  switch (link.lane) {
    case kMessages:    return mechanisms.outbox.next_message(link, message_room(room, record), record);
    case kAccesses:    return Initiator::next_record(link, room, record);
    case kPulledSmall: return Outbox::next_pulled(link, Stage::pulled_small, message_room(room, record), record);
    case kReplies:     return mechanisms.responder.replies().next_record(link, room, record);
    default:           return Outbox::next_pulled(link, Stage::pulled_large, message_room(room, record), record);
  }
  // clang-format on
}

void pass_turn(Link& link) {
  link.lane = link.lane + 1 == kLanes ? 0 : link.lane + 1;
  link.lane_bytes = 0;
}

[[gnu::noinline]] bool take_turns(Mechanisms& mechanisms, Link& link, std::size_t room, OutRecord& record) {
  for (int tried = 0; tried < kLanes; ++tried) {
    if (next_in_lane(mechanisms, link, room, record)) {
      link.lane_bytes += record.header_size + record.payload.size();
      if (link.lane_bytes >= kTurnBytes) pass_turn(link);
      return true;
    }
    pass_turn(link);
  }
  return false;
}

}  // namespace

Backlog backlog_of(const Link& link) {
  if (link.aborted) return {};
  const std::uint64_t notices = Notices::backlog(link);
  const std::uint64_t rest = link.owed_bytes + Outbox::backlog(link) + Initiator::backlog(link);
  return {notices + rest, notices != 0 && rest == 0 && !link.notices.urgent, Initiator::next_read_bytes(link)};
}

bool schedule_record(Mechanisms& mechanisms, Link& link, std::size_t room, OutRecord& record) {
  if (link.aborted) return false;
  if (!link.notices.blocks.empty()) {
    mechanisms.commons.notices.next_record(link, record);
    return true;
  }
  if (link.held && mechanisms.outbox.next_offer(link, record)) return true;
  if (room == 0) return Initiator::next_record(link, 0, record);
  if ((link.requests.access_bytes | link.owed_bytes) != 0) return take_turns(mechanisms, link, room, record);
  return link.requests.queued_bytes != 0 && mechanisms.outbox.next_message(link, message_room(room, record), record);
}

}  // namespace sennit::messaging
