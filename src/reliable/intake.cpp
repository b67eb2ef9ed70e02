#include "reliable/intake.hpp"

#include <utility>

namespace sennit::reliable {
namespace {

// Each transmission takes a new stamp, so in a rush they run a little ahead of the clock.
constexpr Duration kStampLead = std::chrono::milliseconds(100);
// Until its first round trip a gauge shows no queue. In a crowd that would pass overflow off as random loss.
constexpr Duration kDelayInCrowd = std::chrono::milliseconds(1);
// Data that was overtaken by more than this part of the deadline has been sent again since. Taking it would pass for
// progress on a path that has stopped carrying data, and so put off the verdict (journal/lives.md).
constexpr int kLatenessesInDeadline = 16;

}  // namespace

Intake::Intake(Commons& commons, Links& links, PeerIndex peer, std::vector<wire::Range>& range_storage, Time arrived,
               Time now)
    : commons_(commons),
      links_(links),
      link_(links.of(peer, now)),
      reader_(commons.client, peer, link_.in.position, link_.session->doom),
      range_storage_(range_storage),
      arrived_(arrived),
      now_(now) {}

bool Intake::unseal(Bytes& packet) {
  if (!commons_.cipher) {
    if (wire::checksum_holds(packet)) return true;
  } else if (const auto number = commons_.cipher->decrypt(commons_.sessions.incoming_key(*link_.session), packet)) {
    packet = packet.first(packet.size() - wire::Cipher::kTrailerBytes);
    if (link_.replay_window.accept(*number)) return true;
    ++commons_.statistics.dropped_replayed;
    return false;
  }
  ++commons_.statistics.dropped_corrupt;
  return false;
}

void Intake::take(Bytes packet) {
  if (!link_.session->usable() || !unseal(packet)) return;
  wire::SessionPacket parsed;
  const wire::Bearings bearings{link_.in.reassembly.in_order(), link_.out.sent(), wire::stamp_of(now_)};
  if (!wire::parse(packet, bearings, range_storage_, parsed)) {
    ++commons_.statistics.dropped_malformed;
    return;
  }
  ++packets_;
  last_stamp_ = link_.in.saw_stamp(parsed.header.stamp, arrived_);
  if (!parsed.data.empty()) take_data(parsed, last_stamp_);
  if (parsed.header.has_control) take_control(parsed.control, last_stamp_);
}

void Intake::take_data(const wire::SessionPacket& packet, wire::Stamp stamp) {
  if (link_.in.head_start(stamp) * kLatenessesInDeadline > commons_.options.settings.peer_timeout) [[unlikely]] {
    ++commons_.statistics.dropped_too_late;
    return;
  }
  Reassembly& reassembly = link_.in.reassembly;
  const wire::Offset offset = packet.header.offset;
  const wire::Offset highest = reassembly.highest();
  const wire::Offset total = reassembly.total();
  const auto kept = reassembly.add(offset, packet.data, commons_.pages, [&](ConstBytes bytes) {
    if (!reader_.read(bytes)) links_.doom(link_.peer, Errc::protocol_error);
  });
  new_bytes_ += reassembly.total() - total;
  if (!packet.header.repair && offset >= highest) ++leading_;
  owe(packet.header.repair ? Urgency::soon : Urgency::lazy);

  if (kept == Reassembly::Kept::duplicate) {
    ++commons_.statistics.dropped_duplicate;
    if (!packet.header.repair) link_.in.saw_overtaken(stamp, arrived_);  // By its own repair.
  } else if (kept == Reassembly::Kept::no_room) {
    ++commons_.statistics.dropped_no_room;
  } else if (offset > highest) {
    note_gap(link_.in.widen_gap(highest, offset));
    commons_.notice(Incident::gap, link_, offset - highest);
  } else if (packet.header.repair) {
    repaired_ = true;
    commons_.weather.saw_loss();
  } else if (offset < highest) {
    ++commons_.statistics.packets_overtaken;
    link_.in.saw_overtaken(stamp, arrived_);
    if (reassembly.ranges().empty()) link_.in.suspects_overflow = false;
    owe(Urgency::soon);  // The sender may have heard of the gap, and is about to repair it.
  }
  if (wire::wraps({offset, offset + packet.data.size()})) ++commons_.statistics.offset_wraps;
}

void Intake::note_gap(std::uint64_t bytes) {
  const std::size_t payload = commons_.payload_in(link_.session->packet_bytes);
  const std::size_t packets = (bytes + payload - 1) / payload;
  missing_ += packets;
  longest_gap_ = std::max(longest_gap_, packets);
}

void Intake::take_control(const wire::Control& control, wire::Stamp stamp) {
  reader_.finish();
  const bool newest = link_.in.is_newest_control(stamp);
  const Duration stuck = link_.out.stuck_for(now_);
  if (!link_.out.take(control, newest, arrived_, now_, commons_.weather)) {
    ++commons_.statistics.dropped_malformed;
    return;
  }
  link_.out.stream.acknowledge(control.received, commons_.records,
                               [&](const SentRecord& record) { commons_.loans.retire(record); });
  // An echo from the future proves nothing.
  if (control.echo && wire::time_of(*control.echo) <= now_ + kStampLead) {
    link_.end_silence(commons_.liveness.silence(link_.peer, now_), stuck, now_);
    commons_.liveness.alive_at(link_.peer, std::min(wire::time_of(*control.echo), now_));
  }
  if (newest) {
    link_.in.take(control);
    // The end of what it has sent is missing.
    const wire::Offset highest = link_.in.reassembly.highest();
    if (control.sent > highest) {
      note_gap(link_.in.widen_gap(highest, control.sent));
      owe(Urgency::now);
    }
  }
  obey(control.ask);
}

void Intake::obey(wire::Ask ask) {
  switch (ask) {
    case wire::Ask::nothing:
      break;
    case wire::Ask::ack_soon:
      owe(Urgency::soon);
      break;
    case wire::Ask::ack_now:
      owe(Urgency::soon);  // A gap that the probe shows makes it urgent.
      // If our own probe is due, it rides on the answer: a packet less, and one more try under heavy loss.
      if (commons_.liveness.probe_due(link_.peer, now_)) link_.out.demand_answer();
      if (commons_.weather.lossy()) link_.out.doubt_tail(commons_.lone_payload(link_), arrived_);
      break;
    case wire::Ask::goodbye:
      // The answer is what any later copy will draw too.
      commons_.outbox.send_or_drop(commons_.peers.address_of(link_.peer),
                                   wire::make_rebuff(wire::Kind::no_session, link_.ids.incoming));
      links_.doom(link_.peer, Errc::peer_closed);
      break;
    case wire::Ask::reset:
      links_.doom(link_.peer, Errc::session_reset);
      break;
  }
}

void Intake::judge_congestion() {
  const Lag& lag = commons_.weather.lag;
  const bool crowded = commons_.grants.crowded();
  QueueGauge& gauge = link_.session->gauge;
  const auto round_trip = link_.out.take_sample();
  if (round_trip && crowded) gauge.presume_least(commons_.weather.least_round_trip);
  const Duration delay = gauge.measure(last_stamp_, arrived_, round_trip);
  // A crowd of slow senders holds most of the budget in grants that they have yet to read, and not in any queue.
  const bool met_queue = Congestion::met_queue(crowded ? delay - lag.slight_delay() : delay, packets_);
  if (new_bytes_ != 0) commons_.congestion.arrived(new_bytes_, met_queue, crowded);
  if (repaired_ && std::exchange(link_.in.suspects_overflow, false) && commons_.congestion.overflowed()) {
    ++commons_.statistics.budget_cuts;
    commons_.notice(Incident::budget_cut, link_);
  }
  const Duration likely_delay = crowded && !gauge.has_round_trip() ? kDelayInCrowd : delay;
  const bool met_long_queue = Congestion::met_queue(likely_delay - lag.delay_noise(), packets_);
  if (commons_.overflows.observe(leading_, missing_, longest_gap_, met_long_queue)) link_.in.suspects_overflow = true;
  commons_.weather.stormy = commons_.overflows.random_loss() > Weather::kStormLoss;
}

void Intake::finish() {
  reader_.finish();
  if (packets_ == 0 || !link_.session->usable()) return;
  link_.active_at = now_;
  if (link_.goodbyes_left == 0) link_.courtesy = {};

  judge_congestion();
  // While there is a gap, every arrival is evidence that the sender needs: its repair may be lost too.
  if (!link_.in.reassembly.ranges().empty() && urgency_ != Urgency::none) owe(Urgency::now);

  link_.in.owe(urgency_, now_);
  link_.in.time_gap(now_);
  if (commons_.grants.waiting() >= commons_.options.most_waiters && link_.in.turn_away())
    ++commons_.statistics.requests_turned_away;
  link_.in.settle(new_bytes_ != 0, commons_.grants);
  link_.in.expect(new_bytes_ != 0, link_.out.round_trip().overdue(), now_, commons_.weather);
  commons_.agenda.look_at(link_);
  links_.arm(link_, now_);
}

}  // namespace sennit::reliable
