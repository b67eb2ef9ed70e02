// Large arrays are cut into segments, which go through the hierarchy independently, each with representatives of its
// own. Several are under way at once, one on each lane, so that copying, combining and the network overlap.
#pragma once

#include "job/collectives/call.hpp"

namespace sennit::collectives {

/// An array cut into segments of whole elements. All but the last are the same size.
class Segments {
 public:
  /// Cuts an array that one rank sends.
  explicit Segments(std::size_t total_bytes);
  /// Cuts an array whose segments are to be shared out among the ranks of the tree.
  Segments(std::size_t total_bytes, std::size_t element_bytes, const Hierarchy& tree,
           std::size_t most_bytes = ~std::size_t{0});

  std::size_t count() const { return (total_bytes_ + bytes_ - 1) / bytes_; }
  std::size_t offset(std::size_t segment) const { return segment * bytes_; }
  template <class Byte>
  std::span<Byte> of(std::span<Byte> array, std::size_t segment) const {
    return array.subspan(offset(segment), std::min(bytes_, total_bytes_ - offset(segment)));
  }

 private:
  std::size_t total_bytes_, bytes_;
};

/// Runs `step(lane, i)` for each i below `count`. Every rank gives step i the same lane, and the same place in it.
Task run_pipeline(Call& call, std::size_t count, std::function<Task(Lane, std::size_t)> step);

}  // namespace sennit::collectives
