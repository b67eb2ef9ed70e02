// The record of a run, as an observer who sees into every process would keep it: what was posted, and how it ended.
// The programs write it and the checkers read it. Nothing in it comes from the library's insides.
#pragma once

#include <cstdint>
#include <deque>
#include <string>
#include <vector>

#include "sennit/completion.hpp"
#include "sim/faults/buffer.hpp"
#include "sim/faults/plan.hpp"

namespace sennit::sim {

inline constexpr Node kAnyNode = ~0U;
/// What an atomic of an `Access` works on.
inline constexpr std::size_t kCellBytes = sizeof(std::uint64_t);

struct Op;

struct Incarnation {
  /// What this incarnation has learnt of another node.
  struct Acquaintance {
    std::uint32_t session = 0;           ///< Counts the ends of sessions.
    const Incarnation* known = nullptr;  ///< The incarnation that has answered in this session.
    Time proved{};                       ///< When the latest operation that succeeded was posted.
  };

  std::string name() const;

  Node node = 0;
  std::uint32_t number = 0;  ///< Among all incarnations, by birth.
  Time born, died = kNever, began_closing = kNever;
  bool closing = false, closed = false;
  std::vector<Acquaintance> of;  ///< By node.
};

/// A region, and the operations that one peer posts on it in one go: perhaps a write, some atomics, perhaps a read.
/// The write covers the data. Atomic number k adds 1 to byte k of every cell, so that each leaves its own count.
struct Access {
  /// What the memory holds; or held, when its owner took it back.
  ConstBytes contents() const { return retired_by ? ConstBytes(last_contents) : memory.bytes(); }
  /// The owner reuses the memory. If it changes after that, `checker` is to blame it.
  void retire(const char* checker);

  std::uint64_t id = 0;
  Incarnation* target = nullptr;
  Buffer memory;
  std::size_t data_bytes = 0, cells = 0;
  std::vector<Op*> ops;
  bool refused = false;   ///< The key, the bounds or the rights are wrong.
  bool changing = false;  ///< The owner writes to it while it is read.
  bool closed = false;
  const char* retired_by = nullptr;
  std::vector<std::byte> last_contents;
};

struct Op {
  bool done() const { return ended != kNever; }
  bool succeeded() const { return done() && status.ok(); }
  bool is_message() const { return kind == Operation::send; }
  /// Whether this is an inject that was pending when its sender began to close, so that it may outlive its session.
  bool may_be_adopted() const { return is_message() && injected && owner->closing && ended >= owner->began_closing; }
  /// A receive or peek that takes part in matching.
  bool seeks() const { return (kind == Operation::receive || kind == Operation::peek) && claim == nullptr; }
  /// Whether this receive or peek could match the message.
  bool matches(const Op& message) const;
  std::string name() const;

  std::uint64_t id = 0;  ///< In the order of posting. It is also the immediate data, or the top half of the tag.
  Operation kind = Operation::send;
  Incarnation* owner = nullptr;
  Node peer = kAnyNode;
  std::uint32_t session = 0;               ///< The owner's count for the peer, when this was posted or made its claim.
  const Incarnation* meant_for = nullptr;  ///< The incarnation that the owner knew then, if any.
  Buffer buffer;
  Tag tag = 0, ignore = 0;
  bool untagged = false, has_data = false, injected = false, fenced = false, multi = false;
  bool accumulates = false;  ///< Whether it is an atomic that was posted as an accumulate, and so completes as a write.
  PeekAction action = PeekAction::look;
  const Op* claim = nullptr;  ///< The peek whose claim this takes up.
  Access* access = nullptr;
  std::uint32_t lane = 0;  ///< An atomic's byte in each cell.

  Time posted, ended = kNever;
  std::uint64_t posted_before_end = 0;  ///< How many operations had been, anywhere.
  Status status;
  bool canceled = false;      ///< `cancel` returned true.
  std::vector<Op*> messages;  ///< What a receive got or a peek saw.

  // A message's fate at its receiver.
  const Op* taker = nullptr;  ///< The receive or peek that matched it.
  bool delivered = false;     ///< Seen whole in the receiver's memory, or discarded; for a write, announced.
  bool truncated = false;
};

/// Posted by one incarnation, for one peer, in one session.
inline bool same_stream(const Op& a, const Op& b) {
  return a.owner == b.owner && a.peer == b.peer && a.session == b.session;
}

struct Ledger {
  explicit Ledger(const Plan& plan) : plan(plan), current(plan.topology.nodes()) {}

  Incarnation& add_incarnation(Node node, Time now);
  /// Records an operation as posted now. If the library refuses it, take it back with `ops.pop_back()`.
  Op& add_op(Operation kind, Incarnation& owner, Node peer, Time now);
  /// The message or write that a completion at the receiver names, or null.
  Op* origin_of(const Completion& completion);

  /// Whether the receive or peek could match a message from this node that was lost ahead of an adopted one.
  bool may_meet_gap(const Op& seeker, Node sender) const;

  const Plan& plan;
  std::deque<Incarnation> incarnations;
  std::vector<Incarnation*> current;  ///< By node; null while nobody runs there.
  std::deque<Op> ops;
  std::deque<Access> accesses;
};

}  // namespace sennit::sim
