#include <fmt/core.h>
#include <gtest/gtest.h>

#include <fstream>

#include "sennit/settings.hpp"

namespace sennit {
namespace {

TEST(SettingsPage, ListsEverySettingAsTheLibraryDescribesIt) {
  std::string expected, found;
  for (const Settings::Description& setting : Settings{}.describe()) {
    expected += fmt::format("| `{}` | {} | {} |\n", setting.variable, setting.default_value, setting.help);
  }
  std::ifstream page(SENNIT_SOURCE_DIR "/docs/settings.md");
  for (std::string line; std::getline(page, line);) {
    if (line.starts_with("| `SENNIT_")) found += line + '\n';
  }
  EXPECT_TRUE(found == expected) << "The table in docs/settings.md should read:\n" << expected;
}

}  // namespace
}  // namespace sennit
