#pragma once

#include <map>

#include "chaos/worker/workshop.hpp"

namespace sennit::chaos {

/// Takes one neighbour's untagged messages into one buffer after another, many to each.
class MultiReceiver {
 public:
  MultiReceiver(Workshop& shop, const Contact& contact, Desk& desk)
      : shop_(shop), contact_(contact), buffer_(desk.receives[kUntaggedSlot][0].data(), kMultiReceiveBytes) {}

  void post_if_due(Instant now);
  void complete(Entry& entry, const Completion& done);

 private:
  void inspect(const Entry& whole, const Completion& done);

  Workshop& shop_;
  const Contact& contact_;
  Bytes buffer_;
  bool pending_ = false;
  Instant due_ = 0;
  /// Recorded when the buffer is released, in the order of matching. After a kill they are found in the buffer.
  std::multimap<const std::byte*, Entry> messages_;
};

}  // namespace sennit::chaos
