#include "providers/udp/splicer.hpp"

#include <gtest/gtest.h>
#include <linux/filter.h>
#include <linux/seccomp.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <cstring>
#include <set>

#include "providers/datagram/packets.hpp"
#include "providers/udp/udp_provider.hpp"
#include "support/process.hpp"

namespace sennit::test {
namespace {

constexpr std::size_t kPacketBytes = 1000, kPackets = 60;

class SendBuffer : public testing::Test {
 protected:
  std::vector<std::string> send_from(std::byte* buffer, std::uint64_t seed, const Address& to) {
    const std::string text = random_text(kPackets * kPacketBytes - 7, seed);
    std::memcpy(buffer, text.data(), text.size());
    const BurstPiece piece{{buffer, text.size()}};
    EXPECT_EQ(sender->send(std::array{Burst{to, {&piece, 1}, kPacketBytes}}), 1U);
    return cut(text, kPacketBytes);
  }
  void expect_delivery(std::byte* buffer, std::uint64_t seed) {
    const auto sent = send_from(buffer, seed, receiver->address());
    EXPECT_EQ(collect(*receiver, kPackets), sent);
  }

  const std::unique_ptr<DatagramProvider> sender = udp::make_provider(on_loopback());
  const std::unique_ptr<DatagramProvider> receiver = udp::make_provider(on_loopback());
};

TEST_F(SendBuffer, EachIsLentOnceAndCarriesABurst) {
  std::set<std::byte*> lent;
  while (std::byte* buffer = sender->borrow_send_buffer()) {
    ASSERT_TRUE(lent.insert(buffer).second);
    expect_delivery(buffer, lent.size());
  }
  ASSERT_FALSE(lent.empty());
  sender->return_send_buffer(*lent.begin(), true);
  EXPECT_EQ(sender->borrow_send_buffer(), *lent.begin());
}

TEST_F(SendBuffer, AnUnreadBurstDoesNotShowWhatIsLaterBuiltInItsBuffer) {
  std::byte* buffer = sender->borrow_send_buffer();
  const auto sent = send_from(buffer, 1, receiver->address());
  sender->return_send_buffer(buffer, false);
  ASSERT_EQ(sender->borrow_send_buffer(), buffer);
  std::memset(buffer, '!', ProviderLimits::most_burst_bytes);
  EXPECT_EQ(collect(*receiver, kPackets), sent);
}

TEST_F(SendBuffer, ABurstThatCannotBeSentLeavesNothingBehindForTheNext) {
  send_from(sender->borrow_send_buffer(), 1, Address::ipv4(0xffffffff, 9));  // Broadcast is not allowed.
  expect_delivery(sender->borrow_send_buffer(), 2);
}

TEST_F(SendBuffer, IsCopiedWhereASandboxForbidsSplicing) {
  for (const unsigned forbidden : {SYS_vmsplice, SYS_splice}) {
    Process([&](const Channel&) {
      sock_filter rules[] = {BPF_STMT(BPF_LD | BPF_W | BPF_ABS, offsetof(seccomp_data, nr)),
                             BPF_JUMP(BPF_JMP | BPF_JEQ | BPF_K, forbidden, 0, 1),
                             BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ERRNO | EPERM),
                             BPF_STMT(BPF_RET | BPF_K, SECCOMP_RET_ALLOW)};
      const sock_fprog filter{std::size(rules), rules};
      ASSERT_EQ(::prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0), 0);
      ASSERT_EQ(::prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter), 0);
      auto sent = send_from(sender->borrow_send_buffer(), 1, receiver->address());
      EXPECT_EQ(collect(*receiver, kPackets), sent);
      EXPECT_EQ(sender->borrow_send_buffer(), nullptr);
    }).join();
  }
}

}  // namespace
}  // namespace sennit::test
