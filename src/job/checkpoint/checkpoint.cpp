// Drives saves and restores in a real job, on the caller's thread. The collectives' own thread moves the copies of a
// save that was begun.
#include "sennit/checkpoint.hpp"

#include <algorithm>
#include <utility>

#include "base/clock.hpp"
#include "base/fork.hpp"
#include "base/log.hpp"
#include "base/on_wait.hpp"
#include "job/checkpoint/restore.hpp"
#include "job/checkpoint/save.hpp"
#include "job/collectives/runtime.hpp"

namespace sennit {

using namespace checkpoint;

namespace {

Placement placement_of(Job& job, int copies) {
  std::vector<Address> addresses(job.size());
  for (int rank = 0; rank < job.size(); ++rank)
    addresses[rank] = job.peers().address_of(Peer(rank)).value_or(Address());
  return {addresses, copies};
}

/// All that a checkpoint holds for one epoch, and that goes with it.
class Epoch {
 public:
  Epoch(Job& job, const std::vector<Slot>& dropped, int copies, const OnWait& on_wait)
      : seat(job.epoch(), job.rank(), placement_of(job, copies), job.size() + dropped.size(), dropped),
        group_(collectives::Runtime::duplicate(job.world(), on_wait)) {}
  Epoch(const Epoch&) = delete;
  // A rank that leaves `main` destroys its checkpoint before its job.
  ~Epoch() {
    if (!save) return;
    collectives::Runtime::leave(group_);
    give_up();
  }

  StartCollective starter() {
    return [this](const Collective& collective) {
      Request& request = requests_.emplace_back();  // First, so that nothing can throw between starting and keeping it.
      request = group_.start(collective);
    };
  }

  /// Advances the procedure until it is done, or until `enough`. If that throws, no collective is left pending.
  void run(Procedure& procedure, const OnWait& on_wait, const std::function<bool()>& enough = {}) try {
    while (!procedure.done() && !(enough && enough())) {
      await_collectives(on_wait);
      procedure.advance();
    }
  } catch (...) {
    give_up();
    throw;
  }

  /// Aborts the checkpoint's group, since the other ranks would otherwise wait for this one's next step.
  void give_up() {
    group_.abort();
    requests_.clear();
    save.reset();
  }

  /// Throws the failure of the checkpoint's group, if it has one.
  void check() { group_.check(); }

  const Seat seat;
  std::unique_ptr<Save> save;  ///< The save that is under way, from `begin_save` until `end_save`.
  bool has_saved = false;

 private:
  void await_collectives(const OnWait& on_wait) {
    for (Request& request : requests_) {
      Status status;
      while ((status = request.wait(on_wait ? kOnWaitPeriod : kForever).status) == Errc::timed_out)
        InOnWait::call(on_wait);
      if (!status.ok()) group_.check();
      status.check();
    }
    requests_.clear();
  }

  Group group_;
  std::vector<Request> requests_;
};

}  // namespace

struct Checkpoint::State {
  State(Job& its_job, const CheckpointOptions& options)
      : job(its_job), copies(options.copies), store(its_job.ledger(), options.name) {}

  /// Returns the state for the job's present epoch, after ending any save that has been begun in it.
  Epoch& enter(const OnWait& on_wait) {
    end_save(on_wait);
    readable.clear();
    if (!epoch) epoch.emplace(job, job.dropped_ranks(), copies, on_wait);
    return *epoch;
  }

  /// Call when this rank cannot go on with a call. The others would otherwise take its next call for that one.
  void give_up() {
    gave_up_in = job.epoch();
    if (epoch) epoch->give_up();
    if (!epoch || epoch->seat.epoch != job.epoch()) job.world().abort();
  }

  void throw_if_refused(const Procedure& procedure) {
    if (!procedure.refusal()) return;
    if (procedure.names_differ()) epoch.reset();
    throw_error(procedure.refusal()->code(), procedure.refusal()->what(), {});
  }

  void throw_if_given_up() {
    owner.check();
    if (gave_up_in != job.epoch()) return;
    epoch && epoch->seat.epoch == gave_up_in ? epoch->check() : job.world().check();
  }

  std::uint64_t end_save(const OnWait& on_wait) {
    owner.check();
    if (epoch && epoch->seat.epoch != job.epoch()) {
      epoch->give_up();  // Its group has failed with its epoch, unless another thread's `refresh` overtook the split.
      epoch.reset();
    }
    if (!epoch || !epoch->save) return 0;
    epoch->run(*epoch->save, on_wait);
    epoch->save.reset();
    return store.committed().number;
  }

