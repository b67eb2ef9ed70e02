// A few ranks save and restore a checkpoint, are replaced or dropped, and are interrupted. While all tell the truth,
// what they restore is what was saved. Once a result has been altered, a step may only refuse or throw
// `protocol_error`.
#include <deque>

#include "harness/target.hpp"
#include "job/checkpoint/lock_step.hpp"
#include "job/checkpoint/restore.hpp"
#include "job/checkpoint/save.hpp"

// A size that is possible, and yet more than there is, must be `std::bad_alloc`.
extern "C" const char* __asan_default_options() { return "allocator_may_return_null=1:max_allocation_size_mb=64"; }

namespace sennit::fuzz {
namespace {

using namespace checkpoint;

constexpr std::size_t kFirstSliceBytes = 64;

struct Interrupted {};

class Job {
 public:
  explicit Job(Input& input) : input_(input), first_size_(1 + input.below(5)), copies_(input.below(3)) {
    while (ranks_.size() < first_size_)
      ranks_.push_back({Address::ipv4(input.below(3), 1), test::newcomer(SavedNames::none())});
  }

  void act() {
    const unsigned deed = input_.below(6);
    if (deed < 4) return call(deed % 2 == 0, deed == 2);
    if (ranks_.size() == 1) return;
    const auto lost = ranks_.begin() + input_.below(ranks_.size());
    ++epoch_;
    SavedNames told;
    for (const Process& survivor : ranks_) {
      if (&survivor != &*lost) told.intersect(survivor.ledger->saved());
    }
    *lost = {lost->address, test::newcomer(told)};
    if (deed != 5) return;
    auto slot = static_cast<Slot>(lost - ranks_.begin());
    for (const Slot gone : dropped_) slot += gone <= slot;
    dropped_.insert(std::ranges::lower_bound(dropped_, slot), slot);
    ranks_.erase(lost);
  }

 private:
  struct Process {
    Address address;
    std::shared_ptr<Ledger> ledger;
    Store store{ledger};
    std::vector<std::uint8_t> state{};  ///< Each byte is the number of the part, when it is saved.
  };

  void call(bool saves, bool skips_alike) try {
    std::vector<Address> addresses;
    for (const Process& process : ranks_) addresses.push_back(process.address);
    test::LockStep collectives(ranks_.size());
    std::deque<Seat> seats;
    std::vector<std::unique_ptr<Procedure>> procedures;
    for (Rank rank = 0; rank < ranks_.size(); ++rank) {
      auto& [address, ledger, store, state] = ranks_[rank];
      const Seat& seat =
          seats.emplace_back(epoch_, rank, Placement(addresses, static_cast<int>(copies_)), first_size_, dropped_);
      NamedBuffers buffers{{"state", state}};
      if (skips_alike) buffers.emplace_back("alike", first_size_);
      state.assign(saves ? 1 + input_.get() : 0, rank);
      if (saves) {
        auto save = std::make_unique<Save>(store, seat, collectives.starter(rank), buffers, kFirstSliceBytes);
        if (skips_alike) save->skip_alike();
        procedures.push_back(std::move(save));
      } else {
        store.allow({.grow = 1, .shrink = 1});
        procedures.push_back(std::make_unique<Restore>(store, seat, collectives.starter(rank), buffers));
      }
    }
    results_until_deed_ = input_.get();
    const bool fitted = collectives.run(procedures, [this](Rank, Bytes result) { meddle(result); });
    require(fitted || lied_, "true ranks make the same calls");
    if (!lied_) check(procedures, saves);
  } catch (const Interrupted&) {
    ++epoch_;
  } catch (const Error& error) {
    require(lied_ && error.code() == Errc::protocol_error, "only a lie is an error, and that a protocol error");
  } catch (const std::bad_alloc&) {
    require(lied_, "true sizes are small");
  }

  void meddle(Bytes result) {
    if (results_until_deed_ == 0 || --results_until_deed_ != 0) return;
    const unsigned deed = input_.below(4);
    if (deed == 0) throw Interrupted();
    lied_ = true;
    const std::size_t width = std::min<std::size_t>(result.size(), deed == 1 ? 4 : 8);
    std::byte* const at = &result[input_.get() % (result.size() / width) * width];
    std::uint64_t word = 0;
    std::memcpy(&word, at, width);
    word = input_.flag() ? word + input_.number() : input_.number();
    std::memcpy(at, &word, width);
    results_until_deed_ = input_.get();
  }

  void check(const std::vector<std::unique_ptr<Procedure>>& procedures, bool saves) {
    for (Rank rank = 0; rank < ranks_.size(); ++rank) {
      const std::optional<Error>& refusal = procedures[rank]->refusal();
      require(!refusal || (!saves && refusal->code() == Errc::data_lost), "only a restore is refused, for a loss");
      if (saves) saved_ = ranks_[rank].store.committed().number;
      if (saves || refusal) continue;
      const Restored& restored = static_cast<const Restore&>(*procedures[rank]).restored();
      const std::vector<std::uint8_t>& state = ranks_[rank].state;
      require(state.empty() == !restored && std::ranges::count(state, restored.part) == std::ssize(state),
              "a rank gets its part");
      require(restored.version >= saved_, "no older version is given");
    }
  }

  Input& input_;
  const std::uint32_t first_size_, copies_;
  std::vector<Process> ranks_;
  std::vector<Slot> dropped_;
  std::uint32_t epoch_ = 0;
  std::uint64_t saved_ = 0;          ///< The latest version whose save has returned.
  unsigned results_until_deed_ = 0;  ///< How many results arrive before the next is meddled with. 0 means all.
  bool lied_ = false;
};

}  // namespace

void attack(Input input) {
  Job job(input);
  while (!input.empty()) job.act();
}

}  // namespace sennit::fuzz
