// P1. A send succeeds only after its bytes were seen in the memory of the receive that matched it, and once only.
#include "sim/faults/checkers/checker.hpp"

namespace sennit::sim {
namespace {

class Delivered final : public Checker {
 public:
  using Checker::Checker;

  void completed(const Report& report) override {
    if (report.op == nullptr) return;
    if (report.op->is_message()) check_send(*report.op, report.completion.status);
    if (report.origin != nullptr) check_arrival(report, *report.op, *report.origin);
  }

  void finished() override {
    for (const Op& op : ledger_.ops) {
      if (op.is_message() && op.delivered && op.done() && op.status.outcome() == Outcome::did_not_happen) {
        throw Violation(kDelivered, "{} was delivered, yet reported as not having happened", op.name());
      }
    }
  }

 private:
  static void check_send(const Op& send, Status status) {
    if (status.ok() && !send.delivered) {
      throw Violation(kDelivered, "{} succeeded, but its bytes are in no receive's buffer", send.name());
    }
    if (status == Errc::truncated && !send.truncated) {
      throw Violation(kDelivered, "{} failed as truncated, but no receive did", send.name());
    }
  }

  static void check_arrival(const Report& report, const Op& receive, const Op& message) {
    const Completion& completion = report.completion;
    const Op& seeker = receive.claim != nullptr ? *receive.claim : receive;
    if (message.taker != receive.claim || message.delivered || message.truncated) {
      throw Violation(kDelivered, "{} got {}, which was taken before", receive.name(), message.name());
    }
    if (!seeker.matches(message)) throw Violation(kDelivered, "{} got {}", receive.name(), message.name());
    if (receive.kind == Operation::discard) return;
    if (report.peer != message.owner->node || completion.message_size != message.buffer.size() ||
        completion.has_data != message.has_data || (!message.untagged && completion.tag != message.tag)) {
      throw Violation(kDelivered, "{} misdescribes {}", receive.name(), message.name());
    }
    if (receive.kind == Operation::receive) check_bytes(completion, receive, message);
  }

  static void check_bytes(const Completion& completion, const Op& receive, const Op& message) {
    const ConstBytes sent = pattern(message.id, message.buffer.size());
    if (completion.status == Errc::truncated) {
      if (receive.multi || sent.size() > receive.buffer.size()) return;
      throw Violation(kDelivered, "{} truncated {}, which fits", receive.name(), message.name());
    }
    const bool there = receive.multi ? same_bytes(sent, {completion.buffer, completion.size})
                                     : completion.size == sent.size() && receive.buffer.starts_with(sent);
    if (!there) throw Violation(kDelivered, "{} does not hold the bytes of {}", receive.name(), message.name());
  }
};

}  // namespace

std::unique_ptr<Checker> check_delivered(Ledger& ledger) { return std::make_unique<Delivered>(ledger); }

}  // namespace sennit::sim
