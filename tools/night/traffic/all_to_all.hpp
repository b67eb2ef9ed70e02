#pragma once

#include "night/traffic/activity.hpp"

namespace sennit::night {

/// Not part of the night: a check that a gain is general. Every rank sends a block to every other. Their sizes spread
/// over a factor of 256, and each step has one destination whose blocks are three times as large.
class AllToAll : public Activity {
 public:
  explicit AllToAll(RankContext& context);

  void prepare() override;
  void exchange() override;
  void complete(std::size_t index, std::size_t size_bytes) override;
  void for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const override;

 private:
  std::size_t block_bytes(std::uint32_t step, int from, int to) const;

  std::size_t unit_bytes_;
  Slots blocks_;  ///< One from each rank, then one to each.
};

}  // namespace sennit::night
