// Keeps peers from a domain's memory while an exit runs the program's handlers and static destructors. Those may free
// the memory, or may still need it, and nothing tells which. Regions of lent memory therefore close as the exit begins.
// The buffers of operations, and the other regions, are touched only while the program is in the library.
//
// When the program is not, the library's own threads at first *hold* the whole domain, and peers wait as they would for
// a paused process. That must end before they give us up. From then on those threads run a *suspended* domain:
//
// - accesses to regions are refused, and with a write or atomic so is all that is ordered after it;
// - what arrives for a receive is parked, and neither completed nor acknowledged;
// - sends, reads, writes and atomics that began before the exit are disowned, and so is a collective;
// - no counter is touched.
//
// When the program comes back, regions and receives go on as before. A thread that waits in another domain, or leaves
// the passes to the progress thread, may need this memory too. While one does, the domain is held, and then served.
#pragma once

#include "base/at_exit.hpp"
#include "sennit/memory_region.hpp"
#include "sennit/time.hpp"

namespace sennit::fabric {

class DomainState;
class Stack;

/// Leaves the regions that this domain opens from now on open during an exit, although their memory is lent. libfabric
/// and MPI allow their use in exit handlers, and their programs have no other kind of region.
void keep_regions_through_exit(Domain& domain);

/// All of its methods need the domain's lock.
class ExitGuard {
 public:
  explicit ExitGuard(DomainState& domain) : domain_(domain) {}

  void keep_regions() { keeps_regions_ = true; }
  /// Call when a region has opened that does not own its memory.
  void region_lent(RegionKey key);
  /// Takes a step of the exit: see `AtExit`.
  void disown(AddressRange gone);
  /// See `Progress::ExitHold`.
  Time held_until(Time now, bool leader_asleep);
  /// Call when a thread says that it will sleep on a queue's descriptor.
  void caller_sleeps();
  /// Wakes whoever sleeps on a counter's descriptor, so that the program comes back.
  void wake_counters();

 private:
  enum class State : std::uint8_t { before_exit, holding, suspended, off };

  bool exposes_memory() const;
  void suspend();
  void resume();

  DomainState& domain_;
  State state_ = exit_has_begun ? State::off : State::before_exit;
  Time hold_end_{};
  bool keeps_regions_ = false, was_suspended_ = false;
  /// Whether the program sleeps on a descriptor, which counts as being in the library after a first suspension.
  bool caller_sleeps_ = false;
  bool amid_collective_ = false;  ///< Whether a collective was under way at the first step.
};

}  // namespace sennit::fabric
