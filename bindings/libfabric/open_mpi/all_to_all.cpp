// MPI_Alltoall in two stages, as forwarders.hpp describes. It takes the place of the function by which coll/tuned
// chooses an algorithm that the user has not chosen. Its messages are those of any collective of Open MPI's, on the
// same communicator and under the same tag, so they are ordered, and fail, as those do.
#include <unistd.h>

#include <array>
#include <climits>
#include <cstring>
#include <memory>
#include <utility>

#include "bindings/libfabric/open_mpi/forwarders.hpp"
#include "bindings/libfabric/open_mpi/imports.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"
#include "sennit/limits.hpp"

namespace sennit::plugin::open_mpi {
namespace {

constexpr int kTag = -13;                    ///< MCA_COLL_BASE_TAG_ALLTOALL.
constexpr std::size_t kMostBytes = 1 << 20;  ///< Of one rank's blocks. A thread keeps about four times that for copies.
constexpr int kFewestRanks = 4;              ///< Two machines of two.

void** selected_pml = nullptr;

/// The machines of a communicator are found in its first all-to-all, and kept as an attribute.
class KnownMachines {
 public:
  KnownMachines() {
    const auto copy = +[](void*, int, void*, void*, void*, int* is_copied) { return *is_copied = 0; };
    const auto forget = +[](void*, int, void* value, void*) { return delete static_cast<Forwarders*>(value), 0; };
    mpi().PMPI_Comm_create_keyval(copy, forget, &key_, nullptr);
  }

  /// Returns an error of MPI's, or sets `found`.
  int look_up(void* group, int ranks, const Forwarders*& found) const {
    int is_known = 0, rank = 0;
    if (const int error = mpi().PMPI_Comm_get_attr(group, key_, static_cast<void*>(&found), &is_known)) return error;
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
    return mpi().PMPI_Comm_set_attr(group, key_, forwarders.release());
  }

 private:
  int key_ = 0;
};

/// One of the program's two arrays, which has a block for each rank. Only Open MPI touches it, since it may be a GPU's.
struct Blocks {
  Blocks(const void* start, int count, Datatype type)
      : start(reinterpret_cast<Offset>(start)), stride(count * Layout(type).extent), count(count), type(type) {}
  void* of(int rank) const { return reinterpret_cast<void*>(start + rank * stride); }

  Offset start, stride;  ///< The start may be MPI_BOTTOM, which is null.
  int count;
  Datatype type;
};

/// One call. After an error it still ends every request that it has made, since those use its memory.
class TwoStages {
 public:
  TwoStages(void* group, const Forwarders& forwarders, std::size_t ranks, std::size_t block_bytes)
      : group_(group), forwarders_(forwarders), block_bytes_(block_bytes) {
    thread_local std::vector<std::byte> memory;
    const std::size_t own_bytes = ranks * block_bytes, served_bytes = seats_ * served_.size() * block_bytes;
    memory.resize(std::max(memory.size(), 2 * (own_bytes + served_bytes)));
    outgoing_ = memory.data();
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
    std::byte* at = outgoing_;
    for (std::size_t distance = 1; distance < seats_; ++distance) {
      const Forwarders::Ranks& ranks = forwarders_.served_by((own + distance) % seats_);
      std::byte* const end = pack(from, ranks, at);
      send(std::exchange(at, end), ranks.size(), ranks.front());
    }
    pack(from, served_, gathered_from(own));
  }

  // Blocks that were not received are not passed on, as if they had been: their receivers could not tell.
  void forward() {
    for (std::size_t index = 0; index < served_.size(); ++index) {
      std::byte* const message = forwarded_ + index * seats_ * block_bytes_;
      for (std::size_t seat = 0; seat < seats_; ++seat)
        std::memcpy(message + seat * block_bytes_, gathered_from(seat) + index * block_bytes_, block_bytes_);
      if (index != 0) send(message, error_ == 0 ? seats_ : 0, served_[index]);
    }
  }

  // These three return the end of the blocks at `at`.
  std::byte* pack(const Blocks& from, const Forwarders::Ranks& ranks, std::byte* at) {
    for (const int rank : ranks) {
      note(mpi().ompi_datatype_sndrcv(from.of(rank), from.count, from.type, at, int(block_bytes_), mpi().packed));
      at += block_bytes_;
    }
    return at;
  }
  std::byte* unpack(std::byte* at, const Forwarders::Ranks& ranks, const Blocks& to) {
    for (const int rank : ranks) {
      note(mpi().ompi_datatype_sndrcv(at, int(block_bytes_), mpi().packed, to.of(rank), to.count, to.type));
      at += block_bytes_;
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
  const std::size_t block_bytes_, seats_ = forwarders_.neighbours().size();
  const Forwarders::Ranks& served_ = forwarders_.served_by(forwarders_.seat());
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
      static const KnownMachines known;
      if (const int error = known.look_up(group, ranks, forwarders)) return error;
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

void stage_all_to_all(void** selected_table) {
  constexpr char kName[] = "ompi_coll_tuned_alltoall_intra_dec_fixed";
  void* const chooser = find_in_mpi(kName);
  if (chooser == nullptr || selected_table == nullptr) return;
  selected_pml = selected_table;
  AllToAll::original = reinterpret_cast<decltype(AllToAll::original)>(chooser);
  redirect_import(chooser, kName, reinterpret_cast<void*>(&AllToAll::repaired));
}

}  // namespace sennit::plugin::open_mpi
