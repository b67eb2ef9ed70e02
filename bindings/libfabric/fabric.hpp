#pragma once

#include <rdma/fi_domain.h>

#include "bindings/libfabric/object.hpp"
#include "sennit/fabric.hpp"

namespace sennit::plugin {

/// `fid_fabric`. The `SENNIT_*` settings are read when it opens.
class Fabric : public Object<Fabric, fid_fabric, FI_CLASS_FABRIC> {
 public:
  explicit Fabric(void* context);

  sennit::Fabric& native() { return native_; }

 private:
  sennit::Fabric native_;
};

}  // namespace sennit::plugin
