// Jobs that follow each other at one root, with one key and one command, are kept apart by their names alone.
#include <regex>

#include "support/jobs.hpp"
#include "support/netlab.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

TEST(JobName, IsRequiredOnSeveralMachinesAndTheErrorShowsALineThatWorks) {
  const ShellResult result = job_script(R"script(
    unset SENNIT_JOB_NAME
    said=$(sennit run -n 2 --nodes 2 --node-rank 0 --root $host:7000 -- sh -c 'exec job_rank "$1"' "it's" ring 2>&1) && exit 9
    line=$(grep '^ *sennit run --name' <<<"$said")
    eval "$line" & started
    eval "${line/node-rank 0/node-rank 1}" && wait_all)script");
  expect_all_ok(result, 2);
  EXPECT_THAT(job_script("SENNIT_JOB_NAME=' ' sennit run -n 2 --join $host:7000 -- true").output, HasSubstr("--name"));
}

TEST(JobName, IsRequiredUnderVariablesThatNoLauncherHasNamed) {
  for (const std::string id : {"", "none"}) {
    const ShellResult result = job_script(
        "SENNIT_JOB_NAME= RANK=1 WORLD_SIZE=2 MASTER_ADDR=$host TORCHELASTIC_RUN_ID=" + id + " job_rank ring");
    EXPECT_THAT(result.output, HasSubstr("\n    export SENNIT_JOB_NAME=job-"));
  }
}

TEST(JobName, MayBeAnyTextAndIsTheSameWithSpacesAndQuotesAround) {
  expect_all_ok(job_script(R"script(
    name='../a b/$(x) é%s{}'
    launch() { SURVIVE=1 sennit run -n 2 --nodes 2 --root $host:7000 "$@" -- joining_rank; }
    launch --node-rank 0 --name "$name" & started
    SENNIT_JOB_NAME=" \"$name\""$'\r' launch --node-rank 1 && wait_all)script"),
                2);
}

/// `run NODE STAGE [OPTION...]` starts a machine's launcher, and `by_hand NODE STAGE` its rank alone. The stage is the
/// job's name. `each HOW STAGES [OPTION...]` runs those stages in turn on every machine. A rank runs `$BEFORE`, then
/// `$SCENARIO`, then `$AFTER`, in which `$at` is its stage, rank and number of restarts, such as A10.
constexpr const char* kStages = R"script(
  cat >$dir/rank <<'END'
    at=$STAGE${SENNIT_JOB_RANK:-$RANK}${SENNIT_JOB_RESTARTS:-0}; touch $dir/$at
    await() { until [ -e $dir/$1 ]; do sleep 0.05; done; }
    until_admitted() {
      SENNIT_LOG=info staged_rank $SCENARIO 2>$dir/$at.log &
      until grep -qs 'for the other ranks to report' $dir/$at.log; do sleep 0.05; done
    }
    eval "$BEFORE"
    $WRAPPER staged_rank $SCENARIO || exit
    eval "$AFTER"
END
  export dir SCENARIO=gather; nodes=2; root=$host
  [ -z "${lab:-}" ] && export SENNIT_INTERFACE=$host || root=h0
  run() {
    STAGE=$2 ${lab:+$lab on $1} timeout 100 sennit run --name $2 -n $nodes --nodes $nodes --node-rank $1 \
      --root $root:7000 "${@:3}" -- bash $dir/rank
  }
  by_hand() { STAGE=$2 SENNIT_JOB_NAME=$2 RANK=$1 WORLD_SIZE=$nodes MASTER_ADDR=$root timeout 100 bash $dir/rank; }
  each() {
    for ((node = 0; node < nodes; ++node)); do for stage in $2; do $1 $node $stage "${@:3}" || echo FAILED; done & done
    wait
  }
)script";

struct Sequel {
  std::string name, script;
  std::string results;       ///< All that the ranks print about whom they worked with, sorted.
  int hosts = 0;             ///< The size of its lab, if it needs one.
  bool all_succeed = false;  ///< Whether every launch by `each` must end with status 0.
};

void PrintTo(const Sequel& sequel, std::ostream* out) { *out << sequel.name; }

const std::string kOnlyA = "stages AA;stages AA;", kOnlyB = "stages BB;stages BB;", kOnlyC = "stages CC;stages CC;";
const std::string kEachHeardItsOwn = "A heard A from rank 1;B heard B from rank 1;";
const std::string kEachCollectedItsOwn =
    "A heard A from rank 1;A heard A from rank 2;B heard B from rank 1;B heard B from rank 2;";

