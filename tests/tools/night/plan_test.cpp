#include <gtest/gtest.h>

#include <algorithm>

#include "night/contents.hpp"
#include "night/plan/computing.hpp"
#include "night/plan/grid.hpp"
#include "night/plan/mix.hpp"
#include "night/plan/note_plan.hpp"
#include "night/plan/tree.hpp"

namespace sennit::night {
namespace {

TEST(Contents, ThePayloadCheckNoticesAnyFlippedBitAtEverySize) {
  for (std::size_t size = 1; size < 200; ++size) {
    std::vector<std::byte> buffer(size);
    fill(buffer, mix(size));
    ASSERT_TRUE(holds(buffer, mix(size)));
    for (std::size_t bit = 0; bit < 8 * size; ++bit) {
      buffer[bit / 8] ^= std::byte{1} << bit % 8;
      ASSERT_FALSE(holds(buffer, mix(size)));
      buffer[bit / 8] ^= std::byte{1} << bit % 8;
    }
  }
}

TEST(Contents, ThePayloadCheckNoticesSwappedPackets) {
  std::vector<std::byte> buffer(4096);
  fill(buffer, 42);
  std::swap_ranges(&buffer[1024], &buffer[2048], &buffer[2048]);
  EXPECT_FALSE(holds(buffer, 42));
}

TEST(Shuffle, ThePermutationCanBeInverted) {
  for (const int size : {1, 2, 5, 64, 1000}) {
    const Shuffle shuffle(size, 99);
    for (int position = 0; position < size; ++position) {
      ASSERT_LT(shuffle.at(position), size);
      ASSERT_EQ(shuffle.position_of(shuffle.at(position)), position);
    }
  }
}

TEST(Grid, IsNearACubeAndGivesTwentySixNeighbours) {
  EXPECT_EQ(Grid(24).sides(), (std::array{4, 3, 2}));
  EXPECT_EQ(Grid(7).sides(), (std::array{7, 1, 1}));
  const Grid grid(8000);
  EXPECT_EQ(grid.sides(), (std::array{20, 20, 20}));
  for (int direction = 0; direction < Grid::kDirections; ++direction) {
    EXPECT_EQ(grid.neighbour(grid.neighbour(19, direction), Grid::opposite(direction)), 19);
  }
  EXPECT_EQ(grid.others_around(19).size(), 26);
}

TEST(Tree, ReachesEveryRankOnce) {
  for (const int ranks : {1, 2, 17, 8000}) {
    std::size_t children = 0;
    for (int rank = 0; rank < ranks; ++rank) {
      for (const int child : Tree({rank, ranks}).children) {
        ASSERT_EQ(Tree({child, ranks}).parent, rank);
        ++children;
      }
    }
    EXPECT_EQ(children, ranks - 1);
  }
}

TEST(NotePlan, DestinationsAreSkewedButNoRankIsOverloaded) {
  for (const int ranks : {64, 512, 8000}) {
    const NotePlan plan({}, ranks);
    std::vector<std::size_t> sent_to(ranks);
    for (int rank = 0; rank < ranks; ++rank) {
      for (const Note& note : plan.sent_by(rank, 3)) {
        ASSERT_NE(note.to, rank);
        ASSERT_TRUE(note.size_bytes >= 8 && note.size_bytes <= 4096);
        ++sent_to[note.to];
      }
    }
    for (int rank = 0; rank < ranks; ++rank) ASSERT_EQ(plan.sent_to(rank, 3).size(), sent_to[rank]);
    EXPECT_GT(std::ranges::max(sent_to), 8 * plan.most_sent());
    EXPECT_LE(std::ranges::max(sent_to), plan.most_received());
    EXPECT_LE(plan.most_received(), 18 * plan.most_sent());
  }
}

TEST(Mix, AStepMovesAMegabyteForEachRankAtAnyJobSize) {
  for (const int ranks : {1, 8, 512, 8000}) {
    const Mix mix({}, ranks);
    std::size_t bytes = Mix::kTasks * (mix.tile_bytes + mix.image_bytes) + mix.share_bytes / Mix::kGatherPeriod;
    for (int direction = 0; direction < Grid::kDirections; ++direction) bytes += mix.halo_bytes(direction);
    EXPECT_NEAR(bytes, 1e6, 5e3) << ranks;
    EXPECT_LE(mix.share_bytes * ranks, 32'000'000);
  }
}

TEST(Computing, SomeRanksComputeMuchLongerThanOthers) {
  using namespace std::chrono_literals;
  int stragglers = 0;
  for (std::uint32_t step = 0; step < 10'000; ++step) stragglers += computing_time({}, 0, step) > 100us;
  EXPECT_NEAR(stragglers, 200, 50);
}

}  // namespace
}  // namespace sennit::night
