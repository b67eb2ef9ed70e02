// The machine link: two machines tell each other which of their processes run, at a cost that does not depend on how
// many they have. docs/internals/liveness.md describes the whole, and journal/machine-link.md has the measurements.
//
// It has no thread and no socket. Every endpoint has one of these objects, over the `MachineState` that they share, and
// heartbeats travel between the endpoints' own ports, by their paths. Whoever is asked answers for its whole machine.
// The endpoint whose question was answered last holds a *lease*, which only means that it is the first to find the next
// one due. If it is late, or is not answered, any other that waits for that machine asks in its place, and other ports
// are tried. So no one process or port can make a machine look dead.
//
// Invariant: a process is reported alive as of a time only if it ran at that time or later, and a padded
// packet that left this machine no earlier has been echoed in a padded packet.
#pragma once

#include <functional>
#include <optional>

#include "base/random.hpp"
#include "link/own_port.hpp"
#include "link/pace.hpp"
#include "wire/heartbeat.hpp"

namespace sennit::link {

class MachineLink {
 public:
  struct Options {
    Address own;
    std::uint64_t incarnation = 0;
    Duration timeout{};                           ///< The silence after which a peer is given up.
    std::size_t processes_in_packet = 0;          ///< How many one heartbeat can list.
    const paths::Directory* directory = nullptr;  ///< See `OwnPort`.
    std::uint32_t phantom_machines = 0;           ///< As in `reliable::Options`.
  };

  class Client : public Pace::Estimates {
   public:
    /// `is_overdue`: the receiver should have answered by now, so that its path may be in question.
    virtual void send(const wire::Heartbeat& heartbeat, const Address& to, bool is_overdue, Time now) = 0;
    /// Whether, since the last call, this endpoint has left packets unread or unanswered for want of time.
    virtual bool has_been_behind() = 0;
    /// Packets that have arrived since may still be unread.
    virtual Time read_until() const = 0;
  };

  /// What a peer's machine has said of it.
  struct Report {
    Time alive_at;
    bool behind = false;      ///< Whether it is now, so that its answers may be late.
    bool overloaded = false;  ///< Whether heartbeats stand in a long queue, which makes answers late too.
    bool heard = false;       ///< Whether the machine still speaks.
    bool exited = false;      ///< Whether a neighbour of ours has had proof of that.
  };

  MachineLink(MachineState& state, Client& client, const Options& options);
  ~MachineLink();
  MachineLink(const MachineLink&) = delete;
  MachineLink& operator=(const MachineLink&) = delete;

  /// Asks the peer's machine about it, if that is due. Returns when to call again, for as long as the peer is waited
  /// for. It is `urgent` if the peer is about to be given up.
  Time watch(const Address& peer, bool urgent, Time now);
  /// Makes the questions to the peer's machine urgent for an `interval`. Returns for how long no process there has
  /// asked or answered ours, less the time that it would need to be heard after an outage; or 0 if it is not being
  /// asked.
  Duration press(const Address& peer, Time now);
  bool is_pressed(const Address& peer, Time now) const {
    return now - state_.machine_at(peer, now).pressed_at.get() < interval();
  }
  /// An `incarnation` of 0 stands for any. Without one there is no report.
  std::optional<Report> report_on(const Address& peer, std::optional<std::uint64_t> incarnation, Time now) const;
  /// Whether this endpoint was behind at its last mark.
  bool is_behind() const { return behind_; }
  /// Since when no report shows the peer to be within reach, because our own port is blocked; or `kNever`.
  Time blocked_towards(const Address& peer) const { return own_port_.is_outside(peer) ? blocked_since() : kNever; }

  /// Call with each heartbeat that has been verified.
  [[gnu::noinline]] void take(const wire::Heartbeat& heartbeat, Time arrived, Time now);
  /// Call when the peer has answered, in a session, a packet that left at `then`. Only a `padded` exchange shows that
  /// data can pass.
  void on_echo(const Address& peer, Time then, bool padded);
  /// Call when the peer has asked whether we are alive.
  void on_probe(const Address& peer) { own_port_.on_contact(peer); }
  /// Call with proof that this incarnation has exited, so that the neighbours may fetch their own at once.
  void on_exit(const Address& peer, std::uint64_t incarnation);

  void run(Time now);
  Time next_deadline() const { return next_run_; }

  /// How many this machine has.
  std::size_t endpoints() const { return state_.roster.size(); }
  Pace& pace() { return pace_; }
  Duration interval() const { return pace_.interval(); }

 private:
  using Purpose = wire::Heartbeat::Purpose;

  struct Question {
    Address to;
    Time at;
  };

  Time blocked_since() const { return own_port_.blocked_since(); }
  Address choose_receiver(const RemoteMachine& machine, const Address& peer, bool is_retry);
  /// Any process of the directory that `fits`.
  std::optional<Address> draw_among(const std::function<bool(const Address&)>& fits);
  /// A process on another machine, and if possible not one whose word has ceased.
  std::optional<Address> draw_running(Time now);
  Time ask_if_unlisted(const RemoteMachine& machine, const Address& peer, bool urgent, Time now);
  void ask(const RemoteMachine& machine, const Address& to, Purpose purpose, bool is_overdue, Time now);

  wire::Heartbeat compose(Purpose purpose, Time now) const;
  void send_with_roster(wire::Heartbeat heartbeat, const Address& to, bool is_overdue, Time now);
  /// The time that one of our stamps stands for, unless it is too old to prove anything.
  std::optional<Time> time_of(std::uint64_t stamp, Duration oldest, Time now) const;
  void take_list(RemoteMachine& machine, const wire::Heartbeat& heartbeat, Time echo, Time now);
  /// As of when a process that is listed as having run at `ran_at` counts as alive. It `runs` if anything but the `age`
  /// of its mark suggests so.
  Time last_within_reach(const RemoteMachine& machine, RemoteProcess& process, Time ran_at, Duration age,
                         bool runs) const;
  /// As of when an `echo` that came in no answer shows the machine to be within reach.
  Time proved_unasked(RemoteMachine& machine, Time echo, Time now) const;
  void take_answer(RemoteMachine& machine, const wire::Heartbeat& answer, Time echo);
  /// Has all endpoints of this machine make marks. `contact` is a process that waits for it.
  void begin_marking(const Address& contact, Time now);
  void wake_neighbours(const Address& contact, Time now);

  /// Makes sure that this endpoint makes marks and checks its port.
  void stay_awake(Time now);
  Roster::Mark own_mark(Roster::State state, Time now) const;
  Roster::State waking_state() const { return behind_ ? Roster::State::behind : Roster::State::awake; }
  /// Call when `peer` has answered a packet that left this port at `then`.
  void take_echo(const Address& peer, Time then);
  /// Whom to ping while the port counts as blocked and there is no partner.
  Address in_place_of(const Address& contact, Time now);
  /// Returns when to call it again.
  Time check_own_port(Time now);
  void remind(const Address& peer, Time now);

  MachineState& state_;
  Client& client_;
  const Options options_;
  Random random_;
  Pace pace_{state_, client_, options_.own, options_.timeout, options_.phantom_machines};
  OwnPort own_port_{state_, options_.own, options_.directory, interval()};

  Time next_run_ = kNever;
  bool behind_ = false;
  /// Our own latest question, while it is unanswered.
  std::optional<Question> unanswered_;
  /// A peer on that machine that has answered a later packet, and to which a path therefore works.
  std::optional<Address> ask_again_;
};

}  // namespace sennit::link
