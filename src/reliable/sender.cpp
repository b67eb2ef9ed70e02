#include "reliable/sender.hpp"

#include "reliable/transmission.hpp"

namespace sennit::reliable {
namespace {

// What is small enough to go ahead of other peers' bulk.
constexpr std::size_t kQuickPackets = 4;
constexpr std::size_t kSliceBytes = 16 << 10;
constexpr int kLinksInSlice = 48;
constexpr Duration kDeviceRetry = std::chrono::microseconds(50);

std::size_t packets_in_turn(const Link& link) { return ProviderLimits::most_burst_bytes / link.packet_bytes; }

}  // namespace

bool Sender::run(Time now, Moment moment, bool arrivals_flowing) {
  Agenda& agenda = commons_.agenda;
  Tempo& tempo = commons_.tempo;
  tempo.called(now, moment == Moment::posting);
  if (moment != Moment::posting) {
    run_of_posts_.end();
  } else if (agenda.has_work() && tempo.defers_post(run_of_posts_, now)) {
    return false;
  }
  const bool occupied = moment != Moment::waiting || arrivals_flowing || agenda.has_bulk();
  behind_ = arrivals_flowing && moment == Moment::waiting;
  // In a storm most packets draw a probe, and the answer is what the sender is waiting for.
  in_flurry_ = occupied && tempo.in_flurry(now) && !commons_.weather.stormy;
  const Link* held = agenda.first_held();
  if (held && (moment != Moment::posting || now - held->packing.held_since() >= Packing::kLongestHold)) {
    agenda.release_held();
  }
  issue_grants(now);

  // Nothing new is built while the provider refuses the old: it would be stale by the time it left.
  const std::uint64_t sent_before = commons_.statistics.packets_sent;
  jammed_ = jammed_ && !commons_.outbox.flush();
  serve_agenda(now, moment);
  jammed_ = !commons_.outbox.flush();
  tempo.worked_for(static_cast<int>(commons_.statistics.packets_sent - sent_before) * kTimePerPacket);
  commons_.loans.settle();
  retry_at_ = jammed_ || commons_.loans.waiting() ? now + kDeviceRetry : kNever;
  if (!agenda.has_work()) tempo.caught_up(now);
  return !jammed_ && (agenda.has_work() || (moment == Moment::waiting && agenda.first_held()));
}

void Sender::serve_agenda(Time now, Moment moment) {
  Agenda& agenda = commons_.agenda;
  Link* link = nullptr;
  for (int i = 0; i < kLinksInSlice && has_room() && (link = agenda.next_quick()); ++i) serve_quick(*link, now, moment);
  // Bulk gets one turn however many small things there were, or a steady stream of them would starve it.
  for (int i = 0; i < kLinksInSlice && (i == 0 ? !blocked() : has_room()) && (link = agenda.next_bulk()); ++i) {
    give_turn(*link, packets_in_turn(*link), now);
    commons_.tempo.sent_bulk(now, moment == Moment::posting);
  }
}

Time Sender::next_deadline() const {
  const bool has_work = commons_.agenda.has_work() || commons_.agenda.first_held() || !commons_.outbox.empty();
  return has_work && !jammed_ ? Time{} : retry_at_;
}

bool Sender::has_room() const { return !blocked() && commons_.outbox.waiting_bytes() < kSliceBytes; }

void Sender::issue_grants(Time now) {
  while (const Credit* credit = commons_.grants.grant_next(now)) {
    Link& link = links_.of(credit->peer, now);
    link.in.owe(Urgency::now, now);
    commons_.agenda.look_at(link);
    ++commons_.statistics.grants;
  }
}

void Sender::serve_quick(Link& link, Time now, Moment moment) {
  if (!link.session->usable()) return;
  const Backlog backlog = commons_.client.backlog(link.peer);
  const bool urgent = link.is_urgent();
  if (!urgent && backlog.bytes == 0 && link.in.urgency() != Urgency::soon) return;

  const std::size_t payload = commons_.payload_in(link.packet_bytes);
  // A little short of a whole burst, so that the message that crosses the line still fits in it.
  if (link.packing.holds(backlog, moment, run_of_posts_, packets_in_turn(link) * payload * 7 / 8, now) && !urgent) {
    commons_.agenda.hold(link);
  } else if (answer_can_wait(link, backlog, now)) {
    commons_.tempo.bet();
    commons_.agenda.hold(link);
  } else if (backlog.bytes <= kQuickPackets * payload) {
    if (backlog.reply_bytes >= payload && !commons_.grants.crowded()) {
      link.in.invite(backlog.reply_bytes, commons_.grants);
      issue_grants(now);
    }
    give_turn(link, kQuickPackets + 1, now);
  } else if (commons_.agenda.is_next(link) || !urgent) {
    commons_.agenda.add_bulk(link);
  } else {
    give_turn(link, 0, now);
  }
}

bool Sender::answer_can_wait(const Link& link, const Backlog& backlog, Time now) const {
  if ((backlog.bytes != 0 && !backlog.only_receipts) || link.out.must_repair()) return false;
  if (in_flurry_ && !link.is_urgent() && now - link.packing.held_since() < Tempo::kLongestDelay) return true;
  // While packets queue for us, we are the bottleneck, and what an answer sets off would only join that queue.
  return behind_ && now - link.turn_at < commons_.tempo.backlog_age();
}

[[gnu::flatten]] void Sender::give_turn(Link& link, std::size_t most_packets, Time now) {
  if (!link.session->usable()) return;
  link.packing.sent();
  link.turn_at = now;
  if (Transmission(commons_, link, now).run(most_packets)) commons_.agenda.add_bulk(link);
  links_.arm(link, now);
}

}  // namespace sennit::reliable
