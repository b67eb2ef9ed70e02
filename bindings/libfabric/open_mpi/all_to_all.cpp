// MPI_Alltoall in two stages, as forwarders.hpp describes. It takes the place of the function by which coll/tuned
// chooses an algorithm that the user has not chosen. Its messages are those of any collective of Open MPI's, on the
// same communicator and under the same tag, so they are ordered, and fail, as those do.
#include <unistd.h>

#include <array>
#include <atomic>
#include <climits>
#include <cstring>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "bindings/libfabric/mpi/imports.hpp"
#include "bindings/libfabric/open_mpi/forwarders.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"
#include "sennit/limits.hpp"

namespace sennit::plugin::open_mpi {
namespace {

constexpr int kTag = -13;                    ///< MCA_COLL_BASE_TAG_ALLTOALL.
constexpr std::size_t kMostBytes = 1 << 20;  ///< Of one rank's blocks. About four times that is kept for copies.
constexpr int kFewestRanks = 4;              ///< Two machines of two.

/// The machines of a communicator are found in its first all-to-all, and kept as an attribute.
class KnownMachines {
 public:
  /// A key ends with Open MPI's last session, after which a program may begin another.
  void forget_key() {
    const std::scoped_lock lock(mutex_);
    key_.reset();
  }

  /// Returns an error of MPI's, or sets `found`.
  int look_up(void* group, int ranks, const Forwarders*& found) {
    int is_known = 0, rank = 0;
    if (const int error = mpi().PMPI_Comm_get_attr(group, key(), static_cast<void*>(&found), &is_known)) return error;
    if (is_known != 0) return 0;
    std::array<char, HOST_NAME_MAX + 1> name{};
    gethostname(name.data(), HOST_NAME_MAX);
    const std::uint64_t host = std::hash<std::string_view>{}(name.data());
    std::vector<std::uint64_t> hosts(ranks);
    if (const int error =
            mpi().PMPI_Allgather(&host, sizeof host, mpi().packed, hosts.data(), sizeof host, mpi().packed, group))
      return error;
    mpi().PMPI_Comm_rank(group, &rank);
    auto forwarders = std::make_unique<Forwarders>(hosts, rank);
    found = forwarders.get();
    return mpi().PMPI_Comm_set_attr(group, key(), forwarders.release());
  }

 private:
  int key() {
    const auto copy = +[](void*, int, void*, void*, void*, int* is_copied) { return *is_copied = 0; };
    const auto forget = +[](void*, int, void* value, void*) { return delete static_cast<Forwarders*>(value), 0; };
    const std::scoped_lock lock(mutex_);
    if (!key_) mpi().PMPI_Comm_create_keyval(copy, forget, &key_.emplace(), nullptr);
    return *key_;
  }

  std::mutex mutex_;
  std::optional<int> key_;
};

constinit KnownMachines known_machines;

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
class TwoStages {
 public:
  TwoStages(void* group, const Forwarders& forwarders, int ranks, std::size_t block_bytes)
      : group_(group), forwarders_(forwarders), ranks_(ranks), block_bytes_(block_bytes) {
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
    return error_;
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
      if (index != 0) send(message, error_ == 0 ? seats_ : 0, served_[index]);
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
    using Start = int(void*, std::size_t, Datatype, int, int, void*, void**);
    Receive& added = receives_.emplace_back(Receive{nullptr, blocks * block_bytes_});
    note(reinterpret_cast<Start*>(selected_pml[kIrecvSlot])(at, added.bytes, mpi().packed, rank, kTag, group_,
                                                            &added.request));
    return at + added.bytes;
  }

  // Open MPI injects a small send that blocks, as it does in its own algorithms.
  void send(const std::byte* at, std::size_t blocks, int rank) {
    using Send = int(const void*, std::size_t, Datatype, int, int, int, void*);
    using Start = int(const void*, std::size_t, Datatype, int, int, int, void*, void**);
    const std::size_t bytes = blocks * block_bytes_;
    if (bytes <= Limits::inject_bytes) {
      note(
          reinterpret_cast<Send*>(selected_pml[kSendSlot])(at, bytes, mpi().packed, rank, kTag, kStandardMode, group_));
    } else {
      note(reinterpret_cast<Start*>(selected_pml[kIsendSlot])(at, bytes, mpi().packed, rank, kTag, kStandardMode,
                                                              group_, &sends_.emplace_back()));
    }
  }

  void await_receive() {
    Receive& next = receives_[awaited_++];
    if (await(next.request) != next.bytes) note(kTruncated);
  }
  /// Returns the size of the message.
  std::size_t await(void*& request) {
    MessageStatus status{};
    if (request != nullptr) note(mpi().PMPI_Wait(&request, &status));
    return status.bytes;
  }
  void note(int error) { error_ = error_ != 0 ? error_ : error; }

  struct Receive {
    void* request;
    std::size_t bytes;
  };

  void* group_;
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
  int error_ = 0;  ///< The first that there has been.
};

struct AllToAll {
  static int repaired(const void* from, int from_count, Datatype from_type, void* to, int to_count, Datatype to_type,
                      void* group, void* module) try {
    const auto* const in_place = reinterpret_cast<const void*>(1);  // MPI_IN_PLACE.
    int ranks = 0;
    mpi().PMPI_Comm_size(group, &ranks);
    const std::size_t block_bytes = to_count * Layout(to_type).size;
    const Forwarders* forwarders = nullptr;
    // Under ULFM, and where the user has chosen so, messages do not go through pml/cm.
    if (ranks >= kFewestRanks && block_bytes != 0 && block_bytes <= kMostBytes / ranks && is_repaired(selected_pml)) {
      if (const int error = known_machines.look_up(group, ranks, forwarders)) return error;
    }
    if (forwarders == nullptr || !forwarders->pay_for(block_bytes))
      return original(from, from_count, from_type, to, to_count, to_type, group, module);
    const Blocks result(to, to_count, to_type);
    return TwoStages(group, *forwarders, ranks, block_bytes)
        .run(from == in_place ? result : Blocks(from, from_count, from_type), result);
  } catch (const std::bad_alloc&) {
    return kNoMemory;
  }
  static inline decltype(&repaired) original;
};

}  // namespace

void stage_all_to_all() {
  constexpr char kName[] = "ompi_coll_tuned_alltoall_intra_dec_fixed";
  void* const chooser = find_in_mpi(kName);
  if (chooser == nullptr || selected_pml == nullptr) return;
  known_machines.forget_key();
  AllToAll::original = reinterpret_cast<decltype(AllToAll::original)>(chooser);
  redirect_import(chooser, kName, reinterpret_cast<void*>(&AllToAll::repaired));
}

}  // namespace sennit::plugin::open_mpi
