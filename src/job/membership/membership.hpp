// One process's part in keeping the job's view. It is a pure state machine: reports and the failures of contacts go in,
// and out come its own reports and the contacts that should have them. docs/recovery.md has the whole picture.
//
// While all is well a member only watches its neighbours in the `Overlay`. One that is overdue is *suspected*: the
// news and the watches go round it, and all begin to time its silence, until it refutes. A failure, or the
// application's own word, *revokes* the epoch. All that news is flooded. Then ballots and proposals go down the tree,
// and each member sends its parent the `Tally` once all below it have voted. That tree goes round only the accused, so
// short pauses delay a ballot, but never end it. The decision is news again. A replacement takes part as a
// *candidate*: it makes some member its parent, and has no vote until a change admits it. The candidates of an elastic
// job are its *spares*. In a job with teams all this is done by all members, but only the epochs of the teams that are
// *struck* end.
//
// A fresh proposal keeps only members that have promised in the present view. So no member is ever more than one view
// behind, and every member sees every view.
#pragma once

#include <set>
#include <utility>

#include "job/membership/overlay.hpp"
#include "job/membership/report.hpp"
#include "job/membership/silences.hpp"
#include "sennit/status.hpp"
#include "sennit/time.hpp"

namespace sennit::membership {

class Membership {
 public:
  enum class Standing : std::uint8_t {
    candidate,
    member,
    // The others are final.
    written_off,  ///< The job has gone on without this member.
    stranded,     ///< A majority is gone, and had gone on without this member first.
    not_needed,   ///< This candidate's slot is closed, or the job has replaced it or has finished.
    broken,       ///< This process ran out of memory in the middle of a step.
  };

  /// What a contact is owed.
  struct Link {
    bool watched = false;
    bool gets_news = false;  ///< Whether the contact is sent a report whenever its digest from `news_for` changes.
    /// A digest of the votes that the contact needs, or 0 if none. It is sent a report whenever this changes.
    std::uint64_t votes = 0;
  };
  using Links = std::map<Member, Link>;

  /// A failure that this process has seen for itself.
  struct Accusation {
    Member member;
    Errc reason;
    bool whole_machine;  ///< Whether the member is silent, and the others of its machine are suspected too.
    bool first;          ///< Whether this process had not heard of a failure that the job has yet to agree on.
  };

  /// The store, if there is one, must outlive this object.
  Membership(const Member& self, Duration peer_timeout, std::uint32_t radix = Overlay::kRadix,
             TableStore* store = nullptr)
      : self_(self), peer_timeout_(peer_timeout), radix_(radix), store_(store) {}

  /// Makes this process a member of the job's first view. A process that the job starts with calls it.
  void found(View view);
  /// Tells a replacement of some processes that were members lately, which it then asks to admit it.
  /// If `job` is not 0, it takes the view of no other job.
  void introduce_to(std::vector<Member> members, std::uint64_t job = 0);
  /// Ends the present epoch for this member's whole team. `failed` is the member whose failure the caller has seen, if
  /// any.
  void revoke(Slot failed = kNoSlot);
  /// Revokes, and has these members of the team removed. It is ignored unless the present view is of this epoch.
  /// They `are_unsaved` as in `News::unsaved`.
  void dismiss(const SlotSet& members, std::uint32_t epoch, bool are_unsaved = false);
  /// Tells the team that this member has had notice. It is ignored unless the team has halted in this epoch.
  void announce_notice(std::uint32_t epoch);
  /// Says what the application is waiting for. It is ignored unless the present view is of this epoch.
  /// `checkpoints` is its `checkpoint::Ledger::saved`, which the next epoch's view passes on to replacements.
  /// A team of an elastic job grows up to `size`.
  void set_wish(Wish wish, std::uint32_t epoch, const SavedNames& checkpoints = {}, std::uint32_t size = 0);
  /// The job then ends as `lacks_team` unless each berth below `count`, and each that it has made, has a team. Call it
  /// before the wish to finish.
  void require_berths(std::uint32_t count) { required_berths_ = count; }
  /// Asks the members whether any of their programs waits in the library. Returns the `News::answered` that says yes.
  std::uint32_t ask_who_waits() { return news_.asked = news_.answered + 1; }
  /// The number of such a question that this member is to answer if its program waits, or 0.
  std::uint32_t open_question() const {
    return news_.asked > news_.answered && wish_ != Wish::finish && !finished() ? news_.asked : 0;
  }
  void answer(std::uint32_t question) { news_.answered = std::max(news_.answered, question); }

