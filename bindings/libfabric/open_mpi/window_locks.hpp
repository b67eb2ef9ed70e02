// Open MPI 4's osc/pt2pt only counts the answers that it waits for. To know whose they are, and who holds the lock of
// this rank's window, the plug-in follows its messages of passive synchronization.
#pragma once

#include <map>
#include <vector>

#include "sennit/time.hpp"

namespace sennit::plugin::open_mpi {

using MpiWindow = struct OpenMpiWindow*;
using OscModule = struct OpenMpiOscModule*;  ///< The component's part of a window.

/// Those of one window, with the ranks of its group. osc/pt2pt refuses MPI_THREAD_MULTIPLE, so this needs no lock.
struct WindowLocks {
  /// Call once `component`, any address in osc/pt2pt, is loaded. `on_queued` is called if a request has to wait.
  static void follow(const void* component, void (*on_queued)(OscModule));
  /// False if osc/pt2pt was linked to call its own functions directly.
  static bool are_followed();

  static const WindowLocks& of(OscModule module);
  static const WindowLocks& of(MpiWindow window);
  /// Null until the window has been made.
  static MpiWindow window_of(OscModule module);

  /// MPI_Win_free. A later module may get the same address.
  struct Free {
    static int repaired(MpiWindow window);
    static inline decltype(&repaired) original;
  };

  /// Those that have not yet answered a request to lock, flush or unlock.
  std::vector<int> owing_ranks() const;
  bool is_owing(int rank) const;
  bool is_owing() const { return !owing_ranks().empty(); }
  std::vector<int> holders_since(Time latest = Time::max()) const;

  std::vector<int> answers_owed;  ///< By rank.
  std::map<int, Time> holders;    ///< The other ranks that hold this one's lock, and since when.
  int queued_requests = 0;        ///< Of other ranks, for this one's lock.
};

/// Lasts for a flush or an unlock. That may wait for the answers to all of its window's reads, although it sends only
/// its own target's requests. So this sends the others' too, each once its rank has granted the lock.
class SendingReads {
 public:
  /// Call for a read whose request may stay in a buffer. So for a long accumulate, whose data the target must ask for.
  static void note(MpiWindow window, int rank);

  explicit SendingReads(MpiWindow window);
  SendingReads(const SendingReads&) = delete;
  SendingReads& operator=(const SendingReads&) = delete;
  ~SendingReads();
};

}  // namespace sennit::plugin::open_mpi
