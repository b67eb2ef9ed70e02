#pragma once

#include "night/traffic/activity.hpp"

namespace sennit::night {

/// Every tenth step, each rank sends its share of one image straight to rank 0: the night's incast.
class ImageGather : public Activity {
 public:
  explicit ImageGather(RankContext& context);

  void prepare() override;
  void exchange() override;
  void complete(std::size_t index, std::size_t size_bytes) override;
  void for_each_arrival(int rank, std::uint32_t step, const Arrival& visit) const override;

 private:
  Slots shares_;  ///< Rank 0 has one for each rank; the others have their own.
};

}  // namespace sennit::night