  /// Ends this process's part, after an exception from any call. It allocates nothing.
  void break_down() noexcept;

  void take(const Report& report);
  /// The silence after which a watched contact is overdue. A write-off takes the peer timeout from then on.
  /// It is doubled after a false alarm, as in Lifeguard (Dadgar et al., 2018): every question is flooded, so on
  /// overloaded machines each would cause more.
  Duration patience() const { return peer_timeout_ / (now_ < patient_until_ ? 4 : 8); }
  void contact_overdue(const Member& contact);
  /// Call when a suspect is watched, and not overdue. If it is on this machine, `proof` is when it was last known to be
  /// alive. Its monitor may be waiting for a core or for the disk, so an older question is refuted for it.
  void contact_in_touch(const Member& contact, Time proof, Time now);
  /// Whether this member has long missed the contact, which may be lost with its whole machine, and has yet to find
  /// that dark.
  bool doubts_machine_of(const Member& contact, Duration silence) const;
  /// Call, while it does, with the time for which nothing on that machine has answered.
  void machine_unheard(const Member& contact, Duration silence);
  /// Whether the members on this one's machine could go on by themselves.
  bool is_machine_a_quorum() const;
  void contact_failed(const Member& contact, Errc reason, std::optional<std::uint64_t> last_words = {});
  /// The member on this machine that this candidate is to replace, if its last words are not yet known; or null.
  const Member* unheard_predecessor() const;
  /// Takes words that some process has left at the address of this slot's member. They count only if they are its own.
  void take_last_words(const LastWords& last_words);
  /// Acts on all reports, failures and wishes that have come in. Call it after each batch. Returns when to call it
  /// again at the latest.
  Time run(Time now);

  const Member& self() const { return self_; }
  TableStore* store() const { return store_; }
  /// How many members this machine had when the epoch began, or 0 if this process has not been one.
  std::size_t members_on_machine() const { return overlay_ ? overlay_->local().size() : 0; }
  /// Whether this process is the lowest member on its machine.
  bool leads_machine() const { return standing_ == Standing::member && *overlay_->first_local_of(members_) == self_; }
  Standing standing() const { return standing_; }
  /// The latest view that this process has entered, or null before the first.
  const std::shared_ptr<const View>& view() const { return view_; }
  /// The view that began the latest epoch of this process, or null.
  const std::shared_ptr<const View>& last_running_view() const { return last_running_view_; }
  /// The epoch of this member's team. For a candidate it is that of the view.
  std::uint32_t epoch() const { return epoch_; }
  /// Whether that epoch is over, or is about to be.
  bool revoked() const {
    if (standing_ != Standing::member || !view_->has_teams()) return news_.revoked;
    return is_halted_ || !(news_.struck & team_).empty();
  }
  /// Whether the members have agreed that it is over.
  bool is_halted() const { return is_halted_; }
  /// The team's members without notice, if others have announced theirs, a place is vacant and nobody is suspected.
  std::optional<SlotSet> staying_after_notice() const;
  /// Those to whom this member can hand its copies: the team's others that have no notice and are not leaving. There is
  /// no answer unless the team has halted, nor once this member is leaving.
  std::optional<SlotSet> heirs() const;
  /// How many spares a team could hope to get now. While a member is suspected, no change could admit any.
  std::size_t spares() const;
  bool finished() const { return standing_ == Standing::member && view_->phase == Phase::finished; }
  /// Whether the job has gone on without this member.
  bool is_out() const { return standing_ == Standing::written_off || standing_ == Standing::stranded; }
  /// Whether this is a candidate without a sponsor, and all those that it was last introduced to have exited.
  bool introducers_have_exited() const;
  /// Whether members' last words show that they exited in this candidate's view, and none that the job went on or
  /// ended.
  bool has_seen_job_fail() const { return !minority_.all_words().empty() && !minority_.overtaken(*view_, nullptr); }
  /// Whether this is a spare or a candidate whose slot is vacant, and is in touch with a member.
  bool is_awaited() const { return sponsor_ && view_ && (view_->is_elastic() || view_->is_vacant(self_.slot)); }
  /// Whether this is a candidate that is in touch with no member.
  bool seeks_sponsor() const { return standing_ == Standing::candidate && (!sponsor_ || is_sponsor_overdue_); }
  /// Whether this member leads those who want a change, and they are no quorum.
  bool leads_minority() const { return deciding() && voting_.parent == nullptr && !is_quorum(*view_, present_); }
  /// Whether the member is absent, and its last words are not known.
  bool lacks_words_of(const Member& member) const {
    return !present_.contains(member.slot) && !minority_.has_words_of(member);
  }
  /// A member whose failure has ended the epoch, or `kNoSlot`. It serves error messages, and decides nothing.
  /// It allocates nothing, since a monitor that has run out of memory must still end the epoch.
  Slot failed_slot() const;
  const News& news() const { return news_; }
  const Tally& tally() const { return tally_; }
  /// A number that names the present view. It must be left with this machine as our last words before anybody is told
  /// of that view.
  std::uint64_t last_words() const { return Minority::last_words(self_, view_.get(), last_change_); }

