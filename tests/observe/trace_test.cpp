#include "observe/trace.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/file.h>

#include <filesystem>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <set>

#include "support/node.hpp"
#include "support/shell.hpp"

namespace sennit::test {
namespace {

using nlohmann::json;

class Trace : public testing::Test {
 protected:
  ~Trace() override { std::filesystem::remove(path_); }

  /// Checks what the Trace Event Format asks for, and counts slices and instants by name.
  std::map<std::string, std::size_t> validate() {
    std::map<std::string, std::size_t> counts;
    std::map<std::string, double> open;
    std::set<int> named;
    const json trace = json::parse(std::ifstream(path_));
    for (const json& event : trace.at("traceEvents")) {
      const std::string phase = event.at("ph"), name = event.at("name");
      if (phase == "M") named.insert(event.at("pid").get<int>());
      EXPECT_TRUE(named.contains(event.at("pid")));
      const std::string slice = name + event["pid"].dump() + event.value("id2", json()).dump();
      if (phase == "b") {
        EXPECT_TRUE(open.emplace(slice, event.at("ts")).second);
      } else if (phase == "e") {
        EXPECT_LE(open.at(slice), event.at("ts").get<double>());
        open.erase(slice);
        continue;
      }
      ++counts[name];
    }
    EXPECT_TRUE(open.empty());
    return counts;
  }

  const std::string path_ = fmt::format("{}sennit-trace-{}.json", testing::TempDir(), getpid());
};

TEST_F(Trace, AllRanksOfALossyJobShareOneFile) {
  const ShellResult night = shell(fmt::format(
      "SENNIT_TRACE={} SENNIT_INJECT_LOSS=5 SENNIT_MTU=1500 sennit run -n 3 --providers udp -- sennit night --steps 5",
      path_));
  ASSERT_EQ(night.status, 0) << night;
  auto counts = validate();
  EXPECT_GE(counts["process_name"], 3U);
  for (const char* name : {"send", "receive", "atomic", "gap", "retransmission", "session opened", "session ended"}) {
    EXPECT_GT(counts[name], 0U) << name;
  }
}

TEST_F(Trace, HasEachOperationOnceAndKeepsOnlyTheLatest) {
  Settings settings = private_settings("shm");
  settings.trace = path_;
  const auto exchange = [&](std::size_t messages) {
    std::filesystem::remove(path_);
    Node node(settings);
    const Peer self = node.peers.insert(node.endpoint.address());
    for (std::size_t i = 0; i < messages; ++i) {
      node.endpoint.receive(self, 1, {}).check();
      node.finish(node.endpoint.inject(self, 1, {}));
    }
    node.endpoint.close();
    return validate();
  };
  auto few = exchange(100);
  EXPECT_EQ(std::pair(few["send"], few["receive"]), std::pair(100UL, 100UL));
  auto many = exchange(observe::Trace::kMostEntries);
  EXPECT_EQ(many["send"] + many["receive"] + many["session ended"], observe::Trace::kMostEntries);
}

TEST_F(Trace, MendsWhatAKilledWriterLeft) {
  Settings settings = private_settings("udp");
  settings.trace = path_;
  for (int i = 0; i < 2; ++i) const Node node(settings);
  std::filesystem::resize_file(path_, std::filesystem::file_size(path_) - 50);
  std::optional<Node>(std::in_place, settings).reset();
  EXPECT_TRUE(nlohmann::json::accept(std::ifstream(path_)));
}

TEST_F(Trace, AWriterThatIsPausedWithTheLockHoldsNobodyUp) {
  Settings settings = private_settings("udp");
  settings.trace = path_;
  std::optional<Node>(std::in_place, settings).reset();
  const FileDescriptor paused(open(path_.c_str(), O_RDONLY));
  ASSERT_EQ(flock(paused.get(), LOCK_EX), 0);
  const auto other = std::async(std::launch::async, [&] { const Node node(settings); });
  EXPECT_EQ(other.wait_for(std::chrono::seconds(10)), std::future_status::ready);
  flock(paused.get(), LOCK_UN);
  validate();
}

TEST_F(Trace, AFileThatGoesBadFailsNoLaterEndpoint) {
  Settings settings = private_settings("udp");
  settings.trace = path_;
  const Node first(settings);
  std::filesystem::remove(path_);
  std::ofstream(path_) << "a week's results";
  EXPECT_NO_THROW(const Node second(settings));
}

TEST_F(Trace, LeavesOtherFilesAlone) {
  std::ofstream(path_) << "a week's results";
  Settings settings = private_settings("udp");
  settings.trace = path_;
  EXPECT_THAT([&] { Node node(settings); }, testing::ThrowsMessage<Error>(testing::HasSubstr("is not a trace")));
}

}  // namespace
}  // namespace sennit::test
