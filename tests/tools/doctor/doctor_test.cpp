// What a new user gets wrong, and what `sennit doctor` then says.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "support/netlab.hpp"
#include "support/shell.hpp"

namespace sennit::test {
namespace {

using testing::ContainsRegex;
using testing::HasSubstr;
using testing::Not;

TEST(Doctor, FindsNoProblemOnThisMachineAndHidesTheKey) {
  const ShellResult result = shell("SENNIT_KEY=hush-hush sennit doctor");
  EXPECT_EQ(result.status, 0) << result;
  for (const char* subject :
       {"interface", "MTU", "offloads", "socket buffers", "loss", "shared memory", "cross-memory", "key"}) {
    EXPECT_THAT(result.output, ContainsRegex(std::string("(ok|note) +") + subject));
  }
  EXPECT_THAT(result.output, Not(HasSubstr("hush")));
}

TEST(Doctor, NamesTheCiphersCodeAndTheProcessorAsInfoAndTheNightDo) {
  for (const std::string command : {"sennit doctor", "sennit info", "sennit run -n 2 -- sennit night --steps 2"}) {
    const auto output = [&](const std::string& settings) {
      return shell("SENNIT_KEY=k " + settings + " " + command).output;
    };
    const std::string usual = output("SENNIT_ENCRYPT=1");
    EXPECT_THAT(usual, ContainsRegex("ipher +(AEGIS-128L by |AES-256-GCM by OpenSSL, since )"));
    EXPECT_THAT(usual, ContainsRegex("\\((family|implementer) "));
    EXPECT_THAT(output("SENNIT_ENCRYPT=1 SENNIT_CIPHER=aes-gcm"),
                ContainsRegex("ipher +AES-256-GCM by (ipsec-mb|OpenSSL, since )"));
    EXPECT_THAT(output("SENNIT_ENCRYPT=0"), ContainsRegex("ipher +none"));
  }
}

TEST(Doctor, ExplainsMistypedSettings) {
  const ShellResult name = shell("SENNIT_INTERFASE=lo sennit doctor");
  EXPECT_EQ(name.status, 1);
  EXPECT_THAT(name.output, ContainsRegex("PROBLEM +settings.*SENNIT_INTERFACE"));
  const ShellResult value = shell("SENNIT_KEY=k SENNIT_INTERFACE=nothing0 sennit doctor --json");
  EXPECT_EQ(value.status, 1);
  EXPECT_THAT(value.output, HasSubstr("lo (127.0.0.1)"));
}

/// The survey of five machines, after these netlab commands.
ShellResult survey_after(const std::vector<std::string>& faults) {
  const Netlab lab(5);
  for (const std::string& fault : faults) lab.run(fault);
  return shell(lab.preamble() + R"(
    export SENNIT_KEY=right
    job() { $lab on $1 sennit run --name survey -n 5 --nodes 5 --node-rank $1 --root h0:7000 -- sennit doctor --survey; }
    for host in 1 2 3 4; do job $host >/dev/null 2>&1 & done
    job 0; status=$?; wait; exit $status)");
}

TEST(DoctorSurvey, FindsNoProblemOnASoundNetwork) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const ShellResult result = survey_after({});
  EXPECT_EQ(result.status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("10 pairs of 5 machines")) << result;
}

TEST(DoctorSurvey, NamesTheMachineThatTwoOthersCannotReach) {
  SENNIT_SKIP_WITHOUT_NETLAB();
  const ShellResult result = survey_after({"cut 3 1", "cut-one-way 2 3"});
  EXPECT_EQ(result.status, 1) << result;
  EXPECT_THAT(result.output, ContainsRegex("PROBLEM +10.201.0.4 +no direct path to 2 of 4")) << result;
  EXPECT_THAT(result.output, HasSubstr("a detour by way of")) << result;
  EXPECT_THAT(result.output, Not(ContainsRegex("PROBLEM +10.201.0.[^4]"))) << result;
}

class DoctorOnAPath : public testing::Test {
 protected:
  void SetUp() override { SENNIT_SKIP_WITHOUT_NETLAB(); }

  /// What the doctor on host 0 says, with this rule at the switch and these variables on host 1.
  static ShellResult examine(const std::string& rule, const std::string& variables = "", int wait_seconds = 60) {
    const Netlab lab(2, "wire");
    return shell(lab.preamble() + fmt::format(R"(
      export SENNIT_KEY=right
      ip netns exec $NETLAB-switch nft add rule bridge lab cut {} || exit 9
      $lab on 1 env {} sennit doctor --wait 60 h0 >/dev/null 2>&1 &
      until [[ $($lab on 1 ss -Hlun) ]]; do kill -0 $! || exit 9; sleep 0.05; done
      $lab on 0 sennit doctor --wait {} h1)",
                                              rule, variables, wait_seconds));
  }
};

TEST_F(DoctorOnAPath, FindsNoProblemOnAHealthyPath) {
  const ShellResult result = examine("counter");
  EXPECT_EQ(result.status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("0.0% of 500 round trips lost"));
  EXPECT_THAT(result.output, ContainsRegex("ok +path MTU +packets of 1500 bytes pass"));
}

TEST_F(DoctorOnAPath, ProbesTheNetworkThatAJobWouldUse) {
  const ShellResult result = examine("counter", kTwoNetworks);
  EXPECT_EQ(result.status, 0) << result;
}

TEST_F(DoctorOnAPath, ExplainsAWrongKey) {
  const ShellResult result = examine("counter", "SENNIT_KEY=wrong");
  EXPECT_EQ(result.status, 1) << result;
  EXPECT_THAT(result.output, ContainsRegex("PROBLEM +path key .*different key.*remedy: set the same SENNIT_KEY"));
}

TEST_F(DoctorOnAPath, ExplainsABlockedPort) {
  const ShellResult result = examine("udp dport 7470 drop", "", 1);
  EXPECT_EQ(result.status, 1) << result;
  EXPECT_THAT(result.output, ContainsRegex("PROBLEM +path +nothing came from 10.201.0.2:7470.*remedy: .*firewall"));
}

TEST_F(DoctorOnAPath, NamesTheDirectionThatIsBlocked) {
  const ShellResult result = examine("iifname p0 udp dport 7470 drop", "", 5);
  EXPECT_EQ(result.status, 1) << result;
  EXPECT_THAT(result.output, ContainsRegex("ours do not get there.*remedy: a firewall"));
}

TEST_F(DoctorOnAPath, MeasuresABlackHoledMtu) {
  const ShellResult result = examine("ip length gt 1234 drop");
  EXPECT_EQ(result.status, 1) << result;
  EXPECT_THAT(result.output, ContainsRegex("PROBLEM +path MTU .*remedy: set SENNIT_MTU=1234 "));
}

TEST_F(DoctorOnAPath, TellsHeavyLossFromASmallMtu) {
  const ShellResult result = examine("ether type ip numgen random mod 100 lt 20 drop");
  EXPECT_THAT(result.output, ContainsRegex("PROBLEM +path loss +[2-4][0-9]\\.[0-9]%"));
  EXPECT_THAT(result.output, ContainsRegex("ok +path MTU"));
}

}  // namespace
}  // namespace sennit::test
