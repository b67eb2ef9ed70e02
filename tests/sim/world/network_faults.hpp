// What befalls packets on a wire, besides queueing.
#pragma once

#include <cstddef>
#include <vector>

#include "base/random.hpp"
#include "sennit/buffers.hpp"
#include "sim/world/topology.hpp"

namespace sennit::sim {

/// Chances are for each packet, from 0 to 1.
struct Climate {
  double loss = 0;
  double bad_link_loss = 0;  ///< In place of `loss` to and from `bad_host`, if it is more.
  std::uint32_t bad_host = 0;
  double burst = 0;  ///< That a spell of up to `burst_length` begins, in which every packet is lost.
  Duration burst_length{};
  double duplication = 0;
  double corruption = 0;
  double reordering = 0;  ///< That it is held for up to `reorder_delay`.
  Duration reorder_delay{};
  double replay = 0;  ///< That a copy comes again after up to `replay_delay`, perhaps in another incarnation.
  Duration replay_delay{};
};

/// Packets from one node to another are lost for a while: all of them, or only those above a size.
struct Cut {
  static constexpr Node kAnyone = ~0U;

  Node from = 0, to = 0;
  Time begin, end;
  std::size_t above_bytes = 0;
  Node width = 1;  ///< It strikes so many nodes from `from` on, and as many from `to` on.
};

class NetworkFaults {
 public:
  /// What becomes of one packet.
  struct Fate {
    bool lost = false;
    bool corrupted = false;
    Duration delay{};
    Duration copy_delay = kForever;  ///< When a second copy arrives, if one does.
  };

  explicit NetworkFaults(std::uint64_t seed) : random_(seed) {}

  void set_climate(const Climate& climate) { climate_ = climate; }
  void add_cut(const Cut& cut) { cuts_.push_back(cut); }

  bool is_cut(Node from, Node to, std::size_t size_bytes, Time now) const;
  Fate draw_fate(std::uint32_t from_host, std::uint32_t to_host, Time now);
  /// Flips a bit, overwrites a few bytes, or cuts the packet short.
  void corrupt(std::vector<std::byte>& packet);

 private:
  bool happens(double chance) { return chance > 0 && random_.chance(chance); }
  /// As likely to be under a thousandth of `most` as over a half.
  Duration up_to(Duration most) {
    const int divisor = 1 << random_.below(12);
    return random_.between({}, most) / divisor;
  }

  Random random_;
  Climate climate_;
  std::vector<Cut> cuts_;
  Time burst_ends_{};
};

}  // namespace sennit::sim