/// In these a rank of the first job fails before it joins, or comes late.
std::vector<Sequel> failed_starts() {
  const std::string fails = "export BEFORE='[ $at != A10 ] || exit 1'; ";
  const auto root_comes_after = [](int seconds) {
    return fmt::format("for s in A B C; do run 1 $s; done & sleep {}; for s in A B C; do run 0 $s; done; wait",
                       seconds);
  };
  std::vector<Sequel> all{
      {"mixed_commands_join_another_job_by_hand",
       "export BEFORE='[ $at != A00 ] || exit 1; [ $at != A10 ] || export JOIN_SECONDS=5'; each by_hand 'A B'", kOnlyB},
      {"mixed_commands_join_another_job_after_the_root_gave_up",
       "export BEFORE='[ $STAGE = B ] || export JOIN_SECONDS=3; [ $at != A10 ] || await B00'; each run 'A B'", kOnlyB},
      {"mixed_commands_join_another_job_after_a_failure", fails + "JOIN_SECONDS=20 each run 'A B'", kOnlyB},
      {"loop_slips_after_failed_rank", fails + "each run 'A B C'", kOnlyB + kOnlyC},
      {"loop_slips_after_failed_rank_with_a_late_root", fails + root_comes_after(4), kOnlyB + kOnlyC},
      {"loop_slips_after_failed_rank_with_a_root_two_jobs_behind",
       "export BEFORE='[[ $at != [AB]10 ]] || exit 1; [ $STAGE = C ] || export JOIN_SECONDS=10'; " +
           root_comes_after(8),
       kOnlyC},
      {"loop_slips_after_failed_rank_takes_a_retry", "run 0 A & sleep 1; BEFORE='exit 1' run 1 A || run 1 A; wait",
       kOnlyA},
      {"loop_slips_after_failed_rank_takes_a_corrected_variable",
       "for d in a b; do DEVICE=$d BEFORE='exit 1' run 1 A; done; DEVICE=a run 0 A & DEVICE=b run 1 A; wait", kOnlyA},
      {"retry_from_other_terminal_is_refused", R"(BEFORE='exit 1' run 1 A
         (cd /; export SSH_TTY=/dev/pts/1 TERM=screen XDG_SESSION_ID=5 LD_LIBRARY_PATH=/opt/b; run 1 A; run 1 B) &
         run 0 A; run 0 B; wait)",
       kOnlyA + kOnlyB},
      {"unrelated_counts_refuse_job", R"(each run A
         BEFORE=exit each run 'B X'; BEFORE=exit run 0 B; for s in X Y Z; do BEFORE=exit run 1 $s; done
         each run B)",
       kOnlyA + kOnlyB}};
  for (const char* how : {"run", "by_hand"}) {
    for (const int failing : {0, 1}) {
      all.push_back({fmt::format("late_rank_joins_next_job_{}_{}", how, failing),
                     fmt::format(R"(export BEFORE='case $at in
           A{1}0) [ -z "$RANK" ] || JOIN_SECONDS=1 staged_rank gather; exit 1;;
           A??) await B{1}0; export JOIN_SECONDS=4;; esac'; each {0} 'A B')",
                                 how, failing),
                     kOnlyB});
    }
  }
  return all;
}

/// In these a rank of the first job is restarted, or a stranger comes in its place.
std::vector<Sequel> restarts() {
  const std::string dies_in_join =
      "export BEFORE='case $at in A10) await A00; until_admitted; kill -KILL $!; exit 1;; ";
  const std::string restarts_late = dies_in_join + "A00) await A11;; A11) await B00;; ";
  const std::string again = "esac'; again() { run $1 $2 --restart $1; }; ";
  std::vector<Sequel> all{
      {"restart_before_start_founds_next_job", restarts_late + again + "JOIN_SECONDS=20 each again 'A B'", kOnlyB},
      {"restart_before_start_founds_next_job_in_time",
       dies_in_join + "A00) await back;; A11) until_admitted; touch $dir/back; wait $!; exit;; " + again +
           "each again 'A B'",
       kOnlyA + kOnlyB, 0, true}};
  for (const int survive : {0, 1}) {
    const auto add = [&](const char* name, const std::string& script, const std::string& results) {
      all.push_back({fmt::format("{}_{}", name, survive != 0 ? "survive" : "plain"),
                     fmt::format("export SURVIVE={}; {}", survive, script), results});
    };
    add("refused_restart_mixes_later_jobs",
        fmt::format("{}B10) ((SURVIVE)) || sleep 10;; {}JOIN_SECONDS=40 each again 'A B C'", restarts_late, again),
        kOnlyB + kOnlyC);
    add("restart_founds_next_job",
        "AFTER='[[ $at = ?0? ]] || sleep 1; [ $at != A10 ]' JOIN_SECONDS=20 each run 'A B' --restart 1",
        kOnlyA + kOnlyB);
    add("mixed_job_takes_any_restart",
        "nodes=3 SCENARIO=mend; by_hand 0 A & by_hand 2 A & by_hand 1 A || JOIN_SECONDS=6 by_hand 1 S || by_hand 1 A; "
        "wait",
        "stages AAA;stages AAA;stages AAA;");
  }
  return all;
}

