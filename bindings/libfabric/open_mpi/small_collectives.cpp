// MPI_Barrier, and small calls of MPI_Allreduce, MPI_Reduce and MPI_Bcast, as job/collectives/lockstep_group.hpp
// describes. They take the place of the functions by which coll/tuned chooses an algorithm. That component serves no
// intercommunicator.
//
// All ranks must take the same way. So that depends only on the ranks' hosts, on the calls so far, on a broadcast's
// bytes, and on a predefined operation, for which MPI demands the same datatype and count of all.
#include <algorithm>
#include <array>
#include <mutex>
#include <utility>

#include "base/clock.hpp"
#include "base/typed_text.hpp"
#include "bindings/libfabric/open_mpi/communicator.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "fabric/objects/fabric_state.hpp"
#include "fabric/progress/spin_policy.hpp"
#include "job/collectives/slot_memory.hpp"

namespace sennit::plugin::open_mpi {
namespace {

using collectives::LockstepGroup;

/// MCA_COLL_BASE_TAG_ALLREDUCE. Under that of barriers, Open MPI may receive from any rank.
constexpr int kLockstepTag = -12;
/// Ranks that come together are through within so many looks at the slots, which a poll would only delay.
constexpr std::uint64_t kTurnsWithoutPolls = 32;
/// Messages add nothing that counts to so long a wait, and they find out whether the late rank has failed.
constexpr Duration kLongestWaitInSlots = std::chrono::milliseconds(10);

bool may_share_memory = false;

/// The reduction of one call.
struct Operands {
  int count = 0;
  Datatype type = nullptr;
  void* op = nullptr;
};

class Carrier final : public LockstepGroup::Carrier, public Messages {
 public:
  Carrier(void* group, const Operands& operands) : Messages(group, kLockstepTag), operands_(operands) {}

  void post_receive(collectives::Rank from, Bytes room) override {
    receives_[posted_++] = receive(room.data(), room.size(), static_cast<int>(from));
  }
  void send(collectives::Rank to, ConstBytes data) override {
    Messages::send(data.data(), data.size(), static_cast<int>(to));
  }
  void await_receives() override {
    for (Receive& each : std::span(receives_).first(std::exchange(posted_, 0))) await(each);
  }
  void note_wrong_size() override { note(kTruncated); }
  void accumulate(std::byte* value, const std::byte* operand) override {
    mpi().mca_coll_base_reduce_local(operand, value, operands_.count, operands_.type, operands_.op, nullptr);
  }
  // The polls serve whatever else is pending, and yield a core that others want.
  bool keep_waiting(std::uint64_t turns) override {
    if (turns < kTurnsWithoutPolls) return fabric::SpinPolicy::pause(), true;
    mpi().opal_progress();
    if (turns % kTurnsWithoutPolls != 0) return true;
    if (turns == kTurnsWithoutPolls) give_up_at_ = now() + kLongestWaitInSlots;
    return now() < give_up_at_;
  }
  std::shared_ptr<void> attach_memory(std::uint64_t name, std::size_t size_bytes) override {
    static constinit std::mutex mutex;
    static auto& memory = *new collectives::SlotMemory;  // The program's exit handlers may still call MPI.
    const std::scoped_lock lock(mutex);
    return may_share_memory ? memory.attach(name, size_bytes) : nullptr;
  }

