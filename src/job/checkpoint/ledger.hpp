// Which names a job has saved checkpoints under. That tells a new checkpoint from one whose keepers have all died,
// since every rank's `Store` is empty in both cases.
//
// A name is *saved* from its first save until a rank destroys that checkpoint and lives on. Every rank takes part in
// every save, and a replacement is told the names as it joins, so each process's set has all the saved names. A
// checkpoint without a version is therefore new if any rank lacks its name.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>

#include "job/membership/saved_names.hpp"

namespace sennit::checkpoint {

using membership::SavedNames;

class Ledger {
 public:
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

  /// Has `keep` called with `saved` whenever a save or a restore has changed that.
  void keep_with(std::function<void(const SavedNames&)> keep);
  /// Does so now, for a process that has outlived the checkpoints which it has destroyed.
  void keep() { learn({}); }

 private:
  void keep_locked();

  mutable std::mutex mutex_;  ///< Each checkpoint may have a thread of its own.
  SavedNames saved_;
  std::map<std::uint64_t, bool> claimed_;  ///< The names that have a claim, and whether each is flushed.
  std::function<void(const SavedNames&)> keep_;
  SavedNames kept_;  ///< What `keep_` was last called with.
};

}  // namespace sennit::checkpoint
