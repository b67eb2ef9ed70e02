#include "bindings/libfabric/open_mpi_repairs.hpp"

#include <algorithm>
#include <atomic>
#include <chrono>
#include <climits>
#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <memory>
#include <new>
#include <optional>
#include <span>
#include <unordered_map>
#include <unordered_set>
#include <utility>

#include "bindings/libfabric/awaited_ranks.hpp"
#include "bindings/libfabric/errors.hpp"
#include "bindings/libfabric/imports.hpp"
#include "bindings/libfabric/mpi.hpp"
#include "bindings/libfabric/open_endpoints.hpp"
#include "bindings/libfabric/open_mpi_lock.hpp"
#include "bindings/libfabric/open_mpi_polls.hpp"
#include "bindings/libfabric/provider.hpp"
#include "bindings/libfabric/window_locks.hpp"
#include "sennit/time.hpp"

namespace sennit::plugin {
namespace {

using Datatype = struct OpenMpiDatatype*;
using Offset = std::ptrdiff_t;

constexpr int kNotSupported = 52;         ///< MPI_ERR_UNSUPPORTED_OPERATION.
constexpr int kNoMemory = 39;             ///< MPI_ERR_NO_MEM.
constexpr int kSynchronousMode = 0;       ///< MCA_PML_BASE_SEND_SYNCHRONOUS.
constexpr int kBufferedMode = 2;          ///< MCA_PML_BASE_SEND_BUFFERED.
constexpr int kNamedCombiner = 0;         ///< MPI_COMBINER_NAMED.
constexpr std::size_t kHeaderBytes = 64;  ///< More than osc/pt2pt puts ahead of a datatype and its data.

constexpr char kOutOfReach[] =
    "Open MPI gives wrong answers unless the plug-in repairs some of its calls, and this program hides them. Link it "
    "with the shared libmpi.";

/// What the repairs call. The plug-in is not linked with MPI.
struct Calls {
#define SENNIT_CALL(name, ...) std::add_pointer_t<__VA_ARGS__> name = function_of_mpi<__VA_ARGS__>(#name)
  SENNIT_CALL(PMPI_Type_size_x, int(Datatype, long long*));
  SENNIT_CALL(PMPI_Type_get_extent, int(Datatype, Offset*, Offset*));
  SENNIT_CALL(PMPI_Type_get_true_extent, int(Datatype, Offset*, Offset*));
  SENNIT_CALL(PMPI_Type_get_envelope, int(Datatype, int*, int*, int*, int*));
  SENNIT_CALL(PMPI_Type_create_hindexed, int(int, const int*, const Offset*, Datatype, Datatype*));
  SENNIT_CALL(PMPI_Type_create_resized, int(Datatype, Offset, Offset, Datatype*));
  SENNIT_CALL(PMPI_Type_commit, int(Datatype*));
  SENNIT_CALL(PMPI_Type_free, int(Datatype*));
  SENNIT_CALL(PMPI_Test, int(void**, int*, void*));
  SENNIT_CALL(ompi_datatype_pack_description_length, std::size_t(Datatype));
  SENNIT_CALL(ompi_datatype_sndrcv, int(const void*, int, Datatype, void*, int, Datatype));
  SENNIT_CALL(mca_base_var_find_by_name, int(const char*, int*));
  SENNIT_CALL(mca_base_var_get_value, int(int, const void*, void*, void*));
  SENNIT_CALL(opal_progress, void());
#undef SENNIT_CALL
  const void* no_op = find_in_mpi("ompi_mpi_op_no_op");
  Datatype packed = static_cast<Datatype>(find_in_mpi("ompi_mpi_packed"));
  const std::size_t* object_class = static_cast<const std::size_t*>(find_in_mpi("opal_object_t_class"));
  const bool* thread_multiple = static_cast<const bool*>(find_in_mpi("ompi_mpi_thread_multiple"));
};

const Calls& mpi() {
  static const Calls calls;
  return calls;
}

struct Layout {
  explicit Layout(Datatype type) {
    mpi().PMPI_Type_size_x(type, &size);
    mpi().PMPI_Type_get_extent(type, &lower_bound, &extent);
    mpi().PMPI_Type_get_true_extent(type, &first_byte, &true_extent);
  }
  bool is_one_run() const { return size != 0 && size == true_extent; }

