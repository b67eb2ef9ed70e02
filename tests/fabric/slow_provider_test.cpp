// A user's provider whose device reads a burst's bytes long after `send` has returned.
#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "providers/udp/udp_provider.hpp"
#include "support/node.hpp"

namespace sennit::test {
namespace {

using namespace std::chrono_literals;

/// It needs no registration, and finishes no burst until it is destroyed. Only then does it look at their bytes again.
class StalledDevice final : public DatagramProvider {
 public:
  StalledDevice(const Settings& settings, std::atomic<bool>& has_bursts)
      : inner_(udp::make_provider(settings)), has_bursts_(has_bursts) {}
  ~StalledDevice() override {
    for (const auto& [bytes, copy] : pieces_) EXPECT_TRUE(std::ranges::equal(bytes, copy));
  }
  Address address() const override { return inner_->address(); }
  ProviderLimits limits() const override { return inner_->limits(); }
  std::size_t send(std::span<const Burst> bursts) override {
    for (const Burst& burst : bursts) {
      for (const BurstPiece& piece : burst.pieces)
        pieces_.emplace_back(piece.bytes, std::vector(piece.bytes.begin(), piece.bytes.end()));
    }
    unfinished_ += bursts.size();
    has_bursts_ = true;
    return bursts.size();
  }
  std::size_t unfinished_sends() override { return unfinished_; }
  std::size_t receive(std::span<Arrival> arrivals) override { return inner_->receive(arrivals); }
  int wait_descriptor() const override { return inner_->wait_descriptor(); }

 private:
  std::unique_ptr<DatagramProvider> inner_;
  std::atomic<bool>& has_bursts_;
  std::vector<std::pair<ConstBytes, std::vector<std::byte>>> pieces_;
  std::size_t unfinished_ = 0;
};

TEST(SlowProvider, TheBytesOfUnfinishedBurstsOutliveItWhenItsEndpointIsAborted) {
  std::atomic<bool> has_bursts = false;
  Node node(private_settings("stalled"), {}, [&](Fabric& fabric) {
    fabric.add_provider("stalled",
                        [&](const Settings& own) { return std::make_unique<StalledDevice>(own, has_bursts); });
  });
  node.endpoint.inject(node.peers.insert(node.endpoint.address()), 1, {}).check();
  while (!has_bursts) std::this_thread::sleep_for(1ms);
  node.endpoint.abort();
}

}  // namespace
}  // namespace sennit::test
