// P4, P5 and progress: what happened between one incarnation and one rank, against what stood between them.
#include <algorithm>

#include "chaos/check/checks.hpp"
#include "chaos/check/deadline.hpp"
#include "chaos/check/path.hpp"

namespace sennit::chaos {
namespace {

/// No document bounds one operation among many under load. This much untroubled time is a hang.
constexpr Instant kHang = 30 * kSecond;
/// The longest that a running worker takes to see a completion that is in its queue.
constexpr Instant kNews = 500 * kMillisecond;

class PathChecker {
 public:
  PathChecker(const History& history, const Digest& digest, const Neighbour& to, Verdict& verdict, Figures& figures)
      : history_(history),
        digest_(digest),
        rank_(to.rank),
        path_(history, digest, to),
        verdict_(verdict),
        figures_(figures),
        fenced_(fenced_times()),
        deadline_(digest, busy_or({})),
        message_deadline_(digest, busy_or(path_.peer_computing)),
        access_deadline_(digest, busy_or(fenced_)) {
    accesses_blocked_ = path_.troubled;
    accesses_blocked_.add(path_.away);
    messages_blocked_ = accesses_blocked_;
    messages_blocked_.add(path_.peer_computing);
    accesses_blocked_.add(fenced_);
  }

  void check() {
    for (const Wait& wait : digest_.waits) {
      if (wait.rank != rank_) continue;
      if (wait.code != Errc::ok) check_cause(wait);
      check_deadline(wait);
      check_hang(wait);
    }
    if (digest_.totals.facts.workload != Workload::crowd) check_traffic(false);
    check_traffic(true);
    check_reclaimed();
    check_late_arrivals();
    check_old_senders();
    check_order_of_senders();
    check_old_receivers();
    for (const Note& note : digest_.notes) {
      if (note.topic == Note::Topic::told && note.rank == rank_) check_told(note);
    }
    if (digest_.totals.facts.notes_events) check_events();
  }

 private:
  /// A fence waits for sends, so while it holds, the peer's computing holds up accesses too.
  Spans fenced_times() const {
    Spans fenced;
    for (const Traffic& traffic : digest_.traffic) {
      if (traffic.rank != rank_ || traffic.state != Traffic::State::fenced) continue;
      for (const auto& [begin, end] : path_.peer_computing) fenced.add(traffic.time.within({begin, end}));
    }
    return fenced;
  }

  Spans busy_or(Spans others) const {
    others.add(digest_.noted({Note::Topic::computing}));
    return others;
  }

  std::string describe(const Wait& wait) const {
    return fmt::format("incarnation {}: {} x {} with rank {}, posted {} to {}, {} at {}",
                       incarnation_text(digest_.incarnation()), wait.count, name(wait.kind), rank_,
                       time_text(wait.posted.begin), time_text(wait.posted.end),
                       wait.code == Errc::ok ? "no error" : name(wait.code), time_text(wait.ended.end));
  }

  /// Whether a session with the rank must have been open at that time.
  bool in_session(Instant time) const {
    return time > path_.troubled.advance(digest_.totals.facts.ready, 3 * kSecond) && !path_.excuses({time, time});
  }

  /// A poll that fails at once after a computation stands for a wait that lasted through it, if the library watches,
  /// and unless something has succeeded with the peer since. A claimed message has waited since its claim.
  Instant waited_since(const Wait& wait) const {
    if (wait.claimed != 0) return wait.claimed;
    Instant since = wait.posted.end;
    if (!digest_.totals.facts.watches_polled_peers || (wait.kind != Kind::peek && wait.kind != Kind::receive))
      return since;
    if (wait.ended.begin > path_.away.advance(wait.posted.end, kNews)) return since;
    for (const auto& [begin, end] : digest_.noted({Note::Topic::computing})) {
      if (end <= wait.posted.end && wait.posted.end <= path_.away.advance(end, kNews)) since = std::min(since, begin);
    }
    return std::max(since, wait.proved);
  }

  /// A message that a closing peer left unfinished keeps its place ahead of an adopted one, and fails the receive that
  /// would have had it. A program that was computing comes to that place only afterwards.
  bool met_place_of_dropped_message(const Wait& wait) const {
    if (wait.code != Errc::peer_closed || (!is_receive(wait.kind) && wait.kind != Kind::peek)) return false;
    Spans hindered = path_.troubled;
    hindered.add(path_.away);
    return std::ranges::any_of(digest_.sources, [&](const Source& source) {
      const Incarnation& sender = history_.incarnation(source.incarnation);
      const bool has_adopted =
          sender.digest != nullptr && sender.digest->totals.facts.closing != 0 && source.last_sought > sender.gone_by;
      return rank_of(sender.id) == rank_ && has_adopted &&
             wait.ended.end <= hindered.advance(sender.gone_by, kSettling);
    });
  }

