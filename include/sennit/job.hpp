#pragma once

#include <cstring>
#include <functional>
#include <memory>
#include <vector>

#include "sennit/endpoint.hpp"
#include "sennit/group.hpp"
#include "sennit/team.hpp"

namespace sennit {

namespace checkpoint {
class Ledger;
}

/// The exit status of a job that is saved but unfinished, and must be run again. It is EX_TEMPFAIL of sysexits.h.
inline constexpr int kExitRunAgain = 75;

/// A process's place in a job that no launcher of ours describes. The program passes one address from rank 0 to the
/// others by its own means, and gives all ranks the same `Settings::key`.
struct ManualLaunch {
  int rank = 0, size = 1;
  /// For rank 0: called with the address of the bootstrap server, once that listens.
  std::function<void(const Address& root)> announce{};
  /// For the other ranks: that address, as text. For rank 0 it may name a host, whose network the job then uses.
  std::string root{};
  /// If given, it is mixed into the key, so that jobs with one key refuse each other. Every rank gives the same. It
  /// need not be secret.
  std::string nonce{};
};

struct JoinOptions {
  Settings settings = Settings::from_environment();
  /// How long to wait for all ranks. After that, `join` throws an `Error` that names those that never arrived.
  /// For a replacement it stands still while a running job keeps the rank's place open.
  Duration timeout = std::chrono::minutes(2);
  OnWait on_wait{};
  /// Whether the job goes on when ranks fail: see `Job::recover`. Every rank gives the same.
  /// A killed process then costs 0.08 s and a silent machine 10.6 s, and not the job (journal/costs-of-0.4.md). It is
  /// off because the program must be written to recover, and because it takes two threads and up to 100 keepalives a
  /// second at 1,000 machines. Turn it on for a long job that can restore its state. See journal/recovery.md.
  bool survive = false;
  std::optional<ManualLaunch> manual{};  ///< If set, the launcher's variables are not read.

  // These need `survive`, and docs/growing.md explains them. Every rank gives the same sizes.
  /// If not 0, the job is *elastic*: it starts with so many of the launcher's ranks. The others, and all restarts, are
  /// *spares*, which wait in `join` until a recovery takes them. By default it is `SENNIT_JOB_FIRST_SIZE`, if that is
  /// set.
  int first_size = 0;
  /// If not 0, the job is elastic and is made of *teams* of so many ranks, which fail alone. The `Job` then stands for
  /// this rank's team, except in `finish` and in the calls that say otherwise.
  int team_size = 0;
  /// Whether a spare that will never be needed ends its process, with `Job::exit_status`. If not, `join` throws
  /// `Errc::closed`.
  bool unneeded_spare_exits = true;
  /// The program's word that its other teams do the work of one that is gone, as a farm's do. Without it, a team cannot
  /// leave with a checkpoint that has no folder, and the job cannot finish while a team's folder has no team. Both then
  /// give `Errc::data_lost`. It is off because only the program knows, and a wrong yes would hide undone work. See
  /// journal/endings.md.
  bool teams_redo_lost_work = false;
};

struct RecoveryOptions {
  /// How long to wait for lost ranks to be replaced, before the job shrinks and goes on without them. Zero takes no
  /// replacements, but for the spares that are waiting. If ranks differ, the longest counts.
  Duration wait_for_replacements = kForever;
  /// How long `recover` may take before it throws `Errc::timed_out`, after which it must be called again.
  Duration timeout = kForever;
  OnWait on_wait{};
};

/// What a recovery has changed. It is the same on every survivor.
struct Recovery {
  std::vector<int> lost;          ///< The ranks that are gone, as they were numbered before.
  std::vector<int> replacements;  ///< The ranks that are new processes, as they are numbered now.
  /// Whether this process has left the job on notice, and should exit with `Job::exit_status`. The lists are then
  /// empty. Any `recover` can say so, and a further one throws `Errc::closed`.
  bool has_left = false;
};

/// For a program that trades addresses by its own means, and so joins no `Job`. Where `settings` leave them open, fills
/// in the launcher's key and the interface that faces the job's other machines, as far as its variables tell them.
SENNIT_API Settings settings_under_launcher(const Settings& settings = Settings::from_environment());

/// This process's place in a parallel job, under `sennit run`, mpirun, Slurm or torchrun-style variables.
/// Without a launcher it is a job of one.
class SENNIT_API Job {
 public:
  /// Returns once every rank's address is known. `Peer(r)` is rank r. A second call for one rank is a restart,
  /// and throws `Error` if the first process is still running.
  static Job join(const JoinOptions& options = {});
  Job(Job&&) noexcept;
  Job& operator=(Job&&) noexcept;
  ~Job();

