// All that the endpoints of one machine keep together, in memory that belongs to none of them. They have the same key,
// epoch, peer timeout, IP address and clock. An endpoint that can share no memory is a machine of its own.
//
// Every field is one word, which starts as 0 and makes sense by itself. Whatever else belongs to a machine, and not to
// its processes, goes here too.
#pragma once

#include <memory>
#include <span>

#include "link/grant_clock.hpp"
#include "link/roster.hpp"
#include "link/shared_words.hpp"
#include "sennit/address.hpp"

namespace sennit::link {

/// The times that heartbeats echo are rounded down to this.
inline constexpr Duration kStampTick = std::chrono::milliseconds(1);

/// What is known of the machine at one IP address.
struct RemoteMachine {
  bool has_left_unanswered(Time asked) const { return echoed_at.get() + kStampTick <= asked; }

  SharedTime echoed_before;  ///< What `echoed_at` was before it last changed.
  /// The newest of our times that a heartbeat from there has echoed. The next four fields are from that heartbeat.
  SharedTime echoed_at;
  std::atomic<std::uint64_t> identity;
  std::atomic<std::uint16_t> speaker;   ///< The port that it came from.
  std::atomic<std::uint16_t> deputy;    ///< The port of any process that it listed as awake.
  std::atomic<std::uint32_t> machines;  ///< How many machines that one has met, or 0 if it has not said.
  std::atomic<Duration::rep> least_round_trip, queueing_delay;  ///< Of heartbeats.
  std::atomic<std::uint32_t> round_trips;                       ///< How many have been measured.
  std::atomic<std::uint32_t> late_in_a_row;  ///< How many of the latest have each waited as in an overload.
  /// The newest stamp that has come, above the milliseconds of its arrival, which wrap.
  std::atomic<std::uint64_t> heard;
  Relaxed<Time> proof_while_deaf, deaf_until;  ///< See `MachineLink::proved_unasked`.

  SharedTime asked_at;                 ///< When we last sent a heartbeat that wants an answer.
  std::atomic<std::uint16_t> asker;    ///< The port that sent it, which holds the lease.
  std::atomic<bool> retried;           ///< Whether the one before it was still unanswered.
  std::atomic<float> loss;             ///< A moving average of how often a retry was needed.
  std::atomic<std::uint32_t> answers;  ///< How many are in that average.
  SharedTime search_turn;    ///< When a process of ours last began to look for another path for the heartbeats.
  SharedTime pressed_at;     ///< When `MachineLink::press` was last called for it.
  SharedTime questioned_at;  ///< When a question last came from there.

  Relaxed<Duration> keepalive_wait;  ///< How long keepalives have lately waited, in queues or for either side's core.
  std::array<SharedTime, 4> keepalive_turns;  ///< Rate limits: see `Pace::admit_keepalive`.

  SharedTime pinged_at;                    ///< When any process of ours last checked its port against this machine.
  SharedTime ponged_at;                    ///< When the latest such ping left that has been answered,
  std::atomic<std::uint16_t> ponged_port;  ///< and by whom.

  Relaxed<Duration> min_rtt;  ///< The shortest round trip of any session with it, or 0.
  SharedTime min_rtt_turn;    ///< When that last crept up.
};

/// What another machine has said of the process at one of its ports.
struct RemoteProcess {
  /// From the top: the milliseconds of our clock as of which it ran, three flags, and the low bits of its incarnation.
  std::atomic<std::uint64_t> report;
  std::atomic<std::uint64_t> listed_by;  ///< The identity of the machine that said so.
  SharedTime asked_at;                   ///< When it was last sent a heartbeat of its own, because no other listed it.
  /// The echoes before and after the latest silence of its machine during which it ran. The second is 0 once it has run
  /// since.
  Relaxed<Time> cut_from, cut_until;
  /// When any session of ours last probed it, and when the latest probe left that it has answered.
  SharedTime probed_at, answered_at;
  SharedTime patient_until;  ///< Until when its answers count as late.
};

struct MachineState {
  using Pointer = std::unique_ptr<MachineState, void (*)(MachineState*)>;

  static constexpr std::size_t words() { return sizeof(MachineState) / sizeof(std::uint64_t); }
  /// The state in `shared`, which were all zero at first; or, if that is empty, one for the caller alone. Only the
  /// pages that are used take memory.
  static Pointer open(std::span<std::uint64_t> shared);

  /// The record of the machine that has this address. A new one counts as met.
  RemoteMachine& machine_at(const Address& address, Time now);
  RemoteProcess& process_at(const Address& address, Time now);
  RemoteProcess* find_process(const Address& address);

  std::atomic<std::uint64_t> identity;  ///< Random, and not 0 once an endpoint has opened.
  std::atomic<std::uint32_t> machines_met;
  std::atomic<std::uint32_t> partners_tried;  ///< It chooses the process against which ports are checked.
  SharedTime watched_at;                      ///< When a question was last sent or received.
  SharedTime echoed_at;                       ///< The newest of our times that any heartbeat or pong has echoed.
  SharedTime echoed_remotely_at;              ///< The same, of those from other machines.
  SharedTime wake_turn;                       ///< When the sleepers of the roster were last woken.
  SharedTime spot_turn;                       ///< As in `RemoteMachine`, towards all machines together.
  SharedTime probe_turn;                      ///< See `reliable::ProbePacer`.
  std::array<GrantClock, 4> grant_clocks;     ///< One for each `reliable::Distance` but the local.
  std::atomic<std::uint64_t> loss_tally;      ///< See `reliable::LossySender`.
  Roster roster;
  SharedTable<RemoteMachine, 16'384> machines;
  SharedTable<RemoteProcess, 131'072> processes;
};

}  // namespace sennit::link