  void warn_if_exposed() const {
    const Protection protection = epoch->seat.placement.protection();
    if (protection.machines == copies || job.rank() != 0) return;
    Log(job.settings())
        .write(LogLevel::warn,
               "the job has {} machine{}, so its checkpoint survives the loss of {} of its {} processes but of {}; {} "
               "would need {} machines",
               protection.machines + 1, protection.machines == 0 ? "" : "s", protection.ranks, job.size(),
               protection.machines == 0 ? "no machine" : fmt::format("only {} of the machines", protection.machines),
               fmt::format("`copies` = {}", copies), copies + 1);
  }

  const BufferIndex& index_of(int part) const {
    owner.check();
    if (!readable.contains(part)) {
      throw Error(Errc::invalid_argument,
                  fmt::format("cannot read part {} of the checkpoint: a rank can read those that `restore` has just "
                              "given it, until it saves again",
                              part));
    }
    return readable.at(part);
  }

  std::vector<SavedBuffer> buffers_of(int part) const {
    auto buffers = buffers_in(store.committed().copies.at(part).bytes());
    if (!buffers) throw Error(Errc::data_lost, "a copy of the checkpoint was overwritten in memory: restore it again");
    return *std::move(buffers);
  }

  const OwningProcess owner;
  Job& job;
  const int copies;
  Store store;
  /// The state for the present epoch. It is destroyed before the store, into which its collectives may be writing.
  std::optional<Epoch> epoch;
  std::optional<std::uint32_t> gave_up_in;  ///< The epoch of the last `give_up`.
  /// The parts that this rank may read: those that the last call gave it, if that was a `restore`.
  std::map<int, BufferIndex> readable;
};

Checkpoint::Checkpoint(Job& job, const CheckpointOptions& options) : state_(make_process_bound<State>(job, options)) {
  if (options.copies < 0) throw Error(Errc::invalid_argument, "a checkpoint cannot have fewer than 0 copies");
}

Checkpoint::Checkpoint(Checkpoint&&) noexcept = default;
Checkpoint& Checkpoint::operator=(Checkpoint&&) noexcept = default;
Checkpoint::~Checkpoint() = default;

std::uint64_t Checkpoint::save(const NamedBuffers& buffers, const OnWait& on_wait) {
  begin_save(buffers, on_wait);
  if (const std::uint64_t version = end_save(on_wait)) return version;
  throw_error(Errc::peer_restarted, "the save was given up, since another thread's `refresh` has seen a restart", {});
}

void Checkpoint::begin_save(const NamedBuffers& buffers, const OnWait& on_wait) try {
  Epoch& epoch = state_->enter(on_wait);
  if (!std::exchange(epoch.has_saved, true)) state_->warn_if_exposed();
  auto save = std::make_unique<Save>(state_->store, epoch.seat, epoch.starter(), buffers);
  epoch.run(*save, on_wait, [&] { return save->has_snapshot(); });
  state_->throw_if_refused(*save);
  epoch.save = std::move(save);
} catch (const std::bad_alloc&) {
  state_->give_up();
  throw;
}

std::uint64_t Checkpoint::end_save(const OnWait& on_wait) {
  state_->throw_if_given_up();
  return state_->end_save(on_wait);
}

Restored Checkpoint::restore(const NamedBuffers& buffers, const OnWait& on_wait) try {
  Epoch& epoch = state_->enter(on_wait);
  Restore restore(state_->store, epoch.seat, epoch.starter(), buffers);
  epoch.run(restore, on_wait);
  if (restore.corrupt_copies() != 0) {
    Log(state_->job.settings())
        .write(LogLevel::warn, "rank {} has dropped {} of its copies of the checkpoint, which were corrupted in memory",
               epoch.seat.rank, restore.corrupt_copies());
  }
  state_->throw_if_refused(restore);
  if (restore.restored()) {
    std::vector<int> parts = restore.restored().inherited;
    if (restore.restored().part != Restored::kNoPart) parts.push_back(restore.restored().part);
    for (const int part : parts) state_->readable.emplace(part, BufferIndex(state_->buffers_of(part)));
  }
  return restore.restored();
} catch (const std::bad_alloc&) {
  state_->give_up();
  throw;
}

void Checkpoint::abort() {
  state_->owner.check();
  state_->give_up();
}

ConstBytes Checkpoint::read(int part, std::string_view name) const {
  if (const std::optional<ConstBytes> bytes = state_->index_of(part).find(name)) return *bytes;
  throw Error(Errc::invalid_argument, fmt::format("rank {} saved no buffer named \"{}\"", part, name));
}

std::vector<std::string> Checkpoint::names(int part) const {
  state_->index_of(part);  // Throws unless the part may be read.
  std::vector<std::string> names;
  for (const SavedBuffer& buffer : state_->buffers_of(part)) names.emplace_back(buffer.name);
  return names;
}

Protection Checkpoint::protection() const {
  state_->owner.check();
  return placement_of(state_->job, state_->copies).protection();
}

}  // namespace sennit
