// How CI runs its stages, and how tests are scheduled and chosen.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "every_stage_runs_after_a_failure", .script = R"sh(
      cat >ci <<'END'
source "$project/.ci/steps.sh"
stages=("$@")
compute_broken() { echo the cause; false; touch went-on; }
try_broken() { touch went-on; }
compute_failing() { true; }
try_failing() { echo "FAILED after 1 s: a/test"; exit 8; }
compute_sound() { true; }
compute_forgotten() { true; }
try_forgotten() { true; }
begin_record
steps compute broken failing sound forgotten
steps try broken failing sound
summarize
END
      logged bash ci broken failing sound forgotten && fail "the failures were swallowed"
      has 3 '^(broken|failing|forgotten) +FAILED'
      has 1 '^sound +passed'
      has 2 '^the cause$|^ +FAILED after 1 s: a/test$'
      is "$(tail -n 1 "$log")" 'stages: 1 passed, 3 failed'
      must test ! -e went-on
      must logged bash ci sound
    )sh"},

    {.name = "tests_get_room_for_their_load", .script = R"sh(
      printf '%s\n' '10.0 0.1 sleeps' '10.0 9.8 computes' '10.0 90.0 storms' '10.0 0.1 pins' '70.0 0.1 lasts' '1.0 1.0 gone' '9.0 0.1 waits' >costs
      cat >CTestTestfile.cmake <<END
foreach(name sleeps computes storms pins lasts new waits)
  add_test(\${name} true)
endforeach()
set(scenarios pins new waits)
set(cores_of_waits 1)
set(cores_of_pins 2)
set(cores_of_new 1)
set(costs $tmp/costs)
include($project/tests/schedule/schedule.cmake)
END
      ctest --show-only=json-v1 | "$python" -c 'import json, sys
tests = {test["name"]: {each["name"]: each["value"] for each in test["properties"]} for test in json.load(sys.stdin)["tests"]}
assert all(len(tests[name]["RESOURCE_GROUPS"]) == 1 for name in ("pins", "new", "waits"))
print(*(name + "=" + str(tests[name].get("PROCESSORS", 1)) for name in sorted(tests, key=lambda name: -tests[name]["COST"])))' >"$log"
      is "$(<"$log")" 'lasts=1 storms=16 pins=8 computes=4 new=4 waits=2 sleeps=1'
    )sh"},
};
