#include "wire/survey.hpp"

#include <gtest/gtest.h>

#include <algorithm>

namespace sennit::wire {
namespace {

TEST(Survey, ShowsNothingAndTakesNoChangeWithoutTheKey) {
  const Secret key = Secret::from_text("key");
  const Address to = Address::ipv4(0x0a000001, 1);
  const Survey answer{.purpose = Survey::Purpose::answer,
                      .hop = Survey::Hop::forward,
                      .third = Address::ipv4(0x0a000002, 2),
                      .samples = {{.bytes_sent = 0x1122334455667788}}};
  const std::vector<std::byte> packet = sign(answer, to, key);
  EXPECT_EQ(verify_survey(packet, to, key), answer);
  EXPECT_TRUE(std::ranges::search(packet, bytes_of(answer.samples[0].bytes_sent)).empty());
  EXPECT_FALSE(verify_survey(packet, answer.third, key));
  EXPECT_FALSE(verify_survey(packet, to, Secret::from_text("other")));
  for (std::size_t bit = 8 * kChecksumBytes; bit < 8 * packet.size(); ++bit) {
    std::vector<std::byte> altered = packet;
    altered[bit / 8] ^= std::byte{1} << bit % 8;
    add_checksum(altered);
    EXPECT_FALSE(verify_survey(altered, to, key)) << bit;
  }
}

}  // namespace
}  // namespace sennit::wire
