// What one seed decides before its run starts.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "sim/faults/mode.hpp"
#include "sim/world/network_faults.hpp"
#include "sim/world/process.hpp"
#include "sim/world/topology.hpp"

namespace sennit::sim {

struct Fault {
  enum class Kind : std::uint8_t {
    pause,
    crash,        ///< At `end`, unless that is never, a new incarnation starts on the same address.
    close,        ///< The same, but in good order, if the time until `end` allows.
    cut,          ///< Both ways between `node` and `other`.
    one_way_cut,  ///< From `node` to `other`.
    black_hole,   ///< From `node` to `other`, for packets above `kBlackHoleBytes` only.
  };

  bool ends_incarnation() const { return kind == Kind::crash || kind == Kind::close; }
  bool is_on_path() const { return kind >= Kind::cut; }
  /// Whether it disturbs traffic between these two.
  bool touches(Node a, Node b) const {
    return is_on_path() ? (node == a && other == b) || (node == b && other == a) : node == a || node == b;
  }

  Kind kind = Kind::pause;
  Node node = 0, other = 0;
  Time begin, end;
  bool has_detour = false;  ///< Whether a relay reaches both ends all the while, so that it must fail nothing.
};

inline constexpr std::size_t kBlackHoleBytes = 400;
/// Stream offsets and time stamps wrap around here on the wire.
inline constexpr std::uint64_t kWrap = 1ULL << 48;

/// Which operations the programs favour. Each run leaves some out altogether, so that the rest are tried harder.
struct Mix {
  double remote_access = 0;  ///< Otherwise a message.
  double receive_soon = 0;   ///< That a receive for a message is posted at about the same time.
  double wildcard = 0, untagged = 0, inject = 0, peek = 0, cancel = 0, fence = 0, too_small = 0, refused = 0;
  double to_hub = 0;  ///< That the peer is process 0, whatever else would be drawn.
  std::size_t largest_bytes = 0;
  std::uint32_t tags = 1;
  std::uint32_t most_at_once = 1;
};

/// A moment when one process posts several operations.
struct PostBurst {
  Node node = 0;
  Time at;
};

/// From this seed on, runs have three hosts or more, may take detours, and may have broken flows. Below it detours are
/// off, so that a cut between two processes must give errors.
inline constexpr std::uint64_t kFirstSeedWithDetours = 1'000'000'000'000;
/// From this seed on, some accesses are strided, and some are accumulates.
inline constexpr std::uint64_t kFirstSeedWithAccumulates = 5'000'000'000'000;

struct Plan {
  static Plan draw(std::uint64_t seed, Mode mode);
  /// Several lines, for people.
  std::string describe() const;

  std::uint64_t seed = 0;
  Mode mode = Mode::drawn;
  Time start;
  Time healed;  ///< From here on there are no more faults, and every deadline that one started has passed.
  Topology topology;
  bool detours = false;
  Climate climate;
  bool climate_lasts = false;             ///< Beyond `healed`.
  std::vector<ProcessOptions> processes;  ///< For each node.
  std::vector<Fault> faults;              ///< By `begin`.
  std::vector<PostBurst> post_bursts;
  Mix mix;
};

/// One of the values, all equally likely.
template <class T>
T pick(Random& random, std::initializer_list<T> values) {
  return values.begin()[random.below(values.size())];
}

/// Between 0 and `most`, with every order of magnitude equally likely.
std::uint64_t any_magnitude(Random& random, std::uint64_t most);
inline Duration any_magnitude(Random& random, Duration most) { return Duration(any_magnitude(random, most.count())); }

}  // namespace sennit::sim
