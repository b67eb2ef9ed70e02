// Checkpoints: in memory a job's data outlives its ranks and machines, and on disk the job itself.
// docs/checkpoints.md is the guide.
#pragma once

#include <string>
#include <string_view>

#include "sennit/job.hpp"

namespace sennit {

/// Memory that is saved and restored under a name. It refers to the memory, and does not own it.
class NamedBuffer {
 public:
  /// Names a plain value, or a contiguous range of them. A vector or string is looked at anew in every call, and
  /// `restore` resizes it. Anything else must have the size that was saved. What is const can only be saved.
  template <class T>
  NamedBuffer(std::string name, T& value) : name_(std::move(name)) {
    if constexpr (PlainRange<T>) {
      using Element = std::remove_reference_t<std::ranges::range_reference_t<T>>;
      static_assert(!std::is_pointer_v<Element>, "pointers mean nothing to a replacement");
      bytes_ = [&value] { return std::as_bytes(std::span(std::ranges::data(value), std::ranges::size(value))); };
      element_bytes_ = sizeof(Element);
      writable_ = !std::is_const_v<Element>;
      if constexpr (requires { value.resize(std::size_t{}); })
        resize_ = [&value](std::size_t count) { value.resize(count); };
    } else {
      static_assert(std::is_trivially_copyable_v<T> && !std::is_pointer_v<T>, "only plain values can be saved");
      bytes_ = [&value] { return ConstBytes(bytes_of(value)); };
      writable_ = !std::is_const_v<T>;
    }
  }
  NamedBuffer(std::string name, const void* data, std::size_t size_bytes)
      : name_(std::move(name)), bytes_([=] { return ConstBytes(static_cast<const std::byte*>(data), size_bytes); }) {}
  NamedBuffer(std::string name, void* data, std::size_t size_bytes)
      : NamedBuffer(std::move(name), static_cast<const void*>(data), size_bytes) {
    writable_ = true;
  }

  const std::string& name() const { return name_; }
  ConstBytes bytes() const { return bytes_(); }
  bool can_take(std::size_t size_bytes) const {
    return writable_ && (resize_ ? size_bytes % element_bytes_ == 0 : size_bytes == bytes().size());
  }
  /// Fills the memory with saved bytes, and resizes it if need be. `can_take` must hold for their size.
  void take(ConstBytes saved) const {
    if (resize_) resize_(saved.size() / element_bytes_);
    if (!saved.empty()) std::memcpy(const_cast<std::byte*>(bytes().data()), saved.data(), saved.size());
  }

 private:
  std::string name_;
  std::function<ConstBytes()> bytes_;
  /// Resizes the vector or string to so many elements. Empty if the memory's size is fixed.
  std::function<void(std::size_t count)> resize_;
  std::size_t element_bytes_ = 1;
  bool writable_ = false;
};

using NamedBuffers = std::vector<NamedBuffer>;

struct CheckpointOptions {
  /// How many other ranks keep a copy of each rank's data, each on a machine of its own while there are enough. Every
  /// rank gives the same.
  int copies = 1;
  /// Tells this checkpoint from the job's others, so a job with only one needs none. Every rank gives the same. A save
  /// or a restore is refused while another checkpoint of that name is in use.
  std::string name{};
  /// If given, versions are also written there in the background, and a later job restores them. It may be one folder
  /// for all, or one on each machine's own disk, which then gets the copies too. It is made if need be.
  std::string folder{};
  /// Only each version whose number is a multiple of this is written, and any that is flushed. Every rank gives the
  /// same.
  int disk_every = 1;

  // Each of these four lets a call go on where it could otherwise lose data unnoticed, and so is off. It counts if any
  // rank gives it, here or as the setting of the same name, such as `SENNIT_MAY_START_FRESH=1`.

  /// The folder may have no version of this checkpoint. Give it to the first job only, since a later one finds the
  /// same if it has none of the earlier machines, or the wrong path.
  bool may_start_fresh = false;
  /// The job may go on with so few of the machines' own disks that the others could hold a later version, or could
  /// let a later job miss this one's.
  bool may_lack_disks = false;
  bool may_grow = false;    ///< The program handles ranks to which `restore` gives `Restored::kNoPart`.
  bool may_shrink = false;  ///< The program reads `Restored::inherited`, or does not need those parts.
};

/// How much may fail between one `save` or `restore` and the next: any `machines` machines, or any `ranks` processes.
/// Both are `CheckpointOptions::copies`, unless the job is too small for that.
struct Protection {
  int machines = 0;
  int ranks = 0;
};

/// What `restore` found. A *part* is what one rank saved, and has the number that the rank had then.
struct Restored {
  static constexpr int kNoPart = -1;

