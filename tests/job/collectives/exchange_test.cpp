#include <gtest/gtest.h>

#include "job/collectives/arguments.hpp"
#include "sennit/status.hpp"

namespace sennit::collectives {
namespace {

TEST(Exchange, AReceiveMayOverlapNoOtherMessageButSendsMayShareTheirBytes) {
  std::array<std::byte, 16> memory{};
  const auto at = [&](std::size_t begin, std::size_t end) { return Bytes(memory).subspan(begin, end - begin); };
  const auto check = [](const std::vector<Outgoing>& sends, const std::vector<Incoming>& receives) {
    Arguments({.kind = Collective::Kind::exchange, .sends = sends, .receives = receives}, 0, 3);
  };
  EXPECT_NO_THROW(check({{1, at(0, 8)}, {2, at(2, 6)}}, {{1, at(8, 12)}, {2, at(12, 16)}, {2, at(3, 3)}}));
  EXPECT_THROW(check({{1, at(0, 8)}}, {{1, at(0, 8)}}), Error);
  EXPECT_THROW(check({{1, at(0, 8)}, {2, at(1, 2)}}, {{1, at(7, 9)}}), Error);
  EXPECT_THROW(check({{1, at(4, 8)}}, {{1, at(0, 5)}}), Error);
  EXPECT_THROW(check({}, {{1, at(4, 8)}, {2, at(0, 5)}}), Error);
}

}  // namespace
}  // namespace sennit::collectives
