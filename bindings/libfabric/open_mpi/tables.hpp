// What the repairs share. A repair is a struct with two static members: `repaired`, which takes a function's place in
// one of Open MPI's tables, and `original`, which is the function that was there.
#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <cstdio>
#include <cstring>
#include <span>

#include "bindings/libfabric/mpi/imports.hpp"
#include "bindings/libfabric/open_mpi/library.hpp"
#include "bindings/libfabric/provider.hpp"

namespace sennit::plugin::open_mpi {

using Datatype = struct OpenMpiDatatype*;
using Offset = std::ptrdiff_t;

inline constexpr int kSynchronousMode = 0;  ///< MCA_PML_BASE_SEND_SYNCHRONOUS.
inline constexpr int kBufferedMode = 2;     ///< MCA_PML_BASE_SEND_BUFFERED.
inline constexpr int kStandardMode = 4;     ///< MCA_PML_BASE_SEND_STANDARD.

inline constexpr int kTruncated = 15;  ///< MPI_ERR_TRUNCATE.
inline constexpr int kNoMemory = 39;   ///< MPI_ERR_NO_MEM.

inline const void* const kInPlace = reinterpret_cast<const void*>(1);  ///< MPI_IN_PLACE.

/// MPI_Status.
struct MessageStatus {
  int source, tag, error, canceled;
  std::size_t bytes;
};

// In Open MPI 4's `mca_pml_base_module_t`.
inline constexpr std::size_t kRecvInitSlot = 6, kIrecvSlot = 7, kSendInitSlot = 9, kIsendSlot = 10, kSendSlot = 11,
                             kStartSlot = 14, kImrecvSlot = 17, kMrecvSlot = 18;

/// The table into which Open MPI copies that of the pml that it selects, such that those slots hold in any version.
inline void** selected_pml = nullptr;

/// What the repairs call.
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
  SENNIT_CALL(PMPI_Request_free, int(void***));
  SENNIT_CALL(PMPI_Test, int(void**, int*, void*));
  SENNIT_CALL(PMPI_Wait, int(void**, MessageStatus*));
  SENNIT_CALL(PMPI_Comm_size, int(void*, int*));
  SENNIT_CALL(PMPI_Comm_rank, int(void*, int*));
  SENNIT_CALL(mca_coll_base_reduce_local, int(const void*, void*, int, Datatype, void*, void*));
  SENNIT_CALL(ompi_comm_group, int(void*, void**));
  SENNIT_CALL(ompi_group_free, int(void**));
  SENNIT_CALL(ompi_datatype_destroy, int(Datatype*));
  SENNIT_CALL(ompi_datatype_pack_description_length, std::size_t(Datatype));
  SENNIT_CALL(ompi_datatype_sndrcv, int(const void*, int, Datatype, void*, int, Datatype));
  SENNIT_CALL(opal_progress, void());
#undef SENNIT_CALL
  const void* no_op = find_in_mpi("ompi_mpi_op_no_op");
  Datatype packed = static_cast<Datatype>(find_in_mpi("ompi_mpi_packed"));
  const Class* object_class = static_cast<const Class*>(find_in_mpi("opal_object_t_class"));
  void* const* request_functions = static_cast<void* const*>(find_in_mpi("ompi_request_functions"));
  const bool* thread_multiple = static_cast<const bool*>(find_in_mpi("ompi_mpi_thread_multiple"));
};

inline const Calls& mpi() {
  static const Calls calls;
  return calls;
}

/// The first fields that one of Open MPI's objects adds to `opal_object_t`.
template <class Fields>
Fields fields_of(const void* object) {
  Fields fields;
  std::memcpy(&fields, static_cast<const char*>(object) + mpi().object_class->size, sizeof fields);
  return fields;
}

/// Those of `opal_datatype_t`.
struct DatatypeFields {
  std::size_t extent() const { return upper_bound - lower_bound; }

  std::uint16_t flags, id;
  std::uint32_t basic_types;
  std::size_t size;
  Offset first_byte, end, lower_bound, upper_bound;
};

inline std::uint16_t flags_of(Datatype type) { return fields_of<DatatypeFields>(type).flags; }

inline bool is_predefined(Datatype type) {
  constexpr std::uint16_t kPredefined = 0x200;  // OMPI_DATATYPE_FLAG_PREDEFINED.
  return (flags_of(type) & kPredefined) != 0;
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

/// Whether Open MPI takes the program's buffer as one run of bytes. Only the datatype's own flags can say.
inline bool is_moved_in_place(std::size_t count, Datatype type) {
  constexpr std::uint16_t kOneRun = 16, kNoGaps = 32;  // OPAL_DATATYPE_FLAG_CONTIGUOUS and _NO_GAPS.
  return count * Layout(type).size == 0 || (flags_of(type) & (count == 1 ? kOneRun : kNoGaps)) != 0;
}

/// Commits a new datatype for the one call that `use` makes. An operation that is still pending keeps it alive.
template <class Use>
int with_datatype(Datatype type, Use use) {
  mpi().PMPI_Type_commit(&type);
  const int result = use(type);
  mpi().PMPI_Type_free(&type);
  return result;
}

inline int refuse_call(const char* reason) {
  constexpr int kNotSupported = 52;  // MPI_ERR_UNSUPPORTED_OPERATION.
  std::fprintf(stderr, "%s: %s\n", kName, reason);
  return kNotSupported;
}

template <class Repair>
void install(void*& slot) {
  if (slot == reinterpret_cast<void*>(&Repair::repaired)) return;
  Repair::original = reinterpret_cast<decltype(&Repair::repaired)>(slot);
  slot = reinterpret_cast<void*>(&Repair::repaired);
}

template <class Repair>
void install_for(const char* name, std::span<void*> table) {
  const void* const original = find_in_mpi(name);
  if (const auto slot = std::ranges::find(table, original); original && slot != table.end()) install<Repair>(*slot);
}

template <class Repair>
void redirect_in_coll_tuned(const char* name) {
  Repair::original = reinterpret_cast<decltype(Repair::original)>(find_in_mpi(name));
  if (Repair::original != nullptr)
    redirect_import(find_in_mpi("mca_coll_tuned_component"), name, reinterpret_cast<void*>(&Repair::repaired));
}

}  // namespace sennit::plugin::open_mpi