  /// The version's number as `save` returned it, or 0 if nothing was ever saved. The same on every rank.
  std::uint64_t version = 0;
  int parts = 0;  ///< How many ranks the job had when the version was saved.
  /// The part that filled this rank's buffers. It is `Job::rank` unless the job has shrunk since the save. If the job
  /// is larger than it was then, the further ranks get `kNoPart`, and their buffers stay as they are.
  int part = 0;
  /// Parts whose ranks the job has lost for good. Each is listed by exactly one rank, which can `read` it.
  std::vector<int> inherited;
  /// Whether memory had no complete version, so that this is the latest on disk. Rank r then has part r.
  bool from_disk = false;

  explicit operator bool() const { return version != 0; }
};

/// Keeps the latest version of every rank's buffers in the memory of other ranks, on other machines.
///
/// `save`, `begin_save`, `end_save`, `flush` and `restore` are collectives of the whole job, and count among the calls
/// of `Job::world`. They throw `PeerFailed` as those do: call `Job::recover`, and then `restore`. If `on_wait` throws,
/// or memory runs out, the call fails on every rank, and so do all others until the next epoch. Only one thread at a
/// time may use a checkpoint.
class SENNIT_API Checkpoint {
 public:
  /// Sends nothing. The job must stay where it is while the checkpoint is used. Make it outside the loop that recovers,
  /// since the copies that this rank keeps for others go with it.
  explicit Checkpoint(Job& job, const CheckpointOptions& options = {});
  Checkpoint(Checkpoint&&) noexcept;
  Checkpoint& operator=(Checkpoint&&) noexcept;
  /// Waits for the writes to disk, discards what is in memory, and frees the name. If a save was begun and not ended,
  /// it fails on every rank.
  ~Checkpoint();

  /// Replaces the checkpoint's four `may_` options with those given, and ignores the other fields.
  void allow(const CheckpointOptions& options);

  /// Saves every rank's buffers as the next version, and returns its number, from 1. Names and sizes may differ between
  /// ranks and versions. Once it has returned on any rank, no `restore` gives an earlier version
  /// from memory. The first save takes the folder over, and throws if that has a version which `restore` has not met.
  std::uint64_t save(const NamedBuffers& buffers, const OnWait& on_wait = {});
  /// Does the first half of `save`. When it returns the buffers may change, and copies of them travel while the caller
  /// computes. The version counts only from `end_save`, which any other of these calls makes first if need be.
  void begin_save(const NamedBuffers& buffers, const OnWait& on_wait = {});
  /// Completes the save that `begin_save` began, and returns its version. Returns 0 if none is under way, as after a
  /// recovery, which abandons it.
  std::uint64_t end_save(const OnWait& on_wait = {});

  // It saved a third of a commit of 75 MB on one machine. It is off because the copies of other data then leave only
  // once all is copied, which takes up to a third longer. Turn it on if ranks share large buffers, as a model's
  // weights. See journal/cheap-commits.md.
  /// From now on, a save does not send the buffers whose digest and place in the list are the same on all ranks. Each
  /// rank keeps its own, so they are as safe as before. It takes effect if any rank asks for it.
  void skip_alike(bool skips = true);

  /// Waits until the latest version is *durable*, and returns it, or 0 if there is none. From then on every job with
  /// this folder restores that version or a later one, even after a power cut. If it cannot be written, as on a full
  /// disk, every rank throws, and the last durable version stays.
  std::uint64_t flush(const OnWait& on_wait = {});
  /// The latest version that this job has made durable, or 0. It is no collective, and does not wait. If the last write
  /// has failed, it throws why.
  std::uint64_t durable() const;

  /// Fills the buffers from the latest complete version, and makes new copies for those that were lost. If nothing was
  /// ever saved the result is false, and the caller must set its state to that of the start.
  /// Every rank throws `data_lost` if any part has no intact copy left, and `invalid_argument` if a `may_` option is
  /// missing, or a buffer was not saved or does not fit. The checkpoint stays usable, and no buffer has been changed.
  [[nodiscard]] Restored restore(const NamedBuffers& buffers = {}, const OnWait& on_wait = {});

  /// Fails, on every rank, a save that this rank has not ended, and all later calls until the next epoch. It is for a
  /// rank that cannot go on and does not exit.
  void abort();

  /// After `restore`: a buffer of this rank's part or of one that it has inherited, aligned for any type. It is valid
  /// until the next of the calls above. Throws `invalid_argument` if there is none such.
  ConstBytes read(int part, std::string_view name) const;
  template <class T>
    requires std::is_trivially_copyable_v<T>
  std::span<const T> read(int part, std::string_view name) const {
    const ConstBytes bytes = read(part, name);
    if (bytes.size() % sizeof(T) != 0) throw Error(Errc::invalid_argument, "the buffer was saved with another type");
    return {reinterpret_cast<const T*>(bytes.data()), bytes.size() / sizeof(T)};
  }
  /// The names of the buffers in this rank's part or in one that it has inherited, in the order saved.
  std::vector<std::string> names(int part) const;

  /// How many failures the copies can survive in the job as it is now. If that is fewer than was asked for, the first
  /// save of an epoch logs a warning.
  Protection protection() const;

 private:
  struct __attribute__((visibility("hidden"))) State;
  std::shared_ptr<State> state_;
};

}  // namespace sennit
