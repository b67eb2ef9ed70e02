// One process's part in keeping the job's view. It is a pure state machine: reports and the failures of contacts go in,
// and out come its own reports and the contacts that should have them. docs/recovery.md has the whole picture.
//
// While all is well a member only watches its neighbours in the `Overlay`. A failure, or the application's own word,
// *revokes* the epoch, and that news is flooded. Then ballots and proposals go down the tree, and each member sends its
// parent the `Tally` once all below it have voted. The decision is news again. A replacement takes part as a
// *candidate*: it makes some member its parent, and has no vote until a change admits it.
//
// A fresh proposal keeps only members that have promised in the present view. So no member is ever more than one view
// behind, and every member sees every view.
#pragma once

#include <set>
#include <utility>

#include "job/membership/overlay.hpp"
#include "job/membership/report.hpp"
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
    stranded,     ///< A majority is gone, and may have gone on without this member first.
    not_needed,   ///< This candidate's slot is closed, or the job has finished.
  };

  /// What a contact is owed.
  struct Link {
    bool watched = false;
    bool gets_news = false;   ///< It is sent a report whenever `news_for` it changes,
    std::uint64_t votes = 0;  ///< and whenever this digest does, unless it is 0.
  };
  using Links = std::map<Member, Link>;

  /// A failure that this process has seen for itself, before it heard of it.
  struct Accusation {
    Member member;
    Errc reason;
    bool whole_machine;  ///< The member is its machine's second to fall silent, so the others are accused with it.
    bool first;          ///< Nobody was suspected here before.
  };

  Membership(const Member& self, Duration peer_timeout, std::uint32_t radix = Overlay::kRadix)
      : self_(self), peer_timeout_(peer_timeout), radix_(radix) {}

  /// For a process that the job starts with.
  void found(View view);
  /// For a replacement: some processes that were members lately.
  void introduce_to(std::vector<Member> members);
  /// `failed` is the member whose failure the caller has seen, if any.
  void revoke(Slot failed = kNoSlot);
  /// Ignored unless the view is of this epoch.
  void set_wish(Wish wish, std::uint32_t epoch);

  void take(const Report& report);
  void contact_failed(const Member& contact, Errc reason, std::optional<std::uint64_t> last_words = {});
  /// Acts on all that has come in. Call it after each batch of the above. Returns when to call it again at the latest.
  Time run(Time now);

  const Member& self() const { return self_; }
  Standing standing() const { return standing_; }
  /// Null until there is one.
  const std::shared_ptr<const View>& view() const { return view_; }
  /// The latest view in which the job ran with this process, or null.
  const std::shared_ptr<const View>& last_running_view() const { return last_running_view_; }
  /// Whether the view's epoch is over, or is about to be.
  bool revoked() const { return news_.revoked; }
  bool finished() const { return standing_ == Standing::member && view_->phase == Phase::finished; }
  /// A member whose failure has ended the epoch, or `kNoSlot`. It serves error messages, and decides nothing.
  Slot failed_slot() const;
  const News& news() const { return news_; }
  const Tally& tally() const { return tally_; }
  /// To be left with this machine before anybody is told of the present view.
  std::uint64_t last_words() const { return Minority::last_words(self_, view_.get(), last_change_); }

  /// These two are good from `run` until the next input.
  Links links() const;
  Report report_for(const Member& receiver, bool with_view) const;
  /// The digest of as much of the news as this contact needs.
  std::uint64_t news_for(const Member& contact) const;
  /// Those that should have one report now, whether they are linked or not, and whether it needs the whole view.
  std::map<Member, bool> take_replies() { return std::exchange(replies_, {}); }
  std::vector<Accusation> take_accusations() { return std::exchange(accusations_, {}); }

 private:
  bool participates() const { return standing_ == Standing::candidate || standing_ == Standing::member; }
  /// Whether a change is due, so that this member votes.
  bool deciding() const { return standing_ == Standing::member && !finished() && (revoked() || wish_ == Wish::finish); }
  bool is_parent(const Member& member) const {
    return neighbours_.parent != nullptr ? *neighbours_.parent == member : sponsor_ == member;
  }
  std::vector<Member> ready_candidates() const;
  std::uint64_t votes_for_parent() const;

  void tell(const Member& member);
  void catch_up(const Report& report);
  void enter(View view, Change change);
  void end_as(Standing standing);
  void take_from_member(const Report& report);
  void take_from_candidate(const Report& report, bool far_behind);
  void look_for_predecessor(const Member& candidate);
  void accuse(const Member& member, Errc reason);
  void follow_suspicions(Time now);
  void decide(Time now);
  void repeat();

  const Member self_;
  const Duration peer_timeout_;
  const std::uint32_t radix_;
  Standing standing_ = Standing::candidate;
  std::shared_ptr<const View> view_, last_running_view_;
  Change last_change_;
  Wish wish_ = Wish::none;
  Slot reported_failure_ = kNoSlot;  ///< As given to `revoke`, here or elsewhere, in this epoch.
  News news_;
  Tally tally_;
  Minority minority_;

  // A member's place, which follows the view and the suspicions in `run`.
  std::optional<Overlay> overlay_;
  Overlay::Neighbours neighbours_;
  SlotSet members_, present_, silent_;
  std::optional<Suspicions> followed_;
  Time grace_ends_{}, next_repeat_{};

  std::map<Member, std::vector<Member>>
      ready_below_;             ///< What each child and candidate has last reported in this view.
  std::set<Member> sponsored_;  ///< The candidates whose parent this member is.
  std::map<decltype(Address::ip), Member> view_holders_;  ///< By machine: the first of them, which got the view.
  std::optional<Member> sponsor_;                         ///< This candidate's parent.
  std::vector<Member> introducers_;                       ///< Whom it asks to be that, in turn.
  std::size_t attempts_ = 0;
  std::map<Member, Report> early_;  ///< The latest from each sender, while there is no view to make sense of it.

  std::map<Member, bool> replies_;
  std::vector<Accusation> accusations_;
};

}  // namespace sennit::membership
