// Which cipher a session gets, whoever speaks first and whatever each side allows.
#include <map>

#include "reliable/pair.hpp"
#include "wire/hello.hpp"
#include "wire/packet_key.hpp"
#include "wire/session_packet.hpp"

namespace sennit::reliable::testing {
namespace {

using wire::Suite;

/// An encrypting side with a choice of cipher.
struct Choosing {
  Choosing(std::uint16_t port, std::string_view name, CipherChoice cipher) : side(port, name) {
    side.transport = make_transport(side, side, side.peers, side.statistics,
                                    {.settings = {.cipher = cipher},
                                     .job_key = Secret::from_text("key"),
                                     .incarnation = side.incarnation,
                                     .born = kStart,
                                     .named_incarnation = [this](PeerIndex) { return side.named; },
                                     .named_by = [] { return kStart; }});
  }

  Side side;
};

/// The parameters are the choices of the two sides.
struct Suites : ::testing::TestWithParam<std::tuple<CipherChoice, CipherChoice>> {
  void SetUp() override {
    if (wire::Aegis::available().empty()) GTEST_SKIP() << "this processor lacks the AES instructions";
    link.state = [this](const Side& from, Packet& packet) {
      overhear(from, packet);
      return 20us;
    };
  }

  static Suite suite_of(CipherChoice one, CipherChoice other) {
    return one == CipherChoice::automatic && other == one ? Suite::aegis_128l : Suite::aes_256_gcm;
  }
  static CipherChoice first_choice() { return std::get<0>(GetParam()); }
  static CipherChoice second_choice() { return std::get<1>(GetParam()); }

  void overhear(const Side& from, Packet packet) {
    Bytes bytes = packet;
    const bool of_session = wire::belongs_to_session(bytes);
    const bool has_hello = !of_session || wire::read_header(bytes, 0).has_hello;
    if (has_hello) {
      const auto hello = wire::verify(of_session ? wire::detach_hello(bytes) : bytes, key);
      if (hello && hello->echo != 0) last_hello = *hello;
    }
    if (of_session) last_packet[from.incarnation].assign(bytes.begin(), bytes.end());
  }
  /// The suite under which the last packet from one side to the other opens, by the nonces of the last hello.
  std::optional<Suite> suite_in_use(const Side& from, const Side& to) {
    wire::KeyName name{last_hello.nonce, last_hello.echo, from.incarnation, to.incarnation};
    if (last_hello.incarnation != from.incarnation) std::swap(name.sender_nonce, name.receiver_nonce);
    Packet packet = last_packet[from.incarnation];
    return wire::PacketKey(key, name).open(packet) ? std::optional(name.suite()) : std::nullopt;
  }
  bool exchange(Side& one, Side& other) {
    const std::uint64_t goal = other.received + 30'000, goal_back = one.received + 100;
    one.send_to(other, 30'000);
    if (!link.run(one, other, 9s, [&] { return other.received == goal; })) return false;
    other.send_to(one, 100);
    return link.run(one, other, 9s, [&] { return one.received == goal_back; });
  }
  void expect_sound(Side& one, Side& other, Suite suite) {
    ASSERT_TRUE(exchange(one, other));
    EXPECT_EQ(suite_in_use(one, other), suite);
    EXPECT_EQ(suite_in_use(other, one), suite);
    EXPECT_EQ(one.statistics.dropped_corrupt + other.statistics.dropped_corrupt, 0U);
  }

  const Secret key = Secret::from_text("key");
  Choosing first{1, "a", first_choice()}, second{2, "b", second_choice()};
  Side &a = first.side, &b = second.side;
  const Suite expected = suite_of(first_choice(), second_choice());
  Wire link;
  wire::Hello last_hello;
  std::map<std::uint64_t, Packet> last_packet;  ///< By its sender's incarnation.
};

TEST_P(Suites, AHandshakeGivesAegisOnlyIfBothAllowItAndIdlenessChangesNothing) {
  expect_sound(a, b, expected);
  link.run(a, b, 60s);
  expect_sound(b, a, expected);
  EXPECT_TRUE(a.endings.empty() && b.endings.empty());
}

TEST_P(Suites, AnIntroductionIsTurnedDownOnlyIfTheChoicesDiffer) {
  a.named = b.incarnation;
  a.send_to(b, 100);
  ASSERT_TRUE(link.run(a, b, 1s, [&] { return b.received == 100; }));
  EXPECT_LT(link.now - kStart, first_choice() == second_choice() ? 40us : 120us);
  expect_sound(a, b, expected);
  EXPECT_TRUE(a.endings.empty() && b.endings.empty());
}

TEST_P(Suites, HellosAndIntroductionsThatCrossFailNothingWhateverIsLost) {
  for (unsigned trial = 0; trial < 1024; ++trial) {
    Choosing one(1, "c", first_choice()), other(2, "d", second_choice());
    Side &c = one.side, &d = other.side;
    c.named = trial % 2 == 0 ? d.incarnation : 0;
    d.named = trial / 2 % 2 == 0 ? c.incarnation : 0;
    Wire lossy;
    lossy.state = [fates = trial / 2](const Side&, Packet&) mutable {
      return (fates /= 2) % 2 == 1 ? std::nullopt : std::optional(20us);
    };
    c.send_to(d, 100);
    d.send_to(c, 5000);
    ASSERT_TRUE(lossy.run(c, d, 5s, [&] { return d.received == 100 && c.received == 5000; })) << trial;
    ASSERT_TRUE(c.endings.empty() && d.endings.empty()) << trial;
    ASSERT_EQ(c.statistics.dropped_corrupt + d.statistics.dropped_corrupt, 0U) << trial;
  }
}

TEST_P(Suites, APeerThatRestartsWithTheOtherChoiceGetsTheSuiteForThat) {
  expect_sound(a, b, expected);
  link.run(a, b, 1s);
  const CipherChoice changed =
      second_choice() == CipherChoice::automatic ? CipherChoice::aes_gcm : CipherChoice::automatic;
  Choosing reborn(2, "b again", changed);
  reborn.side.named = a.incarnation;
  reborn.side.send_to(a, 100);
  ASSERT_TRUE(link.run(a, reborn.side, 9s, [&] { return a.met_new_incarnation && a.received == 100; }));
  expect_sound(reborn.side, a, suite_of(first_choice(), changed));
}

TEST_P(Suites, AHelloWhoseOfferHasBeenAlteredOpensNothing) {
  link.state = [](const Side&, Packet& packet) {
    if (packet.size() >= wire::Hello::kBytes) {
      store(&packet[wire::kChecksumBytes], wire::id_of(packet) ^ wire::kOffersAegis);
      wire::add_checksum(packet);
    }
    return 20us;
  };
  a.send_to(b, 100);
  link.run(a, b, 1s);
  EXPECT_EQ(b.received, 0U);
  EXPECT_EQ(b.peers.size(), 0U);
  EXPECT_GT(b.statistics.dropped_foreign, 0U);
}

const auto kChoices = ::testing::Values(CipherChoice::automatic, CipherChoice::aes_gcm);
INSTANTIATE_TEST_SUITE_P(Choices, Suites, ::testing::Combine(kChoices, kChoices));

}  // namespace
}  // namespace sennit::reliable::testing
