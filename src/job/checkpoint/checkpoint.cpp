// Drives saves and restores in a real job, on the caller's thread. The collectives' own thread moves the copies of a
// save that was begun, and a `BackgroundWriter` writes them to disk.
#include "sennit/checkpoint.hpp"

#include <algorithm>
#include <climits>
#include <utility>

#include "base/clock.hpp"
#include "base/fork.hpp"
#include "base/log.hpp"
#include "base/machine_id.hpp"
#include "base/on_wait.hpp"
#include "base/secret.hpp"
#include "base/typed_text.hpp"
#include "job/checkpoint/disk/background_writer.hpp"
#include "job/checkpoint/disk/mending.hpp"
#include "job/checkpoint/disk/takeover.hpp"
#include "job/checkpoint/disk/two_level_restore.hpp"
#include "job/checkpoint/restore.hpp"
#include "job/checkpoint/save.hpp"
#include "job/checkpoint/spare_cores.hpp"
#include "job/collectives/runtime.hpp"

namespace sennit {

using namespace checkpoint;

namespace {

Placement placement_of(Job& job, const Ledger& ledger, int copies) {
  std::vector<Address> addresses(job.size());
  for (int rank = 0; rank < job.size(); ++rank)
    addresses[rank] = machine_of(job.peers().address_of(Peer(rank)).value_or(Address()), ledger.machine_id_of(rank));
  return {addresses, copies, job.leaving()};
}

/// The folder that the user has named. It is absolute, since the program may change its directory.
Path named_folder(const CheckpointOptions& options) {
  if (options.folder.empty()) return {};
  std::string typed(trimmed(options.folder));
  if (typed.empty() || typed.find('\0') != std::string::npos)
    throw Error(Errc::invalid_argument, "a checkpoint's folder must be a path, or empty for none");
  if (const char* home = std::getenv("HOME"); home != nullptr && (typed == "~" || typed.starts_with("~/")))
    typed.replace(0, 1, home);
  if (folder_name_of(options.name).size() > NAME_MAX)
    throw Error(Errc::invalid_argument, "the checkpoint's name is too long for the name of a folder");
  std::error_code error;
  const Path folder = std::filesystem::absolute(typed, error);
  if (error) throw Error(Errc::system, fmt::format("cannot find the folder {}: {}", typed, error.message()));
  return folder;
}

/// Writers that were given up, and may still be in a call to a stalled disk. Only the checkpoint's end waits for them.
using AbandonedWriters = std::vector<std::unique_ptr<BackgroundWriter>>;

/// All that a checkpoint holds for one epoch, and that goes with it.
class Epoch {
 public:
  Epoch(Job& job, const std::vector<Slot>& dropped, Placement placement, AbandonedWriters& abandoned,
        const OnWait& on_wait)
      : seat(job.epoch(), job.rank(), std::move(placement), job.size() + dropped.size(), dropped),
        abandoned_(abandoned),
        group_(collectives::Runtime::duplicate(job.world(), on_wait)) {}
  Epoch(const Epoch&) = delete;
  // A rank that leaves `main` destroys its checkpoint before its job.
  ~Epoch() {
    writer.reset();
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
  template <class Steps>
  void run(Steps& procedure, const OnWait& on_wait, const std::function<bool()>& enough = {}) try {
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
    if (writer) writer->abandon();
    requests_.clear();
    save.reset();
    if (writer) abandoned_.push_back(std::move(writer));
  }

  /// Returns `wait(*writer)`, which no other rank may take for done if it throws.
  template <class Wait>
  auto await_writer(Wait wait) try {
    return wait(*writer);
  } catch (...) {
    give_up();
    throw;
  }

  /// The disks of the job's other machines. The first call, and the first after `forget_borrowed`, is a collective.
  Loans& borrow(Lenders& lenders, const Path& named, const OnWait& on_wait) {
    while_borrowing_ = [this, &on_wait] {
      InOnWait::call(on_wait);
      group_.check();
    };
    if (borrowed_) return *borrowed_;
    const auto broadcast = [&](Bytes bytes) {
      starter()({.kind = Collective::Kind::broadcast, .out = bytes});
      await_collectives(on_wait);
    };
    Lenders::Found found = seat.rank == 0 ? lenders.find(needs_absent_, while_borrowing_) : Lenders::Found();
    lenders_ = std::move(found.lenders);
    lender_count_ = lenders_.size();
    broadcast(bytes_of(lender_count_));
    require_of_peers(lender_count_ <= kMostParts);
    lenders_.resize(lender_count_);
    broadcast(std::as_writable_bytes(std::span(lenders_)));
    Loans& loans = borrowed_.emplace(Loans{{}, found.absent});
    for (const Lender& lender : lenders_) loans.disks.emplace_back(lenders, lender, named, while_borrowing_);
    return loans;
  }
  /// `needs_absent` is as in `Lenders::find`.
  void forget_borrowed(bool needs_absent) {
    borrowed_.reset();
    needs_absent_ = needs_absent;
  }

  /// A new group of all ranks, as a collective.
  Group another_group(const OnWait& on_wait) { return collectives::Runtime::duplicate(group_, on_wait); }

  /// Throws the failure of the checkpoint's group, if it has one.
  void check() { group_.check(); }

  const Seat seat;
  std::unique_ptr<Save> save;  ///< The save that is under way, from `begin_save` until `end_save`.
  bool has_saved = false;
  bool is_whole = false;    ///< Whether a save or restore has shown that the ranks hold every part of the version.
  bool is_offered = false;  ///< Whether the writer has been given that version.
  std::unique_ptr<BackgroundWriter> writer;  ///< It exists from the first save or flush of a checkpoint with a folder.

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

  std::uint64_t lender_count_ = 0;
  std::vector<Lender> lenders_;
  OnWait while_borrowing_;  ///< It is valid during the call that has last used `borrow`.
  std::optional<Loans> borrowed_;
  bool needs_absent_ = false;
  AbandonedWriters& abandoned_;
  Group group_;
  std::vector<Request> requests_;
};

}  // namespace

struct Checkpoint::State {
  State(Job& its_job, const CheckpointOptions& options)
      : job(its_job),
        copies(options.copies),
        store(its_job.ledger(), options.name, options.folder.empty() ? 0 : options.disk_every),
        named(named_folder(options)) {
    if (named.empty()) return;
    const std::uint32_t berth = store.ledger().team.berth;
    folder.emplace((berth == 0 ? named : named / folder_name_of_team(berth)) / folder_name_of(options.name), named);
    if (const Ledger::Team& team = store.ledger().team; team.count != 0)
      folder->teams = {berth, team.count, team.redo_lost_work};
  }

