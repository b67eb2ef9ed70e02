// What a sender without the key can make an endpoint send, with packets that it has made up or overheard.
#include "paths/mesh.hpp"
#include "wire/hello.hpp"

namespace sennit::paths::testing {
namespace {

using Step = wire::Envelope::Step;

/// The sizes of what machine 1 sends within a millisecond of getting the packet. None of it arrives.
std::vector<std::size_t> answers_to(Mesh& mesh, const Packet& packet, std::size_t from = 0) {
  std::vector<std::size_t> sizes;
  mesh.passes = [&](Datagram& answer) {
    if (answer.from == 1) sizes.push_back(answer.bytes.size());
    return false;
  };
  mesh.inject({.from = from, .to = 1, .bytes = packet});
  mesh.run(1ms);
  mesh.passes = [](Datagram&) { return false; };
  return sizes;
}

Packet challenge(std::size_t size) {
  const wire::Envelope envelope{.step = Step::challenge, .source = address_of(0), .via = address_of(0)};
  Packet packet(size);
  std::ranges::copy(wire::EnvelopeKey(Secret::from_text("key")).seal(envelope, address_of(1)), packet.begin());
  return packet;
}

TEST(Amplification, APathChallengeWithoutAllOfItsPaddingDrawsNothing) {
  Mesh mesh(2);
  for (std::size_t size = wire::Envelope::kBytes; size < 512; ++size)
    ASSERT_TRUE(answers_to(mesh, challenge(size)).empty()) << size;
  EXPECT_EQ(answers_to(mesh, challenge(512)), std::vector<std::size_t>{512});
}

TEST(Amplification, APaddedHelloWithoutItsPaddingDrawsOnlyARefusal) {
  Mesh mesh(2);
  const wire::Hello hello{.nonce = 1, .from = address_of(0), .to = address_of(1), .packet_bytes = 1472, .padded = true};
  Packet packet = wire::sign(hello, Secret::from_text("key"));
  for (int replay = 0; replay < 100; ++replay) {
    const std::vector<std::size_t> sizes = answers_to(mesh, packet);
    ASSERT_TRUE(!sizes.empty() && sizes.size() <= 3 && std::ranges::max(sizes) <= packet.size());
  }
  packet.resize(wire::Hello::kBytes);
  wire::add_checksum(packet);
  EXPECT_EQ(answers_to(mesh, packet), std::vector{wire::kPrefixBytes});
}

TEST(Amplification, AMadeUpPacketInTheNameOfAPeerOnADetourDrawsNoLargerAnswer) {
  Mesh mesh(3);
  mesh.passes = [](Datagram& packet) { return !packet.between(0, 1); };
  ASSERT_TRUE(mesh.transfer(1000, 5s));
  mesh.run(10ms);
  for (std::size_t size = wire::kPrefixBytes; size < 200; size += 10) {
    for (const wire::Kind kind : {wire::Kind::session, wire::Kind::hello}) {
      Packet packet(size);
      packet[wire::kPrefixBytes - 1] = std::byte(kind);
      wire::add_checksum(packet);
      const std::vector<std::size_t> sizes = answers_to(mesh, packet);
      ASSERT_TRUE(sizes.size() == 1 && sizes[0] <= size) << size;
    }
  }
}

// Or an endpoint that has fallen behind would spend its time on answers that nobody waits for any more.
TEST(Amplification, APathChallengeThatHasLainUnreadForSecondsDrawsNothing) {
  Mesh mesh(2);
  mesh[1].arrival_time = mesh.now - 5s;
  EXPECT_TRUE(answers_to(mesh, challenge(512)).empty());
}

}  // namespace
}  // namespace sennit::paths::testing
