#pragma once

#include "bindings/libfabric/counter.hpp"
#include "sennit/memory_region.hpp"

namespace sennit::plugin {

/// `fi_mr_reg` and its variants, for a domain.
extern fi_ops_mr registration_table;

/// `fid_mr`. Local buffers never need one, and their descriptors are ignored.
class MemoryRegion : public Object<MemoryRegion, fid_mr, FI_CLASS_MR> {
 public:
  MemoryRegion(Domain& domain, const fi_mr_attr& attributes);

  int bind(::fid* other, std::uint64_t flags);
  int control(int command, void* argument);

 private:
  Use<Domain> domain_;
  Use<Counter> write_counter_;
  sennit::MemoryRegion native_;
  std::uint64_t base_;  ///< The address by which peers name its first byte.
};

}  // namespace sennit::plugin
