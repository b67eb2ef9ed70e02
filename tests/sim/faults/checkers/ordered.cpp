// P2. A receive gets the earliest of a sender's messages that it could match, and a message the earliest receive.
// Matching cannot be seen from outside, and completions may come in any order, so this judges by who got what.
#include <algorithm>

#include "sim/faults/checkers/checker.hpp"

namespace sennit::sim {
namespace {

/// A receive takes its place when it is posted; a peek at some time before it ends.
bool surely_before(const Op& seeker, const Op& other) {
  return seeker.kind == Operation::peek ? seeker.posted_before_end <= other.id : seeker.id < other.id;
}

class Ordered final : public Checker {
 public:
  using Checker::Checker;

  void completed(const Report& report) override {
    if (report.op == nullptr) return;
    if (report.origin != nullptr && report.origin->fenced) check_fence(*report.origin);
    if (report.op->canceled && !report.op->multi) check_not_passed_over(*report.op);
  }

  void finished() override {
    for (const Op& seeker : ledger_.ops) {
      if (!seeker.seeks()) continue;
      for (const Op* message : seeker.messages) check_was_earliest(seeker, *message);
    }
  }

 private:
  void check_was_earliest(const Op& seeker, const Op& message) const {
    for (std::uint64_t id = 0; id < message.id; ++id) {
      const Op& earlier = ledger_.ops[id];
      if (!earlier.is_message() || !same_stream(earlier, message) || !seeker.matches(earlier)) continue;
      if (earlier.taker != nullptr ? surely_before(seeker, *earlier.taker) : !may_have_sunk_with(earlier, seeker)) {
        throw Violation(kOrdered, "{} got {}, ahead of {}", seeker.name(), message.name(), earlier.name());
      }
    }
  }

  /// Whether the message may have matched a receive ahead of `seeker` that never said so, because it failed.
  bool may_have_sunk_with(const Op& message, const Op& seeker) const {
    return std::ranges::any_of(ledger_.ops, [&](const Op& other) {
      const bool silent = other.multi ? &other != &seeker || message.status.code() != Errc::ok || !message.done()
                                      : other.messages.empty() && !other.canceled;
      return other.seeks() && other.owner == seeker.owner && !surely_before(seeker, other) && other.matches(message) &&
             silent;
    });
  }

  /// The receive was unmatched until now, so no later one may have got a message that it could match.
  void check_not_passed_over(const Op& canceled) const {
    for (std::uint64_t id = canceled.id + 1; id < ledger_.ops.size(); ++id) {
      const Op& later = ledger_.ops[id];
      if (later.owner != canceled.owner || !later.seeks()) continue;
      for (const Op* message : later.messages) {
        if (!canceled.matches(*message)) continue;
        throw Violation(kOrdered, "{} got {}, while {} waited", later.name(), message->name(), canceled.name());
      }
    }
  }

  void check_fence(const Op& fenced) const {
    for (std::uint64_t id = 0; id < fenced.id; ++id) {
      const Op& earlier = ledger_.ops[id];
      // A completion may lag behind its effect, while the device holds the buffer.
      if (same_stream(earlier, fenced) && earlier.is_message() && !earlier.done() && !earlier.delivered &&
          !earlier.truncated) {
        throw Violation(kOrdered, "{} arrived before {} was delivered", fenced.name(), earlier.name());
      }
    }
  }
};

}  // namespace

std::unique_ptr<Checker> check_ordered(Ledger& ledger) { return std::make_unique<Ordered>(ledger); }

}  // namespace sennit::sim
