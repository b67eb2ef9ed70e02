// The deadlines of peers: when a silent one counts as dead (P4). Every transport keeps one of these, and does the
// asking.
//
// A peer is watched for as long as something depends on it. Only an answer to something that we sent proves that it is
// alive, and only as of when we sent that, so a path that fails in one direction is found too. Its machine's word, over
// the machine link, counts as well, but only up to the first *question* that the peer itself leaves unanswered. The
// time in which either side was swamped, or there was no packet to spare for that question, does not count against it.
// But it puts the error off beyond the promised bound only if it is a large part of the silence: see `judge_overload`.
// The peer is given
// up once a whole deadline has passed since the last proof, and this process has listened for long enough since its
// own last pause: see `time_left`.
//
// Two kinds of answer prove less. One that ends a long silence may have been held up between two outages, so it counts
// in full only once a question that was asked after it has been answered too, or if data has kept moving ever since its
// own question. One that still lacks data which we sent before the question counts only as of when that data became
// stuck.
//
// This is a timeout detector, as TCP's keepalive and QUIC's idle timeout are. It does not ask third machines to vouch,
// as SWIM does, because that would hide a partition between one pair of machines.
//
// Invariant: each watched peer has exactly one entry among the checks. A peer that nothing depends on drops out at its
// next check, and then costs no time at all.
#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <map>

#include "base/random.hpp"
#include "base/timer_heap.hpp"
#include "transport/awake_clock.hpp"
#include "transport/peer_table.hpp"

namespace sennit {

class Liveness {
 public:
  /// What the peer's machine has said.
  struct Word {
    Time alive_at;       ///< The peer ran, and its machine was within reach.
    Time counts_until;   ///< Our own port has been blocked since then, or `kNever`.
    bool behind;         ///< The peer leaves packets unread or unanswered for want of time.
    bool heard = false;  ///< The machine still speaks, even if it has no news of the peer.
  };
  using WordOf = std::function<std::optional<Word>(PeerIndex, Time now)>;

  /// How things stand with a peer that is due to be asked.
  struct Standing {
    bool in_doubt;            ///< A question is unanswered, or its machine has not vouched for it lately.
    bool overtaken;           ///< It has run since it left a question unanswered, or since our port was blocked.
    bool urgent;              ///< It is in the last eighth of its deadline.
    bool pressing = false;    ///< Whether more than a `short_silence` counts against it.
    bool half_spent = false;  ///< Whether half of the deadline has passed without a proof, our own or its machine's.
  };

  struct Asked {
    bool sent = false;
    bool excused = false;  ///< Whether either side is swamped, so that the peer's own silence shows nothing.
    /// Nor does it from so long after the last question that was sent.
    Duration longest_gap = kForever;
    Time again;               ///< About when to ask again.
    Time at_latest = kNever;  ///< When its machine is next to be asked, if the machine link is in use.
  };

  class Subject {
   public:
    virtual ~Subject() = default;
    /// Whether anything depends on the peer.
    virtual bool needs(PeerIndex peer) const = 0;
    /// Whether the peer has been sent something that it has yet to answer.
    virtual bool awaits_answer(PeerIndex /*peer*/) const { return false; }
    /// Called when the peer itself has been silent for an `interval`, and then as the result says.
    virtual Asked ask(PeerIndex peer, const Standing& standing, Time now) = 0;
    /// When the peer last responded to a search for a path, if that is known. A proof may then be about to come.
    virtual std::optional<Time> found_at(PeerIndex /*peer*/) const { return std::nullopt; }
    /// Since when data that the peer is known to have sent has been missing, or `kNever`.
    virtual Time missing_since(PeerIndex /*peer*/) const { return kNever; }
    /// Called when the peer has been silent for the whole deadline. It is then no longer watched.
    virtual void give_up(PeerIndex peer, Time now) = 0;
  };

  /// How the session's data is faring when an answer comes.
  struct Streams {
    Time stuck_since;   ///< Since when the peer has acknowledged none of our data in flight, or `kNever`.
    Time moving_since;  ///< Since when data has moved either way with no halt beyond a `short_silence`, or `kNever`.
  };

  Liveness(Duration deadline, std::uint64_t seed, WordOf word_of = {});

  /// How long a watched peer may be silent before it is given up.
  Duration deadline() const { return deadline_; }
  /// How long it may be silent before it is asked.
  Duration interval() const { return deadline_ / 16; }

