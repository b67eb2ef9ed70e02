// When fewer members than a quorum may decide how a view ends: only if all the others have provably exited, and none of
// them has ever entered a later view that the rest do not know of.
//
// That a member has exited is not enough. While we were suspended, it may have written us off, finished the job, and
// only then exited; and no clock of ours need have noticed. So every process leaves *last words* with its machine,
// which name the latest view that it has entered. It leaves them before it acts on that view or tells anybody of it, as
// with a write-ahead log, and they come with the proof of its exit. If no absent member has left this view, then
// nothing that they may have decided has had any effect, and now never will.
#pragma once

#include <cstdint>
#include <map>
#include <span>

#include "job/membership/view.hpp"

namespace sennit::membership {

struct LastWords {
  Slot slot = 0;
  std::uint64_t words = 0;

  bool operator==(const LastWords&) const = default;
};

class Minority {
 public:
  /// The last words that a process leaves while `view`, which `last_change` made, is the latest that it has entered.
  static std::uint64_t last_words(const Member& self, const View* view, const Change& last_change);
  /// Whether it was this member that left these words, in a view no later than the one after `view`.
  static bool are_words_of(const Member& member, std::uint64_t last_words, const View& view);
  /// Whether these last words show that the member entered the view that `change` makes of `view`.
  static bool says_entered(const Member& member, std::uint64_t last_words, const View& view, const Change& change);

  /// Records the last words of a member that has failed, where 0 means that it seems gone but nobody has given any.
  /// Returns whether that is news.
  bool note(const Member& member, std::uint64_t last_words);
  /// Call when a report has come from `sender`. It is then not gone after all, and the last words of any member that
  /// had its address before can no longer be asked for. Returns whether that is news.
  bool heard_from(const Member& sender, const View& view);
  bool knows(const Member& member) const { return last_words_.contains(member); }
  bool has_words_of(const Member& member) const { return knows(member) && last_words_.at(member) != 0; }
  std::vector<LastWords> all_words() const;
  void forget_all_but(const View& view);

  /// Whether the members that are not `absent` may, all together, decide `change`. Without one: whether they may decide
  /// any change that they like.
  bool allows(const View& view, std::span<const Slot> absent, const Change* change) const;
  /// Whether a member entered a later view before it exited, other than the one that `accepted` makes. A minority
  /// can then never go on. Missing words show nothing, since a later process on that machine may yet give them.
  bool overtaken(const View& view, const Change* accepted) const;

 private:
  std::map<Member, std::uint64_t> last_words_;
};

}  // namespace sennit::membership
