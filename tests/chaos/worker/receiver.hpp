#pragma once

#include "chaos/worker/multi_receiver.hpp"

namespace sennit::chaos {

/// Keeps one receive posted in each role for one neighbour, and holds what they report against their buffers.
class Receiver {
 public:
  Receiver(Workshop& shop, const Contact& contact, Desk& desk);

  void post_what_is_due(Instant now);
  void cancel_one();
  void complete(Entry& entry, const Completion& done);

 private:
  struct Slot {
    Entry* pending = nullptr;
    Instant due = 0;
    std::optional<Completion> claimed;  ///< The peek that found what is to be taken next.
    bool turn = false;                  ///< Which of its two buffers is in use.
    std::size_t idle_bytes = 0;         ///< How much of the other was cleared, and must stay so.
  };

  Entry* post(std::uint8_t index);
  Entry* take_claimed(Entry operation, Bytes buffer);
  Bytes buffer(std::uint8_t index, bool turn) const;
  /// Returns when the message was posted, or 0 if it does not say.
  Instant inspect(Entry& entry, const Completion& done) const;
  void retire_buffer(Entry& entry);

  Workshop& shop_;
  const Contact& contact_;
  Desk& desk_;
  std::array<Slot, kRoles.size()> slots_{};
  std::optional<MultiReceiver> multi_;
};

}  // namespace sennit::chaos
