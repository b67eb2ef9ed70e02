// How often one machine may ask another anything, by a heartbeat or by a session's keepalive.
//
// Silence cannot tell an outage from an overload, so the pace never follows from silence. It follows from what was
// known before: how many machines either side has met, how many heartbeats have been lost, and how long they wait in
// queues.
#pragma once

#include "link/machine_state.hpp"

namespace sennit::link {

class Pace {
 public:
  /// What the endpoint's sessions know.
  class Estimates {
   public:
    virtual ~Estimates() = default;
    /// The shortest that has been seen to any peer, or `kForever`.
    virtual Duration min_round_trip() const = 0;
    /// How many processes the job seems to have.
    virtual std::size_t job_size() const = 0;
  };

  /// Why a session wants to send a keepalive.
  enum class Need : std::uint8_t {
    spot_check,  ///< Nothing is known to be wrong.
    grant,       ///< Nor is anything here, but the session has bytes to send or to receive.
    greeting,    ///< The peer has not answered, and has no session. Many such may be dead, and be waited for again and
                 ///< again.
    doubt,       ///< The peer has not answered, or its machine has not vouched for it lately.
    loss,        ///< It has not answered, although it has been reading on.
  };

  struct Request {
    Need need;
    bool urgent = false;
    Duration waited{};  ///< Since the session last asked, or was answered. Those that have waited longer go first.
    Duration queueing_delay{};  ///< What the sessions have seen, perhaps before any heartbeat has.
    bool yields = false;        ///< It is refused, and takes nobody's turn.
  };

  struct Admission {
    bool admitted;
    Duration retry_after;  ///< If it is not.
    /// Questions that are further apart than this are too few to show, at the link's loss, that a peer is out of reach.
    Duration longest_gap;
  };

  Pace(MachineState& state, const Estimates& estimates, const Address& own, Duration timeout,
       std::uint32_t phantom_machines)
      : state_(state), estimates_(estimates), own_(own), timeout_(timeout), phantom_machines_(phantom_machines) {}

  /// The time between two heartbeats while all is well, and between two marks.
  Duration interval() const { return timeout_ / 14; }
  Duration fastest() const { return timeout_ / 128; }
  /// Whether so many peers are more than a process that is behind can answer in the time that an outage leaves.
  bool is_crowd(std::size_t peers) const;
  /// The least time in which a machine can check so many idle sessions.
  static Duration round_of_spot_checks(std::size_t sessions);
  /// Lengthens a gap if the heartbeats wait in a queue, which shows that one of the machines is sent too much.
  Duration paced(Duration gap, const RemoteMachine& machine) const;
  bool is_overloaded(const RemoteMachine& machine) const;
  /// It is `urgent` if a peer is about to be given up.
  Duration retry_gap(const RemoteMachine& machine, bool urgent) const;
  /// When this endpoint should send the machine a question, if the last of any here left at `asked`.
  Time next_question(const RemoteMachine& machine, Time asked, bool urgent) const;
  /// Whether the two machines have a packet to spare for one session's keepalive. Each gives about 400 a second to
  /// each of the first four needs, and shares them among the machines that it has met. For the first two it gives
  /// fewer while answers are slow. A loss may be retried as often
  /// as a heartbeat is.
  Admission admit_keepalive(const Address& peer, const Request& request, Time now);

  /// Call when a session with the peer is opened or attempted.
  void meet(const Address& peer, Time now) { state_.machine_at(peer, now); }
  /// How many machines ours has met, and so may be asked by.
  std::uint32_t machines() const { return state_.machines_met + phantom_machines_; }
  /// Call with what the peer has given for `machines`.
  void take_machines(const Address& peer, std::uint32_t machines, Time now);
  /// Call with the round trip of each heartbeat that brings a newer echo.
  void measure_queue(RemoteMachine& machine, Duration sample) const;
  /// Call with the round trip of each keepalive that is answered.
  void measure_keepalive(const Address& peer, Duration round_trip, Time now);
  /// Call if that is the answer to a question, before the echo is recorded.
  static void measure_loss(RemoteMachine& machine, Time echo);

 private:
  Duration longest_interval() const { return timeout_ / 6; }
  /// Whether such a wait in a queue shows overload, if it lasts.
  bool is_long(Duration wait) const;
  std::uint32_t crowd_of(const RemoteMachine& machine) const;
  Duration gap_for_loss(const RemoteMachine& machine) const;

  MachineState& state_;
  const Estimates& estimates_;
  const Address own_;
  const Duration timeout_;
  const std::uint32_t phantom_machines_;
};

}  // namespace sennit::link
