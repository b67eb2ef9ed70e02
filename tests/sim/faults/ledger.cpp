#include "sim/faults/ledger.hpp"

#include <fmt/core.h>

#include <array>

#include <algorithm>
#include <ranges>

namespace sennit::sim {

std::string Incarnation::name() const { return fmt::format("n{}.{}", node, number); }

void Access::retire(const char* checker) {
  if (retired_by != nullptr) return;
  last_contents.assign(memory.bytes().begin(), memory.bytes().end());
  memory.poison();
  retired_by = checker;
}

bool Op::matches(const Op& message) const {
  return message.peer == owner->node && (peer == kAnyNode || peer == message.owner->node) &&
         untagged == message.untagged && (untagged || ((tag ^ message.tag) & ~ignore) == 0);
}

std::string Op::name() const {
  constexpr std::array kKinds = {"send", "receive", "peek", "discard", "read", "write", "atomic"};
  constexpr std::array kActions = {"", " claim", " discard"};
  std::string text =
      fmt::format("#{} {} {}{}{}{}{} {} {} B", id, owner->name(), injected ? "injected " : "", fenced ? "fenced " : "",
                  multi ? "multi-" : "", kKinds[static_cast<int>(kind)], kActions[static_cast<int>(action)],
                  peer == kAnyNode ? "any" : fmt::format("n{}", peer), buffer.size());
  if (claim != nullptr) return text + fmt::format(" claimed by #{}", claim->id);
  if (access != nullptr) return text + fmt::format(" region {}", access->id);
  if (untagged) return text + " untagged";
  return text + fmt::format(" tag {:x}", tag) + (ignore != 0 ? fmt::format(" ignore {:x}", ignore) : "");
}

Incarnation& Ledger::add_incarnation(Node node, Time now) {
  incarnations.push_back({.node = node,
                          .number = static_cast<std::uint32_t>(incarnations.size()),
                          .born = now,
                          .of = std::vector<Incarnation::Acquaintance>(current.size())});
  return *(current[node] = &incarnations.back());
}

Op& Ledger::add_op(Operation kind, Incarnation& owner, Node peer, Time now) {
  Op& op = ops.emplace_back(Op{.id = ops.size(), .kind = kind, .owner = &owner, .peer = peer, .posted = now});
  if (peer != kAnyNode) {
    op.session = owner.of[peer].session;
    op.meant_for = owner.of[peer].known;
  }
  return op;
}

Op* Ledger::origin_of(const Completion& completion) {
  const std::uint64_t id = completion.has_data ? completion.data : completion.tag >> 32;
  const Operation expected = completion.operation == Operation::remote_write ? Operation::write : Operation::send;
  return id < ops.size() && ops[id].kind == expected ? &ops[id] : nullptr;
}

bool Ledger::may_meet_gap(const Op& seeker, Node sender) const {
  std::vector<const Op*> adopted;
  for (const Op& op : std::views::reverse(ops)) {
    if (!op.is_message() || op.owner->node != sender || op.peer != seeker.owner->node) continue;
    const auto follows = [&](const Op* later) { return same_stream(op, *later); };
    if (op.taker == nullptr && seeker.matches(op) && std::ranges::any_of(adopted, follows)) return true;
    if (op.may_be_adopted()) adopted.push_back(&op);
  }
  return false;
}

}  // namespace sennit::sim
