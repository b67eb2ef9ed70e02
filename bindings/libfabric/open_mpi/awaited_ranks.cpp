#include "bindings/libfabric/open_mpi/awaited_ranks.hpp"

#include <algorithm>
#include <cstddef>
#include <numeric>
#include <ranges>
#include <utility>

#include "bindings/libfabric/messages.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"

namespace sennit::plugin::open_mpi {
namespace {

constexpr int kUnusedTag = -2;  ///< Programs have no negative tags, and Open MPI 4's own begin at -10.

/// Shorter waits are spared the receives. The deadline of 10 s has room for this.
constexpr Duration kLongWait = std::chrono::milliseconds(100);

void* world() { return find_in_mpi("ompi_mpi_comm_world"); }

/// Calls `use` with `group`, or if that is null with the window's.
template <class Use>
void with_group(MpiWindow window, MpiGroup group, Use use) {
  if (group != nullptr) return use(group);
  call_mpi("PMPI_Win_get_group", window, &group);
  use(group);
  call_mpi("PMPI_Group_free", &group);
}

std::vector<int> members(MpiWindow window, MpiGroup given) {
  int count = 0;
  with_group(window, given, [&](MpiGroup group) { call_mpi("PMPI_Group_size", group, &count); });
  std::vector<int> all(count);
  std::iota(all.begin(), all.end(), 0);
  return all;
}

bool is_finalized() {
  int answer = 0;
  call_mpi("PMPI_Finalized", &answer);
  return answer != 0;
}

/// A program of sessions may have none.
bool has_world() {
  int answer = 0;
  call_mpi("PMPI_Initialized", &answer);
  return answer != 0 && !is_finalized();
}

/// Negative for those of another world.
std::vector<int> in_world(const std::vector<int>& ranks, MpiWindow window, MpiGroup group) {
  std::vector<int> translated(ranks.size(), -1);
  if (!has_world()) return translated;
  MpiGroup of_world = nullptr;
  call_mpi("PMPI_Comm_group", world(), &of_world);
  with_group(window, group, [&](MpiGroup from) {
    call_mpi("PMPI_Group_translate_ranks", from, static_cast<int>(ranks.size()), ranks.data(), of_world,
             translated.data());
  });
  call_mpi("PMPI_Group_free", &of_world);
  return translated;
}

/// For each window with a queued request. Never destroyed: the program's exit handlers may still use its windows.
auto& holder_watches = *new std::map<OscModule, Watch>;

int look_at_holders() {
  static bool is_looking = false;  // To cancel a receive polls.
  if (holder_watches.empty() || std::exchange(is_looking, true)) return 0;
  const Time latest = std::chrono::steady_clock::now() - kLongWait;
  for (auto each = holder_watches.begin(); each != holder_watches.end();) {
    auto& [module, watch] = *each;
    const WindowLocks& locks = WindowLocks::of(module);
    const std::vector<int> ranks = locks.queued_requests > 0 ? locks.holders_since(latest) : std::vector<int>();
    if (!watch.has(ranks) && !is_finalized()) {
      if (ranks.empty()) {
        watch.clear();
      } else if (const MpiWindow window = WindowLocks::window_of(module)) {
        watch.set(ranks, window);
      }
    }
    each = watch.has({}) && locks.queued_requests <= 0 ? holder_watches.erase(each) : std::next(each);
  }
  is_looking = false;
  return 0;
}

}  // namespace

bool Watch::has(const std::vector<int>& ranks) const { return std::ranges::equal(std::views::keys(receives_), ranks); }

// MPI_Irecv would refuse the tag.
void Watch::set(const std::vector<int>& ranks, MpiWindow window, MpiGroup group) {
  keep_only(ranks);
  if (has(ranks)) return;
  using Receive = int (*)(void*, std::size_t, void*, int, int, void*, void**);
  const auto receive = reinterpret_cast<Receive>(selected_pml[kIrecvSlot]);
  void *const type = find_in_mpi("ompi_mpi_byte"), *const all = world();
  const std::vector<int> translated = in_world(ranks, window, group);
  for (std::size_t at = 0; at < ranks.size(); ++at) {
    const auto [entry, is_new] = receives_.try_emplace(ranks[at]);
    if (!is_new || translated[at] < 0) continue;
    next_receive_is_watch = true;
    if (receive(nullptr, 0, type, translated[at], kUnusedTag, all, &entry->second) != 0) entry->second = nullptr;
    next_receive_is_watch = false;
  }
}

void Watch::keep_only(const std::vector<int>& ranks) {
  const auto is_dropped = [&](const auto& entry) { return !std::ranges::binary_search(ranks, entry.first); };
  for (auto& entry : receives_) {
    if (entry.second == nullptr || !is_dropped(entry)) continue;
    call_mpi("PMPI_Cancel", &entry.second);
    call_mpi("PMPI_Request_free", &entry.second);  // With threads, a wait inside another would never end.
  }
  std::erase_if(receives_, is_dropped);
}

int AwaitedRanks::look() {
  if (current_ == nullptr) return 0;
  const Time now = std::chrono::steady_clock::now();
  if (!current_->since_) current_->since_ = now;
  if (now - *current_->since_ < kLongWait) return 0;
  AwaitedRanks* const awaited = std::exchange(current_, nullptr);  // To cancel a receive polls.
  awaited->watch_.set(awaited->ranks(), awaited->window_, awaited->group_);
  if (!awaited->is_fixed()) current_ = awaited;
  return 0;
}

std::vector<int> AwaitedRanks::ranks() const {
  if (rank_ >= 0) return {rank_};
  if (!is_fixed()) {
    const WindowLocks& locks = WindowLocks::of(window_);
    const std::vector<int> owing = locks.owing_ranks();
    return owing.empty() && rank_ == kOwingOrHolders ? locks.holders_since() : owing;
  }
  return members(window_, group_);
}

std::vector<int> members_in_world(MpiWindow window) { return in_world(members(window, nullptr), window, nullptr); }

// Its poller comes after that of osc/pt2pt, so a watch ends in the poll that releases the lock.
void watch_holders(OscModule module) {
  [[maybe_unused]] static const int registered = call_mpi("opal_progress_register", &look_at_holders);
  holder_watches.try_emplace(module);
}

}  // namespace sennit::plugin::open_mpi
