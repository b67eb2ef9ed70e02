// Small calls of a group whose ranks share one machine. They are made in shared slots (shared_slots.hpp) if all ranks
// come at about the same time, and give the same bits as the tree exchange would.
#pragma once

#include <memory>
#include <optional>

#include "job/collectives/algorithms/shared_slots.hpp"
#include "job/collectives/call.hpp"

namespace sennit::collectives {

class OneMachine {
 public:
  explicit OneMachine(Channel& channel) : channel_(channel) {}

  /// Call for each of the group's calls, as it is made. Returns its number, from 1, among those that suit the slots, or
  /// 0 if it does not. Ranks that agree on their calls get the same numbers.
  std::uint64_t count(const Arguments& arguments, const Layout& layout);
  /// Whether this is the call in which all ranks must `open_slots`.
  static bool opens_slots(const Call& call);
  /// Has rank 0 name fresh memory for the slots, in one tree exchange. A rank that cannot attach it stays away.
  static Task open_slots(Call& call);
  /// Makes the call in the slots. If that returns false, no rank has made it there.
  bool try_call(Call& call);

 private:
  void attach(const Call& call, std::uint64_t name);

  Channel& channel_;
  std::shared_ptr<void> memory_;
  std::optional<SharedSlots> slots_;
  std::uint64_t suitable_calls_ = 0;
  /// Only calls whose number is a multiple of this are tried. As it is a power of two, ranks that have come to differ
  /// in it still meet.
  std::uint64_t stride_ = 1;
};

}  // namespace sennit::collectives
