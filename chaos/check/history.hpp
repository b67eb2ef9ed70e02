#pragma once

#include <map>
#include <vector>

#include "chaos/check/digest.hpp"
#include "chaos/check/fault.hpp"

namespace sennit::chaos {

inline constexpr Instant kEndOfTime = Instant{1} << 62;

struct Life {
  LifeId id = 0;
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

  /// In order of birth.
  const std::map<LifeId, Life>& lives_at(Seat seat) const;
  const Life& life(LifeId id) const { return lives_at(seat_of(id)).at(id); }
  /// Whether some life of the seat left no record.
  bool has_lost_life(Seat seat) const;
  std::size_t lost_lives() const;

  const std::vector<Digest> digests;
  const std::vector<Fault> faults;
  const Instant skew;

 private:
  void hear_of(LifeId id, Instant alive_at);
  void date_death(Life& life, Instant next_birth) const;

  std::map<Seat, std::map<LifeId, Life>> seats_;
};

}  // namespace sennit::chaos
