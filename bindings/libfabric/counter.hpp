#pragma once

#include <atomic>
#include <mutex>

#include "bindings/libfabric/domain.hpp"
#include "sennit/counter.hpp"

namespace sennit::plugin {

/// `fid_cntr`.
class Counter : public Object<Counter, fid_cntr, FI_CLASS_CNTR> {
 public:
  Counter(Domain& domain, const fi_cntr_attr& attributes, void* context);

  int control(int command, void* argument);
  const Domain& domain() const { return *domain_.get(); }
  sennit::Counter& native() { return native_; }

  std::uint64_t read_value() { return value_seen_ = native_.value(); }
  std::uint64_t read_errors() { return errors_seen_ = native_.errors(); }
  /// Call when the client has read a counted failure from a queue. Once it has read them all, they end no wait.
  void note_error_entry();
  int set_errors(std::uint64_t count);
  /// Returns false, once, if a count has changed since the client read it. Any later change wakes the descriptor.
  bool prepare_to_sleep();

 private:
  Use<Domain> domain_;
  sennit::Counter native_;
  std::atomic<std::uint64_t> value_seen_ = 0, errors_seen_ = 0;
  std::mutex mutex_;
  std::uint64_t known_errors_ = 0;  ///< How many of the errors the client has set itself or read from a queue.
};

}  // namespace sennit::plugin
