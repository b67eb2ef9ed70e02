#pragma once

#include <map>
#include <ranges>
#include <vector>

#include "chaos/check/digest.hpp"
#include "chaos/check/fault.hpp"

namespace sennit::chaos {

inline constexpr Instant kEndOfTime = Instant{1} << 62;
/// P4: by then the operations with a dead peer have failed.
inline constexpr Instant kDeadline = 10 * kSecond;
/// P4: a pause or cut shorter than this fails nothing.
inline constexpr Instant kHarmless = 5 * kSecond;
/// Troubles with less than this between them add up to one.
inline constexpr Instant kRespite = 1 * kSecond;
/// After this much untroubled time, what is posted must no longer fail for what came before.
inline constexpr Instant kSettling = 3 * kSecond;

struct Incarnation {
  IncarnationId id = 0;
  const Digest* digest = nullptr;  ///< Null if its record was lost with its machine, and only others tell of it.
  Instant ready = 0;
  Instant well_until = 0;  ///< Until then it was alive and not closing.
  Instant gone_by = 0;     ///< By then it was dead.
};

/// Everything known of a run: the digests, the faults, and who sat where when.
class History {
 public:
  /// `skew` is how far the machines' clocks may disagree.
  History(std::vector<Digest> all_digests, std::vector<Fault> all_faults, Instant clock_skew);
  History(const History&) = delete;
  History& operator=(const History&) = delete;

  /// Those at which an incarnation is known to have run.
  auto ranks() const { return std::views::keys(ranks_); }
  /// In order of birth.
  const std::map<IncarnationId, Incarnation>& lives_at(Rank rank) const;
  const Incarnation& incarnation(IncarnationId id) const { return lives_at(rank_of(id)).at(id); }
  /// Whether some incarnation of the rank left no record.
  bool has_lost_incarnation(Rank rank) const;
  std::size_t lost_incarnations() const;

  const std::vector<Digest> digests;
  const std::vector<Fault> faults;
  const Instant skew;

 private:
  void hear_of(IncarnationId id, Instant alive_at);
  void date_death(Incarnation& incarnation, Instant next_birth) const;

  std::map<Rank, std::map<IncarnationId, Incarnation>> ranks_;
};

}  // namespace sennit::chaos
