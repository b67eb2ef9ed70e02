// What a restore has to move. Every rank computes the same plan from the same list of the intact copies.
#pragma once

#include "job/checkpoint/placement.hpp"

namespace sennit::checkpoint {

/// What one rank reports about its intact copy of one part.
struct Holding {
  Rank rank = 0;
  Part part = 0;
  bool is_orphan = false;  ///< Whether the job has dropped the slot that saved the part.
};

struct RepairPlan {
  struct Move {
    Part part;
    Rank from, to;
  };

  /// `holdings` are in the order of their ranks. Throws `Error` with `protocol_error` if they make no sense.
  RepairPlan(const Placement& placement, std::uint32_t parts, std::span<const Holding> holdings);

  std::vector<Part> lost;  ///< The parts with no intact copy. If there is one, the rest of the plan is empty.
  /// For each rank, the part that fills its buffers. They ascend, since ranks close up in order when the job shrinks.
  /// The list ends before the ranks that have no part.
  std::vector<Part> own_part;
  std::vector<Rank> reader;  ///< For each part, the rank whose own it is, or else the one that inherits it.
  /// The copies to send. After these every reader has a copy, and every part has the full protection.
  std::vector<Move> moves;
};

}  // namespace sennit::checkpoint