  void check_cause(const Wait& wait) {
    const Span pending{waited_since(wait), std::max(wait.posted.end, wait.ended.begin)};
    const bool old_key = wait.code == Errc::bad_key && wait.target != 0 &&
                         history_.incarnation(wait.target).well_until <= wait.ended.begin;
    figures_.half_received += wait.half_received;
    const bool may_be_true = !says_gone(wait.code) || path_.may_seem_gone(pending);
    if (old_key || met_place_of_dropped_message(wait) ||
        (blames_peer(wait.code) && may_be_true && path_.excused_by_death(pending))) {
      figures_.failed_by_death += wait.count;
    } else if (blames_peer(wait.code) && !says_gone(wait.code) && path_.excuses(pending)) {
      figures_.failed_by_silence += wait.count;
    } else {
      verdict_.violation(Check::no_needless_failure, "{}; the path was troubled for {:.3f} of the 10 s before",
                         describe(wait), seconds(path_.troubled.overlap({pending.end - kDeadline, pending.end})));
    }
  }

  void check_deadline(const Wait& wait) {
    const Span pending{wait.posted.begin, wait.ended.end};
    for (const Path::Outage& outage : path_.outages) {
      const Span during = pending.within(outage.time);
      if (!outage.only_large_packets) {
        measure(wait, during, outage.cause, deadline_);
      } else if (!is_receive(wait.kind)) {
        // The peer still answers, so a wait for it to post a receive is no more bounded than on a good path.
        measure(wait, during, outage.cause, is_access(wait.kind) ? access_deadline_ : message_deadline_);
      }
    }
    for (const auto& [id, incarnation] : history_.lives_at(rank_)) {
      const bool was_with_it = incarnation.ready < pending.begin && pending.begin < incarnation.well_until;
      if (was_with_it && wait.kind != Kind::receive_any && in_session(pending.begin)) {
        measure(wait, {incarnation.gone_by, pending.end}, "dead, whoever came after", deadline_);
      }
    }
  }

  void measure(const Wait& wait, Span unanswered, std::string_view cause, const Deadline& deadline) {
    if (unanswered.length() <= 0) return;
    const Instant away = deadline.away().overlap(unanswered), taken = unanswered.length() - away;
    if (unanswered.end > deadline.after(unanswered.begin)) {
      verdict_.violation(Check::bounded, "{}: {:.3f} s (and {:.3f} s away) with its peer {} from {}", describe(wait),
                         seconds(taken), seconds(away), cause, time_text(unanswered.begin));
    }
    if (wait.code == Errc::ok) return;
    const auto raise = [taken](Instant& longest) { longest = std::max(longest, taken); };
    raise(figures_.longest_to_error[static_cast<std::size_t>(wait.kind)]);
    if (wait.half_received != 0) raise(figures_.longest_half_received);
    if (away == 0) raise(figures_.longest_undisturbed);
  }

  void check_hang(const Wait& wait) {
    if (is_receive(wait.kind) || wait.kind == Kind::watch) return;
    const Span pending{wait.posted.begin, wait.ended.end};
    const Instant free = pending.length() - messages_blocked_.overlap(pending);
    if (free > kHang)
      verdict_.violation(Check::progress, "{}: {:.3f} s with nothing in its way", describe(wait), seconds(free));
  }

  // Accesses need nothing of the peer's program, so they go on while it computes, once its key is known.
  void check_traffic(bool accesses) {
    // A busy machine stalls so often that there might never be 10 s without. So a brief trouble only stops the clock.
    Spans accounted, brief;
    for (const auto& [begin, end] : accesses ? accesses_blocked_ : messages_blocked_) {
      (end - begin < kSecond ? brief : accounted).add({begin, end});
    }
    const Traffic::State flowing = accesses ? Traffic::State::accesses_flow : Traffic::State::messages_flow;
    for (const Traffic& traffic : digest_.traffic) {
      if (traffic.rank == rank_ && traffic.state == flowing) accounted.add(traffic.time);
    }
    for (const auto& [begin, end] : path_.peer_computing) {
      if (!in_session(begin)) accounted.add({begin, end});
    }
    const IncarnationFacts& facts = digest_.totals.facts;
    if (facts.ready == 0) return;
    accounted.add({facts.last_sign, kEndOfTime});
    Instant from = facts.ready;
    for (const auto& [begin, end] : accounted) {
      if (begin > from) check_interval(accesses, from, begin - from - brief.overlap({from, begin}));
      from = std::max(from, end);
    }
  }

  void check_interval(bool accesses, Instant from, Instant untroubled) {
    figures_.longest_interval = std::max(figures_.longest_interval, untroubled);
    if (untroubled <= kDeadline) return;
    verdict_.violation(Check::progress, "incarnation {}: no {} to rank {} succeeded for {:.3f} untroubled s from {}",
                       incarnation_text(digest_.incarnation()), accesses ? "access" : "send", rank_,
                       seconds(untroubled), time_text(from));
  }

