#include "sim/faults/outstanding.hpp"

#include <algorithm>

namespace sennit::sim {
namespace {

bool is_pending(const Op& op) { return !op.done() && op.owner->died == kNever; }

bool is_unmatched(const Ledger& ledger, const Op& op) {
  return op.is_message() && ledger.current[op.peer] != nullptr && is_pending(op) && op.taker == nullptr;
}

bool is_behind_fence(const Ledger& ledger, const Op& op) {
  bool fenced = false;
  for (std::uint64_t id = op.id + 1; id-- > 0;) {
    const Op& other = ledger.ops[id];
    if (!same_stream(other, op)) continue;
    if (fenced && other.is_message() && !other.done() && other.taker == nullptr) return true;
    fenced = fenced || other.fenced;
  }
  return false;
}

bool has_receive(const Ledger& ledger, const Op& message) {
  return std::ranges::any_of(ledger.ops,
                             [&](const Op& op) { return is_pending(op) && op.seeks() && op.matches(message); });
}

bool is_overdue(const Ledger& ledger, const Op& op) {
  if (!is_pending(op)) return false;
  if (is_unmatched(ledger, op)) return has_receive(ledger, op) && !is_behind_fence(ledger, op);
  if (op.kind == Operation::receive && op.claim == nullptr) return op.peer != kAnyNode && !ledger.current[op.peer];
  return op.access == nullptr || !is_behind_fence(ledger, op);
}

}  // namespace

const Op* find_overdue(const Ledger& ledger) {
  const auto found = std::ranges::find_if(ledger.ops, [&](const Op& op) { return is_overdue(ledger, op); });
  return found == ledger.ops.end() ? nullptr : &*found;
}

std::vector<const Op*> unmatched_messages(const Ledger& ledger) {
  std::vector<const Op*> messages;
  for (const Op& op : ledger.ops) {
    if (is_unmatched(ledger, op) && !is_behind_fence(ledger, op)) messages.push_back(&op);
  }
  return messages;
}

}  // namespace sennit::sim
