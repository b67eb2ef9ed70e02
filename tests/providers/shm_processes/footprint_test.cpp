#include <fmt/core.h>
#include <gtest/gtest.h>

#include <map>

#include "providers/shm_processes/crew.hpp"
#include "support/descriptors.hpp"

namespace sennit::shm {
namespace {

// Counts all that is mapped, touched or not, so no traffic can need more.
TEST(Footprint, SixtyFourProcessesAllToAllStayWithinFourMiBAndAFewDescriptorsEach) {
  Crew crew({.workers = 64, .largest = 16 << 10, .peer_timeout = std::chrono::minutes(1)});
  ASSERT_TRUE(crew.all_advance(64, 2));
  std::map<std::uint64_t, std::size_t> segments;
  std::ptrdiff_t descriptors = 0;
  for (int rank = 0; rank < 64; ++rank) {
    for (const SharedRange& mapping : shared_mappings(crew.process(rank))) segments[mapping.inode] = mapping.size;
    descriptors = std::max(descriptors, test::open_descriptors(std::to_string(crew.process(rank))));
  }
  double mebibytes = 0;
  for (const auto& [inode, size] : segments) mebibytes += static_cast<double>(size) / (1 << 20) / 64;
  fmt::print("{:.2f} MiB of shared memory for each process, and at most {} descriptors\n", mebibytes, descriptors);
  EXPECT_GT(mebibytes, 0) << "the library's mappings were not recognised";
  EXPECT_LE(mebibytes, 4);
  EXPECT_LT(descriptors, 32);
  EXPECT_EQ(crew.total(64, &Ledger::Pair::wrong_bytes), 0U);
}

}  // namespace
}  // namespace sennit::shm
