#include "reliable/outflow.hpp"

#include "reliable/grants.hpp"

namespace sennit::reliable {
namespace {

// At 30% loss, a lull of two seconds between outages must still hold so many repairs that one gets through.
constexpr Duration kMostWeariness = std::chrono::milliseconds(40);
// A repair takes two round trips, and both must fit in a lull between two cuts. So even in a crowd, data that has long
// been stuck is probed for more often than life is (journal/gathers.md).
constexpr Duration kStuckBeforeLullsMatter = std::chrono::milliseconds(2600);
constexpr Duration kGapForRepairInLull = std::chrono::milliseconds(600);

}  // namespace

Outflow::Outflow(wire::Offset start, const Weather& weather, Time now)
    : stream(start),
      sent_(start),
      limit_(start + (weather.fixed_policy ? weather.fixed_policy->window_bytes : 0)),
      told_demand_(start),
      stamp_(wire::stamp_of(now)),
      progressed_at_(now),
      round_trip_(weather.typical_round_trip.as_guess()) {}

std::uint64_t Outflow::credit(std::uint64_t backlog, std::size_t packet_payload) const {
  const std::uint64_t granted = limit_ >= stream.end() + kCrumbBytes ? limit_ - stream.end() : 0;
  const bool fits_one_packet = stream.end() - stream.acknowledged() + backlog <= packet_payload;
  return fits_one_packet ? std::max(granted, backlog + kCrumbBytes) : granted;
}

bool Outflow::may_overdraw(std::size_t packet_payload) const {
  return stream.end() < std::max(limit_, stream.acknowledged()) + packet_payload;
}

// If the oldest bytes are lost again and again, our other repairs may be what crowds them out: they then go alone.
bool Outflow::must_repair() const {
  constexpr int kFewFutileRepairs = 3;
  return recovery.has_losses() &&
         (futile_repairs_ <= kFewFutileRepairs || recovery.first_loss().begin == stream.acknowledged());
}

wire::Stamp Outflow::next_stamp(Time now) { return stamp_ = std::max(stamp_ + 1, wire::stamp_of(now)); }

void Outflow::sent_new(std::size_t bytes, wire::Stamp stamp) {
  if (sent_ == stream.acknowledged()) progressed_at_ = wire::time_of(stamp);
  recovery.sent({sent_, sent_ + bytes}, stamp);
  sent_ += bytes;
}

void Outflow::sent_repair(std::size_t bytes, wire::Stamp stamp) {
  if (recovery.first_loss().begin == stream.acknowledged() && !must_probe_) ++futile_repairs_;
  recovery.repaired(bytes, stamp);
}

void Outflow::describe(wire::Control& control, std::uint64_t backlog, bool stopping, const Weather& weather) {
  control.busy = weather.busy;
  control.sent = sent_;
  control.backlog = stream.end() - sent_ + backlog;
  const wire::Offset demand = control.sent + control.backlog;
  const bool starved = backlog != 0 && demand > limit_;
  const bool requests = starved && (must_request() || must_probe_);
  // A probe repeats the request, so an answer to any copy will do. Else a slow peer's answers would all be too old.
  if (requests && (must_request() || request_stamp_ == 0)) request_stamp_ = stamp_;
  told_demand_ = starved ? demand : 0;

  const bool wary = weather.lossy() || echoed_ == 0;
  if (must_probe_) {
    control.ask = wire::Ask::ack_now;
  } else if (stopping && (requests || (wary && !idle()))) {
    control.ask = wire::Ask::ack_soon;
  }
  must_probe_ = false;
}

void Outflow::greeted_in(Duration wait, const Weather& weather, Time now) {
  round_trip_.greeted_in(wait);
  if (wait > Lag::kLongest && weather.crowd_explains(1, wait) && weather.machines_slow(now)) swamped_wait_ = wait;
}

void Outflow::await_answer(bool prompt, Time gone, Weather& weather) {
  prompt_stamp_ = prompt ? stamp_ : 0;
  restart_timer(gone, weather);
}

void Outflow::restart_timer(Time now, Weather& weather) {
  if (weather.fixed_policy && !recovery.empty()) {
    probe_.start_exactly(now + weather.fixed_policy->timeout);
  } else if (!recovery.empty() || request_stamp_ != 0) {
    // Data that stays lost while probes are answered must not be repeated at full speed for seconds.
    const Duration weariness = futile_repairs_ > 2 ? std::min(stuck_for(now) / 8, kMostWeariness) : Duration::zero();
    // A first packet that goes unanswered on a calm network is likelier one of a crowd than lost by chance.
    const bool wary = prompt_stamp_ != 0 && (weather.lossy() || (echoed_ == 0 && probe_.level() > 0));
    const Duration to_answer = swamped() ? 2 * swamped_wait_ : weather.time_to_answer();
    probe_.start(now, round_trip_.overdue() + to_answer + weariness + (wary ? Duration::zero() : Weather::kLazyWait),
                 weather);
    if (weather.in_crowd && !recovery.empty()) {
      const Time latest = std::max(progressed_at_ + kStuckBeforeLullsMatter, now) + kGapForRepairInLull;
      probe_.start_exactly(std::min(probe_.deadline(), latest));
    }
  } else if (!must_request()) {
    // The peer knows what we want, and repeats a grant that is lost. This is only in case it has forgotten.
    probe_.start_about(now, swamped() ? Backoff::kLongestInCrowd : Backoff::kLongest, weather.random);
  } else {
    probe_.stop();
  }
}

bool Outflow::take(const wire::Control& control, bool newest, Time arrived, Time now, Weather& weather) {
  const wire::Offset highest = control.ranges.empty() ? control.received : control.ranges.back().end;
  if (highest > sent_) return false;
  if (newest) {
    limit_ = weather.fixed_policy ? control.received + weather.fixed_policy->window_bytes : control.limit;
    reordering_ = control.reordering;
  }
  const bool answers = control.echo && *control.echo > echoed_ && *control.echo <= stamp_;
  if (answers) {
    echoed_ = *control.echo;
    must_probe_ = false;
    const bool answers_request = request_stamp_ != 0 && echoed_ >= request_stamp_;
    // When both sides speak after a quiet time, each echoes something old that nobody was waiting on.
    if (answers_request || recovery.awaited_since(echoed_)) {
      const Duration wait = arrived - wire::time_of(echoed_);
      weather.lag.answered_after(wait, weather.lossy());
      swamped_wait_ = control.busy && weather.in_crowd && !weather.stormy && wait > Lag::kLongest ? wait : Duration{};
      if (swamped()) weather.saw_swamped_peer(now);
    }
    if (answers_request) request_stamp_ = 0;
    if (control.held) {
      const Duration sample = std::max(arrived - wire::time_of(echoed_) - *control.held, Duration::zero());
      sample_ = sample;
      if (echoed_ == prompt_stamp_) weather.saw_answer_held(*control.held);
      round_trip_.add(sample);
      weather.typical_round_trip.add(sample);
      weather.least_round_trip = std::min(weather.least_round_trip, sample);
    }
  }
  if (control.received > stream.acknowledged()) {
    progressed_at_ = now;
    futile_repairs_ = 0;
  }
  const bool news = control.received >= stream.acknowledged() && recovery.acknowledge(control);
  judge_suspects(now, weather);
  if (answers || news) {
    probe_.answered();
    restart_timer(now, weather);
  }
  return true;
}

void Outflow::judge_suspects(Time now, Weather& weather) {
  const Duration patience = reordering_ == Duration::zero()
                                ? reordering_
                                : round_trip_.smoothed() + reordering_ * 5 / 4 + weather.time_to_answer();
  const bool had_losses = recovery.has_losses();
  suspects_due_ = recovery.judge_suspects(now, patience);
  if (recovery.has_losses() && !had_losses) weather.saw_loss();
}

void Outflow::doubt_tail(std::size_t packet_payload, Time probe_arrived) {
  recovery.presume_tail_lost(packet_payload, probe_arrived - round_trip_.smoothed());
}

bool Outflow::run_timers(Time now, std::size_t packet_payload, Weather& weather) {
  if (now >= suspects_due_) judge_suspects(now, weather);
  if (!probe_.expire(now, probe_.or_steep(Backoff::Pace::gentle))) return false;
  must_probe_ = true;
  ++weather.statistics.probes;
  if (weather.fixed_policy) recovery.presume_tail_lost(kMaxRecordPayload, now);
  // Where packets are being lost, a small tail is its own probe, which saves a round trip.
  if (weather.lossy()) recovery.presume_tail_lost(packet_payload, now);
  return true;
}

}  // namespace sennit::reliable