  /// Returns the state for the job's present epoch, after ending any save that has been begun in it.
  Epoch& enter(const OnWait& on_wait) {
    end_save(on_wait);
    readable.clear();
    follow_job(on_wait);
    return *epoch;
  }

  /// Makes `epoch` if need be, which is a call of the job's world.
  void follow_job(const OnWait& on_wait) {
    throw_if_alone_and_revoked();
    std::erase_if(abandoned, [](const auto& writer) { return writer->has_ended(); });
    if (epoch && epoch->seat.placement.leaving() == job.leaving()) return;
    epoch.emplace(job, job.dropped_ranks(), placement_of(job, store.ledger(), copies), abandoned, on_wait);
  }

  /// The collectives of one rank never fail, but its folder may have passed to a successor.
  void throw_if_alone_and_revoked() const {
    if (Lenders* lenders = store.ledger().team.lenders; lenders != nullptr && job.size() == 1) lenders->check_epoch();
  }

  /// Call when this rank cannot go on with a call. The others would otherwise take its next call for that one.
  void give_up() {
    gave_up_in = job.epoch();
    if (epoch) epoch->give_up();
    if (!epoch || epoch->seat.epoch != job.epoch()) job.world().abort();
  }

  void throw_if_refused(const std::optional<Error>& refusal, const Procedure& opening) {
    if (!refusal) return;
    if (opening.names_differ()) epoch.reset();
    throw_error(refusal->code(), refusal->what(), {});
  }

