// The repairs of pml/cm and mtl/ofi that a program of one thread needs too.
#include <climits>
#include <cstdint>
#include <memory>
#include <new>

#include "bindings/libfabric/open_mpi/polls.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"

namespace sennit::plugin::open_mpi {
namespace {

struct BufferedSendInit {
  static int repaired(const char* buffer, std::size_t count, Datatype type, int to, int tag, int mode, void* group,
                      void*** request) {
    if (mode != kBufferedMode) return original(buffer, count, type, to, tag, mode, group, request);
    return refuse_call("in this Open MPI, MPI_Bsend_init would send its first data at every start. Use MPI_Ibsend.");
  }
  static inline decltype(&repaired) original;
};

/// If MPI_Start finds the last message still under way, it makes a new request, and takes the size in bytes for the
/// count of elements. That is right only for a send of bytes.
struct BufferedSendInitOfBytes {
  static int repaired(const char* buffer, std::size_t count, Datatype type, int to, int tag, int mode, void* group,
                      void*** request) {
    if (mode != kBufferedMode) return original(buffer, count, type, to, tag, mode, group, request);
    const Layout layout(type);
    const std::size_t size = count * layout.size;
    if (size != 0 && (!layout.is_one_run() || (count > 1 && layout.extent != layout.size)))
      return refuse_call(
          "in this Open MPI, MPI_Bsend_init would send other memory unless the data is contiguous. Use MPI_Ibsend.");
    const auto* const start = reinterpret_cast<const char*>(reinterpret_cast<Offset>(buffer) + layout.first_byte);
    return original(start, size, mpi().packed, to, tag, mode, group, request);
  }
  static inline decltype(&repaired) original;
};

/// Makes the request of a persistent send. osc/pt2pt sends all its data by those.
struct SendInit {
  // One run of bytes is sent from the buffer's address, wherever the datatype puts it.
  static int repaired(const char* buffer, std::size_t count, Datatype type, int to, int tag, int mode, void* group,
                      void*** request) {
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
    const auto outer = Polls::precede_with(mpi().opal_progress);
    const int error = original(buffer, count, type, to, tag, mode, group);
    Polls::precede_with(outer);
    return error;
  }
  static inline decltype(&repaired) original;
};

/// MPI_Mrecv. Unless the data is received in place, mtl/ofi leaves it in a buffer of its own and reports success.
struct MatchedReceive {
  static int repaired(void* buffer, std::size_t count, Datatype type, void* message, MessageStatus* status) {
    if (is_moved_in_place(count, type)) return original(buffer, count, type, message, status);
    const std::size_t room = count * Layout(type).size;
    if (room > INT_MAX) return refuse_call("in this Open MPI, so large an MPI_Mrecv must be contiguous. Use MPI_Recv.");
    const std::unique_ptr<std::byte[]> packed(new (std::nothrow) std::byte[room]);
    if (!packed) return kNoMemory;
    MessageStatus ignored{};
    MessageStatus& result = status != nullptr ? *status : ignored;
    if (const int error = original(packed.get(), room, mpi().packed, message, &result)) return error;
    return mpi().ompi_datatype_sndrcv(packed.get(), static_cast<int>(std::min(result.bytes, room)), mpi().packed,
                                      buffer, static_cast<int>(count), type);
  }
  static inline decltype(&repaired) original;
};

/// MPI_Imrecv has the same fault, and no call at its end in which to unpack.
struct StartMatchedReceive {
  static int repaired(void* buffer, std::size_t count, Datatype type, void* message, void* request) {
    if (is_moved_in_place(count, type)) return original(buffer, count, type, message, request);
    return refuse_call("in this Open MPI, MPI_Imrecv would drop data that is not contiguous. Use MPI_Mrecv.");
  }
  static inline decltype(&repaired) original;
};

/// MPI_Cancel. Open MPI cancels no send, but version 4 first reads its communicator, which a send does not set.
struct Cancel {
  /// The start of `ompi_mtl_ofi_request_t`.
  struct Request {
    void *owner, *on_completion;
    int type;
  };
  static int repaired(void* mtl, Request* request, int flag) {
    constexpr int kSend = 0;  // OMPI_MTL_OFI_SEND.
    return request->type == kSend ? 0 : original(mtl, request, flag);
  }
  static inline decltype(&repaired) original;
};

}  // namespace

void repair_canceled_sends(void** table) {
  constexpr std::size_t kCancelSlot = 12;  // In `mca_mtl_base_module_t`.
  install<Cancel>(table[kCancelSlot]);
}

void repair_send_offsets(void** table) { install<SendInit>(table[kSendInitSlot]); }

void refuse_persistent_buffered_sends(void** table) { install<BufferedSendInit>(table[kSendInitSlot]); }

void repair_persistent_buffered_sends(void** table) { install<BufferedSendInitOfBytes>(table[kSendInitSlot]); }

void repair_blocking_sends(void** table) { install<Send>(table[kSendSlot]); }

void repair_matched_receives(void** table) {
  install<StartMatchedReceive>(table[kImrecvSlot]);
  install<MatchedReceive>(table[kMrecvSlot]);
}

bool is_repaired(void* const* table) { return table[kSendSlot] == reinterpret_cast<void*>(&Send::repaired); }

}  // namespace sennit::plugin::open_mpi
