// Which names a job has saved checkpoints under. That tells a new checkpoint from one whose keepers have all died,
// since every rank's `Store` is empty in both cases.
//
// A name is *saved* from its first save until a rank destroys that checkpoint and lives on. Every rank takes part in
// every save, and a replacement is told the names as it joins, so each process's set has all the saved names. A
// checkpoint without a version is therefore new if any rank lacks its name.
//
// The ledger is also the job's way to all checkpoints of a process, when ranks leave on notice.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <shared_mutex>

#include "job/checkpoint/parcel.hpp"
#include "job/membership/saved_names.hpp"

namespace sennit::checkpoint {

using membership::SavedNames;

class Lenders;
class Store;

class Ledger {
 public:
  /// Makes a checkpoint's last version durable, as a collective. Its argument is an `OnWait`.
  using Flush = std::function<void(const std::function<void()>&)>;

  /// One store's use of a name. A process has at most one for each name, and the name is no longer saved once it ends.
  class Claim {
   public:
    Claim(const Claim&) = delete;
    ~Claim();

    /// Returns null if the name has a claim already.
    static std::unique_ptr<Claim> try_make(const std::shared_ptr<Ledger>& ledger, std::uint64_t hash);
    void set_saved(bool is_saved);
    /// Notes that the latest version is durable. That counts until the next `set_saved`.
    void set_flushed();
    /// Lets the ledger read the store, which must outlive the claim.
    void attach(const Store& store);
    /// The latest version that a sender of this name's parcels had committed, as in `Vote::latest`.
    std::uint64_t vote_of_parcels() const;
    std::map<ParcelLabel, Parcel> take_parcels();

   private:
    explicit Claim(std::uint64_t hash) : hash_(hash) {}

    std::shared_ptr<Ledger> ledger_;
    const std::uint64_t hash_;
    bool was_used_ = false;  ///< Whether `set_saved` was called. Until then, the claim's end leaves the name as it was.
  };

  /// Takes in the `saved` of another process, from after the last save that this one had no part in.
  void learn(const SavedNames& names);
  /// Takes in the `saved` of another process, from any time since this one has joined. A name with a claim stays, since
  /// another thread may have saved it meanwhile.
  void forget_unclaimed_but(const SavedNames& names);
  SavedNames saved() const;
  bool may_be_saved(std::uint64_t hash) const;
  /// Whether the saved and the claimed names together are more than `SavedNames::kMost`.
  bool is_overfull() const;
  /// Whether this process knows that every saved name has its latest version on disk.
  bool is_all_flushed() const;

  // No other thread may be in a call of a checkpoint during these three.
  /// This process's copies and parcels, but for the copies of versions that were placed to outlive these leavers.
  std::vector<ParcelLabel> needed_copies(const Leavers& leavers) const;
  /// One of those, or null if its checkpoint has been destroyed since.
  Parcel pack(const ParcelLabel& label) const;
  /// By the hash of its name, each checkpoint that has a folder.
  std::map<std::uint64_t, Flush> due_flushes() const;
  void keep_parcel(Parcel parcel);

  struct NamedFolder {
    auto operator<=>(const NamedFolder&) const = default;

    std::string path, checkpoint;
    int copies = 0;
  };
  /// The folder of each checkpoint that this process has ever made.
  std::set<NamedFolder> folders() const;
  void note_folder(NamedFolder folder);
  /// Whether the program has called `save`, `should_resize` or `recover`. It has named its folders by then.
  std::atomic<bool> has_begun_work = false;
  /// Whether this process's latest roll in that folder has found one disk on several machines.
  bool is_shared(const std::string& named) const;
  void note_shared(const std::string& named, bool is_shared);

  /// The job notes each rank's `MachineId` here, for the placement of copies.
  void note_machine(std::uint32_t rank, std::uint32_t machine);
  std::uint32_t machine_id_of(std::uint32_t rank) const;

  /// What a checkpoint on disk must know of a surviving job. It is set before `join` returns.
  struct Team {
    std::uint32_t berth = 0;        ///< As in `membership::Team`.
    bool may_be_successor = false;  ///< Whether a team that is gone may have had that berth.
    std::uint32_t count = 0;        ///< As in `Folder::Teams`, or 0 in a job without teams.
    bool redo_lost_work = false;    ///< As `JoinOptions::teams_redo_lost_work`.
    /// One more than the highest berth in whose folder a restore has seen a version. Each restore may raise it.
    std::atomic<std::uint32_t> stored = 0;
    Lenders* lenders = nullptr;
    std::shared_mutex lending;  ///< A writer's thread holds it while it uses `lenders`, since it may outlast the job.
  } team;

  /// Has `keep` called with `saved` whenever a save or a restore has changed that.
  void keep_with(std::function<void(const SavedNames&)> keep);
  /// Does so now, for a process that has outlived the checkpoints which it has destroyed.
  void keep() { learn({}); }

 private:
  void keep_locked();

  mutable std::mutex mutex_;  ///< Each checkpoint may have a thread of its own.
  SavedNames saved_;
  std::map<std::uint64_t, bool> claimed_;         ///< The names that have a claim, and whether each is flushed.
  std::map<std::uint64_t, const Store*> stores_;  ///< Those that claims have attached.
  std::map<ParcelLabel, Parcel> parcels_;
  std::set<NamedFolder> folders_;
  std::set<std::string> shared_;
  std::vector<std::uint32_t> machines_;
  std::function<void(const SavedNames&)> keep_;
  SavedNames kept_;  ///< What `keep_` was last called with.
};

}  // namespace sennit::checkpoint
