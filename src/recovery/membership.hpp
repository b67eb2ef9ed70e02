// One process's part in keeping the job's view. It is a pure state machine: reports and the failures of contacts go in,
// and out come its own report and the contacts that should have it. docs/recovery.md has the whole picture.
//
// While all is well a member only watches its neighbours in the overlay. A failure, or the application's own word,
// *revokes* the epoch, and that news is gossiped along the overlay. Then every member is also in contact with the
// leader, which runs the `Agreement`, and the decision is gossiped in turn. A replacement takes part as a *candidate*:
// it is kept informed and has no vote, until a change admits it.
//
// A fresh proposal keeps only members that have promised in the present view. So no member is ever more than one view
// behind, and every member sees every view.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "recovery/agreement.hpp"
#include "sennit/status.hpp"
#include "sennit/time.hpp"

namespace sennit::recovery {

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

  /// Why a process is in contact with another.
  struct Role {
    bool watched = false;
    bool gets_gossip = false;  ///< It is sent a report whenever `gossip_version` changes,
    bool gets_votes = false;   ///< and this one whenever `vote_version` does.
    bool needs_view = false;
  };
  using Contacts = std::map<Member, Role>;

  Membership(const Member& self, Duration peer_timeout)
      : self_(self), peer_timeout_(peer_timeout), agreement_(self.slot) {}

  /// For a process that the job starts with.
  void found(View view);
  /// For a replacement: some processes that were members lately.
  void introduce_to(const std::vector<Member>& members);
  /// `failed` is the member whose failure the caller has seen, if any.
  void revoke(Slot failed = kNoSlot);
  /// Ignored unless the view is of this epoch.
  void set_wish(Wish wish, std::uint32_t epoch);

  void take(const Report& report, Time now);
  void contact_failed(const Member& contact, Errc reason, Time now, std::optional<std::uint64_t> last_words = {});
  /// Acts on all that has come in. Call it after each batch of the above, and by `next_deadline`.
  void run(Time now);
  Time next_deadline() const {
    return std::min(last_run_ + peer_timeout_ / kRunsInTimeout, grace_ends_ > last_run_ ? grace_ends_ : kNever);
  }

  const Member& self() const { return self_; }
  Standing standing() const { return standing_; }
  const std::optional<View>& view() const { return view_; }
  /// The latest view in which the job ran with this process.
  const std::optional<View>& last_running_view() const { return last_running_view_; }
  /// Whether the view's epoch is over, or is about to be.
  bool revoked() const { return revoked_; }
  /// A member whose failure has ended the epoch, or `kNoSlot`. It serves error messages, and decides nothing.
  Slot failed_slot() const;
  bool finished() const { return standing_ == Standing::member && view_->phase == Phase::finished; }

  /// To be left with this machine before anybody is told of the present view.
  std::uint64_t last_words() const { return Minority::last_words(self_, view_, last_change_); }
  Report report(bool with_view);
  /// It changes only together with one of the three versions.
  Contacts contacts() const;
  /// Counts new contacts, which are no news to the others.
  std::uint64_t contacts_version() const { return contacts_version_; }
  std::uint64_t gossip_version() const { return gossip_version_; }
  std::uint64_t vote_version() const { return vote_version_; }
  /// Those that should have one report now, whether they are contacts or not. The flag is `Role::needs_view`.
  std::map<Member, bool> take_replies() { return std::exchange(replies_, {}); }

 private:
  static constexpr int kRunsInTimeout = 16;
  /// A silent member is written off only when its suspicion has stood for this part of the timeout. That is longer than
  /// the gap between keepalives, so by then it has missed us too, and knows that it may have been written off.
  static constexpr int kGracesInTimeout = 5;
  /// How often all members together repeat their votes, and all candidates together their reports.
  static constexpr int kVoteRepeatsInTimeout = 2048, kCandidateRepeatsInTimeout = 512;

  struct Candidate {
    std::optional<std::uint32_t> view_number;
    bool ready = false;
  };

  bool participates() const { return standing_ == Standing::candidate || standing_ == Standing::member; }
  /// Whether a change is due, so that there is a leader.
  bool deciding() const;
  const Member& leader() const;

  void catch_up(const Report& report);
  void enter(View view, Change change);
  void take_from_member(const Report& report, Time now);
  void take_from_candidate(const Report& report, Time now);
  void look_for_predecessor(const Member& candidate);
  void suspicions_changed(Time now);
  void repeat(Time now);
  void decide();
  void add_neighbours(Contacts& contacts) const;
  void say_all_again();

  const Member self_;
  const Duration peer_timeout_;
  Standing standing_ = Standing::candidate;
  std::optional<View> view_, last_running_view_;
  Change last_change_;

  bool revoked_ = false;
  Slot reported_failure_ = kNoSlot;  ///< As given to `revoke`, here or elsewhere, in this epoch.
  Minority minority_;
  Suspicions suspicions_;
  Agreement agreement_;
  std::map<Member, Candidate> candidates_;
  std::set<Member> introducers_;

  std::map<Member, bool> replies_;
  std::uint64_t contacts_version_ = 0, gossip_version_ = 0, vote_version_ = 0, sequence_ = 0;
  Time last_run_{}, next_repeat_{}, next_vote_repeat_{};
  std::vector<Suspicions::Entry> silent_;
  Time grace_ends_{};  ///< For the latest of them.
};

}  // namespace sennit::recovery
