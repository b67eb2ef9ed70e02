#include <sys/mman.h>

#include <array>
#include <numeric>

#include "bindings/libfabric/api/client.hpp"

namespace sennit::test {
namespace {

SENNIT_OVER_EACH_ROUTE(RemoteMemory);

constexpr std::uint64_t kKey = 42;

TEST_P(RemoteMemory, EveryAddressingAndKeyModeWorks) {
  for (const int mode : {0, FI_MR_VIRT_ADDR, FI_MR_PROV_KEY, int{FI_MR_BASIC}, int{FI_MR_SCALABLE}}) {
    const Pair pair({.mr_mode = mode});
    std::string memory = "........", got = "....";
    const Owned<fid_mr> region = pair.b.expose(memory.data(), memory.size(), kKey);
    const bool by_address = mode == FI_MR_VIRT_ADDR || mode == FI_MR_BASIC;
    const std::uint64_t base = by_address ? reinterpret_cast<std::uintptr_t>(memory.data()) : 0;
    EXPECT_EQ(region->key != kKey, mode == FI_MR_PROV_KEY || mode == FI_MR_BASIC);

    must(fi_write(pair.a.ep(), "abc", 3, nullptr, 0, base + 2, region->key, nullptr));
    EXPECT_EQ(pair.a.next().flags, FI_RMA | FI_WRITE);
    EXPECT_EQ(pair.b.settled(memory), "..abc...");
    must(fi_read(pair.a.ep(), got.data(), got.size(), nullptr, 0, base + 3, region->key, nullptr));
    EXPECT_EQ(pair.a.next().flags, FI_RMA | FI_READ);
    EXPECT_EQ(got, "bc..");
  }
}

TEST_P(RemoteMemory, BadAccessesFail) {
  const Pair pair;
  std::uint64_t memory = 0, got = 0;
  const Owned<fid_mr> region = pair.b.expose(&memory, sizeof(memory), kKey, FI_REMOTE_READ);
  fid_mr* twin = nullptr;
  EXPECT_EQ(fi_mr_reg(pair.b.domain.get(), &got, 1, FI_REMOTE_READ, 0, kKey, 0, &twin, nullptr), -FI_ENOKEY);
  must(fi_read(pair.a.ep(), &got, sizeof(got), nullptr, 0, 0, kKey + 1, nullptr));
  EXPECT_EQ(pair.a.next_failure().err, FI_EKEYREJECTED);
  must(fi_read(pair.a.ep(), &got, sizeof(got), nullptr, 0, 1, kKey, nullptr));
  EXPECT_EQ(pair.a.next_failure().err, FI_EACCES);
  must(fi_inject_write(pair.a.ep(), "x", 1, 0, 0, kKey));
  EXPECT_EQ(pair.a.next_failure().err, FI_EACCES);
  EXPECT_EQ(memory, 0u);
}

TEST_P(RemoteMemory, TheTargetCanCountAndHearOfWrites) {
  const Pair pair({.counter_flags = FI_REMOTE_WRITE});
  char memory = 0;
  const Owned<fid_mr> region = pair.b.expose(&memory, 1, kKey);
  must(fi_inject_write(pair.a.ep(), "x", 1, 0, 0, kKey));
  must(fi_inject_writedata(pair.a.ep(), "y", 1, 7, 0, 0, kKey));
  const fi_cq_tagged_entry entry = pair.b.next();
  EXPECT_EQ(entry.flags, FI_RMA | FI_REMOTE_WRITE | FI_REMOTE_CQ_DATA);
  EXPECT_EQ(entry.data, 7u);
  EXPECT_EQ(memory, 'y');
  EXPECT_EQ(fi_cntr_read(pair.b.counter.get()), 2u);

  must(fi_mr_bind(region.get(), &pair.b.counter->fid, FI_REMOTE_WRITE));
  must(fi_inject_write(pair.a.ep(), "z", 1, 0, 0, kKey));
  EXPECT_EQ(fi_cntr_wait(pair.b.counter.get(), 4, kPatienceMs), 0);
  EXPECT_EQ(fi_cntr_wait(pair.b.counter.get(), 5, 10), -FI_ETIMEDOUT);
}

TEST_P(RemoteMemory, AFencedSendFollowsTheWriteBeforeIt) {
  const Pair pair;
  const std::vector<char> sent(4 << 20, 'x');
  std::vector<char> memory(sent.size());
  const Owned<fid_mr> region = pair.b.expose(memory.data(), memory.size(), kKey);
  must(fi_recv(pair.b.ep(), nullptr, 0, nullptr, 0, nullptr));
  must(fi_write(pair.a.ep(), sent.data(), sent.size(), nullptr, 0, 0, kKey, nullptr));
  const fi_msg empty{};
  must(fi_sendmsg(pair.a.ep(), &empty, FI_FENCE));
  pair.b.next();
  EXPECT_TRUE(memory == sent);
  pair.a.next(), pair.a.next();
}

TEST_P(RemoteMemory, AtomicsUpdateFetchAndCompare) {
  const Pair pair;
  std::array<std::int32_t, 2> memory{10, 20}, operand{1, 2}, before{};
  const Owned<fid_mr> region = pair.b.expose(memory.data(), sizeof(memory), kKey);
  const std::array reversed{fi_ioc{&operand[1], 1}, fi_ioc{&operand[0], 1}};
  must(fi_atomicv(pair.a.ep(), reversed.data(), nullptr, 2, 0, 0, kKey, FI_INT32, FI_SUM, nullptr));
  EXPECT_EQ(pair.a.next().flags, FI_ATOMIC | FI_WRITE);

  must(fi_fetch_atomic(pair.a.ep(), nullptr, 2, nullptr, before.data(), nullptr, 0, 0, kKey, FI_INT32, FI_ATOMIC_READ,
                       nullptr));
  EXPECT_EQ(pair.a.next().flags, FI_ATOMIC | FI_READ);
  EXPECT_EQ(before, (std::array{12, 21}));

  const std::array expected{0, 21};
  must(fi_compare_atomic(pair.a.ep(), operand.data(), 2, nullptr, expected.data(), nullptr, before.data(), nullptr, 0,
                         0, kKey, FI_INT32, FI_CSWAP, nullptr));
  pair.a.next();
  EXPECT_EQ(pair.b.settled(memory), (std::array{12, 2}));
}

TEST_P(RemoteMemory, TheWholeAddressSpaceCanBeRegisteredAndAnUnmappedAddressFailsAtTheInitiator) {
  const Pair pair;
  const Owned<fid_mr> region = pair.b.expose(nullptr, SIZE_MAX, kKey);
  constexpr std::size_t kPart = 1 << 20;  // The mapping's parts are writable, read-only and inaccessible.
  auto* memory =
      static_cast<char*>(mmap(nullptr, 3 * kPart, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
  must(mprotect(memory + kPart, kPart, PROT_READ));
  must(mprotect(memory + 2 * kPart, kPart, PROT_NONE));
  const auto start = reinterpret_cast<std::uintptr_t>(memory);

  std::vector<char> sent(kPart), got(2 * kPart);
  std::iota(sent.begin(), sent.end(), 1);
  must(fi_write(pair.a.ep(), sent.data(), kPart, nullptr, 0, start, kKey, nullptr));
  must(fi_read(pair.a.ep(), got.data(), got.size(), nullptr, 0, start, kKey, nullptr));
  pair.a.next(), pair.a.next();
  EXPECT_TRUE(std::equal(sent.begin(), sent.end(), got.begin()));

  std::uint64_t one = 1, before = 0;
  for (const std::uint64_t bad : {0UL, start + 2 * kPart - 4, start + 2 * kPart, 1UL << 62, 1UL << 63, ~0UL - 7}) {
    must(fi_read(pair.a.ep(), got.data(), 8, nullptr, 0, bad, kKey, nullptr));
    EXPECT_EQ(pair.a.next_failure().err, FI_EACCES) << bad;
  }
  for (const std::uint64_t bad : {0UL, start + kPart, start + 2 * kPart, 1UL << 62}) {
    must(fi_write(pair.a.ep(), sent.data(), 8, nullptr, 0, bad, kKey, nullptr));
    must(fi_fetch_atomic(pair.a.ep(), &one, 1, nullptr, &before, nullptr, 0, bad, kKey, FI_UINT64, FI_SUM, nullptr));
    EXPECT_EQ(pair.a.next_failure().err, FI_EACCES) << bad;
    EXPECT_EQ(pair.a.next_failure().err, FI_EACCES) << bad;
  }
  must(fi_write(pair.a.ep(), sent.data(), kPart, nullptr, 0, start + 1, kKey, nullptr));
  EXPECT_EQ(pair.a.next_failure().err, FI_EACCES);
  must(fi_fetch_atomic(pair.a.ep(), &one, 1, nullptr, &before, nullptr, 0, start, kKey, FI_UINT64, FI_SUM, nullptr));
  pair.a.next();
  EXPECT_EQ(std::memcmp(&before, sent.data(), sizeof(before)), 0);
  munmap(memory, 3 * kPart);
}

TEST_P(RemoteMemory, CountersCanBeBoundAfterTheEndpointIsEnabled) {
  const Pair pair;
  char memory = 0;
  const Owned<fid_mr> region = pair.b.expose(&memory, 1, kKey);
  must(fi_ep_bind(pair.a.ep(), &pair.a.counter->fid, FI_WRITE));
  must(fi_ep_bind(pair.b.ep(), &pair.b.counter->fid, FI_REMOTE_WRITE));
  must(fi_inject_write(pair.a.ep(), "x", 1, 0, 0, kKey));
  EXPECT_EQ(fi_cntr_wait(pair.a.counter.get(), 1, kPatienceMs), 0);
  EXPECT_EQ(fi_cntr_wait(pair.b.counter.get(), 1, kPatienceMs), 0);
  EXPECT_EQ(fi_ep_bind(pair.a.ep(), &pair.b.counter->fid, FI_READ), -FI_EDOMAIN);
}

TEST_P(RemoteMemory, AFetchingAtomicScattersItsResultsOverSixteenPieces) {
  const Pair pair;
  for (const std::size_t piece_count : {1, 255}) {  // The first fits a control message, and the second does not.
    std::vector<std::uint8_t> memory(16 * piece_count), ones(memory.size(), 1), before(memory.size());
    std::iota(memory.begin(), memory.end(), 1);
    const std::vector<std::uint8_t> original = memory;
    const Owned<fid_mr> region = pair.b.expose(memory.data(), memory.size(), kKey);
    const fi_ioc operand{ones.data(), ones.size()};
    std::array<fi_ioc, 16> backwards{};
    for (std::size_t i = 0; i < 16; ++i) backwards[i] = {&before[(15 - i) * piece_count], piece_count};
    must(fi_fetch_atomicv(pair.a.ep(), &operand, nullptr, 1, backwards.data(), nullptr, 16, 0, 0, kKey, FI_UINT8,
                          FI_SUM, nullptr));
    pair.a.next();
    for (std::size_t i = 0; i < original.size(); ++i) {
      ASSERT_EQ(before[(15 - i / piece_count) * piece_count + i % piece_count], original[i]);
      ASSERT_EQ(pair.b.settled(memory)[i], std::uint8_t(original[i] + 1));
    }
  }
}

TEST_P(RemoteMemory, EveryAtomicThatIsAdvertisedWorksAndNoOtherIsAccepted) {
  const Pair pair;
  std::uint64_t memory = 0, operand = 0, before = 0;
  const Owned<fid_mr> region = pair.b.expose(&memory, sizeof(memory), kKey);
  for (int number = 0; number < FI_DATATYPE_LAST * int{FI_ATOMIC_OP_LAST}; ++number) {
    const auto type = static_cast<fi_datatype>(number % FI_DATATYPE_LAST);
    const auto op = static_cast<fi_op>(number / FI_DATATYPE_LAST);
    const bool compares = op >= FI_CSWAP;
    fi_atomic_attr limits{};
    const int advertised =
        fi_query_atomic(pair.a.domain.get(), type, op, &limits, compares ? FI_COMPARE_ATOMIC : FI_FETCH_ATOMIC);
    const ssize_t posted =
        compares ? fi_compare_atomic(pair.a.ep(), &operand, 1, nullptr, &operand, nullptr, &before, nullptr, 0, 0, kKey,
                                     type, op, nullptr)
                 : fi_fetch_atomic(pair.a.ep(), &operand, 1, nullptr, &before, nullptr, 0, 0, kKey, type, op, nullptr);
    ASSERT_EQ(posted, advertised) << "type " << type << ", operation " << op;
    if (posted == 0) pair.a.next();
  }
}

}  // namespace
}  // namespace sennit::test
