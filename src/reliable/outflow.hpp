#pragma once

#include <optional>
#include <utility>

#include "reliable/backoff.hpp"
#include "reliable/loss_recovery.hpp"
#include "reliable/send_stream.hpp"
#include "reliable/weather.hpp"

namespace sennit::reliable {

/// The sending half of a link: how much may be sent, what the peer has answered, and when to ask again.
class Outflow {
 public:
  Outflow() = default;
  Outflow(wire::Offset start, const Weather& weather, Time now);

  SendStream stream;
  LossRecovery recovery;

  /// Bytes up to here have left at least once. The stream may end later, if the provider ran out of room.
  wire::Offset sent() const { return sent_; }
  /// How many more bytes the stream may take. A backlog that fits one packet needs no grant.
  std::uint64_t credit(std::uint64_t backlog, std::size_t packet_payload) const;
  /// Whether urgent records may still be added without credit.
  bool may_overdraw(std::size_t packet_payload) const;
  /// Whether the peer has yet to be told that we need more than it has granted.
  bool must_request() const { return told_demand_ <= limit_; }
  /// Whether `recovery.first_loss()` should be sent again now.
  bool must_repair() const;
  bool must_probe() const { return must_probe_; }
  void demand_answer() { must_probe_ = true; }
  /// Whether the control block just described carries a request for a grant.
  bool requesting() const { return request_stamp_ == stamp_; }

  wire::Stamp next_stamp(Time now);
  void sent_new(std::size_t bytes, wire::Stamp stamp);
  void sent_repair(std::size_t bytes, wire::Stamp stamp);
  /// Fills in our half of a control block. `stopping`: nothing more can be sent until the peer or the client acts.
  void describe(wire::Control& control, std::uint64_t backlog, bool stopping, const Weather& weather);
  /// Starts the timer for a transmission that leaves by `gone`.
  void await_answer(bool prompt, Time gone, Weather& weather);

  /// Takes in the peer's half of a control block. `newest`: no later block has come. Returns false if it is nonsense.
  bool take(const wire::Control& control, bool newest, Time arrived, Time now, Weather& weather);
  /// The round trip that was measured since the last call, if one was.
  std::optional<Duration> take_sample() { return std::exchange(sample_, std::nullopt); }
  /// The peer has probed us. If our last small packet has had time to arrive and has not, it goes with the answer.
  void doubt_tail(std::size_t packet_payload, Time probe_arrived);

  /// Returns whether an answer has become overdue, so that a probe must go.
  bool run_timers(Time now, std::size_t packet_payload, Weather& weather);
  /// Whether the peer's answer is missing in a way that a crowd explains.
  bool behind_crowd() const { return probe_.behind_crowd(); }
  /// Whether a crowd has made its last answer later than any `Lag`. The next will be as late.
  bool swamped() const { return swamped_wait_ != Duration::zero(); }
  Time next_deadline() const { return std::min(probe_.deadline(), suspects_due_); }

  /// How long the oldest unacknowledged byte has been so.
  Duration stuck_for(Time now) const { return recovery.empty() ? Duration::zero() : now - progressed_at_; }
  /// How often it has been repaired meanwhile, each time because the peer said that it was missing.
  int futile_repairs() const { return futile_repairs_; }
  void forget_futile_repairs() { futile_repairs_ = 0; }

  /// When the last of our packets left that the peer has answered.
  Time last_answered() const { return wire::time_of(echoed_); }

  bool idle() const { return stream.acknowledged() == stream.end(); }
  const RoundTrip& round_trip() const { return round_trip_; }
  void greeted_in(Duration wait, const Weather& weather, Time now);

 private:
  void judge_suspects(Time now, Weather& weather);
  void restart_timer(Time now, Weather& weather);

  wire::Offset sent_ = 0;
  wire::Offset limit_ = 0;
  wire::Offset told_demand_ = 0;
  wire::Stamp stamp_ = 0;          ///< The last that we used.
  wire::Stamp request_stamp_ = 0;  ///< Of a request for a grant that the peer is not known to have; else 0.
  wire::Stamp echoed_ = 0;         ///< The highest that has come back; 0 before any.
  wire::Stamp prompt_stamp_ = 0;   ///< Of the last transmission, if it asked to be answered promptly; else 0.
  Time progressed_at_{};
  Time suspects_due_ = kNever;
  Duration reordering_{};
  Duration swamped_wait_{};  ///< For the peer's last answer, if it was swamped; else 0.
  RoundTrip round_trip_;
  std::optional<Duration> sample_;
  Backoff probe_;
  int futile_repairs_ = 0;
  bool must_probe_ = false;
};

}  // namespace sennit::reliable