  long long size = 0;
  Offset lower_bound = 0, extent = 0, first_byte = 0, true_extent = 0;
};

/// Commits a new datatype for the one call that `use` makes. An operation that is still pending keeps it alive.
template <class Use>
int with_datatype(Datatype type, Use use) {
  mpi().PMPI_Type_commit(&type);
  const int result = use(type);
  mpi().PMPI_Type_free(&type);
  return result;
}

int refuse_call(const char* reason) {
  std::fprintf(stderr, "%s: %s\n", kName, reason);
  return kNotSupported;
}

template <class Repair>
void install(void*& slot) {
  if (slot == reinterpret_cast<void*>(&Repair::repaired)) return;
  Repair::original = reinterpret_cast<decltype(&Repair::repaired)>(slot);
  slot = reinterpret_cast<void*>(&Repair::repaired);
}

/// A call that must not run beside the callbacks of completions. `Call` tells apart those with the same arguments.
template <class Call, class... Arguments>
struct Locked {
  static int repaired(Arguments... arguments) {
    const OpenMpiLock::Guard guard;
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
using Free = Locked<Kind, void*>;

/// A call that makes a request. MPI starts and frees that by pointers in the request, and not by the table.
/// MPI_Issend needs the lock for the reason that MPI_Ssend does, and MPI_Ibsend for that of MPI_Bsend.
template <class Call, class Kind, class... Arguments>
struct MakeRequest {
  static int repaired(Arguments... arguments, void*** request) {
    const OpenMpiLock::Guard guard;
    const int error = original(arguments..., request);
    if (error != 0) return error;
    constexpr std::size_t kSlots = 20;  // `ompi_request_t`, in which `req_free` follows `req_start`.
    void** const end = *request + kSlots - 1;
    // A request from the free list may have been repaired before.
    if (void** const start = std::find(*request, end, reinterpret_cast<void*>(Start::original)); start != end) {
      install<Start>(start[0]);
      install<Free<Kind>>(start[1]);
    }
    return 0;
  }
  static inline decltype(&repaired) original;
};

template <class Call>
using MakeSend = MakeRequest<Call, struct Sending, const void*, std::size_t, Datatype, int, int, int, void*>;

template <class Call, class... Source>
using MakeReceive = MakeRequest<Call, struct Receiving, void*, std::size_t, Datatype, Source...>;

/// MPI_Bsend completes its request unless the thread that polls has, and both may. MPI_Ssend posts a receive for the
/// answer and then its message. Answers differ only by their order, so both postings must have the same.
struct LockedSend {
  static int repaired(const void* buffer, std::size_t count, Datatype type, int to, int tag, int mode, void* group) {
    std::optional<OpenMpiLock::Guard> guard;
    if (mode == kBufferedMode) guard.emplace();
    if (mode == kSynchronousMode) OpenMpiLock::hold_until_next_send();
    const int error = original(buffer, count, type, to, tag, mode, group);
    OpenMpiLock::note_send();  // It may have failed without one.
    return error;
  }
  static inline decltype(&repaired) original;
};

/// Makes the request of a persistent send. osc/pt2pt sends all its data by those.
struct SendInit {
  // Before 4.1.6 one run of bytes is sent from the buffer's address, wherever the datatype puts it.
  static int repaired(const char* buffer, std::size_t count, Datatype type, int to, int tag, int mode, void* group,
                      void*** request) {
    if (mode == kBufferedMode)
      return refuse_call("in this Open MPI, MPI_Bsend_init would send its first data at every start. Use MPI_Ibsend.");
    const Layout layout(type);
    if (!layout.is_one_run() || layout.first_byte == 0)
      return original(buffer, count, type, to, tag, mode, group, request);
    const int elements = static_cast<int>(count);
    const Offset back = -layout.first_byte;
    Datatype moved_back = nullptr;
    if (const int error = mpi().PMPI_Type_create_hindexed(1, &elements, &back, type, &moved_back)) return error;
    // The buffer may be MPI_BOTTOM, which is null.
    const auto* const start = reinterpret_cast<const char*>(reinterpret_cast<Offset>(buffer) + layout.first_byte);
    return with_datatype(moved_back,
                         [&](Datatype all) { return original(start, 1, all, to, tag, mode, group, request); });
  }
  static inline decltype(&repaired) original;
};

/// MPI_Send and MPI_Ssend. While one waits for its receive or for room, mtl/ofi polls only its own queue, so
/// nonblocking collectives and the target's side of one-sided calls stand still. The receiver may be waiting for those.
struct Send {
  static int repaired(const void* buffer, std::size_t count, Datatype type, int to, int tag, int mode, void* group) {
    const auto outer = OpenMpiPolls::precede_with(mpi().opal_progress);
    const int error = original(buffer, count, type, to, tag, mode, group);
    OpenMpiPolls::precede_with(outer);
    return error;
  }
  static inline decltype(&repaired) original;
};

/// Whether Open MPI receives straight into the program's buffer. Only the datatype's own flags can say.
bool is_received_in_place(std::size_t count, Datatype type) {
  constexpr std::size_t kSizeSlot = 7;                 // `cls_sizeof` in `opal_class_t`.
  constexpr std::uint16_t kOneRun = 16, kNoGaps = 32;  // OPAL_DATATYPE_FLAG_CONTIGUOUS and _NO_GAPS.
  std::uint16_t flags = 0;
  std::memcpy(&flags, reinterpret_cast<const char*>(type) + mpi().object_class[kSizeSlot], sizeof flags);
  return count * Layout(type).size == 0 || (flags & (count == 1 ? kOneRun : kNoGaps)) != 0;
}

/// MPI_Mrecv. Unless the data is received in place, mtl/ofi leaves it in a buffer of its own and reports success.
struct MatchedReceive {
  struct Status {
    int source, tag, error, canceled;
    std::size_t bytes;
  };
  static int repaired(void* buffer, std::size_t count, Datatype type, void* message, Status* status) {
    if (is_received_in_place(count, type)) return original(buffer, count, type, message, status);
    const std::size_t room = count * Layout(type).size;
    if (room > INT_MAX) return refuse_call("in this Open MPI, so large an MPI_Mrecv must be contiguous. Use MPI_Recv.");
    const std::unique_ptr<std::byte[]> packed(new (std::nothrow) std::byte[room]);
    if (!packed) return kNoMemory;
    Status ignored{};
    Status& result = status != nullptr ? *status : ignored;
    if (const int error = original(packed.get(), room, mpi().packed, message, &result)) return error;
    return mpi().ompi_datatype_sndrcv(packed.get(), static_cast<int>(std::min(result.bytes, room)), mpi().packed,
                                      buffer, static_cast<int>(count), type);
  }
  static inline decltype(&repaired) original;
};

/// MPI_Imrecv has the same fault, and no call at its end in which to unpack.
struct StartMatchedReceive {
  static int repaired(void* buffer, std::size_t count, Datatype type, void* message, void* request) {
    if (is_received_in_place(count, type)) return original(buffer, count, type, message, request);
    return refuse_call("in this Open MPI, MPI_Imrecv would drop data that is not contiguous. Use MPI_Mrecv.");
  }
  static inline decltype(&repaired) original;
};

/// The target accumulates into one run of bytes at the datatype's lower bound, which need not be its first byte.
template <class Use>
int with_true_lower_bound(Datatype type, Use use) {
  const Layout layout(type);
  if (!layout.is_one_run() || layout.lower_bound == layout.first_byte) return use(type);
  Datatype bounded = nullptr;
  if (const int error = mpi().PMPI_Type_create_resized(type, layout.first_byte, layout.extent, &bounded)) return error;
  return with_datatype(bounded, use);
}

/// Where Open MPI keeps that parameter. Null if it has none.
unsigned* find_parameter(const char* name) {
  int index = 0;
  unsigned* value = nullptr;
  if (mpi().mca_base_var_find_by_name(name, &index) == 0)
    mpi().mca_base_var_get_value(index, static_cast<const void*>(&value), nullptr, nullptr);
  return value;
}

/// Whether osc/pt2pt sends the data in one piece with its header.
bool fits_one_fragment(int count, Datatype type) {
  static const unsigned* const room = find_parameter("osc_pt2pt_buffer_size");
  return room != nullptr &&
         kHeaderBytes + mpi().ompi_datatype_pack_description_length(type) + count * Layout(type).size <= *room;
}

/// `Request` is empty, or a pointer for the call that returns one.
template <class... Request>
struct Accumulate {
  static int repaired(const void* origin, int origin_count, Datatype origin_type, int target, Offset at, int count,
                      Datatype type, void* op, MpiWindow window, Request... request) {
    const AwaitedRanks awaited(window, target);
    return with_true_lower_bound(type, [&](Datatype bounded) {
      if (!fits_one_fragment(count, bounded)) SendingReads::note(window, target);
      return original(origin, origin_count, origin_type, target, at, count, bounded, op, window, request...);
    });
  }
  static inline decltype(&repaired) original;
};

bool is_predefined(Datatype type) {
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
    const AwaitedRanks awaited(window, target);
    SendingReads::note(window, target);
    return with_true_lower_bound(type, [&](Datatype bounded) {
      if (!is_predefined(bounded) && !fits_one_fragment(op == mpi().no_op ? 0 : count, bounded)) {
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

/// MPI_Win_start and MPI_Win_complete, or MPI_Win_post and MPI_Win_wait. Open MPI keeps the group in between.
template <class Kind>
struct Epoch {
  /// Never destroyed: the program's exit handlers may still use its windows.
  static inline auto& groups = *new std::unordered_map<MpiWindow, MpiGroup>;

  struct Begin {
    static int repaired(MpiGroup group, int assertions, MpiWindow window) {
      const int error = original(group, assertions, window);
      if (error == 0) groups[window] = group;
      return error;
    }
    static inline decltype(&repaired) original;
  };
  struct End {
    static int repaired(MpiWindow window) {
      const auto begun = groups.extract(window);
      if (begun.empty()) return original(window);
      const AwaitedRanks awaited(begun.mapped());
      return original(window);
    }
    static inline decltype(&repaired) original;
  };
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
  if (unsigned* const receives = find_parameter("osc_pt2pt_receive_count")) *receives = 1;
  constexpr char kCall[] = "ompi_osc_pt2pt_irecv_w_cb";
  ReceiveWithCallback::original = reinterpret_cast<decltype(ReceiveWithCallback::original)>(find_in_mpi(kCall));
  redirect_import(component, kCall, reinterpret_cast<void*>(&ReceiveWithCallback::repaired));
}

/// A copy within one rank is packed and unpacked in pieces. If the last piece holds only the end of one run of bytes,
/// it is left out of the count of pieces, and so is never unpacked.
struct Pack {
  static int repaired(void* convertor, void* pieces, std::uint32_t* count, std::size_t* bytes) {
    const int result = original(convertor, pieces, count, bytes);
    if (result == 1 && *count == 0 && *bytes != 0) *count = 1;
    return result;
  }
  static inline decltype(&repaired) original;
};

/// MPI_Irecv. Each of its requests holds the context of its receive at the same offset, which this finds out.
struct StartReceive {
  static int repaired(void* buffer, std::size_t count, Datatype type, int from, int tag, void* group, char** request) {
    last_receive_context = nullptr;
    const int error = original(buffer, count, type, from, tag, group, request);
    if (error == 0 && last_receive_context != nullptr)
      context_offset.store(static_cast<char*>(last_receive_context) - *request, std::memory_order_relaxed);
    return error;
  }
  static inline decltype(&repaired) original;
  static inline std::atomic<Offset> context_offset;
};

/// A wait that ends only when all of its requests have, as in MPI_Wait, MPI_Waitall and the blocking collectives.
/// Unless other threads may call MPI, nobody can cancel those any more, so they need not outlast a rank that finalizes.
class Waiting {
 public:
  explicit Waiting(std::span<char*> requests) : requests_(requests), outer_(std::exchange(innermost_, this)) {}
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;
  ~Waiting() { innermost_ = outer_; }

  /// For Open MPI to call now and then while it polls. A request of another kind has no context at that offset.
  static int look() {
    if (innermost_ == nullptr || *mpi().thread_multiple) return 0;
    const Time now = std::chrono::steady_clock::now();
    if (!innermost_->since_) innermost_->since_ = now;
    if (now - *innermost_->since_ < kLongWait) return 0;
    for (char* const request : std::exchange(innermost_->requests_, {}))
      OpenEndpoints::of_process().cease_outlasting(request + StartReceive::context_offset);
    return 0;
  }

 private:
  /// Finding a receive by its context takes a search, which only a wait this long can spare the time for.
  static constexpr Duration kLongWait = std::chrono::milliseconds(250);
  static inline constinit thread_local Waiting* innermost_ = nullptr;

  std::span<char*> requests_;
  Waiting* outer_;
  std::optional<Time> since_;
};

struct Wait {
  static int repaired(char** request, void* status) {
    Waiting waiting({request, 1});
    return original(request, status);
  }
  static inline decltype(&repaired) original;
};

struct WaitForAll {
  static int repaired(std::size_t count, char** requests, void* statuses) {
    Waiting waiting({requests, count});
    return original(count, requests, statuses);
  }
  static inline decltype(&repaired) original;
};

template <class Repair>
void install_for(const char* name, std::span<void*> table) {
  const void* const original = find_in_mpi(name);
  if (const auto slot = std::ranges::find(table, original); original && slot != table.end()) install<Repair>(*slot);
}

// In `mca_pml_base_module_t`.
constexpr std::size_t kRecvInitSlot = 6, kIrecvSlot = 7, kSendInitSlot = 9, kIsendSlot = 10, kSendSlot = 11,
                      kStartSlot = 14, kImrecvSlot = 17, kMrecvSlot = 18;

void lock_requests(void** table) {
  OpenMpiLock::enable();
  install<MakeReceive<struct Persistent, int, int, void*>>(table[kRecvInitSlot]);
  install<MakeReceive<struct Immediate, int, int, void*>>(table[kIrecvSlot]);
  install<MakeReceive<struct Matched, void*>>(table[kImrecvSlot]);
  install<MakeSend<struct Persistent>>(table[kSendInitSlot]);
  install<MakeSend<struct Immediate>>(table[kIsendSlot]);
  install<LockedSend>(table[kSendSlot]);
  install<Start>(table[kStartSlot]);
}

void repair_pml_cm(void** table, int version) {
  if (version == 5) ++table;  // It has `pml_revoke_comm` ahead of those slots.
  if (table[kSendSlot] == reinterpret_cast<void*>(&Send::repaired)) return;
  if (*mpi().thread_multiple) lock_requests(table);
  install<SendInit>(table[kSendInitSlot]);
  install<Send>(table[kSendSlot]);
  install<StartMatchedReceive>(table[kImrecvSlot]);
  install<MatchedReceive>(table[kMrecvSlot]);
}

// Only in Open MPI 4, whose series has ended: a later one might keep the context outside the request.
void watch_waits(void** messages) {
  constexpr std::size_t kWaitSlots = 8;  // `ompi_request_fns_t`.
  auto** const waits = static_cast<void**>(find_in_mpi("ompi_request_functions"));
  auto* const add_poller = function_of_mpi<int(int (*)())>("opal_progress_register_lp");
  if (waits == nullptr || add_poller == nullptr || mpi().thread_multiple == nullptr) return;
  install<StartReceive>(messages[kIrecvSlot]);
  install_for<Wait>("ompi_request_default_wait", {waits, kWaitSlots});
  install_for<WaitForAll>("ompi_request_default_wait_all", {waits, kWaitSlots});
  add_poller(&Waiting::look);
  add_poller(&AwaitedRanks::look);
}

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

}  // namespace

void repair_open_mpi() {
  const int version = std::max(calling_open_mpi("mtl"), calling_open_mpi("btl"));
  if (version != 4 && version != 5) return;
  auto** const messages = static_cast<void**>(find_in_mpi("ompi_pml_cm"));
  Pack::original = reinterpret_cast<decltype(Pack::original)>(find_in_mpi("opal_convertor_pack"));
  if ((messages == nullptr && calling_open_mpi("mtl") != 0) ||
      !redirect_import(find_in_mpi("ompi_datatype_sndrcv"), "opal_convertor_pack",
                       reinterpret_cast<void*>(&Pack::repaired))) {
    show_once(kOutOfReach);
    refuse(FI_ENOSYS, kOutOfReach);
  }
  if (messages != nullptr) repair_pml_cm(messages, version);
  if (messages != nullptr && calling_open_mpi("mtl") == 4) watch_waits(messages);
  if (void* const one_sided = find_in_mpi("ompi_osc_pt2pt_module_template"))
    repair_osc_pt2pt(static_cast<void**>(one_sided));
}

}  // namespace sennit::plugin
