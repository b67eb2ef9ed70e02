#include "bindings.hpp"

namespace sennit::python {

CounterHandle* counter_handle_from(py::handle counter) {
  return counter.is_none() ? nullptr : &counter.cast<CounterHandle&>();
}

Counter* counter_from(py::handle counter) {
  return counter.is_none() ? nullptr : &counter_handle_from(counter)->in_library();
}

std::uint64_t CounterHandle::value(EndpointHandle& owner, std::uint64_t task) {
  const std::uint64_t others = read(owner).others.successes;
  show(owner, succeeded_, 1, SIZE_MAX, {task, Receive::kGlance});
  return others + shown_.successes;
}

std::uint64_t CounterHandle::errors(EndpointHandle& owner, std::uint64_t task) {
  const std::uint64_t others = read(owner).others.errors;
  show(owner, failed_, 1, SIZE_MAX, {task, Receive::kGlance});
  return errors_seen_ = others + shown_.errors;
}

bool CounterHandle::wait(EndpointHandle& owner, std::uint64_t threshold, Duration timeout, std::uint64_t errors_before,
                         const CounterReader& reader) {
  Reading reading;
  const auto is_reached = [&] {
    const bool had_closed = !owner.in_recover && owner.health() == Errc::closed;  // Then the reading is final.
    reading = read(owner);
    const auto missing = [&] { return threshold - std::min(threshold, reading.others.successes + shown_.successes); };
    show(owner, succeeded_, missing(), missing(), reader);
    if (missing() == 0) return true;
    show(owner, failed_, 1, SIZE_MAX, reader);  // All, or each would fail a later wait.
    if (reading.others.errors + shown_.errors > errors_before) {
      errors_seen_ = reading.others.errors + shown_.errors;
      last_failure_.check();
    }
    if (had_closed && succeeded_.size() < missing() && failed_.empty()) Status(Errc::closed).check();
    return false;
  };
  return is_reached() || interruptibly(timeout, [&](Duration slice) {
           const Counts before = reading.library;
           const std::uint64_t wake_at = counts_receives_ ? before.successes + 1 : threshold;
           const Status status = (GilReleased(), counter_->wait(wake_at, slice));
           if (is_reached()) return true;
           if (status != Errc::timed_out && reading.library.errors == before.errors) status.check();  // It is cut off.
           return false;
         });
}

CounterHandle::Reading CounterHandle::read(EndpointHandle& owner) {
  const auto in_library = [&] { return Counts{counter_->value(), counter_->errors()}; };
  Counts counts = (GilReleased(), in_library());
  while (counts_receives_) {
    const Counts before = surplus_;
    counts = in_library();
    if (!owner.recovering) owner.requests.record_now();
    if (surplus_ == before) break;
  }
  const Counts others{counts.successes - surplus_.successes, counts.errors - surplus_.errors};
  if (others.errors > other_errors_) {
    other_errors_ = others.errors;
    last_failure_ = counter_->failures().second;
  }
  return {counts, others};
}

void CounterHandle::show(EndpointHandle& owner, const Ended& ended, std::size_t least, std::size_t most,
                         const CounterReader& reader) {
  if (ended.size() < least) return;
  std::map<std::uint64_t, std::shared_ptr<Receive>> ready;
  for (std::uint64_t last = 0; ready.size() < most && ended.upper_bound(last) != ended.end();) {
    std::vector<std::shared_ptr<Receive>> next;
    for (auto each = ended.upper_bound(last); each != ended.end() && ready.size() + next.size() < most; ++each) {
      next.push_back(each->second->shared_from_this());
    }
    last = next.back()->order;
    // The last first: that settles the others, which spares each a walk over those before it.
    for (auto each = next.rbegin(); each != next.rend(); ++each) {
      if (owner.receives.may_count(**each, reader)) ready.emplace((*each)->order, *each);
    }
  }
  if (ready.size() < least) return;
  for (const auto& [order, receive] : ready) owner.receives.count(*receive, reader);
  owner.requests.release_garbage();
}

void CounterHandle::note_end(Receive& receive) {
  const bool ok = receive.completion.value().status.ok();
  ++(ok ? surplus_.successes : surplus_.errors);
  if (!receive.returning) (ok ? succeeded_ : failed_).emplace(receive.order, &receive);
}

void CounterHandle::forget(const Receive& receive) {
  succeeded_.erase(receive.order);
  failed_.erase(receive.order);
}

void CounterHandle::count(Status status) {
  ++(status.ok() ? shown_.successes : shown_.errors);
  if (!status.ok()) last_failure_ = status;
  wake();
}

void CounterHandle::wake() {
  ++surplus_.successes;
  counter_->add(1);
}

}  // namespace sennit::python
