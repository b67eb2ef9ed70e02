// Every accepted operation ends in exactly one completion, and its buffer is left alone from then on.
#include "sim/faults/checkers/checker.hpp"

namespace sennit::sim {
namespace {

class Completions final : public Checker {
 public:
  using Checker::Checker;

  void completed(const Report& report) override {
    const Op* op = report.op;
    if (op == nullptr) return;
    if (op->done()) throw Violation(kOneCompletion, "{} completed twice", op->name());
    if (op->owner != &report.at || (op->accumulates ? Operation::write : op->kind) != report.completion.operation) {
      throw Violation(kOneCompletion, "{} completed as something else", op->name());
    }
  }

  void finished() override {
    for (const Op& op : ledger_.ops) {
      if (!op.done() && op.owner->closed) throw Violation(kOneCompletion, "{} never ended", op.name());
      if ((op.done() || op.injected) && !op.buffer.is_poisoned()) {
        throw Violation(kUntouched, "the buffer of {} was overrun, or written after its completion", op.name());
      }
    }
  }
};

}  // namespace

std::unique_ptr<Checker> check_completions(Ledger& ledger) { return std::make_unique<Completions>(ledger); }

}  // namespace sennit::sim
