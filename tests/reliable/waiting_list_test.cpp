#include "reliable/congestion/waiting_list.hpp"

#include <gtest/gtest.h>

#include <vector>

namespace sennit::reliable {
namespace {

TEST(WaitingList, ListsEachPeerOnceInTheOrderOfItsFirstRequest) {
  WaitingList list;
  list.add(PeerIndex{7}, 100);
  list.add(PeerIndex{3}, 200);
  list.add(PeerIndex{9000}, 300);
  list.add(PeerIndex{7}, 400);
  list.remove(PeerIndex{3});
  std::vector<std::pair<PeerIndex, std::uint32_t>> taken;
  while (const auto request = list.take_first()) taken.emplace_back(request->peer, request->bytes);
  EXPECT_EQ(taken, (decltype(taken){{PeerIndex{7}, 400}, {PeerIndex{9000}, 300}}));
  EXPECT_TRUE(list.empty());
}

}  // namespace
}  // namespace sennit::reliable
