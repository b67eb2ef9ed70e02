#include "providers/loss/injected_loss.hpp"

#include <gtest/gtest.h>

#include "providers/datagram/packets.hpp"
#include "providers/direct/direct_provider.hpp"
#include "providers/udp/udp_provider.hpp"

namespace sennit::test {
namespace {

TEST(InjectedLoss, DropsSinglePacketsOfABurstAndLeavesTheRestIntact) {
  for (const ProviderFactory factory : {udp::make_provider, direct::make_provider}) {
    const auto lossy = with_injected_loss(factory(on_loopback()), 30, 7);
    const auto reliable = udp::make_provider(on_loopback()), receiver = udp::make_provider(on_loopback());
    const ProviderLimits limits = lossy->limits();
    constexpr int kBursts = 100;
    double arrived = 0;
    for (int i = 0; i < kBursts; ++i) {
      const std::string text = random_text(limits.burst_packets * 1000 - 1, i);
      send_text(*lossy, receiver->address(), text, 1000, text.size() / limits.burst_pieces + 1);
      send_text(*reliable, receiver->address(), "end", 1000);
      auto got = collect_until(*receiver, [](const auto& packets) { return std::ranges::count(packets, "end") > 0; });
      std::erase(got, "end");
      auto sent = cut(text, 1000);
      std::ranges::sort(got);
      std::ranges::sort(sent);
      ASSERT_TRUE(std::ranges::includes(sent, got));
      arrived += got.size();
    }
    EXPECT_NEAR(arrived / kBursts / limits.burst_packets, 0.7, 0.03);
  }
}

/// Keeps every burst until told otherwise.
struct Holder : DatagramProvider {
  Address address() const override { return {}; }
  ProviderLimits limits() const override { return {}; }
  std::size_t send(std::span<const Burst> bursts) override { return held += bursts.size(), bursts.size(); }
  std::size_t unfinished_sends() override { return held; }
  std::size_t receive(std::span<Arrival>) override { return 0; }
  int wait_descriptor() const override { return -1; }

  std::size_t held = 0;
};

TEST(InjectedLoss, ALostBurstFinishesOnlyAfterThoseBeforeIt) {
  auto* holder = new Holder;
  const auto lossy = with_injected_loss(std::unique_ptr<DatagramProvider>(holder), 50, 1);
  const int word = 0;
  const BurstPiece piece{bytes_of(word)};
  const Burst burst{{}, {&piece, 1}, 512};
  while (holder->held == 0) lossy->send({&burst, 1});
  for (int i = 0; i < 20; ++i) lossy->send({&burst, 1});
  EXPECT_LT(holder->held, 21u);
  EXPECT_EQ(lossy->unfinished_sends(), 21u);
  holder->held = 0;
  EXPECT_EQ(lossy->unfinished_sends(), 0u);
}

}  // namespace
}  // namespace sennit::test
