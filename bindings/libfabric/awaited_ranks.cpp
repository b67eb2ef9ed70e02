#include "bindings/libfabric/awaited_ranks.hpp"

#include <cstddef>
#include <numeric>
#include <utility>

#include "bindings/libfabric/mpi.hpp"

namespace sennit::plugin {
namespace {

constexpr int kUnusedTag = -2;  ///< Programs have no negative tags, and Open MPI 4's own begin at -10.

template <class... Arguments>
int call(const char* name, Arguments... arguments) {
  return function_of_mpi<int(Arguments...)>(name)(arguments...);
}

void* world() { return find_in_mpi("ompi_mpi_comm_world"); }

}  // namespace

int AwaitedRanks::look() {
  if (current_ == nullptr) return 0;
  const Time now = std::chrono::steady_clock::now();
  if (!current_->since_) current_->since_ = now;
  if (now - *current_->since_ >= kLongWait) std::exchange(current_, nullptr)->post_receives();
  return 0;
}

std::vector<int> AwaitedRanks::ranks_in_world() const {
  MpiGroup group = group_, of_world = nullptr;
  if (group_ == nullptr) call("PMPI_Win_get_group", window_, &group);
  call("PMPI_Comm_group", world(), &of_world);
  int count = 1;
  if (rank_ == kAll) call("PMPI_Group_size", group, &count);
  std::vector<int> ranks(count), translated(count);
  std::iota(ranks.begin(), ranks.end(), rank_ == kAll ? 0 : rank_);
  call("PMPI_Group_translate_ranks", group, count, ranks.data(), of_world, translated.data());
  call("PMPI_Group_free", &of_world);
  if (group_ == nullptr) call("PMPI_Group_free", &group);
  std::erase_if(translated, [](int rank) { return rank < 0; });  // Those of another world.
  return translated;
}

// MPI_Irecv would refuse the tag.
void AwaitedRanks::post_receives() {
  constexpr std::size_t kIrecvSlot = 7;  // In `mca_pml_base_module_t`.
  using Receive = int (*)(void*, std::size_t, void*, int, int, void*, void**);
  const Receive receive = static_cast<const Receive*>(find_in_mpi("mca_pml"))[kIrecvSlot];
  void *const type = find_in_mpi("ompi_mpi_byte"), *const all = world();
  for (const int rank : ranks_in_world()) {
    if (void* request = nullptr; receive(nullptr, 0, type, rank, kUnusedTag, all, &request) == 0)
      receives_.push_back(request);
  }
}

void AwaitedRanks::cancel_receives() {
  for (void*& request : receives_) {
    call("PMPI_Cancel", &request);
    call("ompi_request_default_wait", &request, nullptr);
  }
}

}  // namespace sennit::plugin
