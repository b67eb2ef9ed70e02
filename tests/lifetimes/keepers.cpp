#include "lifetimes/keepers.hpp"

#include <gtest/gtest.h>
#include <sennit/sennit.h>
#include <unistd.h>

#ifdef SENNIT_WITH_PLUGIN
#include <arpa/inet.h>

#include "bindings/libfabric/api/client.hpp"
#endif

namespace sennit::test {
namespace {

void fork_if_told(const Channel& test) {
  if (test.get_bytes() != "fork") return;
  Process([](const Channel&) { std::exit(0); }).join();
  test.put_bytes("forked");
}

}  // namespace

void keep_in_c(const Channel& test) {
  sennit_endpoint* endpoint = nullptr;
  ASSERT_EQ(sennit_open(&endpoint, nullptr, nullptr), SENNIT_OK);
  sennit_address address = sennit_own_address(endpoint);
  char text[SENNIT_ADDRESS_TEXT_SIZE];
  test.put_bytes(sennit_format_address(&address, text));
  int peer = 0;
  ASSERT_EQ(sennit_parse_address(test.get_bytes().value().c_str(), &address), SENNIT_OK);
  ASSERT_EQ(sennit_insert(endpoint, &address, &peer), SENNIT_OK);

  sennit_completion done{};
  ASSERT_EQ(sennit_receive(endpoint, peer, kAwaited, 0, nullptr, 0, nullptr), SENNIT_OK);
  ASSERT_EQ(sennit_send(endpoint, peer, kUnmatched, nullptr, 0, nullptr), SENNIT_OK);
  do ASSERT_EQ(sennit_peek(endpoint, peer, kUnexpected, SENNIT_LOOK, nullptr), SENNIT_OK);
  while (sennit_next(endpoint, &done, 60) == SENNIT_NO_MESSAGE);
  test.put_bytes("holding");

  fork_if_told(test);
  for (int i = 0; i < 2; ++i) {
    const int error = sennit_next(endpoint, &done, 60);
    test.put_bytes(error == SENNIT_OK ? "ok" : sennit_is_peer_failure(error) ? "failed" : sennit_error_name(error));
  }
  ASSERT_EQ(sennit_receive(endpoint, SENNIT_ANY_PEER, kUnexpected, 0, text, sizeof text, nullptr), SENNIT_OK);
  ASSERT_EQ(sennit_next(endpoint, &done, 60), SENNIT_OK);
  test.put_bytes({text, done.size});
  test.get_bytes();
}

void keep_in_python(const Channel& test) {
  setenv("PYTHONPATH", SENNIT_BUILD_DIR "/python", 1);
  setenv("OPENBLAS_NUM_THREADS", "1", 1);
  const std::string channel = std::to_string(dup(test.descriptor()));
  // Python finds its modules by its name, so a bare one would lead to those of another Python on the PATH.
  const char* python = "/usr/bin/python3";
  execl(python, python, SENNIT_SOURCE_DIR "/tests/lifetimes/keeper.py", channel.c_str(), nullptr);
}

#ifdef SENNIT_WITH_PLUGIN
void keep_in_libfabric(const Channel& test) {
  const Client client;
  test.put_bytes(own_loopback() + ":" + std::to_string(ntohs(client.name().sin_port)));
  sockaddr_in name = client.name();
  name.sin_port = htons(Address::parse(test.get_bytes().value()).value().port);
  const fi_addr_t peer = client.insert(name);
  const auto next_succeeds = [&] {
    fi_cq_tagged_entry entry{};
    if (fi_cq_sread(client.queue.get(), &entry, 1, nullptr, kPatienceMs) == 1) return true;
    return client.next_failure(), false;
  };

  must(fi_trecv(client.ep(), nullptr, 0, nullptr, peer, kAwaited, 0, nullptr));
  must(fi_tsend(client.ep(), nullptr, 0, nullptr, peer, kUnmatched, nullptr));
  const fi_msg_tagged peek{.addr = peer, .tag = kUnexpected};
  do must(fi_trecvmsg(client.ep(), &peek, FI_PEEK | FI_COMPLETION));
  while (!next_succeeds());
  test.put_bytes("holding");

  fork_if_told(test);
  for (int i = 0; i < 2; ++i) test.put_bytes(next_succeeds() ? "ok" : "failed");
  char text[8];
  must(fi_trecv(client.ep(), text, sizeof text, nullptr, FI_ADDR_UNSPEC, kUnexpected, 0, nullptr));
  test.put_bytes({text, client.next().len});
  test.get_bytes();
}
#endif

}  // namespace sennit::test