  int rank() const;
  int size() const;

  const Settings& settings() const;
  Domain& domain();
  Endpoint& endpoint();
  CompletionQueue& queue();
  AddressVector& peers();

  /// All ranks of the job, for collectives. Once a rank has failed they throw, until `recover`.
  Group& world();

  /// A barrier of `world`. Like the `all_gather` calls below, it also waits until this rank's last messages are
  /// delivered, which takes a round trip longer, and for its earlier calls of `world`. After a barrier the process may
  /// exit in any way, even without destroying the job. If `on_wait` throws, `world` is aborted.
  void barrier(const OnWait& on_wait = {});
  /// Gathers bytes from every rank, and returns them all in rank order. Every rank gives the same number.
  std::vector<std::byte> all_gather_bytes(ConstBytes mine, const OnWait& on_wait = {});

  template <class T>
  std::vector<T> all_gather(const T& mine) {
    const std::vector<std::byte> bytes = all_gather_bytes(bytes_of(mine));
    std::vector<T> all(size());
    std::memcpy(static_cast<void*>(all.data()), bytes.data(), bytes.size());
    return all;
  }

  /// Ends this rank's part in all groups, as the destructor does: it waits, for at most 10 s, until the other ranks
  /// have its last messages and its last acknowledgements. Their calls need both, so a process that will end by `_exit`
  /// calls this first. Pending and later calls fail. With `survive`, it does not replace `finish`.
  void close_groups();

  /// Asks the bootstrap server which ranks have restarted and rejoined since the last call, and returns them. From then
  /// on nothing from their old incarnations is delivered, and what is posted reaches the new ones, wherever they are.
  /// Every group that had such a rank fails. The world starts afresh with its next call, which is the restarted rank's
  /// first. A rank that restarts on the same machine gets its old address, so messages reach it even without this.
  /// Throws `Error` if the bootstrap server is gone; nothing else needs it once the job has started.
  /// Throws `Errc::written_off` if another process has taken this rank.
  /// After a `PeerFailed`, call `recover` and not this, since the rank that caused it may live on. A rank that has been
  /// given `revoked`, and then waits only by calling this, gets `Errc::timed_out` once the peer timeout has passed.
  std::vector<int> refresh(const OnWait& on_wait = {});

  // docs/recovery.md has the details of the rest. When a rank of a job with `survive` fails, the epoch is *revoked* on
  // every survivor within 10 s: all that is pending on `endpoint` or in a group fails with `Errc::revoked`, which names
  // that rank, and so does every later call, and `queue` gets at least one such completion. Without `survive`, that
  // happens when any rank calls `revoke` or `recover`, and there is no `finish`.

