#include <arpa/inet.h>

#include <array>
#include <thread>

#include "bindings/libfabric/api/client.hpp"
#include "support/descriptors.hpp"

namespace sennit::test {
namespace {

sockaddr_in loopback(std::uint16_t port) { return {AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}, {}}; }

int descriptor_of(fid* object) {
  int descriptor = -1;
  must(fi_control(object, FI_GETWAIT, &descriptor));
  return descriptor;
}

TEST(Objects, WhatIsInUseCannotBeClosed) {
  const Client client;
  for (fid* used : {&client.queue->fid, &client.peers->fid, &client.domain->fid, &client.fabric->fid}) {
    EXPECT_EQ(fi_close(used), -FI_EBUSY);
  }
}

TEST(Objects, AnEndpointNeedsAnAddressVectorAndEnabling) {
  const Client client;
  const auto ep =
      opened<fid_ep>([&](auto out) { return fi_endpoint(client.domain.get(), client.info.get(), out, nullptr); });
  EXPECT_EQ(fi_inject(ep.get(), "", 1, 0), -FI_EOPBADSTATE);
  EXPECT_EQ(fi_enable(ep.get()), -FI_ENOAV);
  EXPECT_EQ(fi_connect(ep.get(), nullptr, nullptr, 0), -FI_ENOSYS);
}

TEST(Objects, EndpointsShareADomainAndAQueue) {
  const Client client;
  const Owned<fid_ep> second = client.open_endpoint();
  char got = 0;
  must(fi_recv(second.get(), &got, 1, nullptr, FI_ADDR_UNSPEC, &got));
  must(fi_inject(client.ep(), "x", 1, client.insert(Client::name_of(second.get()))));
  EXPECT_EQ(client.next().op_context, &got);
  EXPECT_EQ(got, 'x');
}

TEST(Objects, ClosingAnEndpointDropsItsReceivesSilently) {
  const Client client;
  Owned<fid_ep> second = client.open_endpoint();
  char kept = 0, dropped = 0;
  must(fi_recv(client.ep(), &kept, 1, nullptr, FI_ADDR_UNSPEC, &kept));
  must(fi_cancel(&client.ep()->fid, &kept));
  must(fi_recv(second.get(), &dropped, 1, nullptr, FI_ADDR_UNSPEC, &dropped));
  second.reset();
  EXPECT_EQ(client.next_failure().op_context, &kept);
  EXPECT_TRUE(client.stays_quiet());
}

TEST(AddressVector, ANameCarriesItsIncarnationAndAnInvalidIncarnationIsIgnored) {
  const Client client, other;
  const auto looked_up = [&](const sockaddr_in& name) {
    sockaddr_in found{};
    std::size_t size = sizeof(found);
    must(fi_av_lookup(client.peers.get(), client.insert(name), &found, &size));
    return std::bit_cast<std::array<std::uint64_t, 2>>(found)[1];
  };
  const std::uint64_t spare = std::bit_cast<std::array<std::uint64_t, 2>>(other.name())[1];
  EXPECT_NE(spare, 0U);
  EXPECT_EQ(looked_up(other.name()), spare);

  sockaddr_in hand_made = loopback(1);
  std::ranges::fill(hand_made.sin_zero, 0xab);
  EXPECT_EQ(looked_up(hand_made), 0U);
}

TEST(AddressVector, ANumberIsReusedOnlyAfterAsManyRemovalsAsInsertions) {
  const Client client;
  fi_addr_t first = client.insert(loopback(1));
  EXPECT_EQ(client.insert(loopback(2)), 1u);
  EXPECT_EQ(client.insert(loopback(1)), first);

  sockaddr_in found{};
  std::size_t size = sizeof(found);
  must(fi_av_remove(client.peers.get(), &first, 1, 0));
  must(fi_av_lookup(client.peers.get(), first, &found, &size));
  EXPECT_EQ(found.sin_port, htons(1));
  must(fi_av_remove(client.peers.get(), &first, 1, 0));
  EXPECT_EQ(fi_av_lookup(client.peers.get(), first, &found, &size), -FI_EINVAL);
  EXPECT_EQ(fi_inject(client.ep(), "", 1, first), -FI_EINVAL);
  EXPECT_EQ(fi_inject(client.ep(), "", 1, (fi_addr_t{1} << 32) + 1), -FI_EINVAL);
  EXPECT_EQ(client.insert(loopback(3)), first);
}

TEST(AddressVector, AnAddressPrintedAsTextCanBeInserted) {
  const Client client;
  const sockaddr_in name = loopback(9);
  std::array<char, 64> text{};
  std::size_t size = text.size();
  EXPECT_STREQ(fi_av_straddr(client.peers.get(), &name, text.data(), &size), "fi_sockaddr_in://127.0.0.1:9");
  fi_addr_t number = FI_ADDR_NOTAVAIL;
  EXPECT_EQ(fi_av_insertsvc(client.peers.get(), text.data(), nullptr, &number, 0, nullptr), 1);
  EXPECT_EQ(number, client.insert(name));
}

TEST(EventQueue, ReportsAnAddressVectorsInsertions) {
  const Client client;
  fi_eq_attr events_attributes{.wait_obj = FI_WAIT_FD};
  const auto events =
      opened<fid_eq>([&](auto out) { return fi_eq_open(client.fabric.get(), &events_attributes, out, nullptr); });
  fi_av_attr attributes{.type = FI_AV_MAP, .flags = FI_EVENT};
  const auto peers =
      opened<fid_av>([&](auto out) { return fi_av_open(client.domain.get(), &attributes, out, nullptr); });
  must(fi_av_bind(peers.get(), &events->fid, 0));
  const std::array names{loopback(1), sockaddr_in{}};
  std::array<fi_addr_t, 2> numbers{};
  must(fi_av_insert(peers.get(), names.data(), names.size(), numbers.data(), 0, nullptr));
  EXPECT_TRUE(is_readable(descriptor_of(&events->fid)));

  std::uint32_t kind = 0;
  fi_eq_entry done{};
  fi_eq_err_entry error{};
  EXPECT_EQ(fi_eq_read(events.get(), &kind, &done, sizeof(done), 0), -FI_EAVAIL);
  EXPECT_GT(fi_eq_readerr(events.get(), &error, 0), 0);
  EXPECT_EQ(error.data, 1u);
  EXPECT_GT(fi_eq_sread(events.get(), &kind, &done, sizeof(done), kPatienceMs, 0), 0);
  EXPECT_EQ(kind, FI_AV_COMPLETE);
  EXPECT_EQ(done.data, 1u);
  EXPECT_FALSE(is_readable(descriptor_of(&events->fid)));
}

template <class Entry>
void expect_two_entries_in(fi_cq_format format) {
  const Pair pair({.format = format});
  std::array<char, 2> got{};
  for (char& letter : got) must(fi_recv(pair.b.ep(), &letter, 1, nullptr, 0, &letter));
  for (int i = 0; i < 2; ++i) must(fi_send(pair.a.ep(), "x", 1, nullptr, 0, nullptr));
  pair.a.next(), pair.a.next();
  std::array<Entry, 2> entries{};
  ASSERT_EQ(fi_cq_read(pair.b.queue.get(), entries.data(), entries.size()), 2);
  EXPECT_EQ(entries[1].op_context, &got[1]);
}

TEST(CompletionQueue, EntriesHaveTheSizeOfTheChosenFormat) {
  expect_two_entries_in<fi_cq_entry>(FI_CQ_FORMAT_CONTEXT);
  expect_two_entries_in<fi_cq_msg_entry>(FI_CQ_FORMAT_MSG);
  expect_two_entries_in<fi_cq_data_entry>(FI_CQ_FORMAT_DATA);
  expect_two_entries_in<fi_cq_tagged_entry>(FI_CQ_FORMAT_TAGGED);
}

TEST(CompletionQueue, AFailureKeepsItsPlaceAmongSuccesses) {
  const Pair pair;
  std::array<char, 3> got{};
  for (char& letter : got) must(fi_recv(pair.b.ep(), &letter, 1, nullptr, 0, &letter));
  for (const std::size_t size : {1, 2}) must(fi_inject(pair.a.ep(), "xy", size, 0));
  must(fi_send(pair.a.ep(), "z", 1, nullptr, 0, nullptr));
  pair.a.next();  // Nothing about the inject that was truncated comes first.

  std::array<fi_cq_tagged_entry, 3> entries{};
  EXPECT_EQ(fi_cq_read(pair.b.queue.get(), entries.data(), entries.size()), 1);
  fid* queue = &pair.b.queue->fid;
  EXPECT_EQ(fi_trywait(pair.b.fabric.get(), &queue, 1), -FI_EAGAIN);
  EXPECT_EQ(pair.b.next_failure().op_context, &got[1]);
  EXPECT_EQ(pair.b.next().op_context, &got[2]);
}

TEST(CompletionQueue, AClientOfAnOldApiVersionGetsTheShorterErrorEntry) {
  const Client client({.api_version = FI_VERSION(1, 0)});
  char buffer = 0;
  must(fi_recv(client.ep(), &buffer, 1, nullptr, FI_ADDR_UNSPEC, &buffer));
  must(fi_cancel(&client.ep()->fid, &buffer));
  fi_cq_err_entry entry{.err_data_size = 12345};
  ASSERT_EQ(fi_cq_readerr(client.queue.get(), &entry, 0), 1);
  EXPECT_EQ(entry.err_data_size, 12345u);
}

TEST(CompletionQueue, ItsDescriptorWakesASleeper) {
  const Pair pair;
  char got = 0;
  must(fi_recv(pair.b.ep(), &got, 1, nullptr, 0, nullptr));
  fid* queue = &pair.b.queue->fid;
  must(fi_trywait(pair.b.fabric.get(), &queue, 1));
  EXPECT_FALSE(is_readable(descriptor_of(queue)));
  must(fi_inject(pair.a.ep(), "x", 1, 0));
  EXPECT_TRUE(becomes_readable(descriptor_of(queue), std::chrono::milliseconds(kPatienceMs)));
}

TEST(CompletionQueue, ItsDescriptorStaysReadableWhenAnotherThreadPollsWithoutTaking) {
  const Pair pair;
  must(fi_recv(pair.b.ep(), nullptr, 0, nullptr, 0, nullptr));
  fid* queue = &pair.b.queue->fid;
  const int descriptor = descriptor_of(queue);
  must(fi_trywait(pair.b.fabric.get(), &queue, 1));
  must(fi_inject(pair.a.ep(), nullptr, 0, 0));
  while (fi_cq_read(pair.b.queue.get(), nullptr, 0) == -FI_EAGAIN) continue;
  EXPECT_TRUE(is_readable(descriptor));
  pair.b.next();
  EXPECT_FALSE(is_readable(descriptor));
}

TEST(CompletionQueue, ABlockedReaderGetsWhatAnotherReaderLeavesOfTheEntriesHeldBack) {
  constexpr int kRounds = 1000, kEntriesInRound = 3;
  const Pair pair;
  fid_cq* const queue = pair.b.queue.get();
  std::atomic<int> read = 0;
  std::atomic<bool> done = false;
  const auto take_one = [&](int timeout_ms) {
    fi_cq_tagged_entry entry{};
    if (fi_cq_sread(queue, &entry, 1, nullptr, timeout_ms) == 1) ++read;
  };
  const std::jthread reader([&] {
    while (!done) take_one(-1);
  });
  for (int round = 1; round <= kRounds && !HasFailure(); ++round) {
    const std::jthread passer_by(take_one, 1);
    for (int i = 0; i < kEntriesInRound; ++i) {
      must(fi_recv(pair.b.ep(), nullptr, 0, nullptr, 0, nullptr));
      must(fi_inject(pair.a.ep(), nullptr, 0, 0));
    }
    const Time deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(kPatienceMs);
    while (read < round * kEntriesInRound && std::chrono::steady_clock::now() < deadline) {
      fi_cq_read(queue, nullptr, 0);
      std::this_thread::yield();
    }
    EXPECT_EQ(read, round * kEntriesInRound);
  }
  done = true;
  must(fi_cq_signal(queue));
}

TEST(CompletionQueue, FiCqSignalEndsABlockingReadWithoutTimeout) {
  const Client client;
  const std::jthread reader([&] { EXPECT_TRUE(client.stays_quiet(-1)); });
  must(fi_cq_signal(client.queue.get()));
}

TEST(CompletionQueue, ABlockedReaderIsWokenWhenAnotherThreadPollsWithoutTaking) {
  constexpr int kCount = 300;
  const Client client;
  std::atomic<int> read = 0;
  const std::jthread reader([&] {
    for (; read < kCount; ++read) client.next();
  });
  const fi_addr_t self = client.insert(client.name());
  for (int i = 0; i < kCount; ++i) {
    must(fi_recv(client.ep(), nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
    must(fi_inject(client.ep(), nullptr, 0, self));
    while (read <= i) {
      fi_cq_read(client.queue.get(), nullptr, 0);
      std::this_thread::yield();
    }
  }
}

TEST(PollSet, ReturnsTheObjectsThatHaveSomethingToRead) {
  const Pair pair({.counter_flags = FI_RECV});
  fi_poll_attr attributes{};
  const auto set = opened<fid_poll>([&](auto out) { return fi_poll_open(pair.b.domain.get(), &attributes, out); });
  must(fi_poll_add(set.get(), &pair.b.queue->fid, 0));
  must(fi_poll_add(set.get(), &pair.b.counter->fid, 0));
  std::array<void*, 2> contexts{};
  EXPECT_EQ(fi_poll(set.get(), contexts.data(), 2), 0);

  char got = 0;
  must(fi_recv(pair.b.ep(), &got, 1, nullptr, 0, nullptr));
  must(fi_inject(pair.a.ep(), "x", 1, 0));
  must(fi_cntr_wait(pair.b.counter.get(), 1, kPatienceMs));
  EXPECT_EQ(fi_poll(set.get(), contexts.data(), 2), 2);
  EXPECT_EQ(fi_poll(set.get(), contexts.data(), 2), 1);
  EXPECT_EQ(contexts[0], &pair.b.queue);
  pair.b.next();
  EXPECT_EQ(fi_poll(set.get(), contexts.data(), 2), 0);
}

}  // namespace
}  // namespace sennit::test
