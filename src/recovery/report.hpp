// The one message of the membership protocol: the whole state of its sender. A later report makes every earlier one
// needless, so nothing is queued, and whatever a failed session has lost is made good by sending the present state.
#pragma once

#include <cstddef>
#include <optional>
#include <vector>

#include "recovery/suspicions.hpp"
#include "sennit/buffers.hpp"

namespace sennit::recovery {

/// What a process's application is waiting for.
enum class Wish : std::uint8_t {
  none,    ///< It is working.
  finish,  ///< For all to have finished.
  // In these it has given up the last epoch, and its endpoints for the next one are open.
  replace_all,   ///< To go on once every vacancy is filled.
  replace_some,  ///< To go on with the replacements that have come.
  shrink,        ///< To go on without replacements.
};

inline bool is_ready(Wish wish) { return wish >= Wish::replace_all; }

struct Ballot {
  std::uint32_t round = 0;  ///< 0: none.
  Slot leader = 0;

  auto operator<=>(const Ballot&) const = default;
};

/// A member's part in the agreement on the next change.
struct Vote {
  Wish wish = Wish::none;
  Ballot promised;
  Ballot accepted;
  Change change;  ///< What it accepted, if anything.

  bool operator==(const Vote&) const = default;
};

struct Report {
  Member sender;
  std::uint64_t job = 0;  ///< 0 if the sender has no view yet.
  std::uint64_t sequence = 0;
  std::uint32_t view_number = 0;
  bool is_member = false;  ///< In that view. Otherwise it is a candidate: it wants to replace its slot's member.
  bool revoked = false;
  Slot failed = kNoSlot;  ///< See `Membership::failed_slot`.
  std::vector<Suspicions::Entry> suspicions;
  Vote vote;
  Change last_change;        ///< The one that made the view. It brings a receiver up to date that is one behind.
  std::optional<View> view;  ///< For a receiver that is further behind.

  bool operator==(const Report&) const = default;
};

std::vector<std::byte> encode(const Report& report);
/// Trusts nothing, though only holders of the job's key can send one.
std::optional<Report> decode_report(ConstBytes bytes);

/// Room for any report in a job that began with this many ranks.
constexpr std::size_t max_report_bytes(std::size_t slots) { return 256 + 4 * sizeof(Member) * slots; }

}  // namespace sennit::recovery
