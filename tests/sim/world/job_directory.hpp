#pragma once

#include "paths/directory.hpp"
#include "sim/world/topology.hpp"

namespace sennit::sim {

/// The address vector of a rank that has inserted every node, as the ranks of a job do. It takes no memory.
class JobDirectory final : public paths::Directory {
 public:
  explicit JobDirectory(const Topology& topology) : topology_(topology) {}

  std::size_t count() const override { return topology_.nodes(); }
  bool contains(const Address& address) const override { return topology_.has_node_at(address); }
  std::optional<Address> at(std::size_t index) const override { return topology_.address_of(index); }
  void for_each(const std::function<void(const Address&)>& visit) const override {
    for (Node node = 0; node < topology_.nodes(); ++node) visit(topology_.address_of(node));
  }

 private:
  const Topology& topology_;
};

}  // namespace sennit::sim
