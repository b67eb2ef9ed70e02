// The C interface without a job: a server and a client that know each other only by address.
#include <gmock/gmock.h>
#include <poll.h>

#include "sennit/sennit.h"
#include "support/node.hpp"

namespace sennit::test {
namespace {

constexpr double kPatienceSeconds = to_seconds(kPatience);

#define ASSERT_OK(call) ASSERT_EQ(call, SENNIT_OK) << sennit_last_error()

class CEndpoints : public testing::TestWithParam<std::string> {
 protected:
  int open(sennit_endpoint** endpoint, const std::string& at) const {
    const std::string providers = "providers=" + own.providers, key = "key=" + own.key;
    const char* const settings[] = {providers.c_str(), key.c_str(), nullptr};
    return sennit_open(endpoint, at.c_str(), settings);
  }

  void SetUp() override {
    ASSERT_OK(open(&server, own.interface + ":0"));
    ASSERT_OK(open(&client, own.interface + ":0"));
    sennit_address address = sennit_own_address(server);
    char text[SENNIT_ADDRESS_TEXT_SIZE];
    ASSERT_OK(sennit_parse_address(sennit_format_address(&address, text), &address));
    ASSERT_OK(sennit_insert(client, &address, &to_server));
  }
  void TearDown() override { sennit_close(client), sennit_close(server); }

