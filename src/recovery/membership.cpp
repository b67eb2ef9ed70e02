#include "recovery/membership.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "recovery/overlay.hpp"

namespace sennit::recovery {
namespace {

// The monitor's endpoint lives exactly as long as its process takes part.
bool means_exit(Errc reason) {
  return reason == Errc::peer_exited || reason == Errc::peer_restarted || reason == Errc::peer_closed ||
         reason == Errc::no_route;
}

bool means_silence(Errc reason) {
  return reason == Errc::peer_unreachable || reason == Errc::path_drops_data || reason == Errc::peer_refused;
}

}  // namespace

void Membership::found(View view) {
  if (!view_) enter(std::move(view), {});
}

void Membership::introduce_to(const std::vector<Member>& members) {
  if (standing_ != Standing::candidate) return;
  for (const Member& member : members) {
    if (member.monitor != self_.monitor && introducers_.insert(member).second) ++contacts_version_;
  }
}

void Membership::revoke(Slot failed) {
  if (reported_failure_ == kNoSlot) reported_failure_ = failed;
  if (standing_ == Standing::member && !std::exchange(revoked_, true)) say_all_again();
}

Slot Membership::failed_slot() const {
  if (view_ && !view_->vacant.empty()) return view_->vacant.front();
  for (const Suspicions::Entry& entry : suspicions_.entries()) {
    if (suspicions_.suspected(entry.slot)) return entry.slot;
  }
  return reported_failure_;
}

void Membership::set_wish(Wish wish, std::uint32_t epoch) {
  if (!view_ || view_->epoch != epoch || (wish == Wish::finish && view_->phase != Phase::running)) return;
  if (is_ready(wish)) revoke();
  agreement_.set_wish(wish);
  ++vote_version_;
}

void Membership::take(const Report& report, Time now) {
  last_run_ = now;
  if (!participates() || (view_ && report.job != 0 && report.job != view_->job)) return;
  if (report.job != 0) catch_up(report);
  if (!view_ || !participates()) return;

  if (minority_.heard_from(report.sender, *view_)) ++contacts_version_;
  const bool knows_no_view = report.job == 0;
  if (!report.is_member && !view_->contains(report.sender)) {
    if (standing_ == Standing::member) take_from_candidate(report, now);
  } else if (knows_no_view || report.view_number < view_->number) {
    replies_[report.sender] = knows_no_view || report.view_number + 1 < view_->number;
  } else if (report.view_number > view_->number) {
    replies_.try_emplace(report.sender, false);  // Our report shows it that we need the whole view.
  } else if (view_->contains(report.sender)) {
    take_from_member(report, now);
  }
}

void Membership::catch_up(const Report& report) {
  if (view_ && report.view_number == view_->number + 1) {
    View next = *view_;
    next.apply(report.last_change);
    if (!next.members.empty()) enter(std::move(next), report.last_change);
  } else if (report.view && (view_ ? report.view->number > view_->number : !introducers_.empty())) {
    enter(*report.view, report.last_change);
  }
}

void Membership::enter(View view, Change change) {
  const bool is_next = view_ && view.number == view_->number + 1;
  const bool epoch_changes = !view_ || view.epoch != view_->epoch;
  if (view.contains(self_)) {
    SENNIT_ASSERT(is_next || !view_);
    standing_ = Standing::member;
    introducers_.clear();
    if (view.phase == Phase::running) last_running_view_ = view;
  } else if (standing_ == Standing::member) {
    standing_ = Standing::written_off;
  } else if (view.phase == Phase::finished || (view.find(self_.slot) == nullptr && !view.is_vacant(self_.slot))) {
    standing_ = Standing::not_needed;
  }
  view_ = std::move(view);
  last_change_ = std::move(change);

  if (epoch_changes) reported_failure_ = kNoSlot;
  if (!is_next) suspicions_ = {};
  suspicions_.forget_all_but(*view_);
  minority_.forget_all_but(*view_);
  // Whoever had our port before us has exited, and since we answer for it nobody else could ever tell.
  for (const Member& member : view_->members) {
    if (member.monitor == self_.monitor && member != self_) suspicions_.note_exit(member.slot);
  }
  minority_.heard_from(self_, *view_);
  silent_ = suspicions_.silent();
  revoked_ = view_->phase == Phase::halted || standing_ != Standing::member ||
             (view_->phase == Phase::running && suspicions_.any());
  agreement_.restart();
  if (epoch_changes || agreement_.vote().wish == Wish::finish) agreement_.set_wish(Wish::none);
  std::erase_if(candidates_, [&](const auto& entry) { return view_->contains(entry.first); });
  if (standing_ == Standing::candidate) look_for_predecessor(self_);
  say_all_again();
}

void Membership::take_from_member(const Report& report, Time now) {
  if (view_->phase == Phase::finished) return;
  if (suspicions_.merge(report.suspicions, *view_)) suspicions_changed(now);
  if (standing_ != Standing::member) return;
  if (report.revoked) revoke(report.failed);

  const Vote before = agreement_.vote();
  agreement_.take(report.sender.slot, report.sequence, report.vote);
  if (agreement_.vote() != before) ++vote_version_;
  // A leader whose ballot has been overtaken must hear of that.
  const Ballot ballot = report.vote.promised;
  if (ballot.round != 0 && ballot.leader == report.sender.slot && ballot < agreement_.vote().promised) {
    replies_.try_emplace(report.sender, false);
  }
}

void Membership::take_from_candidate(const Report& report, Time now) {
  const auto [entry, is_new] = candidates_.try_emplace(report.sender);
  Candidate& candidate = entry->second;
  if (report.job != 0 && report.view_number >= candidate.view_number) {
    candidate = {report.view_number, is_ready(report.vote.wish)};
  }
  if (candidate.view_number != view_->number) {
    replies_[report.sender] = !candidate.view_number || *candidate.view_number + 1 < view_->number;
  }
  const bool same_view = report.job != 0 && report.view_number == view_->number && view_->phase != Phase::finished;
  // A candidate may be cut off, so it accuses nobody of silence. But an exit is certain, whoever saw it.
  if (same_view && suspicions_.merge(Suspicions::exits_among(report.suspicions), *view_)) suspicions_changed(now);
  if (!is_new) return;
  ++contacts_version_;
  look_for_predecessor(report.sender);
}

// A replacement is a hint that its predecessor is gone, and any packet will find out. The replacement's own does so
// best: it is often on the same machine, where the kernel's answers are not rate-limited.
void Membership::look_for_predecessor(const Member& candidate) {
  const Member* predecessor = view_->find(candidate.slot);
  if (predecessor != nullptr && predecessor->monitor != self_.monitor) replies_.try_emplace(*predecessor, false);
}

void Membership::contact_failed(const Member& contact, Errc reason, Time now, std::optional<std::uint64_t> last_words) {
  // The contact has given us up, and under a one-way cut its accusation cannot reach us in any other form.
  if (reason == Errc::session_reset && view_ && view_->phase != Phase::finished && view_->contains(contact)) {
    revoke();
  }
  if (!means_exit(reason) && !means_silence(reason)) return;
  if (candidates_.erase(contact) + introducers_.erase(contact) != 0) ++gossip_version_;
  if (!participates() || !view_ || view_->phase == Phase::finished || !view_->contains(contact)) return;
  // Last words are no longer to be had from a port that has a new owner, or from a machine that has gone silent since.
  if (reason == Errc::peer_restarted || (means_silence(reason) && suspicions_.exited(contact.slot)))
    last_words = last_words.value_or(0);
  if (last_words && minority_.note(contact, *last_words)) ++contacts_version_;
  if (means_exit(reason)) {
    if (suspicions_.note_exit(contact.slot)) suspicions_changed(now);
  } else if (standing_ == Standing::member && suspicions_.note_silence(contact.slot)) {
    suspicions_changed(now);
  }
}

void Membership::suspicions_changed(Time now) {
  ++gossip_version_;
  const std::vector<Suspicions::Entry> silent_before = std::exchange(silent_, suspicions_.silent());
  if (!std::ranges::includes(silent_before, silent_)) grace_ends_ = now + peer_timeout_ / kGracesInTimeout;
  if (standing_ != Standing::member) return;
  if (suspicions_.exited(self_.slot)) standing_ = Standing::written_off;
  if (suspicions_.refute(self_.slot)) ++vote_version_;
  revoked_ = true;
}

void Membership::run(Time now) {
  last_run_ = now;
  if (!participates()) return;
  repeat(now);
  if (standing_ == Standing::member) decide();
}

// A session can end, and its last messages with it, without a word to their receiver. But all members repeat to one
// leader, and all candidates to the same few members. So the more there are, the less often each does so, as in RTCP
// (RFC 3550). Otherwise repeats arrive faster than they are read, and news waits behind them for ever longer.
void Membership::repeat(Time now) {
  if (now < next_repeat_) return;
  const auto gap_among = [this](std::size_t senders, int repeats_in_timeout) {
    return peer_timeout_ * static_cast<Duration::rep>(senders) / repeats_in_timeout;
  };
  const bool is_member = standing_ == Standing::member;
  const Duration among_candidates = gap_among(view_ ? view_->vacant.size() : 0, kCandidateRepeatsInTimeout);
  next_repeat_ = now + (is_member ? peer_timeout_ / 2
                                  : std::clamp(among_candidates, peer_timeout_ / kRunsInTimeout, peer_timeout_ / 2));
  ++gossip_version_;
  if (is_member && now < next_vote_repeat_) return;
  if (is_member) next_vote_repeat_ = now + gap_among(view_->members.size(), kVoteRepeatsInTimeout);
  ++vote_version_;
}

void Membership::decide() {
  while (standing_ == Standing::member && deciding()) {
    std::vector<Member> ready;
    for (const auto& [member, candidate] : candidates_) {
      if (candidate.ready && candidate.view_number == view_->number) ready.push_back(member);
    }
    const Agreement::Situation situation{*view_, suspicions_, revoked_, minority_, ready};
    if (agreement_.hopeless(situation)) standing_ = Standing::stranded;
    if (standing_ != Standing::member || leader() != self_) return;
    if (!silent_.empty() && last_run_ < grace_ends_) return;

    const Vote before = agreement_.vote();
    std::optional<Change> change = agreement_.lead(situation);
    if (agreement_.vote() != before) ++vote_version_;
    if (!change) return;
    for (const Slot slot : change->lost) {
      if (!suspicions_.exited(slot) && slot != self_.slot) replies_.try_emplace(*view_->find(slot), false);
    }
    View next = *view_;
    next.apply(*change);
    enter(std::move(next), std::move(*change));
  }
}

bool Membership::deciding() const {
  return view_->phase != Phase::finished && (revoked_ || agreement_.vote().wish == Wish::finish);
}

const Member& Membership::leader() const {
  const auto first =
      std::ranges::find_if(view_->members, [&](Slot slot) { return !suspicions_.suspected(slot); }, &Member::slot);
  return first == view_->members.end() ? view_->members.front() : *first;
}

Report Membership::report(bool with_view) {
  return {.sender = self_,
          .job = view_ ? view_->job : 0,
          .sequence = ++sequence_,
          .view_number = view_ ? view_->number : 0,
          .is_member = standing_ != Standing::candidate && standing_ != Standing::not_needed,
          .revoked = revoked_,
          .failed = failed_slot(),
          .suspicions = suspicions_.entries(),
          .vote = agreement_.vote(),
          .last_change = last_change_,
          .view = with_view ? view_ : std::nullopt};
}

Membership::Contacts Membership::contacts() const {
  Contacts contacts;
  if (standing_ == Standing::stranded || standing_ == Standing::not_needed) return contacts;
  for (const Member& member : introducers_) contacts[member].gets_gossip = true;
  if (!view_) return contacts;
  add_neighbours(contacts);
  for (const auto& [member, candidate] : candidates_) {
    const bool far_behind = !candidate.view_number || *candidate.view_number + 1 < view_->number;
    contacts[member] = {.watched = true, .gets_gossip = true, .needs_view = far_behind};
  }
  const auto vote_with = [&](const Member& member) {
    if (member == self_ || suspicions_.exited(member.slot)) return;
    Role& role = contacts[member];
    role.watched = role.gets_votes = true;
  };
  if (deciding() && standing_ == Standing::member && leader() == self_) {
    for (const Member& member : view_->members) vote_with(member);
  } else if (deciding()) {
    vote_with(leader());
  }
  if (standing_ == Standing::member && deciding() && !Agreement::has_quorum(*view_, suspicions_)) {
    for (const Member& member : view_->members) {
      if (suspicions_.suspected(member.slot) && !minority_.knows(member)) contacts[member].watched = true;
    }
  }
  const Ballot promised = agreement_.vote().promised;
  if (const Member* owner = view_->find(promised.leader); promised.round != 0 && owner != nullptr) vote_with(*owner);
  return contacts;
}

void Membership::add_neighbours(Contacts& contacts) const {
  const std::vector<Member>& ring = view_->members;
  const std::size_t position = view_->position_of(self_.slot);
  for (const std::size_t distance : overlay_distances(ring.size())) {
    for (const std::size_t step : {distance, ring.size() - distance}) {
      const Member& neighbour = ring[(position + step) % ring.size()];
      if (neighbour == self_ || suspicions_.exited(neighbour.slot)) continue;
      Role& role = contacts[neighbour];
      role.gets_gossip = true;
      role.watched |= step == distance && standing_ == Standing::member;
    }
  }
}

void Membership::say_all_again() {
  ++gossip_version_;
  ++vote_version_;
}

}  // namespace sennit::recovery
