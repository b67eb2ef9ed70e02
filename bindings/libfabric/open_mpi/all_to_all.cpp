// MPI_Alltoall in two stages, as forwarders.hpp describes. It takes the place of the function by which coll/tuned
// chooses an algorithm that the user has not chosen.
#include <atomic>
#include <cstring>
#include <memory>
#include <utility>

#include "bindings/libfabric/open_mpi/communicator.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "sennit/limits.hpp"

namespace sennit::plugin::open_mpi {
namespace {

constexpr int kTag = -13;                    ///< MCA_COLL_BASE_TAG_ALLTOALL.
constexpr std::size_t kMostBytes = 1 << 20;  ///< Of one rank's blocks. About four times that is kept for copies.
constexpr int kFewestRanks = 4;              ///< Two machines of two.

/// One of the program's two arrays, which has a block for each rank. Only Open MPI touches it, since it may be a GPU's.
struct Blocks {
  Blocks(const void* start, int count, Datatype type)
      : start(reinterpret_cast<Offset>(start)), stride(count * Layout(type).extent), count(count), type(type) {}
  void* of(int rank) const { return reinterpret_cast<void*>(start + rank * stride); }

  Offset start, stride;  ///< The start may be MPI_BOTTOM, which is null.
  int count;
  Datatype type;
};

/// One call's memory for copies, which it leaves to the next. A `thread_local` would be destroyed before the program's
/// handlers at exit, which may still call MPI.
class Room {
 public:
  Room() = default;
  Room(const Room&) = delete;
  Room& operator=(const Room&) = delete;
  ~Room() { delete left_.exchange(memory_.release()); }

  std::byte* of_at_least(std::size_t bytes) {
    if (!memory_ || memory_->size() < bytes) memory_ = std::make_unique<Memory>(bytes);
    return memory_->data();
  }

 private:
  using Memory = std::vector<std::byte>;
  static inline constinit std::atomic<Memory*> left_ = nullptr;
  std::unique_ptr<Memory> memory_{left_.exchange(nullptr)};
};

/// One call. After an error it still ends every request that it has made, since those use its memory.
class TwoStages : Messages {
 public:
  TwoStages(void* group, const Forwarders& forwarders, int ranks, std::size_t block_bytes)
      : Messages(group, kTag), forwarders_(forwarders), ranks_(ranks), block_bytes_(block_bytes) {
    const std::size_t own_bytes = ranks * block_bytes, served_bytes = seats_ * served_.size() * block_bytes;
    outgoing_ = room_.of_at_least(2 * (own_bytes + served_bytes));
    gathered_ = outgoing_ + own_bytes;
    forwarded_ = gathered_ + served_bytes;
    incoming_ = forwarded_ + served_bytes;
    receives_.reserve(seats_ + forwarders.machines().size());
    sends_.reserve(seats_ + served_.size());
  }

  int run(const Blocks& from, const Blocks& to) {
    const auto other_machines = std::span(forwarders_.machines()).subspan(1);
    hand_to_forwarders(from);
    std::byte* at = incoming_;
    for (const Forwarders::Ranks& machine : other_machines)
      at = receive(at, machine.size(), machine[forwarders_.seat() % machine.size()]);
    for (std::size_t others = 1; others < seats_; ++others) await_receive();
    forward();
    unpack(forwarded_, forwarders_.neighbours(), to);
    at = incoming_;
    for (const Forwarders::Ranks& machine : other_machines) {
      await_receive();
      at = unpack(at, machine, to);
    }
    for (void*& request : sends_) await(request);
    return error();
  }

 private:
  std::byte* gathered_from(std::size_t seat) const { return gathered_ + seat * served_.size() * block_bytes_; }

  // The receives come first, since a blocking send may wait for its own.
  void hand_to_forwarders(const Blocks& from) {
    const std::size_t own = forwarders_.seat();
    for (std::size_t distance = 1; distance < seats_; ++distance) {
      const std::size_t seat = (own + seats_ - distance) % seats_;
      receive(gathered_from(seat), served_.size(), forwarders_.neighbours()[seat]);
    }
    // Until the second stage its room is free. One call of Open MPI's for each block would take far longer.
    note(mpi().ompi_datatype_sndrcv(from.of(0), from.count * ranks_, from.type, incoming_, int(ranks_ * block_bytes_),
                                    mpi().packed));
    std::byte* at = outgoing_;
    for (std::size_t distance = 1; distance < seats_; ++distance) {
      const Forwarders::Ranks& ranks = forwarders_.served_by((own + distance) % seats_);
      std::byte* const end = pick(ranks, at);
      send(std::exchange(at, end), ranks.size(), ranks.front());
    }
    pick(served_, gathered_from(own));
  }

