#include <gmock/gmock.h>

#include "support/netlab.hpp"
#include "support/shell.hpp"

namespace sennit::test {
namespace {

using testing::ContainsRegex;

/// Removes the records whatever the verdict, so it prints the faults to which violations refer.
ShellResult trial(const std::string& variables, const std::string& arguments) {
  return shell(
      "folder=$(mktemp -d -p /dev/shm); trap 'grep -s . $folder/run/faults; cat $folder/out; rm -r $folder' EXIT; " +
      variables + " sennit chaos --folder $folder/run " + arguments + " >$folder/out 2>&1");
}

class Trial : public testing::Test {
 protected:
  void SetUp() override { SENNIT_SKIP_WITHOUT_NETLAB(); }
};

TEST_F(Trial, EveryPromiseHoldsUnderFaults) {
  const ShellResult result = trial("", "--seed 1 --hosts 3 --faults 12 --gap 3 --rate 2000");
  EXPECT_EQ(result.status, 0) << result;
}

TEST_F(Trial, EveryPromiseHoldsWithEncryption) {
  const ShellResult result = trial("SENNIT_ENCRYPT=1", "--seed 2 --hosts 2 --faults 8 --gap 3 --rate 2000");
  EXPECT_EQ(result.status, 0) << result;
}

// The loads in this file encrypt, as users' jobs do. Only packets in the clear take the short path and form trains.
TEST_F(Trial, EveryPromiseHoldsWithoutEncryption) {
  const ShellResult result = trial("SENNIT_ENCRYPT=0", "--seed 2 --hosts 2 --faults 8 --gap 3 --rate 2000");
  EXPECT_EQ(result.status, 0) << result;
}

// Without --calm, packets also come late, twice and damaged. By default one of the two would use `direct`, which has no
// lanes.
TEST_F(Trial, EveryPromiseHoldsOnEncryptedLanes) {
  const ShellResult result = trial("SENNIT_ENCRYPT=1 SENNIT_PROVIDERS=shm,udp",
                                   "--seed 1 --hosts 2 --per-host 1 --faults 4 --gap 3 --rate 2000 --network clean "
                                   "--largest 25165824 --count bytes_on_lanes dropped_replayed dropped_corrupt");
  EXPECT_EQ(result.status, 0) << result;
  for (const std::string counter : {"bytes_on_lanes", "dropped_replayed", "dropped_corrupt"})
    EXPECT_THAT(result.output, ContainsRegex(counter + ": [1-9]"));
}

// The other faults pick a worker's packets by its port, which the connections that it makes do not have.
TEST_F(Trial, EveryPromiseHoldsOverTcp) {
  const ShellResult result =
      trial("SENNIT_PROVIDERS=shm,tcp",
            "--seed 1 --hosts 3 --faults 12 --gap 3 --rate 2000 --kinds kill close pause cut-host");
  EXPECT_EQ(result.status, 0) << result;
}

// Amid loss, probes back off as in a small job, so the network is clean.
TEST_F(Trial, EveryPromiseHoldsInALargeJob) {
  const ShellResult result =
      trial("", "--seed 4 --hosts 2 --faults 8 --gap 3 --rate 2000 --bystanders 1100 --loss 0 --calm");
  EXPECT_EQ(result.status, 0) << result;
}

#ifdef SENNIT_WITH_LIBFABRIC
TEST_F(Trial, EveryPromiseHoldsThroughThePlugIn) {
  const ShellResult result =
      trial("FI_PROVIDER=sennit FI_PROVIDER_PATH=" SENNIT_BUILD_DIR "/lib",
            "--worker $(which chaos-libfabric) --seed 3 --hosts 2 --faults 8 --gap 3 --rate 2000");
  EXPECT_EQ(result.status, 0) << result;
}
#endif

/// Those that this build has.
const std::vector<std::string> kBindings = {
    "cpp",
    "c",
#ifdef SENNIT_WITH_LIBFABRIC
    "libfabric",
#endif
#ifdef SENNIT_WITH_PYTHON
    "python",
#endif
};
const std::string kAmongBindings =
    "--network clean --calm --rate 1000 --gap 3 --largest 25165824 "
    "--kinds kill close pause cut-in cut-host cut-two-hosts one-way apart blackhole loss ";

TEST_F(Trial, EveryPromiseHoldsBetweenAllBindings) {
  std::string bindings = "cpp";
  for (const std::string& binding : kBindings) bindings += " " + binding;
  const ShellResult result = trial("", kAmongBindings + "--seed 1 --hosts 3 --faults 12 --bindings " + bindings);
  EXPECT_EQ(result.status, 0) << result;
}

TEST_F(Trial, EveryPromiseHoldsBetweenBindingsWithEncryption) {
  const ShellResult result =
      trial("SENNIT_ENCRYPT=1", kAmongBindings + "--seed 2 --hosts 4 --per-host 1 --faults 8 --bindings cpp cpp c");
  EXPECT_EQ(result.status, 0) << result;
}

TEST_F(Trial, ASurvivingJobGetsEveryCollectiveRight) {
  const ShellResult result = trial("",
                                   "--workload job --network clean --calm --seed 1 --hosts 3 --largest 2000000 "
                                   "--faults 6 --gap 3 --kinds kill cut-host loss");
  EXPECT_EQ(result.status, 0) << result;
}

// Two ranks are missing at once, and then two more are killed within a moment of each other. Four of six always remain.
TEST_F(Trial, ASurvivingJobGetsEveryCollectiveRightWhenKillsStrikeItsRecovery) {
  const ShellResult result = trial("",
                                   "--workload job --network clean --calm --seed 1 --hosts 3 --largest 2000000 "
                                   "--script 0:kill:5:3 3:kill:6:2 4:kill:20:0 1:kill:20.05:0");
  EXPECT_EQ(result.status, 0) << result;
}

TEST_F(Trial, AHubOfHundredsOfEndpointsFailsOnlyThoseThatDie) {
  const ShellResult result = trial("", "--workload crowd --calm --hosts 2 --script 1:pause:4:4 3:kill:5:11");
  EXPECT_EQ(result.status, 0) << result;
}

// Found by `--seed 1 --hosts 12 --per-host 3 --faults 250`: the new incarnation's session inherited the old one's
// deadline.
TEST_F(Trial, ANewIncarnationOutlastsAShortLossOfLargePackets) {
  const ShellResult result =
      trial("", "--hosts 2 --per-host 1 --calm --rate 2000 --script 0:kill:3:6 1:narrower:8:4.5");
  EXPECT_EQ(result.status, 0) << result;
}

TEST_F(Trial, ANewIncarnationDoesNotInheritAHandshakesDeadline) {
  const ShellResult result =
      trial("", "--hosts 2 --per-host 1 --calm --rate 2000 --script 0:kill:3:15 1:narrower:17:4.5");
  EXPECT_EQ(result.status, 0) << result;
}

// Found by `--seed 131387 --hosts 12 --per-host 3 --faults 1000 --rate 1000`: the record dated a send before the pause,
// though the library got it only afterwards, when it rightly went to the new incarnation.
TEST_F(Trial, TheCheckerAcceptsAWorkerThatIsPausedWhileItFillsAPayload) {
  const ShellResult result = trial("CHAOS_BUG=is-paused-while-filling",
                                   "--hosts 2 --per-host 1 --calm --loss 0 --rate 2000 "
                                   "--seconds 20 --script 1:kill:11:1");
  EXPECT_EQ(result.status, 0) << result;
}

// Found by `--seed 2 --hosts 12 --per-host 3 --faults 1000`: the 10 s began again at the pause. It takes full load.
TEST_F(Trial, APauseAmidTheLossOfLargePacketsDoesNotRestartTheDeadline) {
  const ShellResult result = trial("",
                                   "--hosts 8 --per-host 1 --script 0:narrower:5:15 1:pause:8:12 2:narrower:5:15 "
                                   "3:pause:9:12 4:narrower:5:15 5:pause:10:12 6:narrower:5:15 7:pause:11:12");
  EXPECT_EQ(result.status, 0) << result;
}

// Found by `--seed 3 --faults 880 --gap 11 --seconds 1800 --rate 5000`: each wake-up began a new time of grace.
TEST_F(Trial, RepeatedPausesOfOursDoNotPostponeTheFailureOfADeadPeer) {
  const ShellResult result = trial("",
                                   "--hosts 2 --per-host 1 --calm --rate 2000 --script 0:kill:3:22 1:pause:8:2 "
                                   "1:pause:1.1:2 1:pause:1.1:2 1:pause:1.1:2 1:pause:1.1:2");
  EXPECT_EQ(result.status, 0) << result;
}

TEST_F(Trial, TwoPeersThatPauseInTurnFailNothing) {
  const ShellResult result =
      trial("", "--hosts 2 --per-host 1 --calm --rate 2000 --script 0:pause:6:4.6 1:pause:10.5:4.6");
  EXPECT_EQ(result.status, 0) << result;
  // The checker excuses over 8 s in turn, as it must at a hub. Here only a stall that prolongs the pauses is an excuse.
  EXPECT_THAT(result.output, testing::AnyOf(ContainsRegex(" 0 after 5 s of silence"),
                                            ContainsRegex("or more, the longest ([1-9]|0\\.[2-9])")));
}

TEST_F(Trial, UnexpectedMessagesOfADeadPeerArePurgedThoughNothingWaitsForIt) {
  const ShellResult result =
      trial("", "--hosts 2 --per-host 1 --calm --rate 2000 --late-start 14 --script 1:kill:2:14");
  EXPECT_EQ(result.status, 0) << result;
}

TEST_F(Trial, IdleSessionsOutliveRestartsAndAPartition) {
  const ShellResult result = shell("sennit chaos idle --restarts 4");
  EXPECT_EQ(result.status, 0) << result;
}

#ifdef SENNIT_WITH_PYTHON
// The worker used to date these events from the end of its computation, so that they seemed to have no cause.
TEST_F(Trial, TheCheckerAcceptsEventsThatPythonReadsAfterALongComputation) {
  const ShellResult result = trial("",
                                   "--hosts 2 --per-host 1 --calm --rate 500 --bindings python cpp --late-start 28 "
                                   "--seconds 36 --script 1:close:8:1");
  EXPECT_EQ(result.status, 0) << result;
}

/// The short run of `sennit chaos trials`: a trial for each judge, and then the errors that are planted in its record.
class NamedTrial : public Trial, public testing::WithParamInterface<std::string> {};

TEST_P(NamedTrial, KeepsEveryPromiseAndItsJudgeFindsPlantedErrors) {
  const ShellResult result = shell("sennit chaos trials --seed 1 --plant " + GetParam(), 560);
  EXPECT_EQ(result.status, 0) << result;
}

INSTANTIATE_TEST_SUITE_P(, NamedTrial,
                         testing::Values("storm", "python", "replace", "plain", "launches", "short_chain"),
                         [](const auto& info) { return info.param; });
#endif

struct Mutant {
  std::string bug, check, arguments, variables, worker;

