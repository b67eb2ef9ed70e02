#include "link/pace.hpp"

#include <cmath>

namespace sennit::link {
namespace {

using std::chrono::microseconds;

// journal/machine-link.md derives these.
// A machine takes part in at most 1,800 exchanges of heartbeats a second, as far as the timeout allows.
constexpr Duration kHeartbeatGapPerMachine = microseconds(550);
constexpr Duration kKeepaliveGapPerMachine = microseconds(2500);
// A tenth of that pace costs even a starved process little, and a slower one would only make errors late.
constexpr Duration kSlowestKeepaliveGap = 10 * kKeepaliveGapPerMachine;
constexpr int kMachinesThatHalveSpotChecks = 128;  // Their heartbeats need the room.
// Where heartbeats wait in a queue, the gap between two grows by so many times that wait.
constexpr int kQueuesInGap = 8;
constexpr std::uint32_t kLateInOverload = 3;  // A packet or two may be held up where no queue stands.
// The chance that all retries are lost in the time that the longest harmless outage leaves.
constexpr double kRiskOfFalseAlarm = 1e-9;
constexpr std::uint32_t kAnswersInAverage = 16;

/// It falls at once and rises slowly, since only a queue that stands shows overload.
Duration standing_wait(Duration last, Duration sample) { return std::min(sample, last + (sample - last) / 4); }

}  // namespace

std::uint32_t Pace::crowd_of(const RemoteMachine& machine) const {
  const std::uint32_t theirs = machine.machines;
  const std::size_t presumed = estimates_.job_size() / std::max<std::size_t>(state_.roster.size(), 1);
  return std::max(machines(), theirs != 0 ? theirs : static_cast<std::uint32_t>(presumed));
}

void Pace::take_machines(const Address& peer, std::uint32_t machines, Time now) {
  RemoteMachine& machine = state_.machine_at(peer, now);
  if (machines > machine.machines) machine.machines = machines;
}

Duration Pace::paced(Duration gap, const RemoteMachine& machine) const {
  return std::max(gap, std::min(gap + kQueuesInGap * Duration(machine.queueing_delay), longest_interval()));
}

Duration Pace::gap_for_loss(const RemoteMachine& machine) const {
  const double tries = std::log(kRiskOfFalseAlarm) / std::log(std::clamp(machine.loss.load(), 0.01F, 0.9F));
  // Few machines can afford to be ready for loss that has yet to be seen.
  const Duration longest = std::clamp(kKeepaliveGapPerMachine * crowd_of(machine), interval() / 3, interval());
  return std::clamp(std::chrono::duration_cast<Duration>(timeout_ / 3 / tries), fastest(), longest);
}

// After an outage, only those that loss has held back get as far as being urgent, so they are few.
Duration Pace::retry_gap(const RemoteMachine& machine, bool urgent) const {
  return urgent ? fastest() : paced(gap_for_loss(machine), machine);
}

bool Pace::is_crowd(std::size_t peers) const { return kSlowestKeepaliveGap * peers > timeout_ / 2; }

Duration Pace::round_of_spot_checks(std::size_t sessions) { return kKeepaliveGapPerMachine * sessions; }

Pace::Admission Pace::admit_keepalive(const Address& peer, const Request& request, Time now) {
  const auto [need, urgent, waited, queueing_delay, yields] = request;
  RemoteMachine& machine = state_.machine_at(peer, now);
  const bool is_spot_check = need == Need::spot_check;
  const std::uint32_t crowd = peer.ip != own_.ip ? crowd_of(machine) : 1;
  const Duration for_queue = std::min(kQueuesInGap * queueing_delay, interval());
  Duration gap = std::max(kKeepaliveGapPerMachine * crowd, for_queue);
  if (need == Need::loss) gap = std::min(gap, gap_for_loss(machine));
  // A deadline stands still while its question is held back. One or two late heartbeats are no reason for that: they
  // may be the last that come, and their wait would then stand for good.
  const bool is_repeat = need == Need::doubt || need == Need::loss;
  const bool may_be_stragglers = machine.late_in_a_row != 0 && machine.late_in_a_row < kLateInOverload;
  if (!is_repeat || !may_be_stragglers) gap = paced(gap, machine);
  if (is_spot_check) gap += gap * crowd / kMachinesThatHalveSpotChecks;
  // So about one at a time waits for a process that the whole crowd asks, however little of a core that has.
  if (is_spot_check || need == Need::grant)
    gap = std::max(gap, std::min(std::min(machine.keepalive_wait.get(), kSlowestKeepaliveGap) * crowd, timeout_));
  if (need == Need::loss && urgent) gap = std::min(gap, fastest());
  SharedTime& turn = machine.keepalive_turns.at(static_cast<std::size_t>(need == Need::loss ? Need::doubt : need));
  // A session may take a turn as early as it has waited long, which orders them without a queue and at the same rate.
  const Duration early = std::min(waited, 3 * interval());
  const auto takes = [&](SharedTime& limit, Duration every) {
    return limit.take_turn(every, now + early, interval() + early);
  };
  const bool admitted =
      !yields && takes(turn, gap) && (!is_spot_check || takes(state_.spot_turn, kKeepaliveGapPerMachine));
  return {admitted, is_spot_check ? interval() : std::clamp(gap, fastest(), interval()), 2 * gap_for_loss(machine)};
}

// The holder of the lease goes first while it is answered, and last when it is not: its own port may be blocked.
Time Pace::next_question(const RemoteMachine& machine, Time asked, bool urgent) const {
  const bool unanswered = machine.has_left_unanswered(asked), holds_lease = machine.asker == own_.port;
  const Duration gap =
      unanswered
          ? retry_gap(machine, urgent)
          : paced(std::clamp(kHeartbeatGapPerMachine * crowd_of(machine), interval(), longest_interval()), machine);
  // Their questions do for both machines, as long as they echo our answers.
  const Time last =
      unanswered ? asked : std::max(asked, std::min(machine.questioned_at.get(), machine.echoed_at.get() + gap));
  return last + gap + (holds_lease == unanswered ? gap / 8 : Duration::zero());
}

// A link often begins amid an overload, so at first the shortest round trip to any peer stands in for its own.
void Pace::measure_queue(RemoteMachine& machine, Duration sample) const {
  const Duration round_trip = std::max(sample - 2 * kStampTick, Duration(1));
  const std::uint32_t samples = machine.round_trips++;
  if (samples == 0 || round_trip < Duration(machine.least_round_trip)) machine.least_round_trip = round_trip.count();
  const Duration least = std::min(Duration(machine.least_round_trip),
                                  samples < kAnswersInAverage ? estimates_.min_round_trip() : kForever);
  machine.queueing_delay = standing_wait(Duration(machine.queueing_delay), round_trip - least).count();
  machine.late_in_a_row = is_long(round_trip - least) ? machine.late_in_a_row + 1 : 0;
}

bool Pace::is_long(Duration wait) const { return kQueuesInGap * wait > interval() / 2; }

bool Pace::is_overloaded(const RemoteMachine& machine) const {
  return machine.late_in_a_row >= kLateInOverload && is_long(Duration(machine.queueing_delay));
}

void Pace::measure_keepalive(const Address& peer, Duration round_trip, Time now) {
  RemoteMachine& machine = state_.machine_at(peer, now);
  if (const Duration least = machine.min_rtt.get(); least != Duration::zero())
    machine.keepalive_wait.set(standing_wait(machine.keepalive_wait.get(), std::max(round_trip, least) - least));
}

void Pace::measure_loss(RemoteMachine& machine, Time echo) {
  // The answer to an earlier try shows that that was late, and not lost.
  const bool was_lost = machine.retried && echo + kStampTick > machine.asked_at.get();
  machine.retried = false;
  if (machine.answers < kAnswersInAverage) ++machine.answers;
  machine.loss = std::lerp(machine.loss.load(), was_lost ? 1.0F : 0.0F, 1 / static_cast<float>(machine.answers + 1));
}

}  // namespace sennit::link