  // After an error the messages are empty, so that their receivers fail too.
  void forward() {
    for (std::size_t index = 0; index < served_.size(); ++index) {
      std::byte* const message = forwarded_ + index * seats_ * block_bytes_;
      for (std::size_t seat = 0; seat < seats_; ++seat)
        std::memcpy(message + seat * block_bytes_, gathered_from(seat) + index * block_bytes_, block_bytes_);
      if (index != 0) send(message, error() == 0 ? seats_ : 0, served_[index]);
    }
  }

  // These three return the end of the blocks at `at`.
  std::byte* pick(const Forwarders::Ranks& ranks, std::byte* at) const {
    for (const int rank : ranks) at = std::copy_n(incoming_ + rank * block_bytes_, block_bytes_, at);
    return at;
  }
  std::byte* unpack(std::byte* at, std::span<const int> ranks, const Blocks& to) {
    while (!ranks.empty()) {
      int run = 1;
      while (run < std::ssize(ranks) && ranks[run] == ranks[0] + run) ++run;
      const auto bytes = static_cast<int>(run * block_bytes_);
      note(mpi().ompi_datatype_sndrcv(at, bytes, mpi().packed, to.of(ranks[0]), run * to.count, to.type));
      at += bytes;
      ranks = ranks.subspan(run);
    }
    return at;
  }
  std::byte* receive(std::byte* at, std::size_t blocks, int rank) {
    return at + receives_.emplace_back(Messages::receive(at, blocks * block_bytes_, rank)).bytes;
  }

  void send(const std::byte* at, std::size_t blocks, int rank) {
    const std::size_t bytes = blocks * block_bytes_;
    bytes <= Limits::inject_bytes ? Messages::send(at, bytes, rank) : sends_.push_back(start_send(at, bytes, rank));
  }

  void await_receive() { await(receives_[awaited_++]); }

  const Forwarders& forwarders_;
  const int ranks_;
  const std::size_t block_bytes_, seats_ = forwarders_.neighbours().size();
  const Forwarders::Ranks& served_ = forwarders_.served_by(forwarders_.seat());
  Room room_;
  /// The messages that the first stage sends and receives, and those of the second.
  std::byte *outgoing_, *gathered_, *forwarded_, *incoming_;
  std::vector<Receive> receives_;
  std::size_t awaited_ = 0;  ///< How many of `receives_` have ended.
  std::vector<void*> sends_;
};

struct AllToAll {
  static int repaired(const void* from, int from_count, Datatype from_type, void* to, int to_count, Datatype to_type,
                      void* group, void* module) try {
    int ranks = 0;
    mpi().PMPI_Comm_size(group, &ranks);
    const std::size_t block_bytes = to_count * Layout(to_type).size;
    const Forwarders* forwarders = nullptr;
    // Under ULFM, and where the user has chosen so, messages do not go through pml/cm.
    if (ranks >= kFewestRanks && block_bytes != 0 && block_bytes <= kMostBytes / ranks && is_repaired(selected_pml)) {
      std::unique_ptr<Forwarders>& known = CommunicatorState::in(module).forwarders;
      if (!known) {
        Machines machines;
        if (const int error = find_machines(group, module, machines)) return error;
        known = std::make_unique<Forwarders>(std::move(machines));
      }
      forwarders = known.get();
    }
    if (forwarders == nullptr || !forwarders->pay_for(block_bytes))
      return original(from, from_count, from_type, to, to_count, to_type, group, module);
    const Blocks result(to, to_count, to_type);
    return TwoStages(group, *forwarders, ranks, block_bytes)
        .run(from == kInPlace ? result : Blocks(from, from_count, from_type), result);
  } catch (const std::bad_alloc&) {
    return kNoMemory;
  }
  static inline decltype(&repaired) original;
};

}  // namespace

void stage_all_to_all() { redirect_in_coll_tuned<AllToAll>("ompi_coll_tuned_alltoall_intra_dec_fixed"); }

}  // namespace sennit::plugin::open_mpi
