// Open MPI 5's osc/rdma carries a long MPI_Accumulate as a read and a write for each 4 KiB, one after the other, under
// a lock at the target. This has a sum carried as one accumulate under that same lock (journal/accumulate.md).
//
// osc/rdma is asked to add zeroes to the first and last few elements. So it checks the range, finds the address, and
// takes the lock. Its write of the first elements is replaced by the whole accumulate, which keeps the lock until it is
// done. If no such write comes, as for a window in this process, nothing has changed and the real call follows.
#include <optional>

#include "bindings/libfabric/endpoint.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"
#include "bindings/libfabric/remote_memory.hpp"

namespace sennit::plugin::open_mpi {
namespace {

/// More elements than osc/rdma would update one at a time, which is 32 by default.
constexpr int kProbeCount = 40;
/// Up to this, osc/rdma needs no more round trips than the probe does.
constexpr std::size_t kShortBytes = 8 << 10;

/// The type of the numbers that make up a predefined datatype, if its sum can be an accumulate.
std::optional<AtomicType> numbers_in(Datatype type) {
  struct Known {
    const void* handle;
    bool is_real;
    int parts;
  };
  static const std::vector<Known> known = [] {
    std::vector<Known> all;
    const auto add = [&](bool is_real, int parts, std::initializer_list<const char*> names) {
      for (const char* name : names)
        all.push_back({find_in_mpi((std::string("ompi_mpi_") + name).c_str()), is_real, parts});
    };
    add(true, 1, {"float", "double", "real", "real4", "real8", "dblprec"});
    add(true, 2, {"c_float_complex", "c_double_complex", "cplex", "dblcplex", "complex8", "complex16"});
    add(false, 1,
        {"int", "unsigned", "long", "unsigned_long", "long_long_int", "unsigned_long_long", "int32_t", "uint32_t",
         "int64_t", "uint64_t", "integer", "integer4", "integer8"});
    return all;
  }();
  const auto found = std::ranges::find(known, static_cast<const void*>(type), &Known::handle);
  const long long size = found == known.end() ? 0 : Layout(type).size / found->parts;
  if (size == 4) return found->is_real ? AtomicType::f32 : AtomicType::u32;
  if (size == 8) return found->is_real ? AtomicType::f64 : AtomicType::u64;
  return std::nullopt;
}

/// What changes no sum. For reals that is -0, since adding +0 would change a -0.
template <class T>
constexpr auto kZeroes = [] {
  std::array<T, 2 * 2 * kProbeCount> zeroes{};  // For both ends, of complex numbers.
  zeroes.fill(-T{});
  return zeroes;
}();

const void* zeroes_of(AtomicType type) {
  if (type == AtomicType::f32) return kZeroes<float>.data();
  return type == AtomicType::f64 ? static_cast<const void*>(kZeroes<double>.data()) : kZeroes<std::int64_t>.data();
}

/// An accumulate whose probe is in osc/rdma.
struct Probe {
  using Place = std::tuple<fi_addr_t, std::uint64_t, std::uint64_t>;

  ConstBytes values;
  AtomicType type;
  std::size_t end_bytes;         ///< The size of the elements at either end.
  std::optional<Place> first{};  ///< The peer, offset and key of the first read of that size.
  bool is_posted = false;
};

thread_local Probe* probe = nullptr;

ssize_t read(fid_ep* endpoint, void* start, std::size_t size, void* descriptor, fi_addr_t from, std::uint64_t offset,
             std::uint64_t key, void* context) {
  if (probe != nullptr && !probe->first && size == probe->end_bytes) probe->first = {from, offset, key};
  return remote_memory_table.read(endpoint, start, size, descriptor, from, offset, key, context);
}

ssize_t write(Endpoint& endpoint, const void* start, std::size_t size, void* descriptor, fi_addr_t to,
              std::uint64_t offset, std::uint64_t key, void* context) {
  if (probe == nullptr || probe->is_posted || size != probe->end_bytes ||
      probe->first != Probe::Place{to, offset, key} || offset % size_of(probe->type) != 0) {
    return remote_memory_table.write(&endpoint, start, size, descriptor, to, offset, key, context);
  }
  const SendOptions options = endpoint.send_options(FI_RMA | FI_WRITE, context, endpoint.transmit_flags());
  const Status status = endpoint.native().accumulate(to_peer(to), {RegionKey{key}, offset}, probe->values,
                                                     {.type = probe->type}, options);
  probe->is_posted = status.ok();
  return posted(status);
}

/// `Request` is empty, or a pointer for the call that returns one.
template <class... Request>
struct RdmaAccumulate {
  static int repaired(const void* origin, int origin_count, Datatype origin_type, int target, Offset at, int count,
                      Datatype type, void* op, void* window, Request... request) {
    static const void* const sum = find_in_mpi("ompi_mpi_op_sum");
    static auto* const make_vector = function_of_mpi<int(int, int, int, Datatype, Datatype*)>("PMPI_Type_vector");
    const auto unchanged = [&] {
      return original(origin, origin_count, origin_type, target, at, count, type, op, window, request...);
    };
    if (op != sum || origin_type != type || origin_count != count || count <= 2 * kProbeCount || probe != nullptr)
      return unchanged();
    const std::optional<AtomicType> numbers = numbers_in(type);
    const std::size_t element_bytes = Layout(type).size;
    if (!numbers || count * element_bytes <= kShortBytes) return unchanged();

    Datatype ends = nullptr;
    if (const int error = make_vector(2, kProbeCount, count - kProbeCount, type, &ends)) return error;
    Probe own{{static_cast<const std::byte*>(origin), count * element_bytes}, *numbers, kProbeCount * element_bytes};
    probe = &own;
    const int error = with_datatype(ends, [&](Datatype committed) {
      return original(zeroes_of(*numbers), 2 * kProbeCount, type, target, at, 1, committed, op, window, request...);
    });
    probe = nullptr;
    if (error != 0 || own.is_posted) return error;
    (await(request), ...);
    return unchanged();
  }
  static void await(void* request) {
    for (int is_complete = 0;
         !is_complete && mpi().PMPI_Test(static_cast<void**>(request), &is_complete, nullptr) == 0;)
      continue;
  }
  static inline decltype(&repaired) original;
};

}  // namespace

void repair_osc_rdma(void** first) {
  constexpr std::size_t kSlots = 29;  // `ompi_osc_base_module_t`.
  install_for<RdmaAccumulate<>>("ompi_osc_rdma_accumulate", {first, kSlots});
  install_for<RdmaAccumulate<void*>>("ompi_osc_rdma_raccumulate", {first, kSlots});
}

void watch_for_accumulates(fid_ep& endpoint) {
  static fi_ops_rma table = [] {
    fi_ops_rma wrapped = remote_memory_table;
    wrapped.read = read;
    wrapped.write = Call<&write>::from_c;
    return wrapped;
  }();
  endpoint.rma = &table;
}

}  // namespace sennit::plugin::open_mpi