  const Settings own = private_settings(GetParam());
  sennit_endpoint* server = nullptr;
  sennit_endpoint* client = nullptr;
  int to_server = -1;
  sennit_completion done{};
};

TEST_P(CEndpoints, ColumnsAreWrittenAccumulatedReadAndSent) {
  using Grid = std::array<std::array<int, 3>, 2>;
  Grid near{{{1, 2, 3}, {4, 5, 6}}}, far{};
  const sennit_dimension rows{2, sizeof near[0]};
  const sennit_strides column{sizeof(int), 1, &rows}, without_dimensions{sizeof(int), 1, nullptr};
  sennit_region *region = nullptr, *tally = nullptr;
  ASSERT_OK(sennit_register(server, &far, sizeof far, SENNIT_READABLE | SENNIT_WRITABLE, &region));
  ASSERT_OK(sennit_allocate(server, 16, SENNIT_WRITABLE, &tally));
  const sennit_remote remote = sennit_region_remote(region), count = sennit_region_remote(tally);
  const std::array<sennit_remote, 2> once{count, {count.key, count.offset + 8}};
  const auto finish = [&](int posted) {
    return posted != SENNIT_OK ? posted : sennit_next(client, &done, kPatienceSeconds);
  };
  ASSERT_OK(finish(sennit_write_strided(client, to_server, remote, &column, &near[0][2], &column, nullptr)));
  const auto add_once = [&](unsigned flags) {
    const sennit_options options{.flags = flags};
    return finish(sennit_accumulate(client, to_server, remote, SENNIT_SUM, SENNIT_I32, &near, sizeof near, once.data(),
                                    &options));
  };
  EXPECT_EQ(add_once(0), SENNIT_VALUES_DIFFER);
  for (const unsigned flag : {SENNIT_HAS_DIGEST, SENNIT_HAS_DIGEST, SENNIT_VALUES_MAY_DIFFER})
    ASSERT_OK(add_once(flag));
  ASSERT_OK(finish(sennit_accumulate_strided(client, to_server, remote, &column, SENNIT_PRODUCT, SENNIT_I32,
                                             &near[0][1], &column, nullptr, nullptr)));
  EXPECT_EQ(far, (Grid{{{8, 2, 3}, {50, 5, 6}}}));
  ASSERT_OK(finish(sennit_read_strided(client, to_server, remote, &column, &near[0][1], &column, nullptr)));
  ASSERT_OK(sennit_receive_strided(server, SENNIT_ANY_PEER, 1, &far[0][2], &column, nullptr));
  ASSERT_OK(finish(sennit_send_strided(client, to_server, 1, &near[0][1], &column, nullptr)));
  EXPECT_EQ(far, (Grid{{{8, 2, 8}, {50, 5, 50}}}));
  EXPECT_EQ(sennit_send_strided(client, to_server, 1, &near, nullptr, nullptr), SENNIT_INVALID_ARGUMENT);
  EXPECT_EQ(sennit_send_strided(client, to_server, 1, &near, &without_dimensions, nullptr), SENNIT_INVALID_ARGUMENT);
  sennit_deregister(region), sennit_deregister(tally);
}

TEST_P(CEndpoints, AWaitForAllThatTimesOutKeepsEveryResult) {
  sennit_request* requests[2] = {};
  for (sennit_request*& request : requests) {
    const sennit_options options{.request = &request};
    ASSERT_OK(sennit_receive_with(client, to_server, 1, nullptr, 0, &options));
  }
  sennit_completion both[2];
  ASSERT_EQ(sennit_request_cancel(requests[1]), 1);
  EXPECT_EQ(sennit_request_wait_all(requests, 2, both, 0), SENNIT_TIMED_OUT);
  EXPECT_EQ(both[1].error, SENNIT_CANCELED);
  ASSERT_EQ(sennit_request_cancel(requests[0]), 1);
  EXPECT_EQ(sennit_request_wait_all(requests, 2, both, 0), SENNIT_CANCELED);
  EXPECT_EQ(both[1].error, SENNIT_CANCELED);
  EXPECT_TRUE(requests[0] == nullptr && requests[1] == nullptr);
}

TEST_P(CEndpoints, AServerClaimsAMessageAnswersItsUnlistedSenderAndHearsItLeave) {
  char first[] = "hel", second[] = "lo", got[8] = "", answer[8] = "";
  const sennit_piece pieces[] = {{first, 3}, {second, 3}};
  sennit_request* requests[2] = {};
  const sennit_options sending{.request = &requests[0], .data = 7, .flags = SENNIT_PIECES | SENNIT_HAS_DATA};
  const sennit_options receiving{.context = answer, .request = &requests[1]};
  ASSERT_OK(sennit_send_with(client, to_server, 1, pieces, 2, &sending));
  ASSERT_OK(sennit_receive_with(client, to_server, 2, answer, sizeof answer, &receiving));
  EXPECT_EQ(sennit_request_wait_all(requests, 2, nullptr, 0), SENNIT_TIMED_OUT);

  do ASSERT_OK(sennit_peek(server, SENNIT_ANY_PEER, 1, SENNIT_CLAIM, nullptr));
  while (sennit_next(server, &done, kPatienceSeconds) == SENNIT_NO_MESSAGE);
  ASSERT_OK(sennit_receive_claimed(server, done.claim, got, done.message_size, nullptr));
  ASSERT_OK(sennit_next(server, &done, kPatienceSeconds));
  EXPECT_STREQ(got, "hello");
  EXPECT_EQ(done.data, 7U);
  EXPECT_EQ(done.peer, SENNIT_UNLISTED_PEER);

  int index = -1, to_client = -1;
  ASSERT_OK(sennit_request_wait_any(requests, 2, &index, nullptr, kPatienceSeconds));
  EXPECT_TRUE(index == 0 && requests[0] == nullptr);
  ASSERT_OK(sennit_insert(server, &done.address, &to_client));
  EXPECT_EQ(sennit_find(server, &done.address), to_client);
  ASSERT_OK(sennit_inject(server, to_client, 2, "ok", 3));
  sennit_completion both[2];
  ASSERT_OK(sennit_request_wait_all(requests, 2, both, kPatienceSeconds));
  EXPECT_STREQ(static_cast<char*>(both[1].context), "ok");

  ASSERT_OK(sennit_watch(server, to_client, nullptr));
  sennit_close(std::exchange(client, nullptr));
  EXPECT_EQ(sennit_next(server, &done, kPatienceSeconds), SENNIT_PEER_CLOSED);
  EXPECT_EQ(done.operation, SENNIT_WATCH);
  pollfd events{sennit_event_descriptor(server), POLLIN};
  ASSERT_EQ(poll(&events, 1, 60'000), 1);
  sennit_event event;
  ASSERT_OK(sennit_next_event(server, &event, 0));
  EXPECT_TRUE(event.kind == SENNIT_EVENT_CLOSED && event.peer == to_client);
  EXPECT_EQ(poll(&events, 1, 0), 0);
}

TEST_P(CEndpoints, CountersCountOperationsAndTheWritesToARegionWithAChosenKey) {
  sennit_counter *landed, *ended;
  ASSERT_OK(sennit_counter_open(server, &landed));
  ASSERT_OK(sennit_counter_open(client, &ended));
  const std::uint64_t key = 42, five = 5;
  std::uint64_t memory = 0, seen = 0;
  sennit_region* region;
  ASSERT_OK(sennit_register_with(server, &memory, 8, SENNIT_READABLE | SENNIT_WRITABLE, &key, landed, &region));
  const sennit_identity owner = sennit_own_identity(server);
  ASSERT_OK(sennit_insert_identity(client, &owner, &to_server));
  ASSERT_OK(sennit_forget_keys(client, to_server));
  const sennit_options counted{.counter = ended, .flags = SENNIT_QUIET};
  ASSERT_OK(sennit_write_with(client, to_server, {key}, &five, 8, &counted));
  ASSERT_OK(sennit_atomic_with(client, to_server, {key}, SENNIT_SUM, SENNIT_U64, 1, &five, nullptr, nullptr, &counted));
  ASSERT_OK(sennit_read_with(client, to_server, {key}, &seen, 8, &counted));
  ASSERT_OK(sennit_counter_wait(ended, 3, kPatienceSeconds));
  EXPECT_EQ(seen, 10U);
  EXPECT_EQ(sennit_counter_value(landed), 2U);
  EXPECT_EQ(sennit_next(client, nullptr, 0), SENNIT_TIMED_OUT);
  sennit_deregister(region);
  sennit_counter_close(landed), sennit_counter_close(ended);
}

TEST_P(CEndpoints, MistakesAreRefusedWithAReason) {
  EXPECT_EQ(sennit_receive(client, -1, 1, 0, nullptr, 0, nullptr), SENNIT_UNKNOWN_PEER);
  EXPECT_EQ(sennit_barrier(client), SENNIT_INVALID_ARGUMENT);
  sennit_endpoint* other = nullptr;
  EXPECT_STREQ(sennit_error_name(sennit_open(&other, "nowhere", nullptr)), "invalid_argument");
  EXPECT_THAT(sennit_last_error(), testing::HasSubstr("'nowhere' is no address"));
}

TEST_P(CEndpoints, NegativeSizesAndUnknownRightsAreRefused) {
  char byte = 0;
  const sennit_piece wrapping_to_one[] = {{&byte, SIZE_MAX}, {&byte, 2}};
  const sennit_options copied_pieces{.flags = SENNIT_PIECES | SENNIT_COPY};
  EXPECT_EQ(sennit_send(client, to_server, 1, &byte, SIZE_MAX, nullptr), SENNIT_INVALID_ARGUMENT);
  EXPECT_EQ(sennit_send_with(client, to_server, 1, wrapping_to_one, 2, &copied_pieces), SENNIT_INVALID_ARGUMENT);
  sennit_region* region = nullptr;
  EXPECT_EQ(sennit_register(client, &byte, SIZE_MAX, SENNIT_READABLE, &region), SENNIT_INVALID_ARGUMENT);
  for (const int rights : {4, 256 | SENNIT_WRITABLE, -1}) {
    EXPECT_EQ(sennit_register(client, &byte, 1, rights, &region), SENNIT_INVALID_ARGUMENT) << rights;
  }
}

TEST_P(CEndpoints, ACallWithTooManyPiecesLeavesNoRequest) {
  const std::vector<sennit_piece> pieces(Limits::pieces + 1);
  auto* request = reinterpret_cast<sennit_request*>(&done);  // As if it had never been set.
  const sennit_options options{.request = &request, .flags = SENNIT_PIECES};
  EXPECT_EQ(sennit_send_with(client, to_server, 1, pieces.data(), pieces.size(), &options), SENNIT_TOO_LARGE);
  EXPECT_EQ(request, nullptr);
}

TEST_P(CEndpoints, AnIdentitySaysWhoseMessageIsWaitingAfterARestart) {
  const sennit_address address = sennit_own_address(server), clients = sennit_own_address(client);
  char text[SENNIT_IDENTITY_TEXT_SIZE], got[4] = "";
  sennit_close(server);
  ASSERT_OK(open(&server, sennit_format_address(&address, text)));
  const sennit_identity successor = sennit_own_identity(server);
  int to_client = -1;
  ASSERT_OK(sennit_insert(server, &clients, &to_client));
  ASSERT_OK(sennit_inject(server, to_client, 1, "new", 4));
  sennit_close(std::exchange(server, nullptr));

  EXPECT_EQ(sennit_restarted(client, to_server, &address), SENNIT_AMBIGUOUS_RESTART);
  EXPECT_THAT(sennit_last_error(), testing::HasSubstr("sennit_restarted_as"));
  sennit_identity read{}, listed{};
  EXPECT_EQ(sennit_parse_identity("127.0.0.1:9@5f0c", &read), SENNIT_INVALID_ARGUMENT);
  ASSERT_OK(sennit_parse_identity(sennit_format_identity(&successor, text), &read));
  ASSERT_OK(sennit_restarted_as(client, to_server, &read));
  ASSERT_OK(sennit_identity_of(client, to_server, &listed));
  EXPECT_EQ(std::memcmp(&listed, &successor, sizeof listed), 0);
  int again = -1;
  ASSERT_OK(sennit_insert_identity(client, &read, &again));
  ASSERT_OK(sennit_receive(client, again, 1, 0, got, sizeof got, nullptr));
  ASSERT_OK(sennit_next(client, &done, kPatienceSeconds));
  EXPECT_STREQ(got, "new");
  EXPECT_EQ(done.peer, to_server);
}

TEST_P(CEndpoints, AnAllocatedRegionOwnsItsMemoryEvenAfterItsEndpointHasClosed) {
  sennit_region* region = nullptr;
  EXPECT_EQ(sennit_allocate(server, SIZE_MAX, SENNIT_WRITABLE, &region), SENNIT_INVALID_ARGUMENT);
  ASSERT_OK(sennit_allocate(server, 8, SENNIT_WRITABLE, &region));
  ASSERT_OK(sennit_write(client, to_server, sennit_region_remote(region), "hello", 5, nullptr));
  ASSERT_OK(sennit_next(client, nullptr, kPatienceSeconds));
  sennit_close(std::exchange(server, nullptr));
  EXPECT_STREQ(static_cast<const char*>(sennit_region_memory(region)), "hello");
  sennit_deregister(region);
}

INSTANTIATE_TEST_SUITE_P(, CEndpoints, testing::Values("shm", "udp"), [](const auto& info) { return info.param; });

}  // namespace
}  // namespace sennit::test
