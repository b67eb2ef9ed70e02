// Mistakes that would lose data silently must not compile, or must be refused.
#include <array>

#include "conformance/suite.hpp"

namespace sennit::test {
namespace {

template <class Buffer>
constexpr std::array<bool, 6> kAccepted = {requires(Endpoint e){e.send(Peer{}, 0, std::declval<Buffer>());
}
, requires(Endpoint e) { e.write(Peer{}, {}, std::declval<Buffer>()); },
    requires(Endpoint e) { e.receive(Peer{}, 0, std::declval<Buffer>()); },
    requires(Endpoint e) { e.receive_claimed(Claim{}, std::declval<Buffer>()); },
    requires(Endpoint e) { e.read(Peer{}, {}, std::declval<Buffer>()); },
    std::is_constructible_v<MemoryRegion, Domain&, Buffer>
};  // namespace sennit::test

constexpr std::array<bool, 6> kByNone{}, kByAll{true, true, true, true, true, true};

static_assert(kAccepted<std::vector<int>> == kByNone && kAccepted<const std::vector<int>> == kByNone);
static_assert(kAccepted<std::string> == kByNone && kAccepted<std::array<int, 4>> == kByNone);
static_assert(kAccepted<std::vector<int>&> == kByAll && kAccepted<std::span<int>> == kByAll);
static_assert(std::is_convertible_v<std::array<Bytes, 2>, IoVec>, "the call copies a list of pieces");

template <class T>
constexpr bool kHasBytes = requires { bytes_of(std::declval<T>()); };
static_assert(kHasBytes<const int&> && !kHasBytes<int> && !kHasBytes<const Address>);

template <class Region>
constexpr bool kCanBeNamed = requires { std::declval<Region>().remote(); };
static_assert(kCanBeNamed<MemoryRegion&> && !kCanBeNamed<MemoryRegion>);

TEST_P(Conformance, InjectCopiesATemporary) {
  run(
      [](Rank& self) {
        self.endpoint.inject(self.other(), 1, std::vector<int>(2000, 7)).check();
        self.endpoint.flush().check();
      },
      [](Rank& self) {
        std::vector<int> got(2000);
        self.endpoint.receive(self.other(), 1, got).check();
        self.queue.next()->check();
        EXPECT_EQ(got, std::vector<int>(2000, 7));
      });
}

TEST_P(Conformance, ANegativeRankIsRefusedAndDoesNotMeanAnyPeer) {
  run(1, [](Rank& self) {
    for (const int rank : {-1, -2}) {
      EXPECT_EQ(self.endpoint.receive(Peer(rank), 1, {}).code(), Errc::unknown_peer);
      EXPECT_EQ(self.endpoint.peek(Peer(rank), 1).code(), Errc::unknown_peer);
    }
  });
}

}  // namespace
}  // namespace sennit::test