  /// The members to keep in contact with, and what each is owed. Like `report_for`, it is valid from `run` until the
  /// next input.
  Links links() const;
  Report report_for(const Member& receiver, bool with_view) const;
  /// The digest of as much of the news as this contact needs.
  std::uint64_t news_for(const Member& contact) const;
  /// Returns, and forgets, the processes that should be sent one report now even if they are not linked. The flag says
  /// whether it must include the whole view.
  std::map<Member, bool> take_replies() { return std::exchange(replies_, {}); }
  std::vector<Accusation> take_accusations() { return std::exchange(accusations_, {}); }
  /// In a job with teams: the views that this process has entered since it became a member, and has not yet taken.
  std::vector<std::shared_ptr<const View>> take_views() { return std::exchange(untaken_views_, {}); }
  bool has_views() const { return !untaken_views_.empty(); }

 private:
  bool participates() const { return standing_ == Standing::candidate || standing_ == Standing::member; }
  /// Whether a change is due, so that this member votes.
  bool deciding() const {
    if (standing_ != Standing::member || finished()) return false;
    return news_.revoked || wish_ == Wish::finish ||
           (view_->has_teams() && news_.spares.size() >= view_->roster.team_size);
  }
  SlotSet expected_spares() const;
  bool is_parent(const Member& member) const {
    return voting_.parent != nullptr ? *voting_.parent == member : sponsor_ == member;
  }
  std::vector<Member> ready_candidates() const;
  std::vector<LastWords> words_for_parent() const;
  std::uint64_t votes_for_parent() const;

  /// Makes a change due. Unless the job has teams, that ends the epoch.
  void note_failure(Slot failed = kNoSlot);
  /// Ends the epochs of these members' teams.
  void strike(const SlotSet& members);
  void tell_those_that_leave();
  void take_place_in_team();
  void forget_spares_that_are_late();
  void seek_sponsor_at_once();
  void tell(const Member& member);
  void catch_up(const Report& report);
  bool is_allowed(const Change& change) const;
  void apply(Change change);
  void enter(View view, Change change);
  void note_earlier_owner_of_port();
  void end_as(Standing standing);
  void strand(const SlotSet& side);
  void take_from_member(const Report& report);
  void take_from_candidate(const Report& report, bool far_behind);
  void follow_last_words(const Member& contact, std::uint64_t last_words);
  void look_for_predecessor(const Member& candidate);
  std::vector<const Member*> others_on_machine_of(const Member& member) const;
  void suspect(const Member& member, bool of_silence);
  /// The members on the machine of this one; or none if it is alone there, since its own pause would
  /// then look like the machine's silence.
  SlotSet company_of(Slot slot) const;
  /// The suspects on those machines of which all members are reported dark.
  SlotSet dark_machines() const;
  void follow_suspicions();
  void judge_silences();
  void strike_own_team_for_silence();
  void decide();
  void call_roll(const Situation& situation);
  void follow_roll_call(std::uint32_t number);
  void repeat();

