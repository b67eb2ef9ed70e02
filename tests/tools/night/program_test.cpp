// `sennit night` as real processes.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/netlab.hpp"
#include "support/shell.hpp"

namespace sennit::night {
namespace {

using test::shell;
using test::ShellResult;
using testing::HasSubstr;

nlohmann::json report_of(const ShellResult& result) {
  const std::size_t start = result.output.find("{\"library\"");
  if (start == std::string::npos) throw std::runtime_error("no report: " + result.output);
  return nlohmann::json::parse(result.output.substr(start, result.output.find('\n', start) - start));
}

nlohmann::json clean_report_of(const std::string& script) {
  const ShellResult result = shell(script);
  EXPECT_EQ(result.status, 0) << result;
  const nlohmann::json report = report_of(result);
  EXPECT_EQ(report["wrong"], 0);
  EXPECT_EQ(report["sessions_failed"], 0);
  return report;
}

TEST(Program, RunsAlone) { EXPECT_EQ(clean_report_of("sennit night --json --fraction 0.004")["steps"], 20); }

TEST(Program, LogsEachStepOnce) {
  const ShellResult result = shell("sennit run -n 2 -- sennit night --steps 3 --log-steps");
  EXPECT_THAT(result.output, testing::ContainsRegex("^(night: step [012] took [0-9.]+ s\n){3}night on"));
}

TEST(Program, EveryPatternRunsOverAllThreeProvidersUnderLoss) {
  for (const char* pattern : {"night", "all-to-all", "chain", "phases"}) {
    const nlohmann::json report = clean_report_of(
        fmt::format("SENNIT_MTU=1500 SENNIT_INJECT_LOSS=2 sennit run -n 8 --providers shm,udp --providers direct -- "
                    "sennit night --json --steps 30 --pattern {}",
                    pattern));
    EXPECT_EQ(report["route_shm"], 4);
    EXPECT_EQ(report["route_udp"], 4);
    EXPECT_EQ(report["route_direct"], 4);
    EXPECT_GT(report["retransmissions"], 0);
  }
}

TEST(Program, OneFlippedBitFailsTheRun) {
  const ShellResult result = shell("sennit run -n 4 -- sennit night --json --steps 20 --flip-bit");
  EXPECT_EQ(result.status, 1) << result;
  EXPECT_EQ(report_of(result)["wrong"], 1);
}

TEST(Program, TheTimelineCountsEveryRequestAndChangesNone) {
  for (const char* pattern : {"night", "all-to-all", "chain", "phases"}) {
    const std::string night =
        fmt::format("sennit run -n 4 -- sennit night --json --steps 20 --step-bytes 100KB --pattern {}", pattern);
    const nlohmann::json plain = clean_report_of(night), timed = clean_report_of(night + " --timeline");
    int started = 0, listed = 0;
    for (const char* count : {"bytes", "messages", "reads", "writes", "atomics"}) EXPECT_EQ(timed[count], plain[count]);
    for (const char* count : {"messages", "reads", "writes", "atomics"}) started += plain[count].get<int>();
    for (const auto& request : timed["timeline"]["requests"]) listed += request.value("count", 0);
    EXPECT_EQ(listed, started) << pattern;
    EXPECT_EQ(timed["timeline"]["stages"].size(), 23);
    EXPECT_FALSE(plain.contains("timeline"));
  }
}

// Its clock is an hour ahead, and it sleeps for 0.1 to 1 s in each step. The others need its halos.
TEST(Program, TheTimelineComparesClocksAndSeesASleepingMachine) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  if (shell("unshare --time --monotonic 1 true").status != 0) GTEST_SKIP() << "needs time namespaces";
  const test::Netlab lab(3, "clean");
  const nlohmann::json timeline = clean_report_of(lab.preamble() + R"(
    export SENNIT_KEY=the-key-of-the-night-test
    run() {
      $lab on $1 unshare --time --monotonic $2 sennit run --name night -n 6 --nodes 3 --node-rank $1 --root h0:7000 \
        -- sennit night --json --timeline --steps 4 --step-bytes 100KB --sleep-ms $3
    }
    run 1 0 0 & run 2 3600 1000 & run 0 0 0 && wait)")["timeline"];
  EXPECT_EQ(timeline["machines"], 3);
  const nlohmann::json& step = timeline["phases"][3];
  EXPECT_EQ(step["phase"], "ordinary step");
  EXPECT_GE(step["last_s"], 0.1);
  EXPECT_LT(step["over_s"], 600);
  const nlohmann::json& ranks = step["up_to_p90"]["ranks"];
  EXPECT_GT(ranks["asleep_for_traffic"], ranks["computing"]);
}

class AcrossHosts : public testing::TestWithParam<const char*> {};

TEST_P(AcrossHosts, TheNightRunsOnTwoDirectAndTwoUdpHosts) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const test::Netlab lab(4, GetParam());
  const nlohmann::json report = clean_report_of(lab.preamble() + R"(
    export SENNIT_KEY=the-key-of-the-night-test
    set -e
    adapters=(direct udp direct udp)
    for host in 0 1 2 3; do
      $lab on $host sennit run --name night -n 8 --nodes 4 --node-rank $host --root h0:7000 --providers shm,${adapters[host]} \
        -- sennit night --json --steps 100 &
      launchers+=($!)
    done
    for launcher in "${launchers[@]}"; do wait $launcher; done)");
  EXPECT_EQ(report["route_shm"], 8);
  EXPECT_EQ(report["route_udp"], 4);
  EXPECT_EQ(report["route_direct"], 4);
  EXPECT_GT(report["line_rate_s"], 0);
}