  /// Agrees with the other survivors on who is gone, and begins a new epoch with replacements or without. Call it after
  /// a `PeerFailed`. Nothing posted before matches anything posted after. If the job shrinks, the
  /// ranks close up in order. `endpoint`, `peers` and `world` are new, but references to them stay good; `queue` is
  /// emptied; memory regions keep their keys; groups must be split again. No other thread may use the job meanwhile.
  /// Throws `Errc::written_off` if the job has gone on without this process. An `OnWait` may not call it.
  ///
  /// Without `survive` it waits until all ranks have called it, restarted ones too, and cannot shrink the job. It
  /// throws `Errc::closed` if a rank has ended in order.
  Recovery recover(const RecoveryOptions& options = {});
  /// Ends the epoch for all, as a failure would. On return nothing is pending here, so buffers may be freed: it
  /// waits for a custom reduction that another thread is running. `recover` begins with this. Any thread may call it,
  /// except during `recover`.
  void revoke();
  /// Waits until every rank has called it. Either it returns on all survivors, and the job is over, or it throws on
  /// all, and they must `recover`. The destructor calls it too, unless an exception is in flight, but may leave the
  /// wait to the process's exit. If that `finish` fails, so does the process. See docs/recovery.md.
  /// It also ends the job if it throws `Errc::data_lost`: see `JoinOptions::teams_redo_lost_work`.
  void finish(const OnWait& on_wait = {});
  /// Leaves a surviving job as a rank that has failed, as the destructor does while an exception is in flight. It is
  /// `revoke`, but first lets the others end the collectives that this rank has ended. The regions close.
  void abandon();
  /// How many recoveries the job has had. A replacement's `join` returns when the others' `recover` does.
  /// Without `survive`, each restart counts too.
  std::uint32_t epoch() const;

  // These need `survive`: see docs/growing.md.

  /// Says that this process is to leave at the next `resize`, as the signal in `SENNIT_JOB_NOTICE` does. It is safe in
  /// a signal's handler.
  static void give_notice() noexcept;
  /// The status with which this process should exit: `kExitRunAgain` once all ranks of its job have left on notice with
  /// their state saved, 1 once the job has lost work or could not finish, and otherwise 0. The library turns an exit
  /// with status 0 into one with this status.
  static int exit_status() noexcept;
  /// A collective of `world`. Returns on all ranks whether one has had notice, or else whether spares wait while the
  /// job has fewer ranks than `size`. By default that is the launcher's size, or the `team_size`.
  bool should_resize(std::optional<int> size = {}, const OnWait& on_wait = {});
  /// The ranks that the last `should_resize` of this epoch has found with notice, in ascending order.
  const std::vector<int>& leaving() const;
  /// Ends the epoch once every rank has called it. Call `recover` next: the `leaving` ranks then leave, and spares are
  /// added, as the last ranks, up to `size`. It throws no `PeerFailed`.
  void resize(std::optional<int> size = {}, const OnWait& on_wait = {});

  /// The number of this rank's team. It is 0 in a job without teams, in which the calls below throw `invalid_argument`.
  int team() const;
  // Any thread may make these calls, also during `recover`.
  /// All teams of the job, in the order of their numbers.
  std::vector<Team> teams() const;
  /// The oldest unread change of any team: what the team was just after it. It waits for one up to `timeout`, unless
  /// the job is over for this process. The latest 131,072 are kept.
  std::optional<Team> next_team_event(Duration timeout = Duration::zero());
  /// An endpoint in `domain` that reaches the ranks of all teams, and that no recovery ends. A lost rank's writes may
  /// have landed in part, but none lands here once `teams` or an event shows the loss.
  Endpoint& wide_endpoint();
  CompletionQueue& wide_queue();
  /// Its address vector, which the job keeps up to date: see `Team::peers`.
  AddressVector& wide_peers();

 private:
  friend class Checkpoint;
  std::shared_ptr<checkpoint::Ledger> ledger() const;
  /// The ranks that the job has gone on without, as the launcher numbered them, in ascending order. In an elastic job
  /// they are numbered in the order in which they were added.
  std::vector<std::uint32_t> dropped_ranks() const;

  struct __attribute__((visibility("hidden"))) State;
  explicit Job(std::shared_ptr<State> state);
  std::shared_ptr<State> state_;
};

}  // namespace sennit
