// The one rule for a disk that leaves on notice, applied to one checkpoint's folder: it may go only once the code of a
// restore has found the latest version whole on the disks that stay. Until then, the leaver repeats these steps:
//
//   1. It looks at the heirs' disks. If one has this very folder, nothing leaves.
//   2. A restore's survey of those and its own disk finds the latest version. A second history is never passed on.
//   3. The heirs read their files of that version, and of later ones that an absent disk may have committed.
//   4. It gives `copies` + 1 heirs its marks, and each file that fewer of them have intact.
//   5. It rehearses a restore without its own disk. Other leavers may still be sending what is missing.
//
// Then it moves its tokens to one heir, so that its disk counts for nothing in a later job. A disk without a version's
// files could make none whole, so the restore need only learn of the latest from its marks.
#pragma once

#include "base/library_thread.hpp"
#include "base/secret.hpp"
#include "job/checkpoint/disk/rehearsal.hpp"
#include "job/recovery/heirs.hpp"

namespace sennit::recovery {

/// Why a leaver's disk must be kept.
struct ReasonToKeep {
  bool has_heirs = false;  ///< Whether any machine stays.
  std::string cause;
};

class Settlement {
 public:
  struct Setting {
    Monitor& monitor;
    Heirs& heirs;
    const Log& log;
    const std::atomic<bool>& is_stopped;
    Duration peer_timeout;
  };

  Settlement(const Setting& setting, checkpoint::Path named, checkpoint::Path folder, int copies)
      : setting_(setting), named_(std::move(named)), folder_(std::move(folder)), copies_(copies) {}
  Settlement(const Settlement&) = delete;
  ~Settlement();

  /// Returns nothing if the folder may go. Throws `std::system_error` if this disk fails.
  std::optional<ReasonToKeep> run();

 private:
  /// A visit by a thread of its own, so that a slow disk holds no other up.
  template <class Result>
  struct Errand {
    Errand(Settlement& owner, Heir& heir, std::function<Result(Visit&)> work)
        : visit(owner.setting_.monitor, heir, owner.named_, owner.folder_, kForever),
          task([this, work = std::move(work)] { return work(visit); }),
          thread(start_library_thread("sennit-bequest", [this] { task(); })) {}
    ~Errand() { visit.give_up(); }

    Visit visit;
    std::packaged_task<Result()> task;
    std::future<Result> result = task.get_future();
    std::jthread thread;
  };
  struct Stock {
    checkpoint::HeirsFolder::Look look;
    checkpoint::VersionFiles intact;
  };
  /// What is known of one heir's disk.
  struct Account {
    Stock stock;
    bool is_readable = false;  ///< Whether the latest stocktaking has succeeded.
    std::optional<Errand<Stock>> stocktaking;
    bool has_taken = false;  ///< Whether it has all that this disk has to give.
    /// How many intact files it had when a gift failed. It gets another once other leavers have added to those.
    std::optional<std::size_t> refused_with;
  };
  /// The disks whose stock is known, for one rehearsal.
  struct Borrowed {
    std::deque<Visit> visits;
    checkpoint::Loans loans;
  };

  /// Takes the steps above once. Returns why the folder may not go yet, if it may not.
  std::optional<std::string> attempt();
  std::optional<std::string> rehearse();
  /// Has each heir read those files of these versions that are not known to be intact. It waits for all but the slow.
  void take_stock(const std::set<checkpoint::WriteId>& versions);
  bool is_shared() const;
  std::unique_ptr<Borrowed> borrow();
  /// This disk's files of these versions that too few heirs have.
  std::map<checkpoint::VersionFile, checkpoint::Path> scarce_files(const std::set<checkpoint::WriteId>& versions);
  void pass_on(const std::map<checkpoint::VersionFile, checkpoint::Path>& scarce);
  void give_marks(Visit& visit) const;
  void give_signs(checkpoint::FileSystem& own, checkpoint::BorrowedDisk& disk) const;
  std::optional<std::string> give_tokens();
  /// Calls `work`. Returns whether it has succeeded, and notes why not.
  bool succeeds(const std::function<void()>& work);

  const Setting setting_;
  const checkpoint::Path named_, folder_;
  const int copies_;
  checkpoint::KernelFileSystem files_{named_};
  const std::uint64_t probe_token_ = unguessable_number();
  checkpoint::WriteId latest_;    ///< The greatest that any survey has found.
  bool has_moved_on_ = false;     ///< Whether that has risen since the first survey of an heir's disk.
  bool has_lost_tokens_ = false;  ///< Whether some have left this disk, and may not have reached the heir.
  int failure_ = 0;               ///< The `errno` with which an heir has failed last, unless it had notice.
  std::map<Heir*, Account> accounts_;
};

}  // namespace sennit::recovery
