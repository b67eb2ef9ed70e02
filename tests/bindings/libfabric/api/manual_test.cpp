// Rules of libfabric's manual that few clients rely on.
#include <arpa/inet.h>
#include <sys/mman.h>

#include <future>

#include "bindings/libfabric/api/client.hpp"

namespace sennit::test {
namespace {

TEST(Manual, AQueueSaysWhichFormatItChose) {
  const Client client;
  fi_cq_attr attributes{.format = FI_CQ_FORMAT_UNSPEC};
  opened<fid_cq>([&](auto out) { return fi_cq_open(client.domain.get(), &attributes, out, nullptr); });
  EXPECT_EQ(attributes.format, FI_CQ_FORMAT_CONTEXT);
}

TEST(Manual, SymmetricInsertionCountsPortsWithinNodes) {
  const Client client;
  fi_addr_t numbers[4];
  ASSERT_EQ(fi_av_insertsym(client.peers.get(), "127.0.0.255", 2, "7000", 2, numbers, 0, nullptr), 4);
  std::vector<std::string> found;
  for (const fi_addr_t number : numbers) {
    sockaddr_in name{};
    std::size_t size = sizeof name;
    must(fi_av_lookup(client.peers.get(), number, &name, &size));
    found.push_back(Address::ipv4(ntohl(name.sin_addr.s_addr), ntohs(name.sin_port)).to_string());
  }
  EXPECT_EQ(found,
            (std::vector<std::string>{"127.0.0.255:7000", "127.0.0.255:7001", "127.0.1.0:7000", "127.0.1.0:7001"}));
}

TEST(Manual, ARawKeyMapsToTheRegionsKey) {
  const Client client;
  std::uint64_t memory = 0, base = 1, key = 0;
  const Owned<fid_mr> region = client.expose(&memory, sizeof memory, 77);
  std::uint8_t raw[16];
  std::size_t size = 1;
  EXPECT_EQ(fi_mr_raw_attr(region.get(), &base, raw, &size, 0), -FI_ETOOSMALL);
  must(fi_mr_raw_attr(region.get(), &base, raw, &size, 0));
  must(fi_mr_map_raw(client.domain.get(), base, raw, size, &key, 0));
  EXPECT_EQ(base, 0u);
  EXPECT_EQ(key, 77u);
}

TEST(Manual, ANumericHostIsNotLookedUp) {
  fi_info* info = nullptr;
  EXPECT_EQ(fi_getinfo(FI_VERSION(1, 17), "localhost", "7", FI_NUMERICHOST, sennit_hints().get(), &info), -FI_ENODATA);
}

TEST(Manual, ARegionNeedsItsPagesOnlyWhenTheyAreAccessed) {
  const Pair pair;
  constexpr std::size_t kSize = 1 << 20;
  auto* const heap = static_cast<char*>(mmap(nullptr, kSize, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  Owned<fid_mr> region = pair.b.expose(heap, kSize, 7);
  fid_mr* second = nullptr;
  EXPECT_EQ(fi_mr_reg(pair.b.domain.get(), heap, kSize, FI_REMOTE_READ, 0, 7, 0, &second, nullptr), -FI_ENOKEY);
  must(fi_write(pair.a.ep(), "x", 1, nullptr, 0, 0, 7, nullptr));
  EXPECT_EQ(pair.a.next_failure().err, FI_EACCES);
  must(mprotect(heap, kSize, PROT_READ | PROT_WRITE));
  must(fi_write(pair.a.ep(), "x", 1, nullptr, 0, 0, 7, nullptr));
  pair.a.next();
  EXPECT_EQ(pair.b.settled(*heap), 'x');
  region.reset();
  munmap(heap, kSize);
}

TEST(Manual, AnAtomicStaysWithinItsRemoteRange) {
  const Pair pair;
  std::uint64_t target[2] = {}, addends[2] = {1, 2};
  const Owned<fid_mr> region = pair.b.expose(target, sizeof target, 7);
  const fi_ioc local{addends, 2};
  fi_rma_ioc remote{0, 1, 7};
  const fi_msg_atomic message{&local, nullptr, 1, 0, &remote, 1, FI_UINT64, FI_SUM, nullptr, 0};
  ASSERT_EQ(fi_atomicmsg(pair.a.ep(), &message, 0), -FI_EINVAL);
  remote.count = 2;
  must(fi_atomicmsg(pair.a.ep(), &message, 0));
  pair.a.next();
  EXPECT_EQ(pair.b.settled(target[1]), 2u);
}

TEST(Manual, AnyChangeOfACountersErrorsEndsItsWait) {
  const Client client;
  std::uint64_t errors = UINT32_MAX;
  must(fi_cntr_seterr(client.counter.get(), errors));
  auto wait = std::async(std::launch::async, [&] { return fi_cntr_wait(client.counter.get(), 1, kPatienceMs); });
  while (wait.wait_for(std::chrono::milliseconds(10)) != std::future_status::ready)
    must(fi_cntr_seterr(client.counter.get(), --errors));
  EXPECT_EQ(wait.get(), -FI_EAVAIL);
}

TEST(Manual, AFailureThatWasReadFromTheQueueEndsNoLaterWait) {
  const Pair pair({.counter_flags = FI_WRITE});
  must(fi_write(pair.a.ep(), "x", 1, nullptr, 0, 0, 7, nullptr));
  pair.a.next_failure();
  EXPECT_EQ(fi_cntr_wait(pair.a.counter.get(), 1, 1), -FI_ETIMEDOUT);
  for (int i = 0; i < 2; ++i) must(fi_write(pair.a.ep(), "x", 1, nullptr, 0, 0, 7, nullptr));
  pair.a.next_failure();
  EXPECT_EQ(fi_cntr_wait(pair.a.counter.get(), 1, kPatienceMs), -FI_EAVAIL);
}

TEST(Manual, ADiscardedMessageIsNotCounted) {
  const Pair pair({.counter_flags = FI_RECV});
  for (int i = 0; i < 3; ++i) must(fi_tinject(pair.a.ep(), nullptr, 0, 0, i / 2));
  must(fi_trecv(pair.b.ep(), nullptr, 0, nullptr, 0, 1, 0, nullptr));
  pair.b.next();
  fi_context context{};
  const fi_msg_tagged message{.context = &context};
  for (const std::uint64_t flags : {FI_PEEK | FI_DISCARD, FI_PEEK | FI_CLAIM, FI_CLAIM | FI_DISCARD}) {
    must(fi_trecvmsg(pair.b.ep(), &message, flags));
    pair.b.next();
    EXPECT_EQ(fi_cntr_read(pair.b.counter.get()), 1u);
  }
}

}  // namespace
}  // namespace sennit::test
