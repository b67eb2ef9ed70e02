// A surviving job: its ranks agree, learn of a death in time, and begin a new epoch only for a cause.
#include <algorithm>

#include "chaos/check/checks.hpp"
#include "chaos/check/deadline.hpp"

namespace sennit::chaos {
namespace {

using Topic = Note::Topic;

Spans stalls_of(const Digest& digest) { return digest.noted({Topic::frozen, Topic::starved}); }

/// When the incarnation first noted this of the epoch, or the end of time.
Instant first_note(const Digest& digest, Topic topic, std::uint32_t epoch) {
  const auto found =
      std::ranges::find_if(digest.notes, [=](const Note& note) { return note.topic == topic && note.epoch == epoch; });
  return found == digest.notes.end() ? kEndOfTime : found->begin;
}

/// The times from when anybody may have been silent for 5 s, until all must have got over it.
Spans long_silences(const History& history) {
  Spans troubles, silences;
  const auto add = [&](Span span) { troubles.add({span.begin, span.end + kRespite}); };
  for (const Digest& digest : history.digests) {
    for (const auto& [begin, end] : stalls_of(digest)) add({begin, end});
  }
  for (const Fault& fault : history.faults) {
    if (fault.kind != "kill" && fault.kind != "loss" && fault.kind != "storm") add(fault.possibly());
  }
  for (const auto& [begin, end] : troubles) {
    if (end - kRespite - begin >= kHarmless) silences.add({begin + kHarmless, end - kRespite + kSettling + kDeadline});
  }
  return silences;
}

void check_agreement(const History& history, Verdict& verdict) {
  std::map<std::pair<Topic, std::uint32_t>, std::uint64_t> agreed;
  for (const Digest& digest : history.digests) {
    for (const Note& note : digest.notes) {
      if (note.topic != Topic::entered_epoch && note.topic != Topic::recovered) continue;
      if (agreed.try_emplace({note.topic, note.epoch}, note.value).first->second == note.value) continue;
      verdict.violation(Check::survivors_agree, "incarnation {} differs on who is {} epoch {}",
                        incarnation_text(digest.incarnation()), note.topic == Topic::recovered ? "lost before" : "in",
                        note.epoch);
    }
  }
}

void check_causes(const History& history, Verdict& verdict) {
  const Spans silences = long_silences(history);
  Spans causes = silences;
  for (const Digest& digest : history.digests) {
    const IncarnationFacts& facts = digest.totals.facts;
    if (!facts.closed) causes.add({facts.last_sign, history.incarnation(facts.incarnation).gone_by + kDeadline});
  }
  for (const Digest& digest : history.digests) {
    for (const Note& note : digest.notes) {
      if (note.topic == Topic::left_epoch) {
        Instant began = note.epoch == 0 ? 0 : note.begin;
        for (const Digest& other : history.digests)
          began = std::min(began, first_note(other, Topic::recovered, note.epoch));
        if (causes.overlap({began, note.begin + 1}) != 0) continue;
        verdict.violation(Check::no_needless_failure, "incarnation {}: epoch {} ended at {}",
                          incarnation_text(digest.incarnation()), note.epoch, time_text(note.begin));
      } else if (note.topic == Topic::gave_up && digest.totals.facts.ready != 0) {
        if (note.code == Errc::written_off && silences.overlap({birth_of(digest.incarnation()), note.begin}) != 0)
          continue;
        verdict.violation(Check::no_needless_failure, "incarnation {} left the job at {}: {}",
                          incarnation_text(digest.incarnation()), time_text(note.begin), name(note.code));
      }
    }
  }
}

/// Everybody who shared the last epoch of a killed incarnation leaves it within the deadline.
void check_news_of(const Digest& dead, const History& history, Verdict& verdict) {
  std::optional<std::uint32_t> epoch;
  for (const Note& note : dead.notes) {
    if (note.topic == Topic::entered_epoch) epoch = note.epoch;
    if (note.topic == Topic::gave_up) return;
  }
  if (!epoch || dead.totals.facts.closed) return;
  for (const Digest& other : history.digests) {
    if (first_note(other, Topic::entered_epoch, *epoch) == kEndOfTime) continue;
    const Span unaware{history.incarnation(dead.incarnation()).gone_by,
                       std::min(first_note(other, Topic::left_epoch, *epoch), other.totals.facts.last_sign)};
    if (unaware.length() <= kDeadline ||
        unaware.end <= Deadline(other, other.noted({Topic::starved})).after(unaware.begin))
      continue;
    verdict.violation(Check::bounded, "incarnation {} stayed in epoch {} for {:.3f} s after {} had died",
                      incarnation_text(other.incarnation()), *epoch, seconds(unaware.length()),
                      incarnation_text(dead.incarnation()));
  }
}

}  // namespace

void check_job(const History& history, Verdict& verdict) {
  check_agreement(history, verdict);
  check_causes(history, verdict);
  for (const Digest& digest : history.digests) {
    check_news_of(digest, history, verdict);
    const bool is_last = history.lives_at(rank_of(digest.incarnation())).rbegin()->first == digest.incarnation();
    if (is_last && !digest.totals.facts.closed) {
      verdict.violation(Check::progress, "incarnation {} did not finish the job",
                        incarnation_text(digest.incarnation()));
    }
  }
}

}  // namespace sennit::chaos
