#include "base/sip_hash.hpp"

#include <gtest/gtest.h>

namespace sennit {
namespace {

// The key and the message are both the bytes 0 to 15. `openssl mac -macopt size:8 ... SIPHASH` gives the same.
TEST(SipHash, MatchesTheReferenceOutput) {
  constexpr SipHash::Key kBytes{0x0706050403020100, 0x0f0e0d0c0b0a0908};
  EXPECT_EQ(SipHash(kBytes)(kBytes[0], kBytes[1]), 0x3f2acc7f57c29bdbU);
}

}  // namespace
}  // namespace sennit