 private:
  Operands operands_;
  std::array<Receive, kMostReceives> receives_;
  std::size_t posted_ = 0;
  Time give_up_at_;
};

/// Makes the call by `make(lockstep, carrier)`. Returns nothing if it is left to Open MPI, which does as well where no
/// ranks share a machine.
template <class Make>
std::optional<int> in_lockstep(void* group, void* module, const Operands& operands, Make make) try {
  CommunicatorState& state = CommunicatorState::in(module);
  if (!state.lockstep) [[unlikely]] {
    // Under ULFM, and where the user has chosen so, messages do not go through pml/cm.
    if (state.has_machine_for_each_rank || !is_repaired(selected_pml)) return std::nullopt;
    Machines machines;
    if (const int error = find_machines(group, module, machines)) return error;
    state.has_machine_for_each_rank = machines.ranks.size() == machines.rank_count;
    if (state.has_machine_for_each_rank) return std::nullopt;
    state.lockstep = std::make_unique<LockstepGroup>(machines.ranks, machines.own, machines.seat);
  }
  // A rank that never has to wait must still serve the one-sided calls of ranks outside the communicator.
  if (++state.small_calls % kTurnsWithoutPolls == 0) mpi().opal_progress();
  Carrier carrier(group, operands);
  make(*state.lockstep, carrier);
  return carrier.error();
} catch (const std::bad_alloc&) {
  return kNoMemory;
}

bool is_predefined_operation(const void* op) {
  static const auto all = [] {
    constexpr std::array kNames{"sum",  "max", "min",  "maxloc", "minloc", "prod",
                                "land", "lor", "lxor", "band",   "bor",    "bxor"};
    std::array<const void*, kNames.size()> found{};
    std::ranges::transform(kNames, found.begin(),
                           [](const char* name) { return find_in_mpi((std::string("ompi_mpi_op_") + name).c_str()); });
    return found;
  }();
  return std::ranges::find(all, op) != all.end();
}

/// Many communicators, such as those of files, see only a few barriers or broadcasts, for which finding the machines
/// would not pay.
bool is_used_often(void* module) {
  CommunicatorState& state = CommunicatorState::in(module);
  return state.lockstep || ++state.small_calls >= collectives::SharedSlots::kCallsBeforeOpening;
}

/// Only Open MPI touches the program's buffers, since they may be a GPU's.
using Copy = std::array<std::byte, LockstepGroup::kMostBytes>;

/// A reduction to `root`, or else to all. The first already goes this way, so that equal operands give equal bits.
std::optional<int> reduce(const void* from, void* to, const Operands& operands, std::optional<collectives::Rank> root,
                          void* group, void* module) {
  const DatatypeFields fields = fields_of<DatatypeFields>(operands.type);
  const std::size_t bytes = operands.count * fields.extent();
  if (bytes > LockstepGroup::kMostBytes || !is_predefined(operands.type) || !is_predefined_operation(operands.op))
    return std::nullopt;
  return in_lockstep(group, module, operands, [&](LockstepGroup& lockstep, Carrier& carrier) {
    const auto copy = [&](const void* source, void* target) {
      carrier.note(
          mpi().ompi_datatype_sndrcv(source, operands.count, operands.type, target, operands.count, operands.type));
    };
    alignas(kCacheLine) Copy room;
    const Bytes value(room.data(), bytes);
    if (fields.size != fields.extent()) std::ranges::fill(value, std::byte{});  // The gaps travel too.
    copy(from == kInPlace ? to : from, value.data());
    root ? lockstep.reduce(carrier, value, *root) : lockstep.all_reduce(carrier, value);
    if (carrier.error() == 0 && (!root || *root == lockstep.own_rank())) copy(value.data(), to);
  });
}

struct AllReduce {
  static int repaired(const void* from, void* to, int count, Datatype type, void* op, void* group, void* module) {
    const std::optional<int> result = reduce(from, to, {count, type, op}, std::nullopt, group, module);
    return result ? *result : original(from, to, count, type, op, group, module);
  }
  static inline decltype(&repaired) original;
};

struct Reduce {
  static int repaired(const void* from, void* to, int count, Datatype type, void* op, int root, void* group,
                      void* module) {
    const std::optional<int> result = reduce(from, to, {count, type, op}, root, group, module);
    return result ? *result : original(from, to, count, type, op, root, group, module);
  }
  static inline decltype(&repaired) original;
};

struct Broadcast {
  static int repaired(void* buffer, int count, Datatype type, int root, void* group, void* module) {
    const std::size_t bytes = count * fields_of<DatatypeFields>(type).size;
    if (bytes == 0) return 0;  // Others may have said so by a count of 0, with which Open MPI returns at once.
    const auto make = [&](LockstepGroup& lockstep, Carrier& carrier) {
      alignas(kCacheLine) Copy value;
      const int size = static_cast<int>(bytes);
      const bool is_root = std::cmp_equal(root, lockstep.own_rank());
      if (is_root) carrier.note(mpi().ompi_datatype_sndrcv(buffer, count, type, value.data(), size, mpi().packed));
      lockstep.broadcast(carrier, {value.data(), bytes}, root);
      if (!is_root && carrier.error() == 0)
        carrier.note(mpi().ompi_datatype_sndrcv(value.data(), size, mpi().packed, buffer, count, type));
    };
    if (bytes <= LockstepGroup::kMostBytes && is_used_often(module)) {
      if (const auto result = in_lockstep(group, module, {}, make)) return *result;
    }
    return original(buffer, count, type, root, group, module);
  }
  static inline decltype(&repaired) original;
};

template <class Chooser>
struct Barrier {
  static int repaired(void* group, void* module) {
    const auto make = [](LockstepGroup& lockstep, Carrier& carrier) { lockstep.all_reduce(carrier, {}); };
    const std::optional<int> result = is_used_often(module) ? in_lockstep(group, module, {}, make) : std::nullopt;
    return result ? *result : original(group, module);
  }
  static inline decltype(&repaired) original;
};

}  // namespace

void make_small_collectives(const Settings& settings) {
  constexpr int kRecursiveDoubling = 3;  // `sennit mpirun` chooses it, and only for how it fails.
  may_share_memory = std::ranges::count(names_in(settings.providers), fabric::kShmName) != 0;
  redirect_in_coll_tuned<AllReduce>("ompi_coll_tuned_allreduce_intra_dec_fixed");
  redirect_in_coll_tuned<Reduce>("ompi_coll_tuned_reduce_intra_dec_fixed");
  redirect_in_coll_tuned<Broadcast>("ompi_coll_tuned_bcast_intra_dec_fixed");
  redirect_in_coll_tuned<Barrier<struct Fixed>>("ompi_coll_tuned_barrier_intra_dec_fixed");
  if (const int* const chosen = find_parameter<int>("coll_tuned_barrier_algorithm");
      chosen != nullptr && *chosen == kRecursiveDoubling)
    redirect_in_coll_tuned<Barrier<struct Chosen>>("ompi_coll_tuned_barrier_intra_dec_dynamic");
}

}  // namespace sennit::plugin::open_mpi
