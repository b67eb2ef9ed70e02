#include "bindings/libfabric/open_mpi/communicator.hpp"

#include <unistd.h>

#include <array>
#include <climits>
#include <utility>

namespace sennit::plugin::open_mpi {
namespace {

using AllGatherCall = int(const void*, int, Datatype, void*, int, Datatype, void*, void*);
AllGatherCall* all_gather = nullptr;  ///< That of coll/tuned, which a later session may load anew.

}  // namespace

bool CommunicatorState::extend_modules() {
  auto* const modules = static_cast<Class*>(find_in_mpi("mca_coll_tuned_module_t_class"));
  static void (*construct_module)(void*), (*destruct_module)(void*);
  constexpr auto construct = +[](void* module) {
    if (construct_module != nullptr) construct_module(module);
    new (static_cast<char*>(module) + offset_) CommunicatorState;
  };
  constexpr auto destruct = +[](void* module) {
    in(module).~CommunicatorState();
    if (destruct_module != nullptr) destruct_module(module);
  };
  all_gather = function_of_mpi<AllGatherCall>("ompi_coll_tuned_allgather_intra_dec_fixed");
  if (modules == nullptr || all_gather == nullptr) return false;
  if (modules->construct == construct) return true;
  if (modules->epoch == *static_cast<const int*>(find_in_mpi("opal_class_init_epoch"))) return false;  // Too late.
  construct_module = std::exchange(modules->construct, construct);
  destruct_module = std::exchange(modules->destruct, destruct);
  offset_ = std::exchange(modules->size, modules->size + sizeof(CommunicatorState));
  return true;
}

int find_machines(void* group, void* module, Machines& found) {
  void* members = nullptr;
  mpi().ompi_comm_group(group, &members);
  const auto [ranks, rank] = fields_of<std::array<int, 2>>(members);  // `grp_proc_count` and `grp_my_rank`.
  mpi().ompi_group_free(&members);

  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  const std::uint64_t host = std::hash<std::string_view>{}(name.data());
  std::vector<std::uint64_t> hosts(ranks);
  const int error =
      all_gather(&host, sizeof host, mpi().packed, hosts.data(), sizeof host, mpi().packed, group, module);
  if (error == 0) found = Machines(hosts, rank);
  return error;
}

Messages::Receive Messages::receive(std::byte* at, std::size_t bytes, int rank) {
  using Start = int(void*, std::size_t, Datatype, int, int, void*, void**);
  Receive posted{nullptr, bytes};
  note(
      reinterpret_cast<Start*>(selected_pml[kIrecvSlot])(at, bytes, mpi().packed, rank, tag_, group_, &posted.request));
  return posted;
}

void Messages::send(const std::byte* at, std::size_t bytes, int rank) {
  using Send = int(const void*, std::size_t, Datatype, int, int, int, void*);
  note(reinterpret_cast<Send*>(selected_pml[kSendSlot])(at, bytes, mpi().packed, rank, tag_, kStandardMode, group_));
}

void* Messages::start_send(const std::byte* at, std::size_t bytes, int rank) {
  using Start = int(const void*, std::size_t, Datatype, int, int, int, void*, void**);
  void* request = nullptr;
  note(reinterpret_cast<Start*>(selected_pml[kIsendSlot])(at, bytes, mpi().packed, rank, tag_, kStandardMode, group_,
                                                          &request));
  return request;
}

std::size_t Messages::await(void*& request) {
  constexpr std::size_t kWaitSlot = 4;  // In `ompi_request_fns_t`.
  MessageStatus status{};
  if (request != nullptr)
    note(reinterpret_cast<int (*)(void**, MessageStatus*)>(mpi().request_functions[kWaitSlot])(&request, &status));
  return status.bytes;
}

}  // namespace sennit::plugin::open_mpi