  friend std::ostream& operator<<(std::ostream& out, const Mutant& mutant) { return out << mutant.bug; }
};

class Mutation : public Trial, public testing::WithParamInterface<Mutant> {};

TEST_P(Mutation, IsCaught) {
  const Mutant& mutant = GetParam();
  const ShellResult result =
      trial(mutant.variables + " CHAOS_BUG=" + mutant.bug, "--hosts 2 --per-host 1 --calm " + mutant.arguments);
  EXPECT_EQ(result.status, 1) << result;
  EXPECT_THAT(result.output, ContainsRegex(mutant.check + " +VIOLATED"));
}

std::string name_of(const testing::TestParamInfo<Mutant>& info) {
  std::string name = info.param.bug + (info.param.worker.empty() ? "" : "-in-" + info.param.worker);
  std::ranges::replace(name, '-', '_');
  return name;
}

// A busy machine takes longer over these, so that a bug gets as many chances there.
const std::string kBriefly = "--faults 0 --seconds 3 --rate 5000";
const std::string kNoFaults = "--faults 0 --seconds 3 --rate 5000 --operations 20000";
const std::string kFullLoad = "--faults 0 --seconds 5 --operations 200000";
const std::string kOneRestart = "--script 0:kill:8:3 --rate 2000";

INSTANTIATE_TEST_SUITE_P(
    , Mutation,
    testing::Values(
        Mutant{"loses-a-message", "P1-delivered", kNoFaults}, Mutant{"buffers-sends", "P1-delivered", kNoFaults},
        Mutant{"corrupts", "P1-delivered", kNoFaults}, Mutant{"sends-twice", "P1-not-twice", kNoFaults},
        Mutant{"reorders", "P2-ordered", kNoFaults}, Mutant{"ignores-fences", "P2-ordered", kNoFaults},
        Mutant{"adds-twice", "P3-once", kNoFaults}, Mutant{"loses-an-addition", "P3-once", kNoFaults},
        Mutant{"loses-a-write", "P3-visible", kNoFaults},
        Mutant{"reports-death-late", "P4-bounded", "--script 0:kill:2:15 --rate 2000"},
        Mutant{"keeps-old-messages", "P5-fresh", kOneRestart},
        Mutant{"resends-to-new-incarnation", "P5-fresh", kOneRestart},
        Mutant{"hides-a-restart", "P5-fresh", kOneRestart}, Mutant{"completes-twice", "one-completion", kNoFaults},
        Mutant{"forgets-a-send", "one-completion", kNoFaults}, Mutant{"writes-late", "buffers-untouched", kNoFaults},
        Mutant{"denies-a-send", "true-reports", kBriefly + " --operations 2000"},
        Mutant{"fails-everything", "no-needless-failure", "--faults 0 --seconds 10 --rate 2000"},
        Mutant{"gives-up-soon", "no-needless-failure", "--script 0:pause:8:3.5 --rate 2000", "SENNIT_PEER_TIMEOUT=2s"},
        Mutant{"tries-for-ever", "progress", "--faults 0 --seconds 20 --rate 2000"},
        Mutant{"crashes", "no-crash", kNoFaults}, Mutant{"exits", "exited with status.*no-crash", kNoFaults},
        Mutant{"loses-its-record", "P1-delivered", kNoFaults}, Mutant{"corrupts-tiny", "P1-delivered", kNoFaults},
        Mutant{"loses-empty-messages", "P1-delivered", kOneRestart},
        Mutant{"sends-tiny-twice", "P1-not-twice", kNoFaults}, Mutant{"reorders-tiny", "P2-ordered", kNoFaults},
        Mutant{"corrupts-huge", "P1-delivered", kFullLoad}, Mutant{"overruns-huge", "buffers-untouched", kFullLoad},
        Mutant{"cuts-huge-writes", "P3-visible", kFullLoad}, Mutant{"loses-a-tiny-write", "P3-visible", kFullLoad},
        Mutant{"compares-unsigned", "P3-once", kFullLoad},
        Mutant{"leaves-a-region-open", "buffers-untouched +VIOLATED.*true-reports", kNoFaults}),
    name_of);

/// The same bugs behind each binding, and then those that only the further workloads and checks can see.
std::vector<Mutant> further_mutants() {
  std::vector<Mutant> mutants;
  for (const std::string& binding : kBindings) {
    const std::string through = " --bindings " + binding;
    mutants.push_back({"loses-a-message", "P1-delivered", kNoFaults + through, "", binding});
    mutants.push_back({"adds-twice", "P3-once", kNoFaults + through, "", binding});
  }
  const std::string job = "--workload job --operations 50 ", crowd = "--workload crowd --operations 133 ";
  const std::string kill = "--script 1:kill:3:11";
  const std::vector<Mutant> others = {
      {"miscounts", "one-completion", kNoFaults + " --bindings c"},
      {"invents-events", "true-events", kNoFaults + " --bindings cpp"},
      {"hides-events", "true-events", kOneRestart + " --bindings cpp"},
      {"closes-slowly", "P4-bounded", kNoFaults + " --bindings cpp"},
      {"winds-down-slowly", "P4-bounded", kNoFaults + " --bindings cpp"},
      {"completes-long-after-close", "P4-bounded", kNoFaults + " --bindings cpp"},
      {"blames-the-old-incarnation", "P5-fresh", kOneRestart + " --bindings cpp"},
      {"calls-silence-death", "no-needless-failure", "--script 0:cut:4:11 --rate 2000"},
      {"calls-silence-death", "no-needless-failure", "--script 0:cut:2:11 --rate 2000", "", "early-cut"},
      {"corrupts", "promise 32", job + kBriefly, "", "job"},
      {"disagrees", "promise 41", job + kBriefly, "", "job"},
      {"revokes", "promise 44", job + kBriefly, "", "job"},
      {"reports-death-late", "promise 40", job + kill, "", "job"},
      {"adds-twice", "P3-once", crowd + kBriefly, "", "crowd"},
      {"fetches-zero", "P3-once", crowd + kBriefly, "", "crowd"},
      {"hides-a-death", "P4-bounded", crowd + kill, "", "crowd"}};
  mutants.insert(mutants.end(), others.begin(), others.end());
  return mutants;
}

INSTANTIATE_TEST_SUITE_P(Further, Mutation, testing::ValuesIn(further_mutants()), name_of);

}  // namespace
}  // namespace sennit::test
