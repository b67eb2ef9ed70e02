#include <gmock/gmock.h>

#include "support/shell.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

ShellResult with_plugin(const std::string& command) {
  return shell("export FI_PROVIDER=sennit FI_PROVIDER_PATH='" SENNIT_BUILD_DIR "/lib'; " + command);
}

TEST(Loading, AMistypedSettingIsExplained) {
  const ShellResult result = with_plugin("SENNIT_PROVIDRS=udp fi_info");
  EXPECT_NE(result.status, 0);
  EXPECT_THAT(result.output, HasSubstr("SENNIT_PROVIDERS"));
}

TEST(Loading, ARefusalIsLogged) {
  EXPECT_THAT(with_plugin("FI_LOG_LEVEL=info fi_info -c FI_TRIGGER").output,
              HasSubstr("FI_TRIGGER, which Sennit does not offer"));
}

TEST(Loading, OnlyTheEntryPointIsExported) {
  EXPECT_EQ(with_plugin(R"(nm -D --defined-only --format=just-symbols "$FI_PROVIDER_PATH/libsennit-fi.so")").output,
            "fi_prov_ini\n");
}

}  // namespace
}  // namespace sennit::test
