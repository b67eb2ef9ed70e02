// When a suspected member may be written off: once a quorum has found it silent, each member for itself.
//
// A suspicion is only a question, which the suspect answers by refuting it. Who asked, and how long ago, counts for
// nothing, so no one machine's bad link can cost another its place. Each member times the question from when it heard
// it, on a clock that runs only while it is awake and in touch with a quorum. When those about all the accused have
// stood for the whole peer timeout, it joins the *finders*. That vote holds for exactly those accusations, at those
// counters. Other questions do not hold it up, since in a large and overloaded job there may always be one.
//
// The peer timeout leaves one lossy pair of ports 3.5 s in which to get through after the longest harmless outage. A
// whole machine has many pairs, and any refutation reaches everybody. So where all its members are under question, and
// a machine that watches it has found it dark, the questions need only stand a little longer than such an outage.
#pragma once

#include <vector>

#include "job/membership/suspicions.hpp"
#include "sennit/time.hpp"

namespace sennit::membership {

class Silences {
 public:
  explicit Silences(Duration peer_timeout) : timeout_(peer_timeout) {}

  /// Counts the time since the last call against the suspects. Call it before the others, whenever time has passed.
  void count(Time now);
  /// Takes the present suspicions, and whether the members that are not suspected are a quorum. Returns the slots whose
  /// suspicion is new.
  SlotSet follow(const Suspicions& suspicions, bool has_quorum);
  /// Adds this member to the finders, if it has found all the accused silent.
  void vote(Slot self);
  /// Takes in another member's finders, which are for `theirs`, unless `ours` has moved on from that.
  void merge(const SlotSet& finders, const Suspicions& theirs, const Suspicions& ours);
  /// Takes the suspects whose whole machines are now reported dark. Call it after `follow`.
  void follow_dark(const SlotSet& dark);

  /// For how long a question about a dark machine must stand: 5.3 s of the default 8.5, where a harmless outage has 5.
  Duration dark_timeout() const { return timeout_ * 5 / 8; }
  /// The suspects that this member has found silent.
  SlotSet found() const;
  /// The suspects against which this member has counted at least so much time.
  SlotSet missed_for(Duration time) const;
  const SlotSet& finders() const { return finders_; }
  /// When `count` must next be called.
  Time next_count() const;

 private:
  /// Members that came under suspicion together, and the reading of `counted_` then.
  struct Question {
    SlotSet slots;
    Duration asked;
  };

  Duration left_of(const Question& question) const { return question.asked + timeout_ - counted_; }
  /// The clock is read this often. Of a much longer gap, in which this process was paused, only two ticks count.
  Duration tick() const { return timeout_ / 32; }
  void vote_on(const Suspicions& accusations);

  const Duration timeout_;
  Duration counted_{};  ///< For how long this member has been awake and in touch with a quorum, while it had suspects.
  Time last_count_{};
  bool has_quorum_ = true;
  std::vector<Question> questions_;  ///< Oldest first.
  /// The suspicions that `questions_` follows, and the accusations that `finders_` have voted on.
  Suspicions followed_, voted_on_;
  SlotSet finders_;
  /// The suspects that were last reported dark, and those of them whose report counts.
  SlotSet reported_dark_, dark_;
};

}  // namespace sennit::membership