  /// The longest silence that can be overlooked, with a whole deadline after it still within the promised bound.
  Duration short_silence() const { return short_silence_; }

  bool watching(PeerIndex peer) const {
    const std::uint32_t* proof = proofs_.find(peer);
    return proof != nullptr && *proof != kUnwatched;
  }
  std::size_t watched() const { return watched_; }
  /// Starts to watch the peer, counting its silence from `now`, unless it is watched already.
  void watch(PeerIndex peer, Time now);
  /// Counts a watched peer's silence from `then`, unless a later proof is known.
  void alive_at(PeerIndex peer, Time then);
  /// Call first with a packet that has long lain unread, since that shows a pause even where no timer was due.
  void read_late(Time arrived, Time now) { clock_.timers_ran(std::min(arrived, next_deadline()), now); }
  /// Call with a packet that may have left its sender as early as `sent`. If it begins the watch, the time for which
  /// a pause of ours kept it unread counts towards the promised bound.
  void took_old_packet(PeerIndex peer, Time sent, Time now);
  /// Whether the peer is watched, and `then` is later than its own last proof.
  bool is_news(PeerIndex peer, Time then) const;
  /// Call when the peer answers a packet that we sent at `then`. Returns whether the answer ends a long silence, so
  /// that the peer should be asked again at once. The silence ends when the answer `arrived`, if that is known.
  bool answered(PeerIndex peer, Time then, Time now, Streams streams = {kNever, kNever}, Time arrived = kNever);
  /// Whether the peer has left a question unanswered for over an `interval`.
  bool is_retried(PeerIndex peer, Time now) const { return now - unanswered_since(peer, now) > 2 * interval(); }
  /// Call when a session opens with a peer that has been waited for. If that proves nothing, it still puts the error
  /// off as far as the promised bound allows: the peer may have only just started, into an outage that is about to end.
  void opened(PeerIndex peer, Time now);
  /// How long ago a watched peer last proved to this process that it is alive.
  Duration silence(PeerIndex peer, Time now) const;
  /// How much of its deadline a watched peer has used up, counting its machine's word.
  Duration time_against(PeerIndex peer, Time now);
  /// The same, or the age of that proof if it is greater. So nothing is excused, not even our own pauses.
  Duration unexcused_silence(PeerIndex peer, Time now);
  /// Whether a watched peer's last proof, counting its machine's word, is a whole deadline old.
  bool is_overdue(PeerIndex peer, Time now);
  /// Whether the peer's machine says so.
  bool is_behind(PeerIndex peer, Time now) const {
    const std::optional<Word> word = word_of_ ? word_of_(peer, now) : std::nullopt;
    return word && word->behind;
  }
  /// Whether this process has been paused since a watched peer's last proof, and the next is too late to be merely
  /// lost.
  bool missing_since_pause(PeerIndex peer, Time now);
  /// Says that packets which arrived in the last `span` are still unread. That time does not count against any peer.
  void set_unread(Duration span) { unread_ = span; }
  /// Sends the keepalives that are due, and gives up the peers whose deadline has passed. Call it after reading
  /// arrivals.
  void run(Time now, Subject& subject);
  Time next_deadline() const { return checks_.next_deadline(); }
  /// What is left of a deadline that began at `then`, if this process runs on undisturbed.
  Duration time_left(Time then, Time now) const;

 private:
  static constexpr std::uint32_t kUnwatched = 0;

  /// A long silence that only a lone answer has broken.
  struct Unconfirmed {
    Time since;       ///< The last proof before the silence.
    Time answered{};  ///< When that answer arrived. A proof from then on confirms it.
  };

  /// What is kept of a peer that has been silent for an `interval`, in the units of `proofs_`. 0 stands for none.
  struct Hearsay {
    std::uint32_t alive_at = 0;  ///< Its machine's latest word.
    std::uint32_t limit = 0;     ///< Up to when that counts, while a question is unanswered.
    /// When that was last sent, plus the time since then that does not count. Without one, when it last could not be.
    std::uint32_t asked_at = 0;
    std::uint32_t opened_at = 0;  ///< When it was first found unanswered, or last excused.
    /// For how much of the peer's own silence either side was behind, or there was no packet to ask it with.
    std::uint32_t uncounted_ms : 31 = 0;
    /// Whether that was enough, when its machine's latest word came, to put the error off beyond the promised bound.
    std::uint32_t in_overload : 1 = 0;

