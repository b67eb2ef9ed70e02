#include "bindings/libfabric/mpi/mpich.hpp"

#include <link.h>
#include <rdma/fi_errno.h>

#include <cstdint>
#include <cstdlib>
#include <numeric>

#include "bindings/libfabric/mpi/client.hpp"
#include "bindings/libfabric/mpi/imports.hpp"
#include "bindings/libfabric/provider.hpp"

namespace sennit::plugin {
namespace {

struct OwnAbi {
  using Handle = int;
  static constexpr Handle kInt = 0x4c000405, kPacked = 0x4c00010f;
  static constexpr int kThreadMultiple = 3, kNoMemory = 34, kNobody = -1;
  static const int* unweighted() { return *static_cast<int* const*>(find_in_mpi("MPI_UNWEIGHTED")); }
};

/// That of MPI 5.0, in libmpi_abi.so.
struct StandardAbi {
  using Handle = std::intptr_t;
  static constexpr Handle kInt = 0x209, kPacked = 0x207;
  static constexpr int kThreadMultiple = 4096, kNoMemory = 39, kNobody = -3;
  static const int* unweighted() { return reinterpret_cast<const int*>(10); }
};

// Below this density MPICH gets data into a buffer of its own. It unpacks that only when the window is synchronized,
// although the request of an MPI_Rget has completed by then.
template <class Abi>
void avoid_packed_gets() {
  constexpr int kDensity = 0;
  int index = 0, unused = 0;
  void* handle = nullptr;
  // There is no MPI_T_finalize: within MPI_Init it would free all of MPICH's variables.
  if (call_mpi("PMPI_T_init_thread", Abi::kThreadMultiple, &unused) != 0 ||
      call_mpi("PMPI_T_cvar_get_index", "MPIR_CVAR_CH4_IOV_DENSITY_MIN", &index) != 0 ||
      call_mpi("PMPI_T_cvar_handle_alloc", index, nullptr, &handle, &unused) != 0)
    return;
  call_mpi("PMPI_T_cvar_write", handle, &kDensity);
  call_mpi("PMPI_T_cvar_handle_free", &handle);
}

/// Sends each rank its list, and joins those that come in the order of their senders.
template <class Abi>
int trade(typename Abi::Handle group, const std::vector<std::vector<int>>& lists, std::vector<int>& got) {
  std::vector<int> sent, counts, starts, got_counts(lists.size()), got_starts(lists.size());
  for (const std::vector<int>& list : lists) {
    starts.push_back(static_cast<int>(sent.size()));
    counts.push_back(static_cast<int>(list.size()));
    sent.insert(sent.end(), list.begin(), list.end());
  }
  if (const int error = call_mpi("PMPI_Alltoall", counts.data(), 1, Abi::kInt, got_counts.data(), 1, Abi::kInt, group))
    return error;
  std::exclusive_scan(got_counts.begin(), got_counts.end(), got_starts.begin(), 0);
  got.resize(got_starts.back() + got_counts.back());
  sent.reserve(1);  // MPICH takes two null buffers for the same one.
  return call_mpi("PMPI_Alltoallv", sent.data(), counts.data(), starts.data(), Abi::kInt, got.data(), got_counts.data(),
                  got_starts.data(), Abi::kInt, group);
}

template <class Abi>
int report_lack_of_memory(typename Abi::Handle group) {
  call_mpi("PMPI_Comm_call_errhandler", group, Abi::kNoMemory);
  return Abi::kNoMemory;
}

void* graph_call_of_mpich() {
  static void* const original = find_in_mpi("PMPI_Dist_graph_create");
  return original;
}

/// MPI_Dist_graph_create. MPICH probes for the edges from any rank, and then receives from any rank, which may be
/// another. So this tells both ends of each edge, and makes the graph from what each rank then knows.
template <class Abi>
int create_graph(typename Abi::Handle group, int count, const int* sources, const int* degrees, const int* destinations,
                 const int* weights, typename Abi::Handle info, int reorder, void* graph) try {
  const int* const unweighted = Abi::unweighted();
  const auto report_mistake = [&] {
    const auto original = reinterpret_cast<decltype(&create_graph<Abi>)>(graph_call_of_mpich());
    return original(group, count, sources, degrees, destinations, weights, info, reorder, graph);
  };
  int size = 0;
  if (const int error = call_mpi("PMPI_Comm_size", group, &size)) return error;
  if (count < 0 || (count > 0 && (sources == nullptr || degrees == nullptr))) return report_mistake();
  constexpr int kIn = 0, kOut = 1;
  std::vector<std::vector<int>> lists(size);  // An edge's direction, other end and weight, for each of its ends.
  for (int index = 0, edge = 0; index < count; ++index) {
    const int from = sources[index];
    if (from < 0 || from >= size || degrees[index] < 0) return report_mistake();
    for (const int end = edge + degrees[index]; edge < end; ++edge) {
      if (destinations == nullptr || weights == nullptr) return report_mistake();
      const int to = destinations[edge], weight = weights == unweighted ? 0 : weights[edge];
      if (to < 0 || to >= size) return report_mistake();
      lists[from].insert(lists[from].end(), {kOut, to, weight});
      lists[to].insert(lists[to].end(), {kIn, from, weight});
    }
  }
  std::vector<int> own, ends[2], end_weights[2];
  if (const int error = trade<Abi>(group, lists, own)) return error;
  for (std::size_t at = 0; at < own.size(); at += 3) {
    ends[own[at]].push_back(own[at + 1]);
    end_weights[own[at]].push_back(own[at + 2]);
  }
  const auto weights_of = [&](int direction) {
    return weights == unweighted ? unweighted : end_weights[direction].data();
  };
  return call_mpi("PMPI_Dist_graph_create_adjacent", group, static_cast<int>(ends[kIn].size()), ends[kIn].data(),
                  weights_of(kIn), static_cast<int>(ends[kOut].size()), ends[kOut].data(), weights_of(kOut), info,
                  reorder, graph);
} catch (const std::bad_alloc&) {
  return report_lack_of_memory<Abi>(group);
}

/// The key of an attribute that is a copy of data, which lasts for as long as its datatype.
template <class Abi>
int make_key_of_copy() {
  const auto release = +[](typename Abi::Handle, int, void* copy, void*) {
    std::free(copy);
    return 0;
  };
  int key = 0;
  call_mpi("PMPI_Type_create_keyval", nullptr, release, &key, nullptr);
  return key;
}

/// MPI_Isendrecv_replace. MPICH packs the data, and then sends that copy as if it were still laid out by the datatype.
template <class Abi, class Count>
int exchange(void* buffer, Count count, typename Abi::Handle type, int to, int sent_tag, int from, int wanted_tag,
             typename Abi::Handle group, void* request) {
  const std::int64_t elements = count;
  // Nothing replaces the data then, and MPICH makes a plain send, which would not keep the copy's datatype alive.
  if (from == Abi::kNobody) {
    return call_mpi("PMPI_Isendrecv_c", buffer, elements, type, to, sent_tag, nullptr, std::int64_t{0}, type, from,
                    wanted_tag, group, request);
  }
  std::int64_t room = 0, size = 0;
  if (const int error = call_mpi("PMPI_Pack_size_c", elements, type, group, &room)) return error;
  void* const copy = std::malloc(room + 1);
  if (copy == nullptr) return report_lack_of_memory<Abi>(group);
  typename Abi::Handle bytes{};
  int key = make_key_of_copy<Abi>();
  int error = call_mpi("PMPI_Pack_c", buffer, elements, type, copy, room, &size, group);
  if (error == 0) error = call_mpi("PMPI_Type_dup", Abi::kPacked, &bytes);
  if (error == 0) error = call_mpi("PMPI_Type_set_attr", bytes, key, copy);
  call_mpi("PMPI_Type_free_keyval", &key);
  if (error != 0) {
    std::free(copy);
    return error;
  }
  error = call_mpi("PMPI_Isendrecv_c", copy, size, bytes, to, sent_tag, buffer, elements, type, from, wanted_tag, group,
                   request);
  call_mpi("PMPI_Type_free", &bytes);
  return error;
}

/// Replaces one of MPI's calls, whose own code is at `original`. A profiler keeps its place in front of it.
template <class Function>
void replace_call(const std::string& name, const void* original, Function* replacement) {
  std::vector<const void*> objects;
  const auto add = [](dl_phdr_info* object, std::size_t, void* list) {
    static_cast<std::vector<const void*>*>(list)->push_back(object->dlpi_phdr);
    return 0;
  };
  dl_iterate_phdr(add, &objects);
  void* const repaired = reinterpret_cast<void*>(replacement);
  const bool is_profiled = find_in_mpi(name.c_str()) != original;
  for (const void* object : objects) {
    redirect_import(object, 'P' + name, repaired);
    if (!is_profiled) redirect_import(object, name, repaired);
  }
  redirect_exports(original, repaired);
}

template <class Abi>
void repair() {
  avoid_packed_gets<Abi>();
  replace_call("MPI_Dist_graph_create", graph_call_of_mpich(), &create_graph<Abi>);
  const void* const large = find_in_mpi("PMPI_Isendrecv_replace_c");
  if (large == nullptr) return;
  replace_call("MPI_Isendrecv_replace", find_in_mpi("PMPI_Isendrecv_replace"), &exchange<Abi, int>);
  replace_call("MPI_Isendrecv_replace_c", large, &exchange<Abi, std::int64_t>);
}

}  // namespace

void configure_mpich() {
  if (has_mpich_linked_in()) {
    refuse_aloud(
        FI_ENOSYS,
        "MPICH gives wrong answers unless the plug-in replaces some of its calls, which it cannot in a static MPICH. "
        "Link the program with the shared libmpi.");
  }
  if (find_in_mpi("PMPI_T_cvar_get_index") == nullptr) return;
  if (find_in_mpi("MPIR_Dup_fn") != nullptr) {
    repair<OwnAbi>();
  } else if (int major = 0, minor = 0; find_in_mpi("PMPI_Abi_get_version") != nullptr &&
                                       call_mpi("PMPI_Abi_get_version", &major, &minor) == 0 && major == 1) {
    repair<StandardAbi>();
  }
}

}  // namespace sennit::plugin
