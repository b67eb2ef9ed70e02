#include "messaging/transfer/inject_ledger.hpp"

#include <algorithm>

#include "base/assert.hpp"
#include "base/try_allocating.hpp"

namespace sennit::messaging {

void InjectLedger::note_failure(ThreadNumber poster, Status status) {
  if (failures_++ == reported_) first_failure_ = status;
  refusals_ += status.outcome() == Outcome::did_not_happen;
  const bool kept = try_allocating([&] {
    Untold& untold = untold_.try_emplace(poster, Untold{status}).first->second;
    ++untold.failures;
    if (untold.for_others.ok()) untold.for_others = status;
  });
  if (!kept) failure_for_all_ = status;
}

void InjectLedger::ended(std::uint32_t epoch, ThreadNumber poster, Status status) {
  if (!status.ok()) note_failure(poster, status);
  const auto is_it = [epoch](const Epoch& other) { return static_cast<std::uint32_t>(other.number) == epoch; };
  if (is_it(current_)) {
    SENNIT_ASSERT(current_.pending != 0);
    --current_.pending;
  } else if (const auto found = std::ranges::find_if(earlier_, is_it); --found->pending == 0) {
    earlier_.erase(found);
  }
}

FlushMark InjectLedger::mark(ThreadNumber thread) {
  if (current_.pending != 0) {
    earlier_.push_back(current_);
    current_ = {current_.number + 1, 0};
  }
  return {.epoch = current_.number, .reported = reported_, .thread = thread, .begun = begun_};
}

Status InjectLedger::report(const FlushMark& mark) {
  const Status failure = take_failure(mark);
  const std::uint64_t known = last_report_.first == mark.thread ? last_report_.second : 0;
  last_report_ = {mark.thread, mark.begun - std::min(mark.begun, refusals_)};
  return failure.ok() || begun_ - refusals_ == known ? failure : Status(failure.code(), Outcome::may_have_happened);
}

Status InjectLedger::take_failure(const FlushMark& mark) {
  if (std::exchange(reported_, failures_) != failures_) {
    for (auto& [thread, untold] : untold_) untold.reported = untold.failures;
  }
  if (const auto own = untold_.extract(mark.thread)) return own.mapped().first;
  const Status older = mark.only_for_others ? take_failures_for_others() : Status{};
  if (failures_ != mark.reported) return first_failure_;
  return older.ok() ? failure_for_all_ : older;
}

Status InjectLedger::take_failures_for_others() {
  Status found;
  for (auto& [thread, untold] : untold_) {
    if (!untold.for_others.ok()) found = std::exchange(untold.for_others, {});
  }
  return found;
}

std::uint64_t InjectLedger::reported_to_others(ThreadNumber thread) const {
  const auto own = untold_.find(thread);
  return own != untold_.end() ? own->second.reported : 0;
}

}  // namespace sennit::messaging