  /// What was delivered from the rank, less the injects of incarnations that closed in good order: those may wait.
  std::vector<Source> sources_less_adopted() const {
    std::vector<Source> sources;
    for (Source source : digest_.sources) {
      if (rank_of(source.incarnation) != rank_) continue;
      const Digest* sender = history_.incarnation(source.incarnation).digest;
      if (sender != nullptr && sender->totals.facts.closing != 0) leave_out_injects(*sender, source);
      sources.push_back(source);
    }
    return sources;
  }

  void leave_out_injects(const Digest& sender, Source& source) const {
    Spans injected;
    for (const MessageRun& run : sender.runs) {
      if (run.fate == MessageRun::Fate::injected && run.to == rank_of(digest_.incarnation())) injected.add(run.numbers);
    }
    source.delivered.end = source.last_sought = source.given_up = 0;
    for (const auto& [part, sequence] : digest_.last_deliveries) {
      if (part.incarnation != source.incarnation || (sequence && injected.overlap({*sequence, *sequence + 1LL}) != 0))
        continue;
      source.delivered.end = std::max(source.delivered.end, part.delivered.end);
      source.last_sought = std::max(source.last_sought, part.last_sought);
      source.given_up = std::max(source.given_up, part.given_up);
    }
  }

  // What a dead incarnation has left with us is gone within the deadline, even if nothing waited for it and we were
  // computing.
  void check_reclaimed() {
    const Deadline deadline(digest_, {});
    for (const Source& source : sources_less_adopted()) {
      const Instant gone_by = history_.incarnation(source.incarnation).gone_by;
      if (source.last_sought <= gone_by) continue;
      if (source.last_sought <= deadline.after(gone_by) + history_.skew) continue;
      verdict_.violation(Check::bounded, "incarnation {} still kept a message of {} (dead since {}) at {}",
                         incarnation_text(digest_.incarnation()), incarnation_text(source.incarnation),
                         time_text(gone_by), time_text(source.last_sought));
    }
  }

  // Nor does anything new come from it after the deadline, whether or not we have given it up or met its successor.
  void check_late_arrivals() {
    const Spans away = digest_.noted({Note::Topic::frozen, Note::Topic::starved, Note::Topic::computing});
    // Each by itself, or one that was asked for late would excuse the others.
    for (const auto& [source, sequence] : digest_.last_deliveries) {
      if (rank_of(source.incarnation) != rank_) continue;
      const Instant gone_by = history_.incarnation(source.incarnation).gone_by;
      if (source.delivered.end <= gone_by) continue;
      // A message that came in time may have waited for its receive.
      if (source.delivered.end <= away.advance(std::max(gone_by, source.last_sought), kDeadline) + history_.skew)
        continue;
      verdict_.violation(Check::fresh, "incarnation {} heard from {} (dead since {}) at {}",
                         incarnation_text(digest_.incarnation()), incarnation_text(source.incarnation),
                         time_text(gone_by), time_text(source.delivered.end));
    }
  }

  // A dead incarnation opens no new session, so what comes from it after its rank was given up is of the old one.
  void check_old_senders() {
    for (const Source& source : sources_less_adopted()) {
      const Instant gone_by = history_.incarnation(source.incarnation).gone_by;
      if (source.given_up <= gone_by + kSecond + history_.skew) continue;
      verdict_.violation(Check::fresh, "incarnation {} gave up {} (dead since {}) at {}, and heard from it at {}",
                         incarnation_text(digest_.incarnation()), incarnation_text(source.incarnation),
                         time_text(gone_by), time_text(source.given_up), time_text(source.delivered.end));
    }
  }

  // Nothing may come from an incarnation after its successor was met.
  void check_order_of_senders() {
    const std::vector<Source> sources = sources_less_adopted();
    for (const Source& source : sources) {
      for (const Source& older : sources) {
        // Where completions come in no order, only a receive that was posted later is known to have matched later.
        const Instant last_heard = digest_.totals.facts.completions_in_order ? older.delivered.end : older.last_sought;
        if (older.incarnation >= source.incarnation || last_heard < source.delivered.begin) continue;
        verdict_.violation(Check::fresh, "incarnation {} heard from {} at {}, and from the older {} at {}",
                           incarnation_text(digest_.incarnation()), incarnation_text(source.incarnation),
                           time_text(source.delivered.begin), incarnation_text(older.incarnation),
                           time_text(older.delivered.end));
      }
    }
  }

