#include <arpa/inet.h>

#include "bindings/libfabric/api/client.hpp"

namespace sennit::test {
namespace {

int answer_to(const std::function<void(fi_info&)>& ask) {
  const Owned<fi_info> hints = sennit_hints();
  ask(*hints);
  fi_info* info = nullptr;
  const int result = fi_getinfo(FI_VERSION(1, 17), nullptr, nullptr, 0, hints.get(), &info);
  fi_freeinfo(info);
  return result;
}

TEST(Info, RefusesWhatIsNotOffered) {
  EXPECT_EQ(answer_to([](fi_info&) {}), 0);
  EXPECT_EQ(answer_to([](fi_info& hints) { hints.ep_attr->type = FI_EP_MSG; }), -FI_ENODATA);
  EXPECT_EQ(answer_to([](fi_info& hints) { hints.ep_attr->type = FI_EP_DGRAM; }), -FI_ENODATA);
  EXPECT_EQ(answer_to([](fi_info& hints) { hints.caps = FI_MSG | FI_TRIGGER; }), -FI_ENODATA);
  EXPECT_EQ(answer_to([](fi_info& hints) { hints.caps = FI_MSG | FI_HMEM; }), -FI_ENODATA);
  EXPECT_EQ(answer_to([](fi_info& hints) { hints.tx_attr->msg_order = FI_ORDER_WAR; }), -FI_ENODATA);
  EXPECT_EQ(answer_to([](fi_info& hints) { hints.tx_attr->op_flags = FI_COMMIT_COMPLETE; }), -FI_ENODATA);
  EXPECT_EQ(answer_to([](fi_info& hints) { hints.ep_attr->rx_ctx_cnt = FI_SHARED_CONTEXT; }), -FI_ENODATA);
}

TEST(Info, GivesOnlyThePrimaryCapabilitiesAskedFor) {
  const Client client({.caps = FI_TAGGED});
  EXPECT_EQ(client.info->caps, FI_TAGGED | FI_SEND | FI_RECV | FI_LOCAL_COMM | FI_REMOTE_COMM);
  EXPECT_EQ(client.info->mode, 0u);
  EXPECT_EQ(client.info->next, nullptr) << "a layered provider has put itself on top";
  EXPECT_GE(client.info->tx_attr->inject_size, 8192u);
}

int mr_mode_for(int allowed) {
  const Owned<fi_info> hints = sennit_hints();
  hints->domain_attr->mr_mode = allowed;
  return opened<fi_info>([&](auto out) { return fi_getinfo(FI_VERSION(1, 17), nullptr, nullptr, 0, hints.get(), out); })
      ->domain_attr->mr_mode;
}

TEST(Info, ProviderChoosesRegionKeysWheneverTheClientAllowsIt) {
  EXPECT_EQ(mr_mode_for(FI_MR_LOCAL | FI_MR_VIRT_ADDR | FI_MR_ALLOCATED | FI_MR_PROV_KEY), FI_MR_PROV_KEY);
  EXPECT_EQ(mr_mode_for(FI_MR_LOCAL | FI_MR_VIRT_ADDR), 0);
  setenv("FI_SENNIT_CLIENT_KEYS", "1", 1);
  EXPECT_EQ(mr_mode_for(FI_MR_PROV_KEY), 0);
  unsetenv("FI_SENNIT_CLIENT_KEYS");
}

TEST(Info, NamesTheSourceInEitherIpVersion) {
  for (const auto& [node, format] : {std::pair{"127.0.0.1", FI_SOCKADDR_IN}, {"::1", FI_SOCKADDR_IN6}}) {
    const Owned<fi_info> hints = sennit_hints();
    const auto info = opened<fi_info>(
        [&](auto out) { return fi_getinfo(FI_VERSION(1, 17), node, "77", FI_SOURCE, hints.get(), out); });
    EXPECT_EQ(info->addr_format, format);
    EXPECT_EQ(static_cast<sockaddr_in*>(info->src_addr)->sin_port, htons(77));
  }
}

}  // namespace
}  // namespace sennit::test