/// In these a rank of the second job starts while the first job is still running.
std::vector<Sequel> overlaps() {
  const std::string collects = "nodes=3 SCENARIO=collect; ";
  const std::string wrapped = collects + "export JOIN_SECONDS=10 BEFORE='eval \"exec ${SENNIT_JOB_RECORD%% *}>&-\"'; ";
  std::vector<Sequel> all{
      {"next_job_joins_the_last", "SCENARIO=linger each run 'A B'", kEachHeardItsOwn, 2},
      {"next_job_joins_the_last_survive", "SURVIVE=1 SCENARIO=linger each run 'A B'", kEachHeardItsOwn, 2},
      {"short_outage_joins_last_job", collects + R"(export AFTER='[ $at != A10 ] || { touch $dir/ending; sleep 0.5; }'
         JOIN_SECONDS=15 each run 'A B' &
         until [ -e $dir/ending ]; do sleep 0.05; done; $lab cut 1; sleep 2.5; $lab heal; wait)",
       kEachCollectedItsOwn, 3},
      {"wrapped_rank_joins_last_job", wrapped + "each run 'A B'", kEachCollectedItsOwn, 3, true},
      {"wrapped_rank_joins_last_job_without_its_record",
       wrapped + "WRAPPER='unshare --pid --fork --mount-proc' each run 'A B'", kEachCollectedItsOwn, 3, true},
      {"a_name_is_used_again_after_an_orderly_end", collects + R"(
         same() { STAGE=$2 sennit run -n 3 --nodes 3 --node-rank $1 --root $root:7000 -- bash $dir/rank; }
         each same 'A B')",
       kEachCollectedItsOwn}};
  for (const char* variable : {"NOTHING", "STATUS", "REFRESH", "SURVIVE"}) {
    all.push_back({fmt::format("next_job_joins_after_abrupt_exit_with_{}", variable),
                   fmt::format("{}=1 TORCHELASTIC_RUN_ID=none SCENARIO=leave each by_hand 'A B'", variable),
                   kEachHeardItsOwn});
  }
  return all;
}

class JobsInARow : public testing::TestWithParam<Sequel> {};

TEST_P(JobsInARow, DoNotMix) {
  std::optional<Netlab> lab;
  if (GetParam().hosts != 0) {
    SENNIT_SKIP_WITHOUT_NETLAB();
    lab.emplace(GetParam().hosts);
  }
  const ShellResult result = job_script((lab ? lab->preamble() : "") + kStages + GetParam().script);
  const std::regex line(R"(stages [A-Z]+|[A-Z] heard . from rank \d)");
  std::vector<std::string> lines(std::sregex_token_iterator(result.output.begin(), result.output.end(), line), {});
  std::ranges::sort(lines);
  std::string results;
  for (const std::string& each : lines) results += each + ';';
  EXPECT_EQ(results, GetParam().results) << result;
  EXPECT_FALSE(GetParam().all_succeed && occurrences(result, "FAILED") != 0) << result;
}

INSTANTIATE_TEST_SUITE_P(FailedStarts, JobsInARow, testing::ValuesIn(failed_starts()),
                         testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Restarts, JobsInARow, testing::ValuesIn(restarts()), testing::PrintToStringParamName());
INSTANTIATE_TEST_SUITE_P(Overlaps, JobsInARow, testing::ValuesIn(overlaps()), testing::PrintToStringParamName());

}  // namespace
}  // namespace sennit::test
