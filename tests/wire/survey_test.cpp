#include "wire/survey.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace sennit::wire {
namespace {

TEST(Survey, ShowsNothingAndTakesNoChangeWithoutTheKey) {
  const Secret key = Secret::from_text("key");
  const Address to = Address::ipv4(0x0a000001, 1);
  const Survey answer{.purpose = Survey::Purpose::answer, .samples = {{.bytes_sent = 0x1122334455667788}}};
  const std::vector<std::byte> packet = sign(answer, to, key);
  EXPECT_EQ(verify_survey(packet, to, key), answer);
  EXPECT_TRUE(std::ranges::search(packet, bytes_of(answer.samples[0].bytes_sent)).empty());
  for (std::size_t at = kChecksumBytes; at < packet.size(); ++at) {
    std::vector<std::byte> altered = packet;
    altered[at] ^= std::byte{1};
    add_checksum(altered);
    EXPECT_FALSE(verify_survey(altered, to, key)) << at;
  }
}

}  // namespace
}  // namespace sennit::wire