  const Member self_;
  const Duration peer_timeout_;
  const std::uint32_t radix_;
  TableStore* const store_;
  Standing standing_ = Standing::candidate;
  std::shared_ptr<const View> view_, last_running_view_;
  Change last_change_;
  Wish wish_ = Wish::none;
  Demand demand_;  ///< As given with `wish_`.
  std::optional<std::uint32_t> required_berths_;
  // This process's team in the present view, which is the whole job unless that has teams.
  SlotSet team_;
  std::uint32_t epoch_ = 0;
  bool is_halted_ = false;
  Slot first_vacancy_ = kNoSlot;  ///< Every report names it, and finding it takes a pass through all seats.
  /// The `News::spares` of the views before this one, oldest first, and until when each is expected to report anew.
  std::vector<std::pair<Time, SlotSet>> earlier_spares_;
  /// The member whose failure was given to `revoke` in this epoch, by this process or another.
  Slot reported_failure_ = kNoSlot;
  News news_;
  /// The digests that `news_for` last computed, and from what. Every run asks for one for each contact.
  struct Digests {
    News news;
    SlotSet local;
    std::uint64_t whole, for_children, for_others;
  };
  mutable std::optional<Digests> digests_;
  Tally tally_;
  Minority minority_;
  Silences silences_{peer_timeout_};

  // A member's place, which follows the view and the suspicions in `run`.
  std::optional<Overlay> overlay_;
  /// Its neighbours among the members that are not suspected, and among those that are `present_`.
  Overlay::Neighbours neighbours_, voting_;
  SlotSet members_, silent_;
  /// The members whose votes are awaited: all but the accused and the exited. A minority finds nobody silent, so once
  /// it has accused one it awaits no suspect.
  SlotSet present_;
  std::optional<Suspicions> followed_;
  /// Neighbours that the overlay has gone round because they are suspected. They stay linked until they refute or fail.
  /// At the end of the job, also those whom a neighbour that has exited should have told.
  std::set<Member> questioned_;
  SlotSet missed_;  ///< The suspects that this member misses itself.
  Time now_{}, next_repeat_{};
  Time roll_call_ends_{};               ///< Until when the answers to this leader's roll call count as fresh.
  Time without_quorum_since_ = kNever;  ///< Since when the members that are not suspected have been no quorum.
  Time patient_until_{};                ///< Until when the latest refutation lengthens the `patience`.

  std::map<Member, std::vector<Member>>
      ready_below_;  ///< For each child and candidate, the ready replacements that it last reported in this view.
  std::set<Member> sponsored_;  ///< The candidates whose parent this member is.
  /// For each machine, the first of our sponsored candidates there. It was sent the view, and the others get it from
  /// that one.
  std::map<decltype(Address::ip), Member> view_holders_;
  std::optional<Member> sponsor_;    ///< While this process is a candidate, the member that it reports to.
  bool is_sponsor_overdue_ = false;  ///< Whether the next member that answers is to take its place.
  std::vector<Member> introducers_;  ///< The members that this candidate asks, in turn, to be its sponsor.
  std::set<Member> exited_introducers_;
  std::uint64_t sought_job_ = 0;  ///< The job that the introducers were members of, or 0 if that is not known.
  std::size_t attempts_ = 0;
  /// The latest reports that came before this process had a view, kept until it has: by slot and `is_member`.
  std::map<std::pair<Slot, bool>, Report> early_;

  std::map<Member, bool> replies_;
  std::vector<Accusation> accusations_;
  std::vector<std::shared_ptr<const View>> untaken_views_;
};

}  // namespace sennit::membership
