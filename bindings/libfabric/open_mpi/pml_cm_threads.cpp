// Puts `RequestLock` around the calls of pml/cm that make, start or free a request.
#include <optional>

#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/request_lock.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"

namespace sennit::plugin::open_mpi {
namespace {

/// A call that must not run beside the callbacks of completions. `Call` tells apart those with the same arguments.
template <class Call, class... Arguments>
struct Locked {
  static int repaired(Arguments... arguments) {
    const RequestLock::Guard guard;
    return original(arguments...);
  }
  static inline decltype(&repaired) original;
};

/// MPI_Start. The thread that polls calls a persistent send complete before it has made the request ready to start
/// again. A start in between makes a new request, and takes the size in bytes for the count of elements.
using Start = Locked<struct Starting, std::size_t, void*>;

/// Frees a request, as MPI_Wait and MPI_Test do too. If the thread that polls has not finished with it, both may put it
/// on the free list, and two later calls then share it. `Kind` is that of sends or of receives.
template <class Kind>
using LockedFree = Locked<Kind, void*>;

/// A call that makes a request. MPI starts and frees that by pointers in the request, and not by the table.
/// MPI_Issend needs the lock for the reason that MPI_Ssend does, and MPI_Ibsend for that of MPI_Bsend.
template <class Call, class Kind, class... Arguments>
struct MakeRequest {
  static int repaired(Arguments... arguments, void*** request) {
    const RequestLock::Guard guard;
    const int error = original(arguments..., request);
    if (error != 0) return error;
    constexpr std::size_t kSlots = 20;  // `ompi_request_t`, in which `req_free` follows `req_start`.
    void** const end = *request + kSlots - 1;
    // A request from the free list may have been repaired before.
    if (void** const start = std::find(*request, end, reinterpret_cast<void*>(Start::original)); start != end) {
      install<Start>(start[0]);
      install<LockedFree<Kind>>(start[1]);
    }
    return 0;
  }
  static inline decltype(&repaired) original;
};

template <class Call>
using LockedMakeSend = MakeRequest<Call, struct Sending, const void*, std::size_t, Datatype, int, int, int, void*>;

template <class Call, class... Source>
using MakeReceive = MakeRequest<Call, struct Receiving, void*, std::size_t, Datatype, Source...>;

/// MPI_Bsend completes its request unless the thread that polls has, and both may. MPI_Ssend posts a receive for the
/// answer and then its message. Answers differ only by their order, so both postings must have the same.
struct LockedSend {
  static int repaired(const void* buffer, std::size_t count, Datatype type, int to, int tag, int mode, void* group) {
    std::optional<RequestLock::Guard> guard;
    if (mode == kBufferedMode) guard.emplace();
    if (mode == kSynchronousMode) RequestLock::hold_until_next_send();
    const int error = original(buffer, count, type, to, tag, mode, group);
    RequestLock::note_send();  // It may have failed without one.
    return error;
  }
  static inline decltype(&repaired) original;
};

}  // namespace

void lock_requests(void** table) {
  if (!*mpi().thread_multiple) return;
  RequestLock::enable();
  // A read of the queue needs room for the entry that releases the lock.
  if (int* const room = find_parameter<int>("mtl_ofi_progress_event_cnt")) *room = std::max(*room, 2);
  // coll/adapt loses callbacks that another thread runs, and takes its own lock before ours. Others then serve.
  if (int* const priority = find_parameter<int>("coll_adapt_priority")) *priority = -1;
  install<MakeReceive<struct Persistent, int, int, void*>>(table[kRecvInitSlot]);
  install<MakeReceive<struct Immediate, int, int, void*>>(table[kIrecvSlot]);
  install<MakeReceive<struct Matched, void*>>(table[kImrecvSlot]);
  install<LockedMakeSend<struct Persistent>>(table[kSendInitSlot]);
  install<LockedMakeSend<struct Immediate>>(table[kIsendSlot]);
  install<LockedSend>(table[kSendSlot]);
  install<Start>(table[kStartSlot]);
}

}  // namespace sennit::plugin::open_mpi
