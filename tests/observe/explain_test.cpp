#include <fmt/core.h>
#include <gmock/gmock.h>

#include <filesystem>
#include <fstream>

#include "support/shell.hpp"

namespace sennit::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;

class Explain : public testing::Test {
 protected:
  ~Explain() override { std::filesystem::remove(path_); }

  // These write the trace of rank 0 or 1, with times in milliseconds. Rank 1's clock is an hour ahead.
  void begin_rank(int rank) {
    rank_ = rank;
    file_ << fmt::format(R"x({{"ph":"M","pid":{0},"args":{{"name":"10.0.0.{0}:9 (process 7)"}}}},)x", rank + 1) << '\n';
  }
  void operation(const char* name, int begin, int end, int tag = 0) {
    file_ << fmt::format(R"({{"ph":"b","name":"{}",{},"args":{{{},"tag":"{:#x}","bytes":8,"status":"ok"}}}},)", name,
                         at(begin), peer(), tag)
          << fmt::format("\n{{\"ph\":\"e\",{}}},\n", at(end));
  }
  void event(const char* name, int time, const char* detail = "") {
    file_ << fmt::format(R"({{"ph":"i","name":"{}",{},"args":{{{}{}}}}},)", name, at(time), peer(), detail) << '\n';
  }

  std::string explain() {
    file_.close();
    const ShellResult result = shell("sennit explain " + path_);
    EXPECT_EQ(result.status, 0) << result;
    return result.output;
  }

  const std::string path_ = fmt::format("{}sennit-explain-{}.json", testing::TempDir(), getpid());

 private:
  std::string at(int time) const { return fmt::format(R"("pid":{},"ts":{}000)", rank_ + 1, time + rank_ * 3'600'000); }
  std::string peer() const { return fmt::format(R"("peer":"peer {} at 10.0.0.{}:9")", 1 - rank_, 2 - rank_); }

  std::ofstream file_{path_};
  int rank_ = 0;
};

TEST_F(Explain, AttributesEachWaitToItsCauseAndRankDespiteClockOffsets) {
  begin_rank(0);
  operation("send", 1, 3, 1);
  operation("receive", 3, 1000, 2);
  event("grant", 400);
  event("read late", 990, R"(,"us":150000)");
  begin_rank(1);
  operation("receive", 0, 2, 1);
  operation("send", 102, 1898, 2);
  event("session opened", 152);
  event("retransmission", 800);
  begin_rank(0);
  operation("atomic", 1000, 1900);
  const std::string text = explain();
  EXPECT_THAT(text, HasSubstr("Nobody gave up a peer"));
  EXPECT_THAT(text, HasSubstr("The critical path takes 1.90 s, in 3 operations"));
  for (const char* wait :
       {"the application at rank 1 100.0 ms", "a handshake at rank 1 50.0 ms", "a core at rank 0 150.0 ms",
        "a grant at rank 0 248.0 ms", "a retransmission at rank 1 400.0 ms", "transfer at rank 0 900.0 ms"}) {
    EXPECT_THAT(text, HasSubstr(wait));
  }
}

TEST_F(Explain, NamesTheFirstFailureButNotAPeerThatHadYetToStart) {
  begin_rank(0);
  event("session ended", 1, R"(,"reason":"peer_refused")");
  event("session opened", 5);
  operation("send", 10, 12);
  event("session ended", 9010, R"(,"reason":"session_reset")");
  begin_rank(1);
  operation("receive", 10, 11);
  event("session ended", 8510, R"(,"reason":"peer_unreachable")");
  EXPECT_THAT(explain(), HasSubstr("Sessions that failed: 2. The first:\n"
                                   "  after 8.50 s, rank 1 gave up rank 0 at 10.0.0.1:9: peer_unreachable\n"));
}

TEST_F(Explain, FollowsARealJobThroughItsSteps) {
  const ShellResult night = shell(fmt::format(
      "SENNIT_TRACE={} SENNIT_INJECT_LOSS=5 SENNIT_MTU=1500 sennit run -n 4 --providers udp -- sennit night --steps 20",
      path_));
  ASSERT_EQ(night.status, 0) << night;
  const std::string text = explain();
  EXPECT_THAT(text, ContainsRegex("It returns to rank [0-3] in [0-9]{2,} steps"));
}

TEST_F(Explain, NamesTheRankThatCrashedInARealJob) {
  // A prompt replacement would tell the survivors of the crash before they have found it themselves.
  const ShellResult night = shell(fmt::format(R"(SENNIT_TRACE={} sennit run -n 3 --restart 1 -- \
      sh -c 'sleep $((2 * SENNIT_JOB_RESTARTS)); exec sennit night --survive --crash 2 --steps 20')",
                                              path_));
  ASSERT_EQ(night.status, 0) << night;
  EXPECT_THAT(explain(), ContainsRegex("rank [01] gave up [^\n]*: peer_exited"));
}

}  // namespace
}  // namespace sennit::test
