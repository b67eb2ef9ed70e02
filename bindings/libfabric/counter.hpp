#pragma once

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

 private:
  Use<Domain> domain_;
  sennit::Counter native_;
};

}  // namespace sennit::plugin