  Site site(const OnWait& on_wait) {
    note_writes();
    Site made{files, *folder, epoch->seat, epoch->starter()};
    if (Lenders* lenders = store.ledger().team.lenders) {
      made.borrow = [this, lenders, &on_wait]() -> Loans& { return epoch->borrow(*lenders, named, on_wait); };
      made.await_absent = [this] { epoch->forget_borrowed(true); };
    }
    made.tell_lenders = teller();
    return made;
  }

  decltype(Site::tell_lenders) teller() {
    if (epoch->seat.rank != 0) return nullptr;
    return [this, told = std::make_shared<Lenders::Told>()](const Folder& state, const WriteId& id,
                                                            const Ancestry& ancestry) {
      Ledger::Team& team = store.ledger().team;
      const std::shared_lock lock(team.lending);
      if (team.lenders != nullptr) team.lenders->tell(request_to_mark(named, state, id, ancestry), *told);
    };
  }

  void note_writes() {
    const std::scoped_lock lock(report_mutex);
    if (!progress) return;
    folder->writes = progress->writes;
    folder->durable = progress->durable;
    folder->roll_epoch = progress->roll_epoch;
    folder->roll_write = progress->roll_write;
    progress.reset();
  }

  // Any thread may call these three.
  void report_folder(const Folder& state) {
    store.ledger().note_shared(named, state.is_shared);
    const std::scoped_lock lock(report_mutex);
    progress = {state.writes, state.durable, state.roll_epoch, state.roll_write};
  }
  void report_write(const std::optional<Error>& error, const std::optional<Log>& log) {
    const std::scoped_lock lock(report_mutex);
    if (error && !write_failure && log) log->write(LogLevel::warn, "{}", error->what());
    write_failure = error;
  }
  void each_lender(bool waits, const OnWait& on_wait, const std::function<void(BorrowedDisk&)>& use) try {
    Ledger::Team& team = store.ledger().team;
    const std::shared_lock lock(team.lending);
    if (team.lenders == nullptr) return;
    for (const Lender& lender : team.lenders->find(waits, on_wait).lenders) {
      BorrowedDisk disk(*team.lenders, lender, named, on_wait);
      use(disk);
    }
  } catch (const Error&) {
    return;  // The epoch or the job is over, so the other lenders are out of reach.
  }

  /// Takes the folder over, unless the job has it already, and starts the epoch's writer. If a bad disk prevents that,
  /// it returns the error, and the next call tries again.
  std::optional<Error> start_writer(const NamedBuffers& buffers, const OnWait& on_wait) {
    if (!folder || epoch->writer) return std::nullopt;
    Takeover takeover(site(on_wait), store, buffers, read_clock(CLOCK_REALTIME).count());
    // A lone rank that has slept since its restore may not know yet that it has been written off.
    if (folder->teams && job.size() == 1 && epoch->is_whole && !epoch->has_saved) takeover.yield_to_new_claims();
    epoch->run(takeover, on_wait);
    const std::optional<Log> log = job.rank() == 0 ? std::optional(Log(job.settings())) : std::nullopt;
    if (takeover.spares_memory()) {
      report_write(takeover.refusal(), log);
      return takeover.refusal();
    }
    throw_if_refused(takeover.refusal(), takeover.opening());
    try {
      abandoned.reserve(abandoned.size() + 1);  // Giving up must not need memory.
      BackgroundWriter::Hooks hooks{std::bind_front(&State::report_folder, this),
                                    [this, log](const std::optional<Error>& error) { report_write(error, log); },
                                    teller(), nullptr};
      if (job.rank() == 0) hooks.each_lender = std::bind_front(&State::each_lender, this);
      epoch->writer =
          std::make_unique<BackgroundWriter>(named, *folder, epoch->seat, epoch->another_group(on_wait),
                                             takeover.opening().allowed().lack_disks != 0, std::move(hooks));
      return std::nullopt;
    } catch (...) {
      epoch->give_up();
      throw;
    }
  }

