#include "messaging/rma/closed_keys.hpp"

#include <algorithm>
#include <bit>

namespace sennit::messaging {

void ClosedKeys::begin_epoch(bool nobody_was_lost) {
  is_in_job_ = true;
  has_raised_false_alarm_ = nobody_was_lost && (has_raised_false_alarm_ || has_reported_failure_);
  has_reported_failure_ = has_left_ = false;
  closed_.clear();
  verdict_ = Errc::bad_key;
}

void ClosedKeys::region_opens(std::size_t regions) {
  closed_.reserve(std::bit_ceil(regions));
  closed_.clear();
}

void ClosedKeys::add(RegionKey key, Cause cause) {
  if (!is_in_job_) return;
  const bool shows_failure =
      has_left_ || cause == Cause::exit || (cause == Cause::exception && !has_raised_false_alarm_);
  closed_.push_back({key, shows_failure});
  if (!shows_failure) verdict_ = kInDoubt;
}

void ClosedKeys::owner_goes_on() {
  std::erase_if(closed_, [](const Closed& each) { return !each.shows_failure; });
  verdict_ = has_left_ ? Errc::revoked : Errc::bad_key;
}

void ClosedKeys::owner_leaves() {
  has_left_ = true;
  for (Closed& each : closed_) each.shows_failure = true;
  verdict_ = Errc::revoked;
}

void ClosedKeys::owner_stays_away() {
  if (in_doubt()) verdict_ = presumes_failure() ? Errc::revoked : Errc::bad_key;
}

Errc ClosedKeys::refusal_of(RegionKey key) const {
  const auto found = std::ranges::find(closed_, key, &Closed::key);
  if (found == closed_.end()) return Errc::bad_key;
  has_reported_failure_ |= found->shows_failure;
  return found->shows_failure ? Errc::revoked : verdict();
}

Errc ClosedKeys::verdict() const {
  has_reported_failure_ |= verdict_ == Errc::revoked;
  return verdict_;
}

}  // namespace sennit::messaging
