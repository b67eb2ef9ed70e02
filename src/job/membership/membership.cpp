#include "job/membership/membership.hpp"

#include "base/assert.hpp"
#include "base/byte_order.hpp"
#include "base/random.hpp"
#include "job/membership/admission.hpp"

namespace sennit::membership {
namespace {

// A candidate without a parent asks one more member after so long.
constexpr Duration kAttemptGap = std::chrono::milliseconds(100);
// An overloaded job has a wave of false alarms at most once in so many peer timeouts. See journal/tables.md.
constexpr int kTimeoutsOfPatience = 8;
// A question that has stood for so long ends the epoch, even if nobody says that they miss the suspect.
constexpr int kTimeoutsOfHearsay = 3;

// The monitor's endpoint lives exactly as long as its process takes part.
bool means_exit(Errc reason) {
  return reason == Errc::peer_exited || reason == Errc::peer_restarted || reason == Errc::peer_closed ||
         reason == Errc::no_route;
}

bool means_silence(Errc reason) {
  return reason == Errc::peer_unreachable || reason == Errc::path_drops_data || reason == Errc::peer_refused;
}

std::uint64_t digest_of(auto... values) {
  std::uint64_t digest = 0;
  ((digest = mix(digest + static_cast<std::uint64_t>(values) + 1)), ...);
  return digest | 1;
}

bool is_among(const std::vector<const Member*>& list, const Member& member) {
  return std::ranges::any_of(list, [&](const Member* listed) { return *listed == member; });
}

/// The members for which the change that made this view has begun a next epoch, or has ended the job.
SlotSet members_gone_on(const View& view, const Change& change) {
  if (change.phase == Phase::halted) return {};
  if (change.phase == Phase::finished || !view.has_teams()) return view.slots();
  const Team* team = change.teams.empty() ? nullptr : view.roster.team_of(change.teams.bounds.front());
  return team != nullptr ? view.roster.slots_of(*team) : SlotSet{};
}

}  // namespace

void Membership::found(View view) {
  if (!view_ && participates()) enter(std::move(view), {});
  next_repeat_ = kNever;
}

// The candidates of a machine ask in one order, and those of other machines in others. They begin with a member of
// their own machine, but only with one, since all there may have failed.
void Membership::introduce_to(std::vector<Member> members, std::uint64_t job) {
  sought_job_ = job;
  std::erase_if(members, [this](const Member& member) { return member.monitor == self_.monitor; });
  const auto machine = load<std::uint64_t>(&self_.monitor.ip[8]);
  std::ranges::sort(members, {}, [&](const Member& member) {
    return digest_of(member.slot, member.shares_machine(self_) ? self_.slot : machine);
  });
  const auto local =
      std::ranges::find_if(members, [this](const Member& member) { return member.shares_machine(self_); });
  if (local != members.end()) std::iter_swap(members.begin(), local);
  if (standing_ == Standing::candidate) introducers_ = std::move(members);
  std::erase_if(exited_introducers_,
                [this](const Member& member) { return std::ranges::count(introducers_, member) == 0; });
}

bool Membership::introducers_have_exited() const {
  const auto has_exited = [this](const Member& member) { return exited_introducers_.contains(member); };
  return standing_ == Standing::candidate && !sponsor_ && !introducers_.empty() &&
         std::ranges::all_of(introducers_, has_exited);
}

void Membership::revoke(Slot failed) {
  note_failure(failed);
  strike(SlotSet::of(self_.slot));
}

void Membership::note_failure(Slot failed) {
  const bool concerns_us = !view_ || !view_->has_teams() || team_.contains(failed);
  if (reported_failure_ == kNoSlot && concerns_us) reported_failure_ = failed;
  if (standing_ == Standing::member && !finished()) news_.revoked = true;
}

void Membership::strike(const SlotSet& members) {
  if (standing_ != Standing::member || finished() || !view_->has_teams()) return;
  news_.struck |= view_->roster.running_teams_of(members);
  if (!news_.struck.empty()) news_.revoked = true;
}

void Membership::dismiss(const SlotSet& members, std::uint32_t epoch, bool are_unsaved) {
  if (standing_ != Standing::member || finished() || epoch != epoch_) return;
  news_.leaving |= members & team_;
  if (are_unsaved) news_.unsaved |= members & team_;
  revoke();
}

void Membership::announce_notice(std::uint32_t epoch) {
  if (standing_ == Standing::member && !finished() && is_halted_ && epoch == epoch_)
    news_.noticed |= SlotSet::of(self_.slot);
}

std::optional<SlotSet> Membership::staying_after_notice() const {
  if ((news_.noticed & team_).empty() || !news_.suspicions.suspected().empty() || first_vacancy_ == kNoSlot)
    return std::nullopt;
  return team_ - news_.noticed;
}

std::optional<SlotSet> Membership::heirs() const {
  if (standing_ != Standing::member || !is_halted_ || news_.leaving.contains(self_.slot)) return std::nullopt;
  return team_ - news_.noticed - news_.leaving - SlotSet::of(self_.slot);
}

SlotSet Membership::expected_spares() const {
  SlotSet expected;
  for (const auto& [until, slots] : earlier_spares_) expected |= slots;
  return expected;
}

std::size_t Membership::spares() const {
  if (!news_.suspicions.suspected().empty()) return 0;
  SlotSet all = expected_spares();
  all |= news_.spares;
  return all.size();
}

Slot Membership::failed_slot() const {
  if (first_vacancy_ != kNoSlot) return first_vacancy_;
  const Slot exited = news_.suspicions.exited().lowest_in(team_);
  return exited == kNoSlot ? reported_failure_ : exited;
}

void Membership::set_wish(Wish wish, std::uint32_t epoch, const SavedNames& checkpoints, std::uint32_t size) {
  const bool is_spare = view_ && view_->is_elastic() && standing_ == Standing::candidate;
  if (!view_ || (epoch_ != epoch && !is_spare) || (wish == Wish::finish && (is_halted_ || finished()))) return;
  if (is_ready(wish)) revoke();
  wish_ = wish;
  demand_ = {size, checkpoints};
}

void Membership::break_down() noexcept {
  standing_ = Standing::broken;
  news_.revoked = true;
}

void Membership::take(const Report& report) {
  const Member& sender = report.sender;
  const News& news = report.news;
  if (view_ && news.job != 0 && news.job != view_->job) return;
  if (!view_ && sought_job_ != 0 && news.job != 0 && news.job != sought_job_) return;
  // A member knows this very process, so the job has started with it. After a failure its table may never come,
  // and without a view it cannot refute.
  const bool needs_view = news.revoked || news.suspicions.suspected(self_.slot);
  if (!view_ && introducers_.empty() && report.is_member && report.receiver == self_ && needs_view)
    introduce_to({sender}, news.job);
  if (news.job != 0 && participates()) catch_up(report);
  const bool may_sponsor = report.is_member && news.view_number >= news_.view_number && !introducers_.empty();
  if (seeks_sponsor() && may_sponsor) {
    sponsor_ = sender;
    is_sponsor_overdue_ = false;
    exited_introducers_.clear();
    next_repeat_ = kNever;
  }
  if (sponsor_ && sponsor_->monitor == sender.monitor && (sponsor_ != sender || !report.is_member)) sponsor_.reset();
  if (!view_ && sponsor_ == sender && !report.candidates.empty())
    replies_.try_emplace(report.candidates.front(), false);
  if (!view_) early_[{sender.slot, report.is_member}] = report;
  if (!view_) return;
  minority_.heard_from(sender, *view_);
  if (report.receiver != self_) replies_.try_emplace(sender, false);  // It must learn that the port has a new owner.

  const bool is_member = standing_ == Standing::member;
  const bool far_behind = news.job == 0 || news.view_number + 1 < view_->number;
  if (!is_member && sponsor_ == sender && news.view_number == view_->number) news_.roll_call = news.roll_call;
  if (!report.is_member && !view_->contains(sender) && is_member) {
    take_from_candidate(report, far_behind);
  } else if (!report.is_member && !view_->contains(sender)) {
    // It must look for another parent, or was sent here for the view.
    if (report.to_parent || (news.job == 0 && participates()))
      replies_[sender] = !report.to_parent && sender.shares_machine(self_);
  } else if (far_behind) {
    replies_[sender] |= news.job != 0 || report.to_parent;
  } else if (news.view_number < view_->number) {
    tell(sender);
  } else if (news.view_number > view_->number) {
    // Our report shows it that we need the whole view.
    if (is_member || sponsor_ == sender) replies_.try_emplace(sender, false);
  } else if (is_member && !finished() && view_->contains(sender)) {
    take_from_member(report);
  } else if (standing_ == Standing::stranded && report.is_member) {
    replies_.try_emplace(sender, false);
  }
}

// A neighbour is told all news anyway, and its report has merely crossed ours.
void Membership::tell(const Member& member) {
  const bool is_neighbour = is_parent(member) || is_among(voting_.children, member) ||
                            is_among(neighbours_.ahead, member) || is_among(neighbours_.behind, member);
  if (standing_ != Standing::member || !is_neighbour) replies_.try_emplace(member, false);
}

void Membership::catch_up(const Report& report) {
  if (view_ && report.news.view_number == view_->number + 1) {
    if (is_allowed(report.last_change)) apply(report.last_change);
  } else if (report.view && (view_ ? report.view->number > view_->number : !introducers_.empty())) {
    // Every member sees every view, so a report that would have us skip one as a member is false.
    if (!view_ || !report.view->contains(self_)) enter(*report.view, report.last_change);
  }
}

bool Membership::is_allowed(const Change& change) const {
  const Change* checked = standing_ == Standing::member ? tally_.latest_proposal() : nullptr;
  return (checked != nullptr && *checked == change) || view_->allows(change);
}

void Membership::apply(Change change) {
  View next = *view_;
  next.apply(change, store_);
  enter(std::move(next), std::move(change));
}

void Membership::enter(View view, Change change) {
  const bool is_next = view_ && view.number == view_->number + 1, is_member = view.contains(self_);
  SENNIT_ASSERT(!is_member || is_next || !view_);
  if (standing_ == Standing::member && !is_member) end_as(Standing::written_off);
  if (standing_ == Standing::member && !news_.leaving.empty()) tell_those_that_leave();
  view_ = std::make_shared<const View>(std::move(view));
  last_change_ = std::move(change);
  members_ = view_->slots();
  const std::uint32_t last_epoch = epoch_;
  take_place_in_team();
  const bool new_epoch = epoch_ != last_epoch || (is_member && standing_ != Standing::member);
  if (new_epoch) reported_failure_ = kNoSlot;
  // A spare stays ready, whatever epochs pass.
  if ((new_epoch && (is_member || !view_->is_elastic())) || (wish_ == Wish::finish && is_halted_)) wish_ = Wish::none;
  if (view_->has_teams() && (is_member || last_running_view_)) untaken_views_.push_back(view_);
  minority_.forget_all_but(*view_);
  ready_below_.clear();
  for (const Member& candidate : sponsored_) replies_.try_emplace(candidate, false);
  std::erase_if(sponsored_, [this](const Member& candidate) { return view_->contains(candidate); });
  std::erase_if(view_holders_, [this](const auto& entry) { return !sponsored_.contains(entry.second); });
  if (sponsor_ && (is_member || !view_->contains(*sponsor_))) {
    sponsor_.reset();
    seek_sponsor_at_once();
  }

  const News before = std::move(news_);
  news_ = {.job = view_->job, .view_number = view_->number, .revoked = view_->phase == Phase::halted || !is_member};
  if (is_next && view_->phase != Phase::finished) news_.suspicions.merge(before.suspicions, members_);
  if (is_member && !before.spares.empty()) earlier_spares_.emplace_back(kNever, before.spares);
  for (auto& [until, slots] : earlier_spares_) slots -= members_;
  minority_.heard_from(self_, *view_);
  followed_.reset();
  roll_call_ends_ = {};

  if (is_member) {
    standing_ = Standing::member;
    if (new_epoch) last_running_view_ = view_;
    if (last_change_.phase == Phase::running || !overlay_) {
      neighbours_ = voting_ = {};
      overlay_.emplace(view_, self_.slot, radix_, store_);
    }
    tally_ = {.promised = {1, overlay_->first_of(members_).slot}};
    // A change for one team may have overtaken the news of another.
    const SlotSet undecided = members_ - members_gone_on(*view_, last_change_);
    news_.leaving = before.leaving & undecided;
    news_.unsaved = before.unsaved & undecided;
    news_.noticed = before.noticed & undecided;
    news_.asked = before.asked;
    news_.answered = before.answered;
    strike(before.struck);
    strike(news_.leaving);
  } else if (standing_ == Standing::candidate) {
    // One that was admitted and lost without hearing of it is refused by the others for good, once they have gone on.
    const bool has_room = view_->is_elastic() || view_->find(self_.slot) != nullptr || view_->is_vacant(self_.slot);
    const bool closed = !has_room || view_->has_replaced(self_);
    closed || view_->phase == Phase::finished ? end_as(Standing::not_needed) : look_for_predecessor(self_);
  }
  note_earlier_owner_of_port();
  for (const auto& [key, report] : std::exchange(early_, {})) take(report);
}

// They have no links in the next view, and are waiting to hear of it.
void Membership::tell_those_that_leave() {
  for (const auto& [member, link] : links()) {
    if (news_.leaving.contains(member.slot)) replies_.try_emplace(member, false);
  }
}

void Membership::take_place_in_team() {
  const Team* team = view_->has_teams() && view_->contains(self_) ? view_->roster.team_of(self_.slot) : nullptr;
  team_ = team != nullptr ? view_->roster.slots_of(*team) : members_;
  epoch_ = team != nullptr ? team->epoch : view_->epoch;
  is_halted_ = team != nullptr ? team->is_halted != 0 : view_->phase == Phase::halted;
  const std::vector<Slot> vacancies = view_->vacancies_with(self_.slot);
  first_vacancy_ = vacancies.empty() ? kNoSlot : vacancies.front();
}

// A spare's sponsor may be the very member that it is to replace.
void Membership::seek_sponsor_at_once() {
  if (standing_ == Standing::candidate && !sponsor_ && view_->is_elastic()) next_repeat_ = {};
}

// The time counts from the first run in a view, since `enter` does not know it.
void Membership::forget_spares_that_are_late() {
  for (auto& [until, slots] : earlier_spares_) until = std::min(until, now_ + patience());
  std::erase_if(earlier_spares_, [this](const auto& entry) { return entry.first <= now_ || entry.second.empty(); });
}

// Whoever had our port before us has exited, and since we answer for it nobody else could ever tell.
void Membership::note_earlier_owner_of_port() {
  const SlotSet near = standing_ == Standing::member ? overlay_->local() & members_ : members_;
  for (std::size_t i = 0; i < near.bounds.size(); i += 2) {
    for (const Member& member : std::span(view_->find(near.bounds[i]), near.bounds[i + 1] - near.bounds[i])) {
      if (member.monitor == self_.monitor && member != self_) news_.suspicions.note_exit(member.slot);
    }
  }
}

// A member's neighbours may be on its side of a partition, and have nobody else to hear this from.
void Membership::end_as(Standing standing) {
  for (const auto& [member, link] : links()) {
    if (standing_ == Standing::member) replies_.try_emplace(member, false);
  }
  standing_ = standing;
  news_.revoked = true;
}

void Membership::strand(const SlotSet& side) {
  end_as(Standing::stranded);
  news_.stranded = side;
}

void Membership::take_from_member(const Report& report) {
  const Member& sender = report.sender;
  news_.suspicions.merge(report.news.suspicions, members_);
  if (report.news.stranded.contains(self_.slot)) return strand(report.news.stranded & members_);
  // A firewall can make a minority take us for gone. It has left for good, and we have not.
  if (!report.news.stranded.empty()) news_.suspicions.note_exit(sender.slot);
  if (!report.is_member) return;
  if (report.news.revoked) note_failure(report.failed);
  strike(report.news.struck);
  news_.leaving |= report.news.leaving & members_;
  news_.unsaved |= report.news.unsaved & members_;
  news_.spares |= report.news.spares - members_;
  news_.noticed |= report.news.noticed & members_;
  news_.asked = std::max(news_.asked, report.news.asked);
  answer(report.news.answered);
  if (report.tally.latest_proposal() == nullptr || is_allowed(report.tally.proposal)) tally_.merge(report.tally);
  for (const LastWords& last_words : report.last_words) take_last_words(last_words);
  silences_.merge(report.finders & members_, report.news.suspicions, news_.suspicions);
  follow_roll_call(report.news.roll_call);
  if (report.news.roll_call == news_.roll_call) ready_below_[sender] = report.candidates;
  if (report.news != news_) tell(sender);
}

void Membership::take_from_candidate(const Report& report, bool far_behind) {
  const Member& sender = report.sender;
  const News& news = report.news;
  const bool is_new = report.to_parent && sponsored_.insert(sender).second;
  if (is_new) look_for_predecessor(sender);
  // The view crosses the network once for a machine. Its other candidates are sent to the first, unless they ask again.
  const bool sent_on = is_new && news.job == 0 && !sender.shares_machine(self_) &&
                       !view_holders_.try_emplace(sender.monitor.ip, sender).second;
  if (!report.to_parent || far_behind || news.view_number < view_->number)
    replies_[sender] |= report.to_parent && far_behind && !sent_on;
  if (news.job == 0 || news.view_number != view_->number || finished()) return;
  if (sponsored_.contains(sender) && news.roll_call == news_.roll_call) ready_below_[sender] = report.candidates;
  if (report.to_parent && news.roll_call != news_.roll_call) replies_.try_emplace(sender, false);
  // While the whole job is halted nobody asks for the number of spares, and their readiness goes up the tree.
  const bool is_counted = view_->is_elastic() && (view_->has_teams() || !news_.revoked);
  if (is_counted && sponsored_.contains(sender) && !report.candidates.empty())
    news_.spares |= SlotSet::of(sender.slot) - members_;
  // A candidate may be cut off, so it accuses nobody of silence. But an exit is certain, whoever saw it.
  news_.suspicions.raise(news.suspicions.exited() & members_, Suspicions::kExited);
  for (const LastWords& last_words : report.last_words) take_last_words(last_words);
}

const Member* Membership::unheard_predecessor() const {
  const Member* member = standing_ == Standing::candidate && view_ ? view_->find(self_.slot) : nullptr;
  return member != nullptr && member->shares_machine(self_) && !minority_.has_words_of(*member) ? member : nullptr;
}

void Membership::take_last_words(const LastWords& last_words) {
  const Member* member = view_->find(last_words.slot);
  if (member == nullptr || !Minority::are_words_of(*member, last_words.words, *view_)) return;
  if (minority_.note(*member, last_words.words)) news_.suspicions.note_exit(member->slot);
}

// The leader can ask only at a member's own port, and that may have a new owner.
std::vector<LastWords> Membership::words_for_parent() const {
  const bool are_needless = standing_ == Standing::member && is_quorum(*view_, present_);
  return are_needless ? std::vector<LastWords>{} : minority_.all_words();
}

// A replacement is a hint that its predecessor is gone, and any packet will find out.
void Membership::look_for_predecessor(const Member& candidate) {
  const Member* predecessor = view_->find(candidate.slot);
  if (predecessor != nullptr && predecessor->monitor != self_.monitor) replies_.try_emplace(*predecessor, false);
}

// Those who have heard of the end may exit at once, so it must get round one that exited while passing it on.
void Membership::follow_last_words(const Member& contact, std::uint64_t last_words) {
  if (finished()) {
    if (last_words == Minority::last_words(contact, view_.get(), last_change_)) return;
    for (const Member* other : others_on_machine_of(contact)) questioned_.insert(*other);
    return;
  }
  for (std::uint8_t ending = 0; is_valid(Ending{ending}); ++ending) {
    const Change end{.phase = Phase::finished, .ending = Ending{ending}};
    if (Minority::says_entered(contact, last_words, *view_, end)) return apply(end);
  }
}

// A spare must not wait out the timeout of a sponsor whose machine it is about to replace.
void Membership::contact_overdue(const Member& contact) {
  if (view_ && sponsor_ == contact) is_sponsor_overdue_ = true;
  if (standing_ == Standing::member && !finished() && view_->contains(contact)) suspect(contact, true);
}

void Membership::contact_in_touch(const Member& contact, Time proof, Time now) {
  if (standing_ != Standing::member || finished() || !view_->contains(contact)) return;
  if (!news_.revoked) missed_ -= SlotSet::of(contact.slot);
  // It is given some time first, since every refutation is flooded, and the question may then be asked again.
  const Duration own_turn = peer_timeout_ / 4;
  const SlotSet waiting = silences_.missed_for(own_turn) & news_.suspicions.questions().suspected();
  if (proof > now - own_turn && waiting.contains(contact.slot)) news_.suspicions.refute(contact.slot);
}

bool Membership::doubts_machine_of(const Member& contact, Duration silence) const {
  if (silence < peer_timeout_ / 2) return false;
  if (standing_ != Standing::member || finished() || contact.shares_machine(self_) || !view_->contains(contact))
    return false;
  return missed_.contains(contact.slot) &&
         (news_.suspicions.counter(contact.slot) & Suspicions::kDark) != Suspicions::kDark &&
         !company_of(contact.slot).empty();
}

bool Membership::is_machine_a_quorum() const {
  return standing_ == Standing::member && !finished() && is_quorum(*view_, overlay_->local() & members_);
}

// The silence is that after which this member would have asked the questions itself, and have seen them stand.
void Membership::machine_unheard(const Member& contact, Duration silence) {
  if (silence < peer_timeout_ / 8 + silences_.dark_timeout() || followed_ != news_.suspicions) return;
  const SlotSet machine = company_of(contact.slot);
  if (!silences_.missed_for(silences_.dark_timeout()).includes(machine)) return;
  accusations_.push_back({contact, Errc::peer_unreachable, true, !news_.revoked});
  news_.suspicions.confirm(machine, Suspicions::kDark);
  note_failure(contact.slot);
}

SlotSet Membership::company_of(Slot slot) const {
  const SlotSet company = overlay_->machine_of(slot) & members_;
  return company.size() > 1 ? company : SlotSet{};
}

SlotSet Membership::dark_machines() const {
  const SlotSet reported = news_.suspicions.accusations(Suspicions::kDark).suspected();
  SlotSet dark;
  for (SlotSet left = reported; !left.empty();) {
    const SlotSet machine = company_of(left.bounds.front());
    if (reported.includes(machine)) dark |= machine;
    left -= machine.empty() ? SlotSet::of(left.bounds.front()) : machine;
  }
  return dark;
}

void Membership::contact_failed(const Member& contact, Errc reason, std::optional<std::uint64_t> last_words) {
  if (standing_ == Standing::member && last_words.value_or(0) != 0 && view_->contains(contact))
    follow_last_words(contact, *last_words);
  const bool in_view = participates() && view_ && view_->phase != Phase::finished && view_->contains(contact);
  // The contact has given us up, and under a one-way cut its accusation cannot reach us in any other form.
  if (reason == Errc::session_reset && in_view) {
    if (!news_.revoked) accusations_.push_back({contact, reason, false, true});
    note_failure();
  }
  if (!means_exit(reason) && !means_silence(reason)) return;
  // Where no witness is left, a long silence at a closed port gives last words too. A lost route shows nothing.
  const bool is_gone = last_words || (means_exit(reason) && reason != Errc::no_route);
  if (is_gone && std::ranges::count(introducers_, contact) != 0) exited_introducers_.insert(contact);
  if (sponsored_.erase(contact) != 0) ready_below_.erase(contact);
  std::erase_if(view_holders_, [&](const auto& entry) { return entry.second == contact; });
  if (sponsor_ == contact) sponsor_.reset();
  if (!in_view) return;
  // Last words are no longer to be had from a port that has a new owner, or from a machine that has gone silent since.
  if (reason == Errc::peer_restarted || (means_silence(reason) && news_.suspicions.exited().contains(contact.slot)))
    last_words = last_words.value_or(0);
  if (last_words) minority_.note(contact, *last_words);
  const bool silent = means_silence(reason);
  if (silent && standing_ != Standing::member) return;

  const SlotSet exited = news_.suspicions.exited();
  const bool first = !news_.revoked || news_.suspicions.suspected().empty();
  if (!exited.contains(contact.slot)) seek_sponsor_at_once();
  suspect(contact, silent);
  if (silent) note_failure(contact.slot);
  questioned_.erase(contact);
  const std::vector<const Member*> others = silent ? others_on_machine_of(contact) : std::vector<const Member*>{};
  const auto is_suspected = [this](const Member* other) { return news_.suspicions.suspected(other->slot); };
  const bool whole_machine = !others.empty() && std::ranges::all_of(others, is_suspected);
  SlotSet accused = SlotSet::of(contact.slot);
  for (const Member* other : others) accused |= whole_machine ? SlotSet::of(other->slot) : SlotSet{};
  news_.suspicions.confirm(accused);
  if (!exited.contains(contact.slot)) accusations_.push_back({contact, reason, whole_machine, first});
}

std::vector<const Member*> Membership::others_on_machine_of(const Member& member) const {
  std::vector<const Member*> others;
  if (member.shares_machine(self_)) return others;
  for (const Member& other : view_->members) {
    if (other.shares_machine(member) && other != member) others.push_back(&other);
  }
  return others;
}

// Other machines watch only two of a machine's members. When a second one is missed there, they must not wait for the
// rest in turn. So they suspect all of them at once, as Rapid does (Suresh et al., 2018), and the machines that watch
// it in the ring ask each: the living refute, and of those that have exited there is proof.
void Membership::suspect(const Member& member, bool of_silence) {
  Suspicions& suspicions = news_.suspicions;
  const SlotSet before = suspicions.suspected();
  if (of_silence && before.contains(member.slot) && missed_.contains(member.slot)) return;
  if (of_silence) missed_ |= SlotSet::of(member.slot);
  of_silence ? suspicions.note_silence(member.slot) : suspicions.note_exit(member.slot);

  const std::vector<const Member*> others = others_on_machine_of(member);
  if (std::ranges::none_of(others, [&](const Member* other) { return before.contains(other->slot); })) return;
  const bool asks =
      is_among(neighbours_.ahead, member) || is_among(neighbours_.second_ahead, member) || questioned_.contains(member);
  for (const Member* other : others) {
    if (asks && !before.contains(other->slot)) replies_.try_emplace(*other, false);
    if (of_silence) suspicions.note_silence(other->slot);
  }
}

Time Membership::run(Time now) {
  silences_.count(now_ = now);
  for (std::shared_ptr<const View> before; standing_ == Standing::member && before != view_;) {
    before = view_;
    forget_spares_that_are_late();
    follow_suspicions();
    judge_silences();
    strike_own_team_for_silence();
    if (deciding()) decide();
  }
  Time next_count = kNever;
  if (standing_ == Standing::member && !finished()) {
    next_count = silences_.next_count();
    for (const auto& [until, slots] : earlier_spares_) next_count = std::min(next_count, until);
  }
  if (!deciding() && standing_ != Standing::candidate) {
    next_repeat_ = kNever;
    return next_count;
  }
  const bool seeks_parent = seeks_sponsor();
  if (seeks_parent && introducers_.empty()) return kNever;
  const Duration gap = seeks_parent ? kAttemptGap : peer_timeout_ / 2;
  if (now >= next_repeat_) repeat();
  next_repeat_ = now >= next_repeat_ ? now + gap : std::min(next_repeat_, now + gap);
  return std::min(next_repeat_, next_count);
}

void Membership::follow_suspicions() {
  Suspicions& suspicions = news_.suspicions;
  if (followed_ == suspicions || finished()) return;
  const SlotSet exited = suspicions.exited();
  if (exited.contains(self_.slot)) return end_as(Standing::written_off);
  if (suspicions.suspected(self_.slot)) suspicions.refute(self_.slot);
  // An accusation may have outlasted an epoch, if a leader fell silent just as it had decided to go on.
  const SlotSet accused = suspicions.accusations().suspected();
  if (!exited.empty() || !accused.empty()) note_failure(accused.empty() ? kNoSlot : accused.bounds.front());
  const SlotSet possible = members_ - exited, unsuspected = members_ - suspicions.suspected();
  const bool has_quorum = is_quorum(*view_, unsuspected);
  strike(exited);
  without_quorum_since_ = has_quorum ? kNever : std::min(without_quorum_since_, now_);
  if (!(silent_ & unsuspected).empty()) patient_until_ = now_ + kTimeoutsOfPatience * peer_timeout_;
  silent_ = possible - unsuspected;
  present_ = has_quorum || accused.empty() ? possible - accused : unsuspected;
  missed_ = missed_ & silent_;

  const SlotSet fresh = silences_.follow(suspicions, has_quorum);
  silences_.follow_dark(dark_machines());
  std::erase_if(questioned_, [this](const Member& member) { return !silent_.contains(member.slot); });
  const Overlay::Neighbours last = std::exchange(neighbours_, overlay_->neighbours(unsuspected, possible));
  voting_ = present_ == unsuspected ? neighbours_ : overlay_->neighbours(present_, possible);
  for (const auto& list : {{last.parent}, last.children, last.ahead, last.behind, last.second_ahead}) {
    for (const Member* member : list) {
      if (member != nullptr && fresh.contains(member->slot)) questioned_.insert(*member);
    }
  }
  followed_ = suspicions;
}

// Most members of a large job are watched by few others, who may be gone too. So anybody's finding is an accusation.
// But a refutation may be held up on its way, so the first, which ends the epoch, is left to one who misses the
// suspect.
void Membership::judge_silences() {
  const SlotSet found = silences_.found();
  if (found.empty() || standing_ != Standing::member || finished()) return;
  if (!news_.revoked) {
    const Slot slot =
        std::min(missed_.lowest_in(found), silences_.missed_for(kTimeoutsOfHearsay * peer_timeout_).lowest_in(found));
    if (slot == kNoSlot) return;
    accusations_.push_back({*view_->find(slot), Errc::timed_out, false, true});
  }
  news_.suspicions.confirm(found);
  follow_suspicions();
  silences_.vote(self_.slot);
}

// A machine that is back from a cut brings accusations of healthy members, which they refute at once. So a member
// strikes no team but its own, and only for what it has itself missed for a while.
void Membership::strike_own_team_for_silence() {
  if (!view_->has_teams() || revoked()) return;
  const SlotSet accused = news_.suspicions.accusations().suspected();
  const Duration long_enough = peer_timeout_ / 4;
  const SlotSet mates = accused & team_ & silences_.missed_for(long_enough);
  if (mates.empty() && (accused.empty() || without_quorum_since_ > now_ - long_enough)) return;
  revoke(mates.empty() ? kNoSlot : mates.bounds.front());
}

// Without a quorum nobody is found silent. `Minority` then demands proof that all the absent have exited.
void Membership::decide() {
  const bool is_elastic = view_->is_elastic();
  tally_.vote(self_.slot, wish_, is_halted_ ? Phase::halted : Phase::running,
              is_elastic ? SavedNames{} : demand_.checkpoints);
  if (wish_ == Wish::finish && required_berths_)
    tally_.lacks_team |= view_->roster.first_empty_berth() < std::max(*required_berths_, view_->roster.berths_made);
  if (is_elastic && is_halted_ && is_ready(wish_)) tally_.add_demand(team_.bounds.front(), demand_);
  if (voting_.parent != nullptr) return;
  const bool may_go =
      present_.includes(silent_) || !is_quorum(*view_, present_) || is_quorum(*view_, silences_.finders() & present_);
  const Situation situation{
      *view_,        present_,     minority_,         news_.revoked,          may_go,       ready_candidates(), store_,
      news_.leaving, news_.struck, expected_spares(), now_ < roll_call_ends_, news_.unsaved};
  std::optional<Change> change = tally_.lead(self_.slot, situation);
  if (!change && tally_.hopeless(situation)) strand(present_);
  change ? apply(std::move(*change)) : call_roll(situation);
}

void Membership::call_roll(const Situation& situation) {
  if (!view_->is_elastic() || situation.has_called_roll || tally_.latest_proposal() != nullptr) return;
  const std::optional<Change> admission = choose_admission(tally_, situation);
  if (!admission || !needs_roll_call(*view_, *admission)) return;
  SlotSet asked;
  for (const Member& spare : situation.candidates) asked.append(spare.slot);
  earlier_spares_.emplace_back(now_ + patience(), asked);
  roll_call_ends_ = now_ + 2 * patience();
  follow_roll_call(news_.roll_call + 1);
}

void Membership::follow_roll_call(std::uint32_t number) {
  if (number <= news_.roll_call) return;
  news_.roll_call = number;
  ready_below_.clear();
  for (const Member& candidate : sponsored_) replies_.try_emplace(candidate, false);
}

// A member repeats its report to all its neighbours, so that votes find a way round an edge of the tree that stays cut
// while both its ends are alive. A candidate's introducers may all be gone, so it tries members of its view as well.
void Membership::repeat() {
  for (const auto& [member, link] : links()) replies_.try_emplace(member, false);
  if (!seeks_sponsor()) return;
  replies_.try_emplace(introducers_[attempts_++ % introducers_.size()], false);
  const Member* member =
      view_ ? &view_->members[digest_of(self_.slot, attempts_) / 2 % view_->members.size()] : nullptr;
  if (member != nullptr && member->monitor != self_.monitor) replies_.try_emplace(*member, false);
}

std::vector<Member> Membership::ready_candidates() const {
  if (standing_ == Standing::candidate) return is_ready(wish_) ? std::vector{self_} : std::vector<Member>{};
  std::vector<Member> ready;
  for (const auto& [child, candidates] : ready_below_) {
    if (!candidates.empty() && (sponsored_.contains(child) || is_among(voting_.children, child)))
      ready.insert(ready.end(), candidates.begin(), candidates.end());
  }
  std::ranges::sort(ready);
  ready.erase(std::ranges::unique(ready, {}, &Member::slot).begin(), ready.end());
  return ready;
}

// It changes when the whole subtree has taken a step, and so a parent gets one report for each.
std::uint64_t Membership::votes_for_parent() const {
  const SlotSet& subtree = voting_.subtree;
  if (!deciding() || !tally_.promisers.includes(subtree)) return 0;
  const bool accepted = tally_.proposed == tally_.promised && tally_.acceptors.includes(subtree);
  std::uint64_t digest =
      digest_of(view_->number, tally_.promised.round, tally_.promised.leader, accepted, words_for_parent().size());
  for (const Slot bound : subtree.bounds) digest = digest_of(digest, bound);
  if (silences_.finders().includes(subtree)) digest = digest_of(digest, news_.digest({}));
  // Any part of the subtree may be all that a team is waiting for.
  if (view_->has_teams()) {
    for (const SlotSet& voters : {tally_.waiting & subtree, tally_.may_shrink & subtree}) {
      for (const Slot bound : voters.bounds) digest = digest_of(digest, bound);
      digest = digest_of(digest);
    }
  } else if (!tally_.waiting.includes(subtree)) {
    return digest;
  }
  for (const Member& candidate : ready_candidates()) digest = digest_of(digest, candidate.slot, candidate.incarnation);
  return digest_of(digest, tally_.may_shrink.includes(subtree), tally_.wants_replacements, news_.roll_call);
}

Membership::Links Membership::links() const {
  Links links;
  if (standing_ == Standing::candidate && sponsor_)
    links[*sponsor_] = {true, false, digest_of(news_.digest(), is_ready(wish_), words_for_parent().size())};
  if (standing_ != Standing::member) return links;

  // News enters a machine by two members, so that one that is paused keeps it from nobody.
  for (const Member* member : neighbours_.second_ahead) links[*member] = {true, true};
  for (const Member* member : neighbours_.behind) links[*member].gets_news = true;
  for (const Member* member : neighbours_.ahead) links[*member] = {true, true};
  for (const Member* member : neighbours_.children) links[*member] = {true, true};
  if (neighbours_.parent != nullptr) links[*neighbours_.parent] = {true, true};
  for (const Member& member : questioned_) links[member] = {true, true};
  // Every view begins with its first ballot open, which the children need not be told.
  const auto [promised, proposed] = std::pair(tally_.promised, tally_.proposed);
  const std::uint64_t ballots =
      digest_of(view_->number, promised.round, promised.leader, proposed.round, proposed.leader);
  for (const Member* child : voting_.children)
    links[*child] = {true, true, promised.round + proposed.round > 1 ? ballots : 0};
  if (voting_.parent != nullptr) links[*voting_.parent] = {true, true, votes_for_parent()};
  for (const Member& candidate : sponsored_) links[candidate].watched = true;
  // At the end the second of a machine is told too, in case its head is lost just then.
  for (auto& [member, link] : links) link = finished() ? Link{.gets_news = true} : link;

  // A leader without a quorum needs the last words of all that are absent, and asks for a batch at a time.
  if (!leads_minority()) return links;
  // Those that seem gone without any are asked again and again, so they have a batch of their own.
  for (std::size_t unknown = 0, wordless = 0; const Member& member : view_->members) {
    if (!lacks_words_of(member)) continue;
    if ((minority_.knows(member) ? wordless : unknown)++ < radix_ * radix_) links[member] = {true, true};
  }
  return links;
}

// Who has exited elsewhere matters only to a machine's head. Its other members hear of that in the proposal. Other
// suspicions from outside reach them by the tree alone, which goes round any of them that is suspected itself. So do
// the spares.
std::uint64_t Membership::news_for(const Member& contact) const {
  const bool upwards = is_parent(contact) || (neighbours_.parent != nullptr && *neighbours_.parent == contact);
  if (!overlay_) return news_.digest();
  const SlotSet& local = overlay_->local();
  if (!digests_ || digests_->news != news_ || digests_->local != local) {
    News without_spares = news_;
    without_spares.spares = {};
    digests_ = Digests{news_, local, news_.digest(), news_.digest(local), without_spares.digest(local, local)};
  }
  if (!contact.shares_machine(self_) || upwards) return digests_->whole;
  return is_among(neighbours_.children, contact) ? digests_->for_children : digests_->for_others;
}

Report Membership::report_for(const Member& receiver, bool with_view) const {
  const bool to_parent = is_parent(receiver);
  const auto holder = sponsored_.contains(receiver) ? view_holders_.find(receiver.monitor.ip) : view_holders_.end();
  const bool refers = holder != view_holders_.end() && holder->second != receiver;
  return {.sender = self_,
          .receiver = receiver,
          .is_member = standing_ == Standing::member,
          .to_parent = to_parent,
          .failed = failed_slot(),
          .news = news_,
          .tally = tally_,
          .finders = silences_.finders(),
          .candidates = to_parent ? ready_candidates()
                        : refers  ? std::vector{holder->second}
                                  : std::vector<Member>{},
          .last_words = to_parent ? words_for_parent() : std::vector<LastWords>{},
          .last_change = last_change_,
          .view = with_view ? std::optional(*view_) : std::nullopt};
}

}  // namespace sennit::membership
