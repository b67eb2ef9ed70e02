#pragma once

#include <cstdint>
#include <map>
#include <utility>
#include <vector>

#include "sennit/status.hpp"

namespace sennit::messaging {

/// Tells the application's threads apart. No two ever have the same.
enum class ThreadNumber : std::uint32_t {};

/// The state of the ledger when a flush began, which decides what that flush waits for and reports.
struct FlushMark {
  std::uint64_t epoch = 0;
  std::uint64_t reported = 0;    ///< How many failed injects had been reported by earlier flushes.
  ThreadNumber thread{};         ///< The thread that flushes.
  bool only_for_others = false;  ///< Whether that thread never injects, so that it must be flushing for those that do.
  std::uint64_t begun = 0;       ///< How many injects there had ever been.
};

/// Counts injected operations for `flush`. Each mark ends an epoch, so that a flush does not wait for what another
/// thread injects after it. A failure goes to the next flush of any thread, and is also kept for the thread that posted
/// the inject until that one flushes. Until then it is also kept for one thread that flushes only for others.
class InjectLedger {
 public:
  /// Counts a new inject as pending. Returns its epoch, to be passed to `ended`.
  std::uint32_t began() {
    ++begun_;
    ++current_.pending;
    return static_cast<std::uint32_t>(current_.number);
  }
  void ended(std::uint32_t epoch, ThreadNumber poster, Status status);

  FlushMark mark(ThreadNumber thread);
  bool flushed(const FlushMark& mark) const {
    return (earlier_.empty() ? current_ : earlier_.front()).number >= mark.epoch;
  }
  /// Returns the error of an inject that the mark's thread posted and has not been told of; or else of one that no
  /// flush had reported when the mark was taken; or else, for a thread that flushes only for others, of one that
  /// neither its poster nor such a thread has been told of; or ok. All count as reported afterwards.
  /// The caller cannot tell which inject failed, so the error says "did not happen" only if that is true of all since
  /// the thread's last report.
  Status report(const FlushMark& mark);
  std::uint64_t unreported() const { return failures_ - reported_; }
  /// How many of the thread's own failed injects have so far been reported to other threads only.
  std::uint64_t reported_to_others(ThreadNumber thread) const;

 private:
  struct Epoch {
    std::uint64_t number = 0;
    std::uint64_t pending = 0;
  };

  /// A thread's failed injects since its own last flush.
  struct Untold {
    Status first;
    std::uint64_t failures = 0;
    std::uint64_t reported = 0;  ///< How many of them a flush of another thread has covered.
    /// The first of them that no thread which flushes only for others has been told of, or ok.
    Status for_others{};
  };

  [[gnu::cold]] void note_failure(ThreadNumber poster, Status status);
  Status take_failure(const FlushMark& mark);
  Status take_failures_for_others();

  Epoch current_;
  std::vector<Epoch> earlier_;  ///< The past epochs that still have injects pending, oldest first.
  /// The error of the first inject that failed since the last report, or else the error that was last reported.
  Status first_failure_;
  std::uint64_t begun_ = 0;
  std::uint64_t failures_ = 0;
  std::uint64_t refusals_ = 0;  ///< How many of the failures did not happen.
  std::uint64_t reported_ = 0;
  /// The thread that had the latest report, and at least how many of the injects before its mark may have happened.
  std::pair<ThreadNumber, std::uint64_t> last_report_;
  std::map<ThreadNumber, Untold> untold_;
  /// A failure that there was no memory to keep in `untold_`, so that every flush must report it; or ok.
  Status failure_for_all_;
};

}  // namespace sennit::messaging
