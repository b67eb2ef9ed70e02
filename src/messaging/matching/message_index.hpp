#pragma once

#include <algorithm>
#include <cstddef>
#include <vector>

#include "messaging/matching/envelope.hpp"
#include "messaging/matching/keyed_queues.hpp"
#include "messaging/memory/slab.hpp"

namespace sennit::messaging {

/// Finds the earliest message that matches a pattern, in constant time. `Message` has an `envelope()`.
///
/// The messages wait in their owner's lists. There is a table for each shape of pattern that has had to look deep, and
/// a message enters it only when a search would otherwise have to walk past it.
template <class Message>
class MessageIndex {
 public:
  explicit MessageIndex(const Slab<Message>& messages) : messages_(messages) {}

  /// Returns the oldest `eligible` message in `list` that matches the pattern, or null. `list` must hold, oldest first,
  /// the messages of the pattern's source, or all messages if it takes any source.
  template <class List, class Eligible>
  Message* earliest(const List& list, const Pattern& pattern, Eligible eligible) {
    int depth = 0;
    for (Message* message = list.front(); message; message = List::next(*message)) {
      if (pattern.matches(message->envelope()) && eligible(*message)) return message;
      // Without memory for the table, the walk goes on.
      if (++depth == kScanDepth && List::next(*message) && catch_up(list, pattern.shape())) {
        Message* found = look_up(pattern, eligible);
        if (found) List::prefetch_neighbours(*found);
        return found;
      }
    }
    return nullptr;
  }

  /// Removes a message from the index. Call it for each message that leaves its owner's lists.
  void remove(const Message& message) {
    for (Table& table : tables_) {
      if (table.queues.empty() || !table.queues.contains(slot_of(message.id))) continue;
      table.queues.remove(Pattern::of(message.envelope(), table.shape).hash(), slot_of(message.id));
    }
  }

 private:
  /// The most shapes of pattern that are indexed at a time, which bounds the memory. Open MPI uses four.
  static constexpr std::size_t kMaxTables = 16;

  struct Table {
    Shape shape;
    KeyedQueues queues;
  };

  auto matching(const Pattern& pattern) const {
    return [this, &pattern](std::uint32_t slot) {
      messages_.fetch_ahead(slot);
      return pattern.matches(messages_.in_slot(slot).envelope());
    };
  }

  /// Makes the shape's table the first, and enters the list's newest messages that it lacks. False if memory runs out.
  template <class List>
  bool catch_up(const List& list, const Shape& shape) {
    return try_allocating([&] {
      KeyedQueues& queues = promote(shape);
      Message* missing = nullptr;
      for (Message* message = list.back(); message && !queues.contains(slot_of(message->id));
           message = list.previous(*message)) {
        missing = message;
      }
      const auto hash_of = [&](const Message& message) { return Pattern::of(message.envelope(), shape).hash(); };
      queues.enter_from<List>(missing, hash_of, [&](const Message& message) {
        const Pattern key = Pattern::of(message.envelope(), shape);
        queues.push_back(key.hash(), slot_of(message.id), matching(key));
      });
    });
  }

  KeyedQueues& promote(const Shape& shape) {
    auto found = std::ranges::find(tables_, shape, &Table::shape);
    if (found == tables_.end()) {
      if (tables_.size() == kMaxTables) tables_.pop_back();
      found = tables_.insert(tables_.end(), Table{shape});
    }
    std::rotate(tables_.begin(), found, found + 1);
    return tables_.front().queues;
  }

  template <class Eligible>
  Message* look_up(const Pattern& pattern, Eligible eligible) const {
    const KeyedQueues& queues = tables_.front().queues;
    const std::uint32_t first = queues.front(pattern.hash(), matching(pattern));
    if (first == KeyedQueues::kNone) return nullptr;
    std::uint32_t slot = first;
    do {
      if (Message& message = messages_.in_slot(slot); eligible(message)) return &message;
      slot = queues.after(slot);
    } while (slot != first);
    return nullptr;
  }

  const Slab<Message>& messages_;
  std::vector<Table> tables_;  ///< One hash table for each shape of pattern in use, the most recently used first.
};

}  // namespace sennit::messaging
