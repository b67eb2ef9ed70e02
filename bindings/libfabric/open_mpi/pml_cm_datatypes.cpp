// As pml/cm ends the request of a send, it retains the datatype once more where it should release it. So a request that
// is freed is left with a predefined datatype, which is not counted, and its own is released here.
#include <atomic>
#include <utility>

#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"

namespace sennit::plugin::open_mpi {
namespace {

/// A send that is still pending needs its datatype no more: mtl/ofi has packed the data, or has its address.
struct Free {
  static int repaired(void*** request) {
    void*& held = (*request)[datatype_slot];
    if (is_predefined(static_cast<Datatype>(held))) return original.load()(request);
    auto* type = static_cast<Datatype>(std::exchange(held, mpi().packed));
    const int error = original.load()(request);
    mpi().ompi_datatype_destroy(&type);
    return error;
  }
  static inline std::atomic<decltype(&repaired)> original;
  static inline std::atomic<std::size_t> datatype_slot;
};

template <class Call>
struct MakeSend {
  static int repaired(const void* buffer, std::size_t count, Datatype type, int to, int tag, int mode, void* group,
                      void*** request) {
    if (is_predefined(type)) return original(buffer, count, type, to, tag, mode, group, request);
    if (const int error = original(buffer, count, type, to, tag, mode, group, request)) return error;
    // From the end of `ompi_request_t`: its `req_free`, and the fields of `mca_pml_cm_request_t` up to `req_datatype`.
    constexpr int kFreeSlot = -5, kSlots = 4;
    static const std::size_t base_slots = size_of_class("ompi_request_t_class") / sizeof(void*);
    void** const fields = *request + base_slots;
    if (void** const found = std::find(fields, fields + kSlots, type); found != fields + kSlots) {
      Free::datatype_slot.store(found - *request, std::memory_order_relaxed);
      install<Free>(fields[kFreeSlot]);
    }
    return 0;
  }
  static inline decltype(&repaired) original;
};

using StartSend = MakeSend<struct Immediate>;

/// MPI_Bsend would make and free its request out of sight.
struct BufferedSend {
  static int repaired(const void* buffer, std::size_t count, Datatype type, int to, int tag, int mode, void* group) {
    if (mode != kBufferedMode || is_predefined(type)) return original(buffer, count, type, to, tag, mode, group);
    void** request = nullptr;
    const int error = StartSend::repaired(buffer, count, type, to, tag, mode, group, &request);
    return error != 0 ? error : mpi().PMPI_Request_free(&request);
  }
  static inline decltype(&repaired) original;
};

}  // namespace

void release_datatypes_of_sends(void** table) {
  install<MakeSend<struct Persistent>>(table[kSendInitSlot]);
  install<StartSend>(table[kIsendSlot]);
  install<BufferedSend>(table[kSendSlot]);
}

}  // namespace sennit::plugin::open_mpi
