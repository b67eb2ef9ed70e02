#include <arpa/inet.h>
#include <gmock/gmock.h>

#include "plugin/client.hpp"
#include "support/shell.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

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

TEST(Info, NamesTheSourceInEitherIpVersion) {
  for (const auto& [node, format] : {std::pair{"127.0.0.1", FI_SOCKADDR_IN}, {"::1", FI_SOCKADDR_IN6}}) {
    const Owned<fi_info> hints = sennit_hints();
    const auto info = opened<fi_info>(
        [&](auto out) { return fi_getinfo(FI_VERSION(1, 17), node, "77", FI_SOURCE, hints.get(), out); });
    EXPECT_EQ(info->addr_format, format);
    EXPECT_EQ(static_cast<sockaddr_in*>(info->src_addr)->sin_port, htons(77));
  }
}

TEST(Info, AMistypedSettingIsExplained) {
  sennit_hints();
  const ShellResult result = shell("SENNIT_PROVIDRS=udp fi_info");
  EXPECT_NE(result.status, 0);
  EXPECT_THAT(result.output, HasSubstr("SENNIT_PROVIDERS"));
}

TEST(Info, ARefusalIsLogged) {
  sennit_hints();
  EXPECT_THAT(shell("FI_LOG_LEVEL=info fi_info -c FI_TRIGGER").output, HasSubstr("FI_TRIGGER, which Sennit does not"));
}

TEST(Info, OnlyTheEntryPointIsExported) {
  const ShellResult result =
      shell("nm -D --defined-only --format=just-symbols " SENNIT_BUILD_DIR "/lib/libsennit-fi.so");
  EXPECT_EQ(result.output, "fi_prov_ini\n");
}

}  // namespace
}  // namespace sennit::test
