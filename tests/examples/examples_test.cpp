#include <algorithm>
#include <cmath>
#include <cstring>

#include "../examples/migration/earth.hpp"
#include "support/jobs.hpp"

namespace sennit::test {
namespace {

using namespace migration;

TEST(Examples, HelloIsShortAndWorks) {
  EXPECT_EQ(shell("sennit run -n 2 -- hello").output, "rank 1 got: hello, rank 1\n");
  EXPECT_LE(std::stoi(shell("wc -l <" SENNIT_SOURCE_DIR "/examples/hello.cpp").output), 25);
}

TEST(Examples, TheCInterfaceExplainsAFailure) {
  const ShellResult result = shell("SENNIT_PROVIDER=udp ring");
  EXPECT_EQ(result.status, 1);
  EXPECT_THAT(result.output, testing::HasSubstr("SENNIT_PROVIDERS"));
}

TEST(Examples, TheFarmsWarningsNameTheTeamThatTheyMean) {
  const ShellResult result = shell("sennit run -n 4 -- farm 4 2 0");
  EXPECT_THAT(result.output, testing::HasSubstr("team 1 has 1 machine"));
  EXPECT_THAT(result.output, testing::Not(testing::HasSubstr("the job has 1 machine")));
}

struct Migration {
  std::vector<double> image = std::vector<double>(kColumns * kRows);
  std::string report;

  explicit Migration(const std::string& launcher) {
    const ShellResult result =
        job_script("cd $dir; " + launcher + " migration out 6 >log 2>&1 && cat out.f64 log || ! cat log");
    const std::size_t size = image.size() * sizeof(double);
    if (result.status != 0 || result.output.size() < size) throw std::runtime_error(result.output);
    std::memcpy(image.data(), result.output.data(), size);
    report = result.output.substr(size);
  }
};

TEST(Examples, TheMigrationOnEightRanksUnderLossMatchesOneProcess) {
  const Migration alone("");
  const Migration together("SENNIT_INJECT_LOSS=5 sennit run -n 8 --providers udp --providers direct --");
  EXPECT_THAT(together.report, testing::ContainsRegex("repeated [1-9][0-9]* packets"));

  double strongest = 0, worst = 0;
  for (std::size_t i = 0; i < alone.image.size(); ++i) {
    ASSERT_TRUE(std::isfinite(together.image[i]));
    strongest = std::max(strongest, std::abs(alone.image[i]));
    worst = std::max(worst, std::abs(alone.image[i] - together.image[i]));
  }
  // Only the order in which shots are added differs.
  EXPECT_LT(worst, 1e-14 * strongest);
  std::printf("largest difference: %.2g of the strongest value\n", worst / strongest);

  // It finds the top of the dome, at row 82.
  const double* column = &alone.image[140 * kRows];
  const auto weaker = [](double a, double b) { return std::abs(a) < std::abs(b); };
  EXPECT_NEAR(std::max_element(column + 72, column + 105, weaker) - column, 82, 3);
}

TEST(Examples, TheMigrationGivesTheSameImageWhenItLosesRankZero) {
  const Migration alone("");
  for (const char* policy : {"--restart 1", "--keep-going"}) {
    // Rank 0 is killed at its first checkpoint. Without a replacement, the launcher's status is that of the kill.
    const Migration survivor(fmt::format(R"(cat >rank <<'END'
      [ $SENNIT_JOB_RANK$SENNIT_JOB_RESTARTS = 00 ] || exec "$@"
      exec "$@" > >(read; kill -KILL $$)
END
      launch() {{ sennit run -n 3 {} -- bash rank "$@" 2>errors; grep -q 'signal 9' errors; }}; launch)",
                                         policy));
    EXPECT_THAT(survivor.report, testing::HasSubstr("stacked 6 shots"));
    for (std::size_t i = 0; i < alone.image.size(); ++i)
      ASSERT_NEAR(survivor.image[i], alone.image[i], 1e-12 * (1 + std::abs(alone.image[i])));
  }
}

}  // namespace
}  // namespace sennit::test
