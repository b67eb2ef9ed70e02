// The ranks of a collective may give different datatypes for the same data. Whatever they must agree on, such as an
// algorithm or the bounds of a piece, may therefore depend only on numbers of bytes.
#include <climits>
#include <memory>
#include <new>

#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"

namespace sennit::plugin::open_mpi {
namespace {

int rank_in(void* group) {
  int rank = 0;
  mpi().PMPI_Comm_rank(group, &rank);
  return rank;
}

/// The buffer may be MPI_BOTTOM, which is null.
void* shifted(void* buffer, Offset bytes) { return reinterpret_cast<void*>(reinterpret_cast<Offset>(buffer) + bytes); }

/// An algorithm of MPI_Bcast that cuts the data between elements. It is given bytes.
template <class Algorithm>
struct CutBroadcast {
  static int repaired(void* buffer, int count, Datatype type, int root, void* group, void* module, unsigned segment) {
    const Layout layout(type);
    if (count * layout.size > INT_MAX / 2)  // Their offsets are ints, and reach twice the count.
      return call_mpi("ompi_coll_base_bcast_intra_binomial", buffer, count, type, root, group, module, 0U);
    const int bytes = static_cast<int>(count * layout.size);
    if (is_moved_in_place(count, type))
      return original(shifted(buffer, layout.first_byte), bytes, mpi().packed, root, group, module, segment);
    const std::unique_ptr<std::byte[]> copy(new (std::nothrow) std::byte[bytes]);
    if (!copy) return kNoMemory;
    const bool is_root = rank_in(group) == root;
    int error = is_root ? mpi().ompi_datatype_sndrcv(buffer, count, type, copy.get(), bytes, mpi().packed) : 0;
    if (error == 0) error = original(copy.get(), bytes, mpi().packed, root, group, module, segment);
    if (error != 0 || is_root) return error;
    return mpi().ompi_datatype_sndrcv(copy.get(), bytes, mpi().packed, buffer, count, type);
  }
  static inline decltype(&repaired) original;
};

/// MPI_Allgatherv chooses its algorithm by the sent type's size times the received counts, except in place.
struct AllGather {
  static int repaired(const void* from, int count, Datatype from_type, void* to, const int* counts, const int* starts,
                      Datatype to_type, void* group, void* module) {
    const Layout layout(to_type);
    if (from == kInPlace || Layout(from_type).size == layout.size)
      return original(from, count, from_type, to, counts, starts, to_type, group, module);
    const int rank = rank_in(group);
    void* const own = shifted(to, starts[rank] * layout.extent);
    if (const int error = mpi().ompi_datatype_sndrcv(from, count, from_type, own, counts[rank], to_type)) return error;
    return original(kInPlace, counts[rank], to_type, to, counts, starts, to_type, group, module);
  }
  static inline decltype(&repaired) original;
};

}  // namespace

void repair_collectives_of_mixed_types() {
  // coll/han cuts a broadcast between elements too, and keeps gathered blocks in a type in which they may overlap.
  if (int* const priority = find_parameter<int>("coll_han_priority")) *priority = -1;
  redirect_in_coll_tuned<CutBroadcast<struct Halves>>("ompi_coll_base_bcast_intra_split_bintree");
  redirect_in_coll_tuned<CutBroadcast<struct Scattered>>("ompi_coll_base_bcast_intra_scatter_allgather");
  redirect_in_coll_tuned<AllGather>("ompi_coll_tuned_allgatherv_intra_dec_fixed");
}

}  // namespace sennit::plugin::open_mpi