INSTANTIATE_TEST_SUITE_P(Program, AcrossHosts, testing::Values("clean", "wire", "lossy", "shallow"),
                         [](const auto& info) { return info.param; });

TEST(Program, EcnMarksReduceTheWindowOverUdpAndDirect) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  for (const std::string provider : {"udp", "direct"}) {
    const test::Netlab lab(2, "clean");
    lab.run("ecn 1");
    const nlohmann::json report = clean_report_of(lab.preamble() + "export SENNIT_PROVIDERS=" + provider + R"(
      export SENNIT_KEY=the-key-of-the-night-test
      run() { $lab on $1 sennit run --name night -n 2 --nodes 2 --node-rank $1 --root h0:7000 -- sennit night --json --steps 30; }
      run 1 & run 0 && wait $!)");
    EXPECT_GT(report["packets_ecn_marked"], 0);
    EXPECT_GT(report["cwnd_reductions"], 0);
  }
}

class KilledRank : public testing::TestWithParam<const char*> {};

// In a 4 x 3 x 3 grid, rank 13 has nothing to do with a quarter of the others. It is killed once it has used a fifth
// of a second of CPU, which only the steps take.
TEST_P(KilledRank, IsNamedByAllOthersWithinTenSeconds) {
  const ShellResult result = shell(fmt::format(R"script(
    export FOLDER=$(mktemp -d)
    trap 'rm -r $FOLDER' EXIT
    sennit run -n 36 --providers {} -- bash -c '
      sennit night --steps 1000000 --step-bytes 100KB &
      echo $! >$FOLDER/$SENNIT_JOB_RANK
      wait $!
      echo "rank $SENNIT_JOB_RANK exited with $?"' &
    until [[ -s $FOLDER/13 ]] && (($(awk '{{ print $14 + $15 }}' /proc/$(<$FOLDER/13)/stat) >= 20)); do sleep 0.05; done
    killed=$(date +%s%N)
    kill -KILL $(<$FOLDER/13)
    wait
    echo "milliseconds: $((($(date +%s%N) - killed) / 1000000))")script",
                                               GetParam()));
  for (int rank = 0; rank < 36; ++rank) {
    if (rank == 13) continue;
    ASSERT_THAT(result.output, HasSubstr(fmt::format("rank {} stops, because rank 13 has failed", rank)));
    ASSERT_THAT(result.output, HasSubstr(fmt::format("rank {} exited with 1\n", rank)));
  }
  EXPECT_LT(std::stoi(result.output.substr(result.output.rfind(' '))), 10'000) << result;
}

INSTANTIATE_TEST_SUITE_P(Program, KilledRank, testing::Values("udp", "shm,udp", "shm,udp --providers direct"));

TEST(SurvivingNight, HasATimelineFromItsLastRecovery) {
  const ShellResult result = shell(
      "sennit run -n 4 --restart 1 -- sennit night --survive --crash 1 --steps 12 --step-bytes 100KB --json "
      "--timeline");
  ASSERT_EQ(result.status, 0) << result;
  const nlohmann::json stages = report_of(result)["timeline"]["stages"];
  EXPECT_GE(stages[2]["step"], 4);
  EXPECT_EQ(stages[stages.size() - 2]["step"], 11);
}

TEST(SurvivingNight, GoesOnAfterAKillAndStillChecksEveryByte) {
  for (const char* pattern : {"night", "chain", "phases"}) {
    const auto night = [&](const char* flags) {
      return test::shell(
          fmt::format("sennit run -n 4 --restart 1 -- sennit night --survive --crash 0 --steps 12 --warmup 2 "
                      "--step-bytes 100KB --json --pattern {} {}",
                      pattern, flags));
    };
    const test::ShellResult right = night(""), wrong = night("--flip-bit");
    EXPECT_EQ(right.status, 0) << right;
    EXPECT_NE(right.output.find(R"("wrong":0,)"), std::string::npos) << right;
    EXPECT_NE(right.output.find(R"("recoveries":1,)"), std::string::npos) << right;
    EXPECT_EQ(wrong.status, 1) << wrong;
  }
}

}  // namespace
}  // namespace sennit::night
