#include <cstdint>

#include "bindings/libfabric/mpi/imports.hpp"
#include "bindings/libfabric/open_mpi/library.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"

namespace sennit::plugin::open_mpi {
namespace {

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

}  // namespace

bool repair_local_copies() {
  Pack::original = reinterpret_cast<decltype(Pack::original)>(find_in_mpi("opal_convertor_pack"));
  return redirect_import(find_in_mpi("ompi_datatype_sndrcv"), "opal_convertor_pack",
                         reinterpret_cast<void*>(&Pack::repaired));
}

}  // namespace sennit::plugin::open_mpi
