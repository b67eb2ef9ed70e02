#include <gtest/gtest.h>

#include <algorithm>
#include <map>

#include "paths/adapter_pairs.hpp"
#include "paths/stripe.hpp"

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;

Address on_rail(std::uint32_t rail, std::uint32_t host) { return Address::ipv4(10 << 24 | rail << 16 | host, 7000); }

std::vector<Path> paths_between(const std::vector<Address>& ours, const std::vector<Address>& theirs) {
  AdapterExchange exchange;
  exchange.take_list(AdapterPairs(theirs).list(), true);
  return AdapterPairs(ours).paths_to(theirs.front(), exchange.theirs());
}

TEST(AdapterPairs, AdaptersOnTheSameSubnetArePairedWhateverTheirOrder) {
  const std::vector<Path> expected{{on_rail(1, 2), 0}, {on_rail(2, 2), 1}, {on_rail(4, 2), 2}};
  EXPECT_EQ(paths_between({on_rail(1, 1), on_rail(2, 1), on_rail(4, 1)}, {on_rail(1, 2), on_rail(4, 2), on_rail(2, 2)}),
            expected);
}

TEST(AdapterPairs, OneAdapterIsPairedWithEachOfTwo) {
  EXPECT_EQ(paths_between({on_rail(1, 1)}, {on_rail(1, 2), on_rail(1, 3)}),
            (std::vector<Path>{{on_rail(1, 2), 0}, {on_rail(1, 3), 0}}));
  EXPECT_EQ(paths_between({on_rail(1, 2), on_rail(1, 3)}, {on_rail(1, 1)}),
            (std::vector<Path>{{on_rail(1, 1), 0}, {on_rail(1, 1), 1}}));
}

/// A sender that keeps a fixed amount in flight over two links, of which the slower then holds the queue.
class TwoLinks : public ::testing::Test {
 protected:
  /// Returns the share of the bytes that the second link was given.
  double run(Duration length) {
    constexpr std::size_t kBurst = 16'000;
    constexpr Duration kLongestQueue = 2ms;
    std::array<double, 2> bytes{};
    for (const Time end = now_ + length; now_ < end; now_ += 10us) {
      for (; !pongs_.empty() && pongs_.begin()->first <= now_; pongs_.erase(pongs_.begin())) {
        stripe_.take_pong(pongs_.begin()->second.first, pongs_.begin()->second.second, now_);
      }
      stripe_.run(now_, 1, [&](const Path& path) {
        if (plugged_[path.adapter]) pongs_.insert({std::max(idle_at_[path.adapter], now_) + 50us, {path, now_}});
      });
      if (std::ranges::max(idle_at_) - now_ > kLongestQueue) continue;
      const std::uint8_t link = stripe_.next(kBurst, now_);
      idle_at_[link] = std::max(idle_at_[link], now_) + kBurst * 8ns / gbit_[link];
      bytes[link] += kBurst;
    }
    return bytes[1] / (bytes[0] + bytes[1]);
  }

  std::array<int, 2> gbit_{1, 1};
  std::array<bool, 2> plugged_{true, true};

 private:
  Stripe stripe_{{{on_rail(1, 2), 0}, {on_rail(2, 2), 1}}, {on_rail(1, 2), 0}};
  Time now_{1h};
  std::array<Time, 2> idle_at_{};
  std::multimap<Time, std::pair<Path, Time>> pongs_;
};

TEST_F(TwoLinks, EachGetsTrafficInProportionToItsCapacity) {
  EXPECT_NEAR(run(1s), 0.5, 0.03);
  gbit_ = {1, 4};
  run(1s);
  EXPECT_NEAR(run(1s), 0.8, 0.03);
}

TEST_F(TwoLinks, OneThatStopsAnsweringIsGivenNothingUntilItAnswersAgain) {
  run(100ms);
  plugged_[1] = false;
  run(100ms);
  EXPECT_EQ(run(3s), 0);
  plugged_[1] = true;
  run(1500ms);
  EXPECT_NEAR(run(1s), 0.5, 0.03);
}

}  // namespace
}  // namespace sennit::paths
