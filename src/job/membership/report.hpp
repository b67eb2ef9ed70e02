// The one message of the membership protocol: the whole state of its sender. A later report makes every earlier one
// needless, so nothing is queued, and whatever a failed session has lost is made good by sending the present state.
//
// A report gives only the name of a large `Table`, since the receiver's machine mostly has it already. If not, the
// receiver drops the report, and asks for one with all its tables.
#pragma once

#include "job/membership/agreement.hpp"
#include "job/membership/suspicions.hpp"
#include "sennit/buffers.hpp"

namespace sennit::membership {

/// What every member should hear at once, and so is flooded.
struct News {
  /// A hash of the news, which covers only the exits of some slots, and the silences of some. It is never 0.
  std::uint64_t digest(const SlotSet& exits = {{0, kNoSlot}}, const SlotSet& silences = {{0, kNoSlot}}) const;
  bool operator==(const News&) const = default;

  std::uint64_t job = 0;  ///< The id of the job that the sender's view belongs to, or 0 if it has no view yet.
  std::uint32_t view_number = 0;
  bool revoked = false;  ///< Whether a change is due. Unless the job has teams, the epoch is then over.
  /// If a leader has found that there will never be a quorum: the members that were on its side.
  SlotSet stranded;
  Suspicions suspicions;
  SlotSet leaving{};  ///< The members that are to be removed though they have not failed.
  SlotSet unsaved{};  ///< Those of them that take along the last copies of a checkpoint that has no folder.
  SlotSet struck{};   ///< In a job with teams, the first member of each running team whose epoch is over.
  SlotSet spares{};   ///< The spares that have been ready during this view. Some may have gone since.
  SlotSet noticed{};  ///< The members that have had notice, and are waiting for their team's next epoch.
  /// The numbers of the latest question of a member that is leaving, whether any program waits, and of the latest yes.
  std::uint32_t asked = 0, answered = 0;
  /// How often the spares have been asked anew in this view. Only an answer to the latest call counts.
  std::uint32_t roll_call = 0;
};

/// What a receiver could not find of the tables that a report has named.
enum class Lack : std::uint8_t {
  nothing,
  tables,
  view,  ///< The report also had a whole view.
};

struct Report {
  Member sender, receiver;
  /// Whether the sender is a member. Otherwise it is a candidate to replace one, or has been left out.
  bool is_member = false;
  /// Whether the receiver is the sender's parent in the tree, or is being asked to sponsor it as a candidate.
  bool to_parent = false;
  Slot failed = kNoSlot;  ///< A member whose failure has ended the epoch, or `kNoSlot`. It serves only error messages.
  News news;
  Tally tally;
  SlotSet finders;  ///< The members that have found silent all who are accused of that in `news`.
  /// In a report to a parent, the ready replacements at and below the sender. In one to a candidate, another candidate
  /// on its machine that has the view.
  std::vector<Member> candidates;
  /// In a report to a parent that may have no quorum, those of all members that the sender knows to have exited.
  std::vector<LastWords> last_words{};
  /// The change that made the sender's view. It brings a receiver up to date that is one view behind.
  Change last_change;
  std::optional<View> view;   ///< The sender's whole view, if the receiver is more than one view behind.
  Lack lack = Lack::nothing;  ///< What the sender lacked of the receiver's last report.

  bool operator==(const Report&) const = default;
};

/// Tables that belong in the store are only named. Without a store, all are written out.
std::vector<std::byte> encode(Report report, const TableStore* store = nullptr);

struct Decoded {
  Report report;
  Lack lack = Lack::nothing;  ///< If anything, the report is good only for its `sender` and its own `lack`.
};

/// Decodes a report, or returns nothing if it is malformed. It trusts nothing, though only holders of the job's key can
/// send one. `slots` is the size that the job began with, and no higher slot may occur.
std::optional<Decoded> decode_report(ConstBytes bytes, std::size_t slots, TableStore* store);
/// The same, for a report that names no tables.
std::optional<Report> decode_report(ConstBytes bytes, std::size_t slots);

/// The most bytes that a report can have, in a job that began with this many ranks.
constexpr std::size_t max_report_bytes(std::size_t slots) {
  constexpr std::size_t kBytesPerTeam = 64 + sizeof(std::uint64_t) * SavedNames::kMost;
  return 512 + sizeof(Member) * (8 * slots + most_replaced(slots)) + kBytesPerTeam * slots;
}

}  // namespace sennit::membership
