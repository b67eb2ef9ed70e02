#include "job/membership/silences.hpp"

#include <utility>

namespace sennit::membership {

void Silences::count(Time now) {
  const Duration passed = now - std::exchange(last_count_, now);
  if (has_quorum_ && !questions_.empty()) counted_ += std::min(passed, 2 * tick());
}

SlotSet Silences::follow(const Suspicions& suspicions, bool has_quorum) {
  const Suspicions before = std::exchange(followed_, suspicions.questions());
  SlotSet standing;
  for (const auto& [counter, slots] : before.by_counter) {
    if (followed_.by_counter.contains(counter)) standing |= slots & followed_.by_counter.at(counter);
  }
  for (Question& question : questions_) question.slots = question.slots & standing;
  reported_dark_ = reported_dark_ & standing;
  const SlotSet fresh = followed_.suspected() - standing;
  questions_.push_back({fresh, counted_});
  std::erase_if(questions_, [](const Question& question) { return question.slots.empty(); });
  has_quorum_ = has_quorum;
  vote_on(suspicions.accusations());
  return fresh;
}

// A machine that is back from a cut of its own brings a question together with its verdict, and both are stale.
void Silences::follow_dark(const SlotSet& dark) {
  dark_ = dark_ & dark & reported_dark_;
  dark_ |= (dark - reported_dark_) & missed_for(dark_timeout() / 2);
  reported_dark_ = dark;
}

SlotSet Silences::found() const {
  SlotSet slots = missed_for(timeout_);
  if (!dark_.empty()) slots |= dark_ & missed_for(dark_timeout());
  return slots;
}

void Silences::vote_on(const Suspicions& accusations) {
  if (std::exchange(voted_on_, accusations) != accusations) finders_ = {};
}

SlotSet Silences::missed_for(Duration time) const {
  SlotSet slots;
  for (const Question& question : questions_) {
    if (left_of(question) <= timeout_ - time) slots |= question.slots;
  }
  return slots;
}

void Silences::vote(Slot self) {
  if (!voted_on_.by_counter.empty() && found().includes(voted_on_.suspected())) finders_ |= SlotSet::of(self);
}

void Silences::merge(const SlotSet& finders, const Suspicions& theirs, const Suspicions& ours) {
  if (finders.empty() || theirs.accusations() != ours.accusations()) return;
  vote_on(ours.accusations());
  finders_ |= finders;
}

Time Silences::next_count() const {
  Time next = kNever;
  for (const Question& question : questions_) {
    for (const Duration left : {left_of(question), left_of(question) - (timeout_ - dark_timeout())}) {
      if (has_quorum_ && left > Duration::zero()) next = std::min(next, last_count_ + std::min(tick(), left));
    }
  }
  return next;
}

}  // namespace sennit::membership
