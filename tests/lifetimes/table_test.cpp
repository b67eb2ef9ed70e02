#include <gtest/gtest.h>

#include <fstream>
#include <set>
#include <sstream>

namespace sennit::test {
namespace {

/// Those that a filter leaves out are listed too.
std::set<std::string> tests_of_this_program() {
  std::set<std::string> names;
  const testing::UnitTest& program = *testing::UnitTest::GetInstance();
  for (int i = 0; i < program.total_test_suite_count(); ++i) {
    const testing::TestSuite& suite = *program.GetTestSuite(i);
    for (int j = 0; j < suite.total_test_count(); ++j) {
      names.insert(std::string(" `") + suite.name() + "." + suite.GetTestInfo(j)->name() + "` ");
    }
  }
  return names;
}

TEST(Table, EveryCellOfTheJournalsLifetimeTableNamesATest) {
  constexpr std::size_t kHolders = 11, kEndings = 6;
  std::set<std::string> unnamed = tests_of_this_program();
  std::ifstream page(SENNIT_SOURCE_DIR "/journal/lifetimes.md");
  std::string row;
  while (std::getline(page, row) && !row.starts_with("|---")) continue;
  std::size_t holders = 0;
  for (; std::getline(page, row) && row.starts_with('|'); ++holders) {
    std::istringstream cells(row.substr(row.find('|', 1) + 1));
    std::size_t endings = 0;
    for (std::string cell; std::getline(cells, cell, '|'); ++endings) {
      EXPECT_EQ(unnamed.erase(cell), 1U) << cell << "is no test, or is named twice";
    }
    EXPECT_EQ(endings, kEndings) << row;
  }
  EXPECT_GE(holders, kHolders);
}

}  // namespace
}  // namespace sennit::test