  /// The team before may only be paused, and must not write after what this one has restored. If it has done so
  /// already, the restore still counts, and the first save is refused.
  void shut_out_predecessor(const OnWait& on_wait) try {
    if (store.ledger().team.may_be_successor && folder->job == 0) start_writer({}, on_wait);
  } catch (const Error& error) {
    if (error.code() != Errc::invalid_argument) throw;
  }

  void offer() {
    epoch->await_writer([this](BackgroundWriter& writer) { writer.offer(store.committed()); });
    epoch->is_offered = true;
  }

  /// Offers the restored version if the end of an epoch has cut off a write that was due.
  void resume_write(const OnWait& on_wait) {
    const std::uint64_t every = store.disk_every();
    if (epoch->writer || folder->job == 0 || store.committed().number / every <= folder->durable / every) return;
    if (!start_writer({}, on_wait)) offer();
  }

  /// Adds the files of the ranks' copies that their disks lack. Returns false if the version must be written anew.
  bool mend(Site where, const OnWait& on_wait) {
    Mending mending(std::move(where), store.committed(), unguessable_number());
    epoch->run(mending, on_wait);
    if (mending.refusal()) throw Error(*mending.refusal());
    return !mending.is_gone();
  }

  /// Makes the committed version durable. It must be whole in this epoch.
  void flush(const OnWait& on_wait) {
    if (folder->job == 0 && store.committed().number == folder->base_version && mend(site(on_wait), on_wait)) {
      flushed_base = folder->base_version;
      return store.note_flushed();
    }
    if (const std::optional<Error> failure = start_writer({}, on_wait)) throw Error(*failure);
    const auto await = [&](BackgroundWriter& writer) { return writer.await_last_offer(on_wait); };
    if (!epoch->is_offered) offer();
    if (epoch->await_writer(await)) {  // The disk may have been mended since, or the failed write have made room.
      offer();
      if (const std::optional<Error> failure = epoch->await_writer(await)) throw Error(*failure);
    }
    store.note_flushed();
  }

  /// Ranks are about to leave, and those that stay may be taken away too.
  void flush_before_leaving(const OnWait& on_wait) {
    if (gave_up_in == job.epoch()) return;
    end_save(on_wait);
    if (epoch && epoch->is_whole && store.committed().number != 0) flush(on_wait);
    const Leavers leavers{job.epoch(), job.leaving()};
    const bool is_flushed = epoch && epoch->is_whole;
    if (is_flushed && (store.committed().placed_for == leavers || std::cmp_equal(leavers.ranks.size(), job.size())))
      return;
    // Their disks go with them. A restore brings copies of all parts to the ranks that stay.
    follow_job(on_wait);
    TwoLevelRestore spreading(site(on_wait), store, {});
    epoch->run(spreading, on_wait, [&] { return spreading.needs_disk(); });
    if (spreading.corrupt_copies() != 0 || !is_flushed) readable.clear();
    if (!spreading.restored()) return;
    epoch->is_whole = true;
    store.committed().placed_for = leavers;
    // The roll of this writer has only the disks that stay.
    if (folder->job != 0 && !start_writer({}, on_wait))
      epoch->await_writer([&](BackgroundWriter& writer) { writer.await_rest(on_wait); });
    if (!is_flushed || !mend({files, *folder, epoch->seat, epoch->starter()}, on_wait)) return flush(on_wait);
    store.note_flushed();  // The restore has taken that back.
  }

  /// Runs a `Restore` or a `TwoLevelRestore`.
  template <class Kind>
  Restored restore(Kind& restore, const Procedure& opening, const OnWait& on_wait) {
    epoch->run(restore, on_wait);
    if (restore.corrupt_copies() != 0) {
      Log(job.settings())
          .write(LogLevel::warn,
                 "rank {} has dropped {} of its copies of the checkpoint, which were corrupted in memory",
                 epoch->seat.rank, restore.corrupt_copies());
    }
    const Restored& restored = restore.restored();
    if (!restore.refusal() || restore.refusal()->code() != Errc::invalid_argument) epoch->is_whole = !restore.refusal();
    if (restored.from_disk) epoch->is_offered = false;
    throw_if_refused(restore.refusal(), opening);
    if (restored) {
      std::vector<int> parts = restored.inherited;
      if (restored.part != Restored::kNoPart) parts.push_back(restored.part);
      for (const int part : parts) readable.emplace(part, BufferIndex(buffers_of(part)));
    }
    return restored;
  }

