#pragma once

#include <atomic>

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
  /// Returns false, once, if a count has changed since the client read it. Any later change wakes the descriptor.
  bool prepare_to_sleep();

 private:
  Use<Domain> domain_;
  sennit::Counter native_;
  std::atomic<std::uint64_t> value_seen_ = 0, errors_seen_ = 0;
};

}  // namespace sennit::plugin
