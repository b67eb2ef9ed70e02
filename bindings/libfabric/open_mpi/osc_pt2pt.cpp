// The repairs of osc/pt2pt, which carries Open MPI 4's one-sided calls as messages.
#include <climits>
#include <unordered_set>

#include "bindings/libfabric/mpi/imports.hpp"
#include "bindings/libfabric/open_mpi/awaited_ranks.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"
#include "bindings/libfabric/open_mpi/window_locks.hpp"

namespace sennit::plugin::open_mpi {
namespace {

constexpr int kNamedCombiner = 0;         ///< MPI_COMBINER_NAMED.
constexpr std::size_t kHeaderBytes = 64;  ///< More than osc/pt2pt puts ahead of a datatype and its data.

/// The target accumulates into one run of bytes at the datatype's lower bound, which need not be its first byte.
template <class Use>
int with_true_lower_bound(Datatype type, Use use) {
  const Layout layout(type);
  if (!layout.is_one_run() || layout.lower_bound == layout.first_byte) return use(type);
  Datatype bounded = nullptr;
  if (const int error = mpi().PMPI_Type_create_resized(type, layout.first_byte, layout.extent, &bounded)) return error;
  return with_datatype(bounded, use);
}

/// Whether osc/pt2pt sends the data in one piece with its header.
bool fits_one_fragment(int count, Datatype type) {
  static const unsigned* const room = find_parameter<unsigned>("osc_pt2pt_buffer_size");
  return room != nullptr &&
         kHeaderBytes + mpi().ompi_datatype_pack_description_length(type) + count * Layout(type).size <= *room;
}

/// The target keeps the size of its buffer in an `int`.
int refuse_if_huge(int count, Datatype type) {
  if (count * Layout(type).size <= INT_MAX) return 0;
  return refuse_call("Open MPI 4 would crash the target of an accumulate of 2 GiB or more. Split it.");
}

/// `Request` is empty, or a pointer for the call that returns one.
template <class... Request>
struct Accumulate {
  static int repaired(const void* origin, int origin_count, Datatype origin_type, int target, Offset at, int count,
                      Datatype type, void* op, MpiWindow window, Request... request) {
    if (const int error = refuse_if_huge(count, type)) return error;
    const AwaitedRanks awaited(window, target);
    return with_true_lower_bound(type, [&](Datatype bounded) {
      if (!fits_one_fragment(count, bounded)) SendingReads::note(window, target);
      return original(origin, origin_count, origin_type, target, at, count, bounded, op, window, request...);
    });
  }
  static inline decltype(&repaired) original;
};

bool is_named_type(Datatype type) {
  int unused = 0, combiner = 0;
  mpi().PMPI_Type_get_envelope(type, &unused, &unused, &unused, &combiner);
  return combiner == kNamedCombiner;
}

template <class... Request>
struct GetAccumulate {
  // For longer data the target swaps the datatypes of its window and of its buffer, and overruns that.
  static int repaired(const void* origin, int origin_count, Datatype origin_type, void* result, int result_count,
                      Datatype result_type, int target, Offset at, int count, Datatype type, void* op, MpiWindow window,
                      Request... request) {
    if (const int error = refuse_if_huge(count, type)) return error;
    const AwaitedRanks awaited(window, target);
    SendingReads::note(window, target);
    return with_true_lower_bound(type, [&](Datatype bounded) {
      if (!is_named_type(bounded) && !fits_one_fragment(op == mpi().no_op ? 0 : count, bounded)) {
        return refuse_call(
            "Open MPI 4 would corrupt the target of so large an MPI_Get_accumulate with a derived datatype. Raise "
            "`--mca osc_pt2pt_buffer_size` above the size of the data and of the datatype's description.");
      }
      return original(origin, origin_count, origin_type, result, result_count, result_type, target, at, count, bounded,
                      op, window, request...);
    });
  }
  static inline decltype(&repaired) original;
};

/// MPI_Put, MPI_Rput and MPI_Rget, which may wait until the target has granted access. `Call` tells them apart.
template <class Call, class... Request>
struct Transfer {
  static int repaired(void* origin, int origin_count, Datatype origin_type, int target, Offset at, int count,
                      Datatype type, MpiWindow window, Request... request) {
    const AwaitedRanks awaited(window, target);
    return original(origin, origin_count, origin_type, target, at, count, type, window, request...);
  }
  static inline decltype(&repaired) original;
};

struct Read {
  static int repaired(void* origin, int origin_count, Datatype origin_type, int target, Offset at, int count,
                      Datatype type, MpiWindow window) {
    SendingReads::note(window, target);
    return original(origin, origin_count, origin_type, target, at, count, type, window);
  }
  static inline decltype(&repaired) original;
};

struct FetchAndOperate {
  static int repaired(const void* origin, void* result, Datatype type, int target, Offset at, void* op,
                      MpiWindow window) {
    SendingReads::note(window, target);
    return original(origin, result, type, target, at, op, window);
  }
  static inline decltype(&repaired) original;
};

/// A flush or an unlock. `Target` is empty for one of all ranks.
template <class Call, class... Target>
struct Flush {
  static int repaired(Target... target, MpiWindow window) {
    const AwaitedRanks awaited(window, target...);
    const SendingReads sending(window);
    return original(target..., window);
  }
  static inline decltype(&repaired) original;
};

using UnlockAll = Flush<struct Unlock>;

/// A local flush sends its buffers without waiting for the lock, and the target carries out whatever it gets.
template <class... Target>
struct LocalFlush {
  static int repaired(Target... target, MpiWindow window) {
    const AwaitedRanks awaited(window, target...);
    while (WindowLocks::of(window).is_owing(target...)) mpi().opal_progress();
    const SendingReads sending(window);
    return original(target..., window);
  }
  static inline decltype(&repaired) original;
};

/// MPI_Win_lock and MPI_Win_lock_all wait until the earlier locks are granted, and on the rank's own window for whoever
/// holds it. `KindAndTarget` is empty for the second. The only assertion, MPI_MODE_NOCHECK, is left out: with it,
/// osc/pt2pt takes locks that it never releases, and a long call waits for a grant that was never asked for.
template <class... KindAndTarget>
struct Lock {
  static int repaired(KindAndTarget... kind_and_target, int /*assertions*/, MpiWindow window) {
    const AwaitedRanks awaited(window, AwaitedRanks::kOwingOrHolders);
    return original(kind_and_target..., 0, window);
  }
  static inline decltype(&repaired) original;
};

/// Never destroyed: the program's exit handlers may still use its windows.
auto& fenced_windows = *new std::unordered_set<MpiWindow>;

struct Fence {
  static int repaired(int assertions, MpiWindow window) {
    fenced_windows.insert(window);
    return original(assertions, window);
  }
  static inline decltype(&repaired) original;
};

/// A fence allows sends at once, and MPI_Win_lock_all would keep that leave although it has no lock yet. An empty epoch
/// takes it away, and asks no other rank.
struct LockAll {
  static int repaired(int assertions, MpiWindow window) {
    if (fenced_windows.erase(window) != 0) {
      if (const int error = Lock<>::repaired(0, window)) return error;
      if (const int error = UnlockAll::repaired(window)) return error;
    }
    return Lock<>::repaired(assertions, window);
  }
  static inline auto& original = Lock<>::original;
};

/// A long description of a datatype comes apart from its call, which the target puts off while it carries out later
/// ones. So this waits for the description. The origin has sent that first.
struct ReceiveWithCallback {
  static int repaired(void* buffer, int count, Datatype type, int from, int tag, void* group, void** request,
                      int (*callback)(void*), void** context) {
    static const void* const description_class = find_in_mpi("ompi_osc_pt2pt_ddt_buffer_t_class");
    if (*context != description_class)
      return original(buffer, count, type, from, tag, group, request, callback, context);
    void* receive = nullptr;
    if (const int error = original(buffer, count, type, from, tag, group, &receive, nullptr, context)) return error;
    // Above MPI_THREAD_SINGLE, MPI_Wait inside another wait would sleep until that one polls.
    for (int is_complete = 0; !is_complete;) {
      if (const int error = mpi().PMPI_Test(&receive, &is_complete, nullptr)) return error;
    }
    callback(receive);  // It frees the request.
    return 0;
  }
  static inline decltype(&repaired) original;
};

/// The target polls while an accumulate waits for an earlier one. If the window had another receive posted, that would
/// carry out later calls first. A receive is posted again only when all the calls of its fragment have begun.
void keep_calls_in_order(const void* component) {
  if (unsigned* const receives = find_parameter<unsigned>("osc_pt2pt_receive_count")) *receives = 1;
  constexpr char kCall[] = "ompi_osc_pt2pt_irecv_w_cb";
  ReceiveWithCallback::original = reinterpret_cast<decltype(ReceiveWithCallback::original)>(find_in_mpi(kCall));
  redirect_import(component, kCall, reinterpret_cast<void*>(&ReceiveWithCallback::repaired));
}

}  // namespace

void repair_osc_pt2pt(void** first) {
  constexpr std::size_t kSlots = 29;  // `ompi_osc_base_module_t`.
  const std::span table(first, kSlots);
  install_for<Accumulate<>>("ompi_osc_pt2pt_accumulate", table);
  install_for<Accumulate<void*>>("ompi_osc_pt2pt_raccumulate", table);
  install_for<GetAccumulate<>>("ompi_osc_pt2pt_get_accumulate", table);
  install_for<GetAccumulate<void*>>("ompi_osc_pt2pt_rget_accumulate", table);
  install_for<Transfer<struct Put>>("ompi_osc_pt2pt_put", table);
  install_for<Transfer<struct Put, void*>>("ompi_osc_pt2pt_rput", table);
  install_for<Transfer<struct Get, void*>>("ompi_osc_pt2pt_rget", table);
  install_for<Read>("ompi_osc_pt2pt_get", table);
  install_for<FetchAndOperate>("ompi_osc_pt2pt_fetch_and_op", table);
  install_for<Flush<struct Remote, int>>("ompi_osc_pt2pt_flush", table);
  install_for<Flush<struct Remote>>("ompi_osc_pt2pt_flush_all", table);
  install_for<LocalFlush<int>>("ompi_osc_pt2pt_flush_local", table);
  install_for<LocalFlush<>>("ompi_osc_pt2pt_flush_local_all", table);
  install_for<Flush<struct Unlock, int>>("ompi_osc_pt2pt_unlock", table);
  install_for<UnlockAll>("ompi_osc_pt2pt_unlock_all", table);
  install_for<Lock<int, int>>("ompi_osc_pt2pt_lock", table);
  install_for<LockAll>("ompi_osc_pt2pt_lock_all", table);
  install_for<Fence>("ompi_osc_pt2pt_fence", table);
  install_for<Epoch<struct Access>::Begin>("ompi_osc_pt2pt_start", table);
  install_for<Epoch<struct Access>::End>("ompi_osc_pt2pt_complete", table);
  install_for<Epoch<struct Exposure>::Begin>("ompi_osc_pt2pt_post", table);
  install_for<Epoch<struct Exposure>::End>("ompi_osc_pt2pt_wait", table);
  install_for<WindowLocks::Free>("ompi_osc_pt2pt_free", table);
  WindowLocks::follow(first, &watch_holders);
  keep_calls_in_order(first);
}

}  // namespace sennit::plugin::open_mpi
