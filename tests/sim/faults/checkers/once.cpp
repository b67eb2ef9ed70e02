// P3. Judged by the target's memory: an atomic that succeeded counted exactly once and any other at most once; a
// completed write is there; reads and fetches see what was posted before them; and nothing lands late.
#include <algorithm>

#include "sim/faults/checkers/checker.hpp"

namespace sennit::sim {
namespace {

/// What the region holds when everything before `op` has happened.
std::vector<std::byte> contents_before(const Op& op) {
  const Access& access = *op.access;
  const ConstBytes initial = pattern(~access.id, access.data_bytes);
  std::vector<std::byte> contents(initial.begin(), initial.end());
  contents.resize(access.memory.size());
  for (const Op* earlier : access.ops) {
    if (earlier == &op) break;
    if (earlier->kind == Operation::write) std::ranges::copy(pattern(earlier->id, access.data_bytes), contents.begin());
    for (std::size_t cell = 0; earlier->kind == Operation::atomic && cell < access.cells; ++cell) {
      contents[access.data_bytes + cell * kCellBytes + earlier->lane] = std::byte{1};
    }
  }
  return contents;
}

bool holds_write(const Op& write) {
  const Access& access = *write.access;
  return same_bytes(access.contents().first(access.data_bytes), pattern(write.id, access.data_bytes));
}

void check_counts(const Op& atomic, int least, int most) {
  const Access& access = *atomic.access;
  for (std::size_t cell = 0; cell < access.cells; ++cell) {
    const int count = static_cast<int>(access.contents()[access.data_bytes + cell * kCellBytes + atomic.lane]);
    if (count < least || count > most) throw Violation(kOnce, "{} was applied {} times", atomic.name(), count);
  }
}

void check_success(const Op& op) {
  const Access& access = *op.access;
  if (access.refused) throw Violation(kOnce, "{} should have been refused", op.name());
  if (op.kind == Operation::write) {
    if (!holds_write(op)) throw Violation(kOnce, "{} succeeded, but is not in the target's memory", op.name());
    return;
  }
  if (op.kind == Operation::atomic) check_counts(op, 1, 1);
  if (op.buffer.size() == 0 || access.changing || access.ops.front()->session != op.session) return;
  const std::vector<std::byte> expected = contents_before(op);
  if (!op.buffer.starts_with(ConstBytes(expected).last(op.buffer.size()))) {
    throw Violation(kOnce, "{} did not see just what was posted before it", op.name());
  }
}

void check_in_the_end(const Op& op) {
  const Access& access = *op.access;
  const bool must_not = access.refused || (op.done() && op.status.outcome() == Outcome::did_not_happen);
  if (op.kind == Operation::atomic) check_counts(op, op.succeeded() ? 1 : 0, must_not ? 0 : 1);
  if (op.kind == Operation::write && must_not &&
      !same_bytes(access.contents().first(access.data_bytes), pattern(~access.id, access.data_bytes))) {
    throw Violation(kOnce, "{} did not happen, yet changed the target's memory", op.name());
  }
}

class Once final : public Checker {
 public:
  using Checker::Checker;

  void completed(const Report& report) override {
    if (report.op == nullptr) return check_announcement(*report.origin);
    if (report.op->access == nullptr || !report.completion.status.ok()) return;
    check_success(*report.op);
    Access& access = *report.op->access;
    if (std::ranges::all_of(access.ops, [&](const Op* op) { return op == report.op || op->succeeded(); })) {
      access.retire(kOnce);
    }
  }

  void finished() override {
    for (const Access& access : ledger_.accesses) {
      for (const Op* op : access.ops) check_in_the_end(*op);
      if (access.retired_by != nullptr && !access.memory.is_poisoned()) {
        throw Violation(access.retired_by, "something landed late in region {}", access.id);
      }
    }
  }

 private:
  static void check_announcement(const Op& write) {
    if (write.delivered) throw Violation(kOnce, "{} was announced twice", write.name());
    if (!holds_write(write)) throw Violation(kOnce, "{} was announced before it landed", write.name());
  }
};

}  // namespace

std::unique_ptr<Checker> check_once(Ledger& ledger) { return std::make_unique<Once>(ledger); }

}  // namespace sennit::sim
