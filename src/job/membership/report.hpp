// The one message of the membership protocol: the whole state of its sender. A later report makes every earlier one
// needless, so nothing is queued, and whatever a failed session has lost is made good by sending the present state.
#pragma once

#include "job/membership/agreement.hpp"
#include "job/membership/suspicions.hpp"
#include "sennit/buffers.hpp"

namespace sennit::membership {

/// What every member should hear at once, and so is flooded.
struct News {
  /// It covers the suspicions of `scope` only, and is never 0.
  std::uint64_t digest(const SlotSet& scope = {{0, kNoSlot}}) const;
  bool operator==(const News&) const = default;

  std::uint64_t job = 0;  ///< 0 if there is no view yet.
  std::uint32_t view_number = 0;
  bool revoked = false;
  bool stranded = false;  ///< The leader has found that there will never be a quorum.
  Suspicions suspicions;
};

struct Report {
  Member sender, receiver;
  bool is_member = false;  ///< Otherwise it is a candidate, which wants to replace its slot's member, or is out.
  bool to_parent = false;  ///< The receiver is the sender's parent, or is asked to be a candidate's.
  Slot failed = kNoSlot;   ///< See `Membership::failed_slot`.
  News news;
  Tally tally;
  /// To a parent: those that are ready, at the sender and below it. To a candidate: one on its machine that has the
  /// view.
  std::vector<Member> candidates;
  Change last_change;        ///< The one that made the view. It brings a receiver up to date that is one behind.
  std::optional<View> view;  ///< For a receiver that is further behind.

  bool operator==(const Report&) const = default;
};

std::vector<std::byte> encode(Report report);
/// Trusts nothing, though only holders of the job's key can send one.
std::optional<Report> decode_report(ConstBytes bytes);

/// Room for any report in a job that began with this many ranks.
constexpr std::size_t max_report_bytes(std::size_t slots) { return 512 + 6 * sizeof(Member) * slots; }

}  // namespace sennit::membership
