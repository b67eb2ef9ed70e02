// Rules of libfabric's manual that few clients rely on.
#include <arpa/inet.h>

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

}  // namespace
}  // namespace sennit::test