  void note_teams(std::uint64_t count) {
    std::atomic<std::uint32_t>& stored = store.ledger().team.stored;
    const auto found = static_cast<std::uint32_t>(std::min<std::uint64_t>(count, UINT32_MAX));
    for (std::uint32_t before = stored; before < found && !stored.compare_exchange_weak(before, found);) continue;
  }

  void require_folder() const {
    owner.check();
    if (!folder) throw Error(Errc::invalid_argument, "the checkpoint is only in memory: give it a folder");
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
    epoch->is_whole = true;
    epoch->is_offered = false;
    if (epoch->writer && store.committed().number % store.disk_every() == 0) offer();
    return store.committed().number;
  }

  void warn_if_exposed() const {
    const Protection protection = epoch->seat.placement.protection();
    if (protection.machines == copies || job.rank() != 0) return;
    const bool has_teams = store.ledger().team.count != 0;
    Log(job.settings())
        .write(LogLevel::warn,
               "{} has {} machine{}, so its checkpoint survives the loss of {} of its {} processes but of {}; {} "
               "would need {} machines",
               has_teams ? fmt::format("team {}", job.team()) : "the job", protection.machines + 1,
               protection.machines == 0 ? "" : "s", protection.ranks, job.size(),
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
  bool skips_alike = false;
  Store store;
  const Path named;
  KernelFileSystem files{named};
  std::optional<Folder> folder;
  std::uint64_t flushed_base = 0;  ///< The version of an earlier job that `flush` has returned, or 0.
  struct Progress {
    std::uint64_t writes, durable, roll_epoch, roll_write;
  };
  std::mutex report_mutex;             ///< Guards the next two.
  std::optional<Progress> progress;    ///< What the writer has reported, until `folder` has taken it in.
  std::optional<Error> write_failure;  ///< Why the last write to disk has failed, if it has.
  AbandonedWriters abandoned;
  /// The state for the present epoch. It is destroyed before the store, into which its collectives may be writing.
  std::optional<Epoch> epoch;
  std::optional<std::uint32_t> gave_up_in;  ///< The epoch of the last `give_up`.
  /// The parts that this rank may read: those that the last call gave it, if that was a `restore`.
  std::map<int, BufferIndex> readable;
};

Checkpoint::Checkpoint(Job& job, const CheckpointOptions& options) : state_(make_process_bound<State>(job, options)) {
  if (options.copies < 0) throw Error(Errc::invalid_argument, "a checkpoint cannot have fewer than 0 copies");
  if (options.disk_every < 1) throw Error(Errc::invalid_argument, "`disk_every` must be 1 or more");
  allow(options);
  if (!state_->folder) return;
  job.ledger()->note_folder({state_->named, options.name, options.copies});
  state_->store.flush_with([weak = std::weak_ptr(state_)](const OnWait& on_wait) {
    if (const auto state = weak.lock()) state->flush_before_leaving(on_wait);
  });
}

Checkpoint::Checkpoint(Checkpoint&&) noexcept = default;
Checkpoint& Checkpoint::operator=(Checkpoint&&) noexcept = default;
Checkpoint::~Checkpoint() = default;

void Checkpoint::allow(const CheckpointOptions& options) {
  state_->owner.check();
  const Settings& settings = state_->job.settings();
  state_->store.allow({.start_fresh = options.may_start_fresh || settings.may_start_fresh,
                       .lack_disks = options.may_lack_disks || settings.may_lack_disks,
                       .grow = options.may_grow || settings.may_grow,
                       .shrink = options.may_shrink || settings.may_shrink});
}

std::uint64_t Checkpoint::save(const NamedBuffers& buffers, const OnWait& on_wait) {
  begin_save(buffers, on_wait);
  if (const std::uint64_t version = end_save(on_wait)) return version;
  throw_error(Errc::peer_restarted, "the save was given up, since another thread's `refresh` has seen a restart", {});
}

void Checkpoint::begin_save(const NamedBuffers& buffers, const OnWait& on_wait) try {
  Epoch& epoch = state_->enter(on_wait);
  state_->store.ledger().has_begun_work = true;
  state_->start_writer(buffers, on_wait);
  if (epoch.writer) epoch.writer->release_written();
  if (!std::exchange(epoch.has_saved, true)) state_->warn_if_exposed();
  auto save = std::make_unique<Save>(state_->store, epoch.seat, epoch.starter(), buffers);
  if (state_->skips_alike) save->skip_alike();
  save->write_with(on_spare_cores(epoch.seat.neighbours));
  epoch.run(*save, on_wait, [&] { return save->has_snapshot(); });
  state_->throw_if_refused(save->refusal(), *save);
  epoch.save = std::move(save);
} catch (const std::bad_alloc&) {
  state_->give_up();
  throw;
}

std::uint64_t Checkpoint::end_save(const OnWait& on_wait) {
  state_->throw_if_given_up();
  const std::uint64_t version = state_->end_save(on_wait);
  const std::size_t leaving = state_->job.leaving().size();
  try {
    // Those that stay may be taken away too, while they wait for replacements.
    if (version != 0 && leaving != 0 && state_->folder) flush(on_wait);
  } catch (const Error& error) {
    // A full disk has been logged, and must not end a job that goes on.
    if (error.code() != Errc::system || std::cmp_equal(leaving, state_->job.size())) throw;
  }
  return version;
}

Restored Checkpoint::restore(const NamedBuffers& buffers, const OnWait& on_wait) try {
  Epoch& epoch = state_->enter(on_wait);
  if (!state_->folder) {
    Restore restore(state_->store, epoch.seat, epoch.starter(), buffers);
    return state_->restore(restore, restore, on_wait);
  }
  epoch.forget_borrowed(false);  // Further spares may have come.
  TwoLevelRestore restore(state_->site(on_wait), state_->store, buffers);
  epoch.run(restore, on_wait, [&] { return restore.needs_disk(); });
  if (restore.needs_disk() && epoch.writer) {
    epoch.await_writer([&](BackgroundWriter& writer) { writer.await_rest(on_wait); });
    state_->note_writes();
  }
  Restored restored = state_->restore(restore, restore.opening(), on_wait);
  state_->note_teams(restore.other_teams());
  for (const std::string& warning : restore.warnings())
    Log(state_->job.settings()).write(LogLevel::warn, "{}", warning);
  if (!restored.from_disk) state_->resume_write(on_wait);
  state_->shut_out_predecessor(on_wait);
  return restored;
} catch (const std::bad_alloc&) {
  state_->give_up();
  throw;
}

std::uint64_t Checkpoint::flush(const OnWait& on_wait) try {
  state_->require_folder();
  end_save(on_wait);
  state_->throw_if_alone_and_revoked();
  std::optional<Epoch>& epoch = state_->epoch;
  if (!epoch) state_->job.world().check();
  if (!epoch || !epoch->is_whole)
    throw Error(Errc::invalid_argument,
                "there is nothing to flush before a save or a restore has returned in this epoch");
  if (state_->store.committed().number == 0) return 0;
  state_->flush(on_wait);
  return state_->store.committed().number;
} catch (const std::bad_alloc&) {
  state_->give_up();
  throw;
}

std::uint64_t Checkpoint::durable() const {
  state_->require_folder();
  const std::scoped_lock lock(state_->report_mutex);
  if (state_->write_failure) throw Error(*state_->write_failure);
  return std::max(state_->progress ? state_->progress->durable : state_->folder->durable, state_->flushed_base);
}

void Checkpoint::skip_alike(bool skips) {
  state_->owner.check();
  state_->skips_alike = skips;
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
  return placement_of(state_->job, state_->store.ledger(), state_->copies).protection();
}

}  // namespace sennit
