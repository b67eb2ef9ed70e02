#pragma once

#include <vector>

#include "chaos/record/stamp.hpp"
#include "chaos/worker/workshop.hpp"

namespace sennit::chaos {

/// Sends to one neighbour: a full window of messages while it is reachable, and introductions always.
class Sender {
 public:
  Sender(Workshop& shop, Contact& contact, Desk& desk);

  void introduce_if_due(Instant now);
  void introduce_soon() { next_introduction_ = 0; }
  /// Returns false if the window is full.
  bool send();
  Entry* inject();
  void complete(Entry& entry, const Completion& done);

 private:
  static constexpr std::uint8_t kIntroductionSlot = 0;
  static constexpr std::uint8_t kInjectSlot = 1;
  static constexpr std::uint8_t kFirstLargeSlot = kSendSlots - 8;

  Entry* post(Kind kind, Lane lane, std::uint8_t slot, std::uint32_t size);
  /// Returns the immediate data that goes with it. The time of posting is taken last: filling can take 100 ms, and a
  /// pause in it would make a message for a new incarnation look as if it had been meant for the old.
  std::optional<std::uint64_t> fill(std::byte* buffer, Entry& entry);
  Status call(Entry& entry);

  Workshop& shop_;
  Contact& contact_;
  Desk& desk_;
  std::vector<std::uint8_t> free_slots_;
  Instant next_introduction_ = 0;
  bool introduction_ = false;
  bool has_sent_huge_ = false;
};

}  // namespace sennit::chaos
