// MPI_Barrier and a small MPI_Allreduce, as job/collectives/lockstep_group.hpp describes. They take the place of the
// functions by which coll/tuned chooses an algorithm. That component serves no intercommunicator.
//
// All ranks must take the same way. So that depends only on the ranks' hosts, on the calls so far, and on a predefined
// operation, for which MPI demands the same datatype and count of all.
#include <algorithm>
#include <array>
#include <mutex>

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

/// Returns nothing if the call is left to Open MPI, which does as well where no ranks share a machine.
std::optional<int> in_lockstep(void* group, void* module, Bytes value, const Operands& operands) try {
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
  state.lockstep->all_reduce(carrier, value);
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

struct AllReduce {
  // The first call already goes this way, so that equal operands always give equal bits.
  static int repaired(const void* from, void* to, int count, Datatype type, void* op, void* group, void* module) {
    const DatatypeFields fields = fields_of<DatatypeFields>(type);
    const std::size_t bytes = count * fields.extent();
    if (bytes <= LockstepGroup::kMostBytes && is_predefined(type) && is_predefined_operation(op)) {
      alignas(kCacheLine) std::array<std::byte, LockstepGroup::kMostBytes> value;
      if (fields.size != fields.extent()) std::fill_n(value.begin(), bytes, std::byte{});  // The gaps travel too.
      // Only Open MPI touches the program's buffers, since they may be a GPU's.
      int error = mpi().ompi_datatype_sndrcv(from == kInPlace ? to : from, count, type, value.data(), count, type);
      if (const auto result = in_lockstep(group, module, {value.data(), bytes}, {count, type, op})) {
        error = error != 0 ? error : *result;
        return error != 0 ? error : mpi().ompi_datatype_sndrcv(value.data(), count, type, to, count, type);
      }
    }
    return original(from, to, count, type, op, group, module);
  }
  static inline decltype(&repaired) original;
};

template <class Chooser>
struct Barrier {
  // Many communicators, such as those of files, see only a few barriers, for which finding the machines would not pay.
  static int repaired(void* group, void* module) {
    CommunicatorState& state = CommunicatorState::in(module);
    if (state.lockstep || ++state.small_calls >= collectives::SharedSlots::kCallsBeforeOpening) {
      if (const auto result = in_lockstep(group, module, {}, {})) return *result;
    }
    return original(group, module);
  }
  static inline decltype(&repaired) original;
};

}  // namespace

void make_small_collectives(const Settings& settings) {
  constexpr int kRecursiveDoubling = 3;  // `sennit mpirun` chooses it, and only for how it fails.
  may_share_memory = std::ranges::count(names_in(settings.providers), fabric::kShmName) != 0;
  redirect_in_coll_tuned<AllReduce>("ompi_coll_tuned_allreduce_intra_dec_fixed");
  redirect_in_coll_tuned<Barrier<struct Fixed>>("ompi_coll_tuned_barrier_intra_dec_fixed");
  if (const int* const chosen = find_parameter<int>("coll_tuned_barrier_algorithm");
      chosen != nullptr && *chosen == kRecursiveDoubling)
    redirect_in_coll_tuned<Barrier<struct Chosen>>("ompi_coll_tuned_barrier_intra_dec_dynamic");
}

}  // namespace sennit::plugin::open_mpi
