// Every benchmark runs to its end with the right data. How fast is not looked at.
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "support/shell.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

/// The library's log may stand before or after the report.
nlohmann::json last_row_of(const ShellResult& result) {
  const std::size_t start = result.output.find(R"({"test")");
  if (start == std::string::npos) throw std::runtime_error("no report: " + result.output);
  return nlohmann::json::parse(result.output.substr(start, result.output.find('\n', start) - start)).at("rows").back();
}

class Bench : public testing::TestWithParam<const char*> {
 protected:
  static void expect_output(const std::string& arguments, const std::string& expected, int ranks = 2) {
    const ShellResult result = shell("sennit run -n " + std::to_string(ranks) + " --providers " + GetParam() +
                                     " -- sennit bench " + arguments + " --seconds 0.01");
    EXPECT_EQ(result.status, 0) << arguments << ": " << result;
    EXPECT_THAT(result.output, HasSubstr(expected)) << arguments;
  }
};

TEST_P(Bench, MovesMessagesReadsAndWrites) {
  for (const std::string operation : {"send", "read", "write"}) {
    expect_output("latency --sizes 0,3,300K --op " + operation, "p99_us");
    expect_output("rate --sizes 8,4K --json --op " + operation, R"({"bytes":4096,"window":64,)");
    expect_output("bandwidth --sizes 1M --window 3 --op " + operation, "GB_per_s");
    expect_output("overlap --sizes 1M --op " + operation, "overlap_percent");
  }
}

TEST_P(Bench, SavesCheckpoints) {
  const ShellResult result = shell(std::string("sennit run -n 3 --providers ") + GetParam() +
                                   " -- sennit bench checkpoint --sizes 0,3M --rounds 1");
  EXPECT_EQ(result.status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("save_ms"));
}

TEST_P(Bench, RunsAtomicsBesideIdlePeers) { expect_output("atomic", "idle_peers=3", 5); }

INSTANTIATE_TEST_SUITE_P(, Bench, testing::Values("shm", "udp", "direct"), [](const auto& info) { return info.param; });

/// Each of these exits with a failure if an operation fails, a byte or the order is wrong, or a peer is given up.
class BenchCrowd : public testing::TestWithParam<const char*> {
 protected:
  static nlohmann::json last_row(int ranks, const std::string& arguments, const std::string& variables = "") {
    const ShellResult result = shell(variables + " sennit run -n " + std::to_string(ranks) + " --providers " +
                                     GetParam() + " -- sennit bench " + arguments + " --json");
    EXPECT_EQ(result.status, 0) << arguments << ": " << result;
    return last_row_of(result);
  }
};

TEST_P(BenchCrowd, HubsExchangeWithManyEndpointsUnderLoss) {
  last_row(5, "peers --hubs 2 --endpoints 16 --rest 0.01 --rounds 2", "SENNIT_INJECT_LOSS=1");
}

TEST_P(BenchCrowd, AnIncastArrivesThroughAStockSocketBuffer) {
  for (const std::string sessions : {"", " --first-contact"}) {
    const auto row = last_row(20, "incast --senders 3,18 --receivers 2 --volume 2M --rounds 2" + sessions,
                              "SENNIT_SOCKET_BYTES=208K");
    EXPECT_EQ(row.at("senders"), 18);
  }
}

TEST_P(BenchCrowd, MoreMessagesThanReceivesCanBePosted) {
  last_row(4, "incast --volume 2M --sizes 4K --rounds 1", "SENNIT_RECEIVE_QUEUE=100 timeout 60");
  last_row(4, "flood --messages 3000 --pause 0", "SENNIT_RECEIVE_QUEUE=100 timeout 60");
}

TEST_P(BenchCrowd, AFloodIsPushedBackAndThenArrivesInOrder) {
  EXPECT_GT(last_row(4, "flood --messages 120000 --pause 1").at("try_again"), 0);
  last_row(4, "flood --messages 30 --size 8M --pause 0.2");
}

INSTANTIATE_TEST_SUITE_P(, BenchCrowd, testing::Values("shm", "udp", "direct"),
                         [](const auto& info) { return info.param; });

TEST(BenchAlone, AReceiverOfManyLocalSendersMapsLittleOfTheirMemory) {
  const ShellResult result =
      shell("sennit run -n 81 -- sennit bench flood --messages 160 --size 4M --pause 0.5 --json");
  ASSERT_EQ(result.status, 0) << result;
  const auto row = last_row_of(result);
  // The senders' half of what it maps: 20 MiB if each lends all the blocks that it would lend a lone reader.
  EXPECT_LT(row.at("receiver_MiB").get<double>() - row.at("its_own_MiB").get<double>(), 14);
}

TEST(BenchAlone, RunsAnIncastOverTcp) {
  for (const std::string sessions : {"", " --first-contact"}) {
    const ShellResult result = shell("sennit run -n 5 -- sennit bench incast --tcp --senders 2,4" + sessions);
    EXPECT_EQ(result.status, 0) << result;
  }
}

TEST(BenchAlone, RefusesEmptyMessagesOverTcp) {
  const ShellResult result =
      shell("sennit run -n 2 --grace 0.1 -- sennit bench incast --tcp --first-contact --sizes 0,1");
  EXPECT_NE(result.status, 0);
  EXPECT_THAT(result.output, HasSubstr("TCP has no empty messages"));
}

TEST(BenchAlone, SaysHowToStartIt) {
  const ShellResult result = shell("SENNIT_KEY=k sennit bench latency");
  EXPECT_EQ(result.status, 1);
  EXPECT_THAT(result.output, HasSubstr("sennit run -n 2"));
}

}  // namespace
}  // namespace sennit::test