    bool operator==(const Hearsay&) const = default;
  };

  struct Evidence {
    Time proof;              ///< The latest time as of which the peer counts as alive and within reach.
    bool overtaken = false;  ///< As in `Standing`.
  };

  /// The longest time between two checks of a peer.
  Duration longest_unchecked() const { return interval() * 5 / 4; }
  const Unconfirmed* unconfirmed(PeerIndex peer) const;
  /// When the peer last showed that it runs, by something that is no proof; or `Time::min()`.
  Time last_sign(PeerIndex peer, const Subject& subject) const;
  /// Moves the peer's proof forward to `then`, and confirms nothing.
  void advance(PeerIndex peer, Time then);
  /// What is left of the deadline of a peer, by its own answers and by the `best` proof.
  Duration time_left(PeerIndex peer, Time best, Time now, Time missing_since = kNever) const;
  /// From when the promised bound counts. Small answers still prove life for a moment after data has gone missing.
  Time trouble_began(Time proof, Time missing_since) const {
    return missing_since > proof - interval() ? std::min(missing_since, proof) : proof;
  }
  /// Scales a span that goes with the default deadline to ours.
  Duration scaled(Duration span) const;
  void check(PeerIndex peer, Time now, Subject& subject);
  /// Has the subject ask a silent peer, and returns when to check that again.
  Time ask(PeerIndex peer, const Evidence& evidence, Duration left, Time now, Subject& subject);
  /// For how long our own pause has held a question up that needed no more than the `usual_wait` otherwise. `time_left`
  /// allows for that.
  Duration held_by_pause(Time since, Duration usual_wait, const Asked& asked, Time now) const;
  void open_question(PeerIndex peer, const Asked& asked, Time now);
  /// Takes the time in which an open question was excused, or could not be repeated, off the peer's account.
  void discount(PeerIndex peer, const Asked& asked, Time now);
  /// Adds to `uncounted_ms`.
  void leave_uncounted(Hearsay& hearsay, Duration span) const;
  /// Sets `in_overload`. It takes over a third of the silence so far, and over a `short_silence`, but 2.5 s are always
  /// enough. A machine that has fallen silent changes nothing, since an outage is no overload.
  void judge_overload(PeerIndex peer, Time now);
  Time own_proof(PeerIndex peer, Time now) const;
  Evidence evidence_of(PeerIndex peer, Time now);
  /// When the silence began in which a question has gone unanswered, or `now` if none has.
  Time unanswered_since(PeerIndex peer, Time now) const;
  /// As of when its machine's word has counted for the peer, or `Time::min()`. Until then it has not been silent.
  Time vouched_for(PeerIndex peer, Time now) const;
  void close_question(PeerIndex peer);
  /// What is left until `end`, if the last span of `listening` before that passes only while this process runs.
  Duration time_until(Time end, Duration listening, Time now) const;
  /// What is left of the promised bound on a silence since `then`. It is overstepped only to make up `listening`.
  Duration time_until_bound(Time then, Duration listening, Time now) const;
  /// What is left until the latest moment at which the promise lets a silence since `then` be reported.
  Duration time_left_at_most(Time then, Time now) const;
  void unwatch(PeerIndex peer);
  /// Adds up to a quarter of the wait to `due`, at random, so that processes which began to wait together do not probe
  /// together.
  Time jittered(Time due, Time now) { return due + random_.between({}, (due - now) / 4); }

  Duration deadline_, short_silence_;
  AwakeClock clock_{deadline_ / 32};
  WordOf word_of_;
  Random random_;
  Duration unread_{};
  /// The latest time that `watch` or `run` has seen. Proofs that are days older are ignored, since their ticks could
  /// wrap.
  Time now_{};
  /// For each peer, when it last proved to this process that it was alive, in odd milliseconds that wrap; or
  /// `kUnwatched`.
  PerPeer<std::uint32_t> proofs_;
  PerPeer<Hearsay> hearsay_;
  std::map<PeerIndex, Unconfirmed> unconfirmed_;
  std::map<PeerIndex, Time> opened_late_;  ///< When sessions opened that had long been waited for.
  TimerHeap<PeerIndex> checks_;
  std::size_t watched_ = 0;
};

}  // namespace sennit
