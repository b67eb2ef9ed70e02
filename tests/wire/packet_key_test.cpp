#include "wire/packet_key.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <atomic>
#include <thread>
#include <vector>

#include "support/memory.hpp"
#include "wire/plain_aegis.hpp"
#include "wire/session_packet.hpp"

namespace sennit::wire {
namespace {

/// The parameter is what both nonces offer.
class PacketKeys : public testing::TestWithParam<std::uint64_t> {
 protected:
  static constexpr std::size_t kCount = 7, kBodyBytes = 333;
  static constexpr std::size_t kPacketBytes = Header::kBytes + kBodyBytes + PacketKey::kTrailerBytes;
  using Packets = std::array<std::byte, kCount * kPacketBytes>;
  using Verdicts = std::array<bool, kCount>;

  void SetUp() override {
    if (name.suite() == Suite::aegis_128l && Aegis::available().empty())
      GTEST_SKIP() << "this processor lacks the instructions";
    key = PacketKey(job_key, name);
  }
  static PacketRun run_of(Packets& packets) { return {packets.data(), kPacketBytes, kCount}; }
  static ConstBytes body_of(Packets& packets, std::size_t index) {
    return run_of(packets)[index].subspan(Header::kBytes, kBodyBytes);
  }
  static Packets sealed_by(const PacketKey& sealer, const std::byte* body, std::uint64_t first_number = 100) {
    Packets packets{};
    const std::vector<const std::byte*> bodies(kCount, body);
    sealer.seal(run_of(packets), first_number, bodies);
    return packets;
  }

  const Secret job_key = Secret::from_text("key");
  const KeyName name{1 | GetParam(), 2 | GetParam(), 3, 4};
  const ConstBytes plain = test::stream_bytes(0, kBodyBytes);
  PacketKey key;
};

TEST_P(PacketKeys, EachPacketOpensByItsOwnNumberAndOneThatFailsLeavesNoPlaintext) {
  Packets packets = sealed_by(key, plain.data());
  const PacketRun run = run_of(packets);
  std::ranges::swap_ranges(run[0], run[5]);
  run[2].back() ^= std::byte{1};
  Verdicts authentic{};
  EXPECT_EQ(key.open(run, authentic), kCount - 1);
  EXPECT_EQ(authentic, (Verdicts{true, true, false, true, true, true, true}));
  EXPECT_EQ(PacketKey::number_of(run[0]), 105U);
  for (std::size_t index = 0; index < kCount; ++index) {
    const std::vector<std::byte> zeros(kBodyBytes);
    EXPECT_TRUE(std::ranges::equal(body_of(packets, index), authentic[index] ? plain : zeros)) << index;
  }
}

TEST_P(PacketKeys, APacketWithoutRoomForATrailerFails) {
  for (std::size_t size = 0; size < kPacketBytes - kBodyBytes; ++size) {
    std::vector<std::byte> packet(size);
    EXPECT_FALSE(key.open(packet)) << size;
  }
}

TEST_P(PacketKeys, NoOtherNameOpensItsPackets) {
  const auto [ours, theirs, our_life, their_life] = name;
  for (const KeyName& other :
       {KeyName{theirs, ours, their_life, our_life}, KeyName{ours ^ kOffersAegis, theirs, our_life, their_life},
        KeyName{ours, theirs ^ kOffersAegis, our_life, their_life}, KeyName{ours, theirs, our_life, 5}}) {
    Packets packets = sealed_by(key, plain.data());
    Verdicts authentic{};
    EXPECT_EQ(PacketKey(job_key, other).open(run_of(packets), authentic), 0U);
  }
}

TEST_P(PacketKeys, PacketsAreWhatTheProtocolSays) {
  Packets packets = sealed_by(key, plain.data());
  const Bytes packet = run_of(packets)[1];
  std::vector<std::byte> cipher(kBodyBytes);
  AesGcm::Tag tag{};
  if (GetParam() == kOffersAegis) {
    const auto derived = load<Aegis::Key>(job_key.sign("sennit aegis-128l key 1", {bytes_of(name)}).data());
    const PlainAegis expected(derived, 101, packet.first(Header::kBytes), plain);
    cipher = expected.cipher, tag = expected.short_tag;
  } else {
    tag = AesGcm::make_openssl(job_key.sign("sennit packet key 1", {bytes_of(name)}))
              ->encrypt(101, packet.first<Header::kBytes>(), plain, cipher.data());
  }
  EXPECT_TRUE(std::ranges::equal(body_of(packets, 1), cipher) && std::ranges::equal(packet.last(tag.size()), tag));
}

TEST_P(PacketKeys, CopiesOutliveTheKeyAndWorkInSeveralThreads) {
  std::vector<std::jthread> lanes;
  for (std::uint64_t lane = 0; lane < 4; ++lane) {
    lanes.emplace_back([this, lane, copy = key] {
      for (std::uint64_t turn = 0; turn < 2000; ++turn) {
        Packets packets = sealed_by(copy, plain.data(), (lane << 32) + turn * kCount);
        Verdicts authentic{};
        ASSERT_EQ(copy.open(run_of(packets), authentic), kCount);
      }
    });
  }
  key = {};
}

// The race is the point: a peer may read a region while its owner writes it.
TEST_P(PacketKeys, TagsAreRightThoughTheSourceIsChanging) {
  std::array<std::atomic<std::uint8_t>, kBodyBytes> source{};
  const std::jthread writer([&](const std::stop_token& stop) {
    for (std::size_t turn = 0; !stop.stop_requested(); ++turn)
      source[turn * 16 % kBodyBytes].store(static_cast<std::uint8_t>(turn), std::memory_order_relaxed);
  });
  for (std::uint64_t turn = 0; turn < 20'000; ++turn) {
    Packets packets = sealed_by(key, reinterpret_cast<const std::byte*>(source.data()), turn * kCount);
    Verdicts authentic{};
    ASSERT_EQ(key.open(run_of(packets), authentic), kCount);
  }
}

INSTANTIATE_TEST_SUITE_P(Suites, PacketKeys, testing::Values(0, kOffersAegis));

}  // namespace
}  // namespace sennit::wire
