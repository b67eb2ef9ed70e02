#include "job/bootstrap/launch.hpp"

#include <gtest/gtest.h>

#include <map>

namespace sennit::bootstrap {
namespace {

using Variables = std::map<std::string, std::string>;

Launch read(Variables variables, Variables outer = {}) {
  variables.merge(outer);
  return read_launch([&](const char* name) { return variables[name]; });
}

const Variables kSlurm{{"SLURM_PROCID", "5"},  {"SLURM_STEP_NUM_TASKS", "8"},       {"SLURM_JOB_ID", "2"},
                       {"SLURM_STEP_ID", "1"}, {"SLURM_STEP_NODELIST", "n[08-09]"}, {"SLURM_NODEID", "1"},
                       {"SLURM_LOCALID", "0"}};
const Variables kTorch{{"RANK", "0"}, {"WORLD_SIZE", "4"}, {"MASTER_ADDR", "pod-0"}};

TEST(Launch, WithoutALauncherOrOutsideSrunIsAJobOfOne) {
  EXPECT_EQ(read({}).size, 1U);
  EXPECT_EQ(read({{"SLURM_PROCID", "0"}, {"SLURM_NTASKS", "8"}}).size, 1U);
}

TEST(Launch, UnderSlurmRanksMeetAtTheFirstHostOnAPortDerivedFromTheStep) {
  EXPECT_EQ(read(kSlurm).rank, 5U);
  EXPECT_EQ(read(kSlurm).root, "n08:20203");
  EXPECT_FALSE(read(kSlurm).hosts_root);
  EXPECT_TRUE(read({{"SLURM_NODEID", "0"}}, kSlurm).hosts_root);
  EXPECT_EQ(read({{kRootVariable, "ib-n08:7"}}, kSlurm).root, "ib-n08:7");
}

TEST(Launch, UnderNestedLaunchersTheInnermostOnesVariablesAreUsed) {
  EXPECT_EQ(read(kTorch, kSlurm).root, "pod-0:29500");
  EXPECT_EQ(read({{kRankVariable, "1"}, {kSizeVariable, "2"}, {kRootVariable, "a:1"}}, kTorch).size, 2U);
  const Launch mpirun = read({{"PMIX_NAMESPACE", "1"}, {"OMPI_COMM_WORLD_SIZE", "2"}}, kSlurm);
  EXPECT_TRUE(mpirun.pmix && mpirun.root.empty());
}

TEST(Launch, TakesTheNameFromTheLauncherOnlyWhereThatIsUnique) {
  EXPECT_EQ(read(kSlurm).name, "slurm-2.1");
  EXPECT_EQ(read({{kNameVariable, "mine"}}, kSlurm).name, "slurm-2.1");
  EXPECT_EQ(read(kTorch).name, "");
  EXPECT_EQ(read({{"TORCHELASTIC_RUN_ID", "77"}}, kTorch).name, "77");
  EXPECT_EQ(read({{"TORCHELASTIC_RUN_ID", "77"}, {kNameVariable, " 'my job'\r"}}, kTorch).name, "my job");
  EXPECT_EQ(read(kTorch, kSlurm).name, "");
  EXPECT_EQ(read({{"RANK", "5"}, {"WORLD_SIZE", "8"}, {"MASTER_ADDR", "n08"}}, kSlurm).name, "slurm-2.1");

  Variables torchrun{{"TORCHELASTIC_RUN_ID", "none"},
                     {"TORCHELASTIC_ERROR_FILE", "/tmp/t/none_x/attempt_1/0/error.json"},
                     {"LOCAL_WORLD_SIZE", "4"}};
  EXPECT_EQ(read(torchrun, kTorch).name, "/tmp/t/none_x/attempt_1");
  torchrun["LOCAL_WORLD_SIZE"] = "2";
  EXPECT_EQ(read(torchrun, kTorch).name, "");
}

TEST(Launch, AChildThatIsGivenAnotherRankOrSizeHasNoRecord) {
  const Variables parent{{kRankVariable, "0"},
                         {kSizeVariable, "3"},
                         {kRootVariable, "a:1"},
                         {kRecordVariable, "3 1:2 0 99" + record_owner(0, 3)}};
  EXPECT_NE(read(parent).record, "");
  EXPECT_EQ(read({{kRankVariable, "1"}}, parent).record, "");
  EXPECT_EQ(read({{kSizeVariable, "1"}}, parent).record, "");
}

TEST(Launch, MalformedLauncherVariablesAreAnError) {
  EXPECT_THROW(read({{"RANK", "4"}}, kTorch), Error);
  EXPECT_THROW(read({{"RANK", "-1"}}, kTorch), Error);
  EXPECT_THROW(read({{"MASTER_ADDR", ""}}, kTorch), Error);
}

TEST(Launch, FindsTheFirstAndTheLastHostOfAList) {
  using Names = std::vector<std::string>;
  EXPECT_EQ(outer_hosts(""), Names());
  EXPECT_EQ(outer_hosts("alpha"), Names({"alpha", "alpha"}));
  EXPECT_EQ(outer_hosts("a-1,b[2-3]"), Names({"a-1", "b3"}));
  EXPECT_EQ(outer_hosts("r[2,4]-n[007-010].ib,x"), Names({"r2-n007.ib", "x"}));
  EXPECT_EQ(outer_hosts("r[2,4]-n[007-010].ib"), Names({"r2-n007.ib", "r4-n010.ib"}));
  EXPECT_EQ(outer_hosts("n[1"), Names({"n1", "n1"}));
}

}  // namespace
}  // namespace sennit::bootstrap
