#include "messaging/transfer/inject_ledger.hpp"

#include <algorithm>

#include "base/assert.hpp"

namespace sennit::messaging {

void InjectLedger::ended(std::uint32_t epoch, Status status) {
  if (!status.ok() && failures_++ == reported_) first_failure_ = status;
  const auto is_it = [epoch](const Epoch& other) { return static_cast<std::uint32_t>(other.number) == epoch; };
  if (is_it(current_)) {
    SENNIT_ASSERT(current_.pending != 0);
    --current_.pending;
  } else if (const auto found = std::ranges::find_if(earlier_, is_it); --found->pending == 0) {
    earlier_.erase(found);
  }
}

FlushMark InjectLedger::mark() {
  if (current_.pending != 0) {
    earlier_.push_back(current_);
    current_ = {current_.number + 1, 0};
  }
  return {current_.number, reported_};
}

}  // namespace sennit::messaging
