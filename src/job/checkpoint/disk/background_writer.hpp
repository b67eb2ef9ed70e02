// The thread that writes a checkpoint's versions to disk during one epoch, with a group of its own.
//
// It first calls the epoch's roll, and tries that again before each write until it has succeeded.
// Every rank offers the same versions in the same order. When all threads are free, they agree on the newest offer that
// any of them has, and write that. So a save never waits for the disk, and the last offer is always written.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "job/checkpoint/disk/roll_call.hpp"

namespace sennit::checkpoint {

class BackgroundWriter {
 public:
  /// What the thread calls. It reports nothing after `abandon`.
  struct Hooks {
    std::function<void(const Folder&)> report_folder;  ///< Gets the writer's copy after each roll call and write.
    std::function<void(const std::optional<Error>&)> report_write;  ///< Gets each write's failure, if it has one.
    decltype(Site::tell_lenders) tell_lenders;
    /// As `RollCall::EachLender`. `on_wait` throws once the writer is abandoned.
    std::function<void(bool waits, const OnWait& on_wait, const std::function<void(BorrowedDisk&)>& use)> each_lender;
  };

  /// `named` is as in `KernelFileSystem`.
  BackgroundWriter(Path named, Folder folder, Seat seat, Group group, bool may_lack_disks, Hooks hooks);
  /// Waits until the last offer is written, or after `abandon` until the thread's call to the disk has returned.
  ~BackgroundWriter();

  /// Shares the version's memory until it is written or passed over.
  void offer(const Version& version);
  /// Waits until the last offer is durable, or returns why it is not. Throws if the group has failed.
  std::optional<Error> await_last_offer(const OnWait& on_wait);
  /// Waits until the thread has called the roll, and has also removed older versions.
  void await_rest(const OnWait& on_wait);
  /// Lets go of the versions that have been written, so that the store can use their memory again. The thread does not
  /// do that itself, since `Copy` counts on one thread doing all sharing.
  void release_written();
  /// Fails the group on every rank, and makes the thread end soon.
  void abandon();
  bool has_ended() const { return has_ended_; }

 private:
  void run();
  /// Returns the number of the offer that all ranks will write, or 0 if the thread is to end.
  std::uint64_t choose();
  /// Returns why nothing may be written, unless a roll call has succeeded by now.
  std::optional<Error> call_roll();
  Site site_with(FileSystem& files);
  void decide(std::uint64_t number, const std::optional<Error>& refusal);
  void write(std::uint64_t number, const Version& version);
  void await(const std::uint64_t& reached, const OnWait& on_wait);
  /// Changes the state under the lock, and wakes whoever waits for it.
  template <class Change>
  void change(Change change);

  const Path named_;
  Folder folder_;
  const Seat seat_;
  Group group_;
  const bool may_lack_disks_;
  const Hooks hooks_;
  /// Whether a roll call has succeeded, and whether one has waited for absent machines. Only the thread uses them.
  bool has_roll_ = false, has_waited_ = false;
  std::stop_source abandoned_;

  std::mutex mutex_;
  std::condition_variable changed_;
  std::map<std::uint64_t, Version> offers_;  ///< By their numbers, which count from 1.
  /// The numbers of the last offer that was made, that the thread has taken, whose write is decided, and that the
  /// thread is done with.
  std::uint64_t offered_ = 0, taken_ = 0, decided_ = 0, finished_ = 0;
  bool is_choosing_ = false;  ///< Whether a vote is under way, so that any offer may be the one to be written.
  bool is_closing_ = false;
  bool is_starting_ = true;       ///< Whether the first roll call is under way.
  std::optional<Error> refusal_;  ///< That of the write which was decided last.
  std::exception_ptr breakdown_;  ///< What has ended the thread.
  std::atomic<bool> has_ended_ = false;
  std::jthread thread_;
};

}  // namespace sennit::checkpoint
