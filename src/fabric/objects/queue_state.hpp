#pragma once

#include <span>
#include <vector>

#include "fabric/objects/domain_state.hpp"
#include "fabric/objects/ready_flag.hpp"
#include "sennit/completion.hpp"

namespace sennit::fabric {

/// A completion queue's entries. Its callers hold the domain's lock.
class QueueState : public InDomain {
 public:
  using InDomain::InDomain;

  void push(const Completion& completion, ResultOrigin origin) noexcept {
    if (entries_.size() == entries_.capacity()) [[unlikely]] {
      return push_when_full(completion, origin);
    }
    entries_.emplace_back(completion, origin);
    ++size_;
    ready_.raise();
  }

  /// Adds a default completion for the caller to fill in, or returns null if that would need memory. If a thread is
  /// waiting or polling here, and nothing is ahead of it, it lies in that thread's own array.
  Completion* push_blank(ResultOrigin origin) noexcept {
    if (offer_.next != offer_.end && size_ == 0) [[likely]] {
      ready_.waiters().changed();
      return new (offer_.next++) Completion;
    }
    return push_blank_entry(origin);
  }

  std::size_t poll(std::span<Completion> out);
  std::size_t wait(std::span<Completion> out, Duration timeout);
  void interrupt();
  int descriptor() { return ready_.descriptor(); }
  /// Makes the descriptor readable though the queue may be empty, until `end_false_alarm`.
  void raise_false_alarm() { ready_.raise(); }
  void end_false_alarm() {
    if (size_ == 0) ready_.lower();
  }
  std::size_t size() const { return size_; }
  /// Has the failures of the team that are taken from here noted in the domain's `ProgramWatch`.
  void report_to_job() { reports_to_job_ = true; }
  /// Call before pushing such a failure. Others are not noted, unless they are here at the same time.
  void note_teams_failure() { has_teams_failure_ = reports_to_job_; }

 private:
  struct Entry {
    explicit Entry(ResultOrigin origin) : origin(origin) {}
    Entry(const Completion& completion, ResultOrigin origin) : completion(completion), origin(origin) {}

    Completion completion;
    ResultOrigin origin;
  };

  /// What is left of the array of a thread that waits or polls. Both are null while there is none.
  struct Offer {
    Completion *next = nullptr, *end = nullptr;
  };

  /// Offers `out` while `make_progress(has_any)` runs, and then fills the rest of it from the entries.
  template <class MakeProgress>
  std::size_t gather(std::span<Completion> out, MakeProgress make_progress);
  [[gnu::noinline]] void push_when_full(const Completion& completion, ResultOrigin origin) noexcept;
  [[gnu::noinline]] Completion* push_blank_entry(ResultOrigin origin) noexcept;
  bool make_room() noexcept;
  [[gnu::noinline]] std::size_t take_lost(std::span<Completion> out);
  [[gnu::noinline]] void rename_next(std::size_t count);
  [[gnu::noinline]] void note_room();
  [[gnu::noinline]] std::size_t take(std::span<Completion> out);

  /// The completions, of which those from `first_` on are unread. It is not a ring, so a queue that keeps up stays in a
  /// few cache lines.
  std::vector<Entry> entries_;
  std::size_t first_ = 0;
  /// How many completions were dropped for lack of memory. Each is reported as a failure with no details.
  std::size_t lost_ = 0;
  std::size_t size_ = 0;  ///< How many completions are unread: the entries from `first_` on, and the lost ones.
  Offer offer_;
  ReadyFlag ready_;
  std::uint32_t waiters_ = 0;
  std::uint32_t interrupts_ = 0;
  bool reports_to_job_ = false, has_teams_failure_ = false;
  bool interrupt_next_ = false;
};

}  // namespace sennit::fabric
