// The sending side of fan-in bundles: what the endpoints of a machine have for one busy receiver leaves together.
//
// This is Nagle's algorithm for a machine. The first few packets go directly. While those are unanswered, the next
// sender becomes the *carrier*, and all later ones *park* their packets in their trays. Once the carrier has been
// answered, it asks for the trays' bytes as a backlog of its own session, and sends them as they are granted. The
// acknowledgements that the replies draw are collected for a moment, and need no grant.
//
// Invariant: no packet depends on a neighbour. A carrier keeps renewing a lease, and a sender that finds it expired
// sends all the trays itself. A tray that has been taken is a packet on the network, which its session's timers repair
// directly. docs/internals/bundles.md describes the whole.
#pragma once

#include "reliable/bundles/bundler.hpp"
#include "reliable/loss/probe_pacer.hpp"
#include "reliable/send/transmitter.hpp"
#include "reliable/session/active_sessions.hpp"

namespace sennit::reliable {

class FanIn {
 public:
  FanIn(const Options& options, Sessions& sessions, ActiveSessions& active_sessions, Liveness& liveness,
        const NetworkEstimates& network, ProbePacer& pacer, const paths::Paths& paths, Carrier& carrier,
        Bundler& bundler, Transmitter& transmitter, ReadyList& ready_list, Statistics& statistics)
      : limits_(options.fan_in),
        sessions_(sessions),
        active_sessions_(active_sessions),
        liveness_(liveness),
        network_(network),
        pacer_(pacer),
        paths_(paths),
        carrier_(carrier),
        bundler_(bundler),
        transmitter_(transmitter),
        ready_list_(ready_list),
        statistics_(statistics) {}

  /// Call before a small turn that joins no other bundle. Returns whether it must be given through `park`.
  bool wants(ActiveSession& active, const Backlog& backlog, Time now) {
    return carrier_.neighbours() >= limits_.least_crowd && wants_with_care(active, backlog, now);
  }
  template <class GiveTurn>
  void park(ActiveSession& active, Time now, GiveTurn give_turn) {
    const Bytes tray = trays().bytes_of(slot_);
    // A later ACK frame says all that an earlier one did.
    const std::size_t untaken = trays().clear(slot_), before = active.out.is_parked() ? untaken : 0;
    std::size_t bytes = before;
    active.in.joins_fan_in = true;
    bundler_.queue().capture(active.mtu, tray.size() - std::min(tray.size(), before + kLabelsBytes), give_turn,
                             [&](ConstBytes packet, bool /*ecn*/) {
                               if (bytes + wire::Segment::kLabelBytes + packet.size() > tray.size()) return;
                               bytes += wire::Segment::kLabelBytes +
                                        wire::write_labelled(&tray[bytes], wire::Segment::kParked, packet).size();
                             });
    active.in.joins_fan_in = false;
    publish(active, bytes, now);
  }

  /// Call in every pass, before turns are given.
  void attend(Time now) {
    if (errand_.role != Role::none || now >= acks_due_) attend_with_care(now);
  }
  Time next_deadline() const { return std::min(errand_.due, acks_due_); }
  /// The next pass sends all that we have parked or would have carried, and we take on no more.
  void begin_close() {
    is_closed_ = true;
    if (errand_.due != kNever) errand_.due = Time{};
    if (acks_due_ != kNever) acks_due_ = Time{};
  }

 private:
  using State = link::Trays::State;
  enum class Role : std::uint8_t { none, asks, carries, parked };

  /// Room for the labels of the packets of one turn.
  static constexpr std::size_t kLabelsBytes = 8 * wire::Segment::kLabelBytes;

  /// Where trays are sent, and how.
  struct Receiver {
    Address address{};
    std::uint32_t tag = 0;
    std::size_t segment_bytes = 0;
  };
  /// What our label stands for, unless that is an acknowledgement.
  struct Errand {
    Role role = Role::none;
    PeerIndex peer{};
    std::uint64_t session_id = 0;
    Receiver receiver{};
    Time since{};
    Time due = kNever;          ///< When a carrier renews its lease, or one that has parked looks at that.
    wire::Timestamp asked = 0;  ///< The echo that answers our latest direct packet or request.
  };

  link::Trays& trays() { return carrier_.trays(); }
  link::Trays::Survey survey(std::uint32_t tag, Time now) {
    return trays().survey(tag, slot_, 2 * liveness_.interval(), now);
  }
  static Receiver receiver_of(const ActiveSession& active);

  [[gnu::noinline]] bool wants_with_care(ActiveSession& active, const Backlog& backlog, Time now);
  bool may_wait(const ActiveSession& active, const Backlog& backlog, Time now) const;
  /// Whether the peer may have so much to do that a round trip of waiting is worth the sends that it saves.
  bool may_be_busy(const ActiveSession& active) const;
  bool wants_ack(const ActiveSession& active, Time now);
  void begin(Role role, const ActiveSession& active, Time now);
  void publish(ActiveSession& active, std::size_t bytes, Time now);
  void publish_ack(const ActiveSession& active, std::size_t bytes, Time now);
  Duration lease(const ActiveSession& active, Time now) const;
  void renew(const ActiveSession& active, Time now);
  void look_again(ActiveSession& active, Time now);

  [[gnu::noinline]] void attend_with_care(Time now);
  void attend_parked(ActiveSession& active, Time now);
  void attend_carrying(ActiveSession& active, Time now);
  /// Each packet could have gone without one. So a round trip is spent on it only if all machines' bundles may be many.
  bool needs_no_grant(const ActiveSession& active, std::size_t waiting) const;
  /// Sends about `granted` bytes of the `waiting` ones, which may be none, and asks for the rest.
  void send_granted(ActiveSession& active, std::size_t granted, std::size_t waiting, Time now);
  /// Ends the errand. What it leaves in trays is sent at once, without a grant.
  void abandon(Time now);
  /// Ends it without sending anything. Our packets, if we had any, left at `gone`.
  void end(Time gone);

  /// Queues the trays in that state for the receiver, ours first, until they make `enough` bytes. Returns their bytes.
  std::size_t collect(const Receiver& receiver, State state, std::size_t enough, Time now);
  std::size_t collect_slot(std::uint8_t slot, const Receiver& receiver, State state, Time now);
  void send_collected(const Receiver& receiver);
  void send_acks(Time now);

  const FanInLimits limits_;
  Sessions& sessions_;
  ActiveSessions& active_sessions_;
  Liveness& liveness_;
  const NetworkEstimates& network_;
  ProbePacer& pacer_;
  const paths::Paths& paths_;
  Carrier& carrier_;
  Bundler& bundler_;
  Transmitter& transmitter_;
  ReadyList& ready_list_;
  Statistics& statistics_;

  std::uint8_t slot_ = 0;
  bool is_closed_ = false;
  Errand errand_;
  /// The peer whose reply to a parked packet we have yet to acknowledge.
  std::optional<PeerIndex> owes_ack_;
  /// How long the acknowledgement that is being parked may wait. Empty if it is data that is being parked.
  std::optional<Duration> ack_patience_;
  Receiver ack_receiver_;
  Time acks_due_ = kNever;  ///< When we send all the acknowledgements for `ack_receiver_`, if that falls to us.
};

}  // namespace sennit::reliable
