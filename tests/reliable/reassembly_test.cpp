#include "reliable/receive/reassembly.hpp"

#include <gtest/gtest.h>

#include "base/random.hpp"

namespace sennit::reliable {
namespace {

TEST(Reassembly, OverlappingPiecesInAnyOrderGiveTheStreamOnceAndEveryPageComesBack) {
  Random random(1);
  std::vector<std::byte> stream(300'000), delivered;
  for (std::byte& byte : stream) byte = std::byte(random.next());
  PagePool pool(12 * PagePool::kPageBytes);
  Reassembly reassembly(777);
  int refused = 0;
  while (delivered.size() < stream.size()) {
    const std::size_t from = std::max<std::size_t>(delivered.size() + random.below(90'000), 2000) - 2000;
    if (from >= stream.size()) continue;
    const ConstBytes piece = ConstBytes(stream).subspan(from, std::min(1 + random.below(3000), stream.size() - from));
    refused += Reassembly::Kept::no_room == reassembly.add(777 + from, piece, pool, [&](ConstBytes bytes) {
      delivered.insert(delivered.end(), bytes.begin(), bytes.end());
    });
    std::uint64_t waiting = 0;
    for (const wire::Range& range : reassembly.ranges()) waiting += range.size();
    ASSERT_EQ(reassembly.total(), 777 + delivered.size() + waiting);
  }
  EXPECT_EQ(delivered, stream);
  EXPECT_GT(refused, 0);
  for (int page = 0; page < 12; ++page) EXPECT_NE(pool.take(0), nullptr);
}

}  // namespace
}  // namespace sennit::reliable