  // A session lasts until what is pending in it fails. One with nothing pending may end unseen, and so proves nothing.
  bool meant_for_earlier_incarnation(Instant posted) const {
    const auto& incarnations = history_.lives_at(rank_);
    const auto later = incarnations.upper_bound(incarnation_id(rank_, posted));
    if (later == incarnations.begin()) return false;
    const Instant last_well = std::min(posted, std::prev(later)->second.well_until - history_.skew - 1);
    const Instant news_due = path_.away.advance(posted, kNews);
    bool had_pending = false, had_failed = false;
    for (const Wait& wait : digest_.waits) {
      if (wait.rank != rank_ || wait.ended.end <= last_well) continue;
      had_failed |= blames_peer(wait.code) && wait.ended.begin <= news_due;
      had_pending |= wait.posted.begin <= last_well && wait.ended.end > news_due && wait.kind != Kind::receive_any;
    }
    const bool still_open = had_pending && !had_failed;
    return in_session(last_well) && (last_well == posted || still_open);
  }

  void check_old_receivers() {
    for (const auto& [id, incarnation] : history_.lives_at(rank_)) {
      if (incarnation.digest == nullptr) continue;
      for (const Source& source : incarnation.digest->sources) {
        if (source.incarnation != digest_.incarnation() || source.earliest_posted + history_.skew >= birth_of(id))
          continue;
        if (!meant_for_earlier_incarnation(source.earliest_posted)) continue;
        const Instant posted = source.earliest_posted;
        const Instant in_call = digest_.noted({Note::Topic::in_send}).overlap({posted, birth_of(id)});
        verdict_.violation(Check::fresh,
                           "incarnation {} got a message that {} posted at {}, in a session with an earlier "
                           "incarnation; until the new one began, the sender spent {:.3f} s in slow calls of send",
                           incarnation_text(id), incarnation_text(source.incarnation), time_text(posted),
                           seconds(in_call));
      }
    }
  }

  // Once the library has been told of an incarnation, nothing comes from an older one, and their deaths fail nothing
  // that is posted.
  void check_told(const Note& told) {
    for (const Source& source : digest_.sources) {
      if (rank_of(source.incarnation) != rank_ || source.incarnation >= told.value || source.last_sought <= told.end)
        continue;
      verdict_.violation(Check::fresh, "incarnation {} was told of {} at {}, and then got a message of {}",
                         incarnation_text(digest_.incarnation()), incarnation_text(told.value), time_text(told.end),
                         incarnation_text(source.incarnation));
    }
    const Instant closing = digest_.totals.facts.closing != 0 ? digest_.totals.facts.closing : kEndOfTime;
    const Instant both_well_until = std::min(closing, history_.incarnation(told.value).well_until);
    for (const Wait& wait : digest_.waits) {
      const bool is_of_its_peer = wait.rank == rank_ && wait.kind != Kind::inject && wait.claimed == 0;
      if (!is_of_its_peer || !blames_peer(wait.code) || wait.posted.end <= told.end ||
          wait.ended.end >= both_well_until)
        continue;
      if (path_.excused_by_silence({wait.posted.end, wait.ended.end})) continue;
      verdict_.violation(Check::fresh, "{}; it had been told of {} at {}", describe(wait), incarnation_text(told.value),
                         time_text(told.end));
    }
  }

  // An event has a cause, and a peer's failure raises one.
  void check_events() {
    Instant last_event = 0;
    for (const Note& event : digest_.notes) {
      if (event.topic != Note::Topic::event || event.rank != rank_) continue;
      last_event = event.end;
      if (path_.explains_event({event.begin - kDeadline, event.end + 1}, event.code)) continue;
      verdict_.violation(Check::true_events, "incarnation {}: {} of rank {} at {} has no cause",
                         incarnation_text(digest_.incarnation()), name(event.code), rank_, time_text(event.end));
    }
    const IncarnationFacts& facts = digest_.totals.facts;
    const Instant last_look = facts.closing != 0 ? facts.closing : facts.last_sign;
    for (const Wait& wait : digest_.waits) {
      if (wait.rank != rank_ || !name(wait.code).starts_with("peer_") || wait.kind == Kind::inject || wait.claimed != 0)
        continue;
      if (last_event > wait.posted.end - kDeadline || wait.ended.end + kDeadline > last_look) continue;
      verdict_.violation(Check::true_events, "{}; it raised no event", describe(wait));
    }
  }

  const History& history_;
  const Digest& digest_;
  Rank rank_;
  Path path_;
  Verdict& verdict_;
  Figures& figures_;
  Spans fenced_, accesses_blocked_, messages_blocked_;
  Deadline deadline_;
  Deadline message_deadline_, access_deadline_;  ///< While only large packets are dropped.
};

}  // namespace

void check_paths(const History& history, Verdict& verdict, Figures& figures) {
  for (const Digest& digest : history.digests) {
    for (const Remains& remains : digest.remains) {
      PathChecker(history, digest, remains.neighbour, verdict, figures).check();
    }
  }
}

}  // namespace sennit::chaos
