#include "job/recovery/epoch_endpoints.hpp"

#include "fabric/objects/endpoint_state.hpp"

namespace sennit::recovery {

using namespace bootstrap;

bool EpochEndpoints::prepare(std::uint32_t epoch, Status reason) {
  const std::scoped_lock lock(mutex_);
  Mailbox& control = control_ ? *control_ : *job_.control;
  const bool is_new = endpoint_epoch_ < epoch;
  if (is_new) {
    Endpoint& endpoint = endpoint_ ? *endpoint_ : job_.endpoint;
    fabric::Access::state(endpoint)->revoke(reason);
    control.endpoint().end_epoch(reason);
    job_.domain.fail_remote_counters(reason);
    AddressVector peers(job_.domain);
    endpoint_ = endpoint.successor(peers, job_.queue, epoch);
    peers_ = std::move(peers);
    endpoint_epoch_ = epoch;
  }
  if (control_epoch_ < endpoint_epoch_) {
    control_ = std::make_unique<Mailbox>(job_.domain, control, endpoint_epoch_);
    control_epoch_ = endpoint_epoch_;
  }
  return is_new;
}

bool EpochEndpoints::is_prepared(std::uint32_t epoch) {
  const std::scoped_lock lock(mutex_);
  return endpoint_epoch_ >= epoch && control_epoch_ == endpoint_epoch_;
}

void EpochEndpoints::enter(std::uint32_t epoch) {
  const std::scoped_lock lock(mutex_);
  if (!endpoint_ || !peers_ || endpoint_epoch_ != epoch || control_epoch_ != epoch) {
    job_.peers = AddressVector(job_.domain);
    return;
  }
  job_.endpoint = *std::exchange(endpoint_, std::nullopt);
  job_.peers = *std::exchange(peers_, std::nullopt);
  job_.control = std::move(control_);
  job_.domain.fail_remote_counters({});
}

}  // namespace sennit::recovery
