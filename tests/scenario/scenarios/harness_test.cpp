// The harness itself: a verdict that could not fail would pass every scenario.
#include "scenario/scenario.hpp"

static const sennit::test::Scenarios kTable{
    {.name = "verdicts_end_the_script", .script = R"sh(
      ends_with() { ("${@:2}"; exit 0) >/dev/null 2>&1; (($? == $1)) || { echo "wrong: $*"; exit 1; }; }
      printf 'one\ntwo\n' >"$log"
      ends_with 0 is abc 'a*';        ends_with 1 is abc b
      ends_with 0 holds 9.5 '<' 10;   ends_with 1 holds 10 '<' 10;  ends_with 1 holds '' '<' 10
      ends_with 0 has 2 'one|two';    ends_with 1 has 0 one;        ends_with 1 has + three
      ends_with 0 each is '1 1';      ends_with 1 each is '1 2' '1 1'
      ends_with 0 together is '1 1';  ends_with 1 together is '1 2' '1 1'
      ends_with 0 control true;       ends_with 2 control is 1 2
      ends_with 0 needs nothing true; ends_with 77 needs something false
    )sh"},

    {.name = "last_lines_say_why_tests_failed", .script = R"sh(
      cat >CTestTestfile.cmake <<'END'
add_test(passes echo "WRONG, but harmless")
add_test(talks sh -c "seq 500; echo 'FAILED: the cause'; seq 500; exit 1")
add_test(compares sh -c "printf 'a.cpp:7: Failure\nExpected: (x) < (1)\n  actual: 2\n'; seq 500; exit 1")
add_test(crashes sh -c "seq 500; echo last words; kill -SEGV $$")
END
      "$project/tests/support/run-ctest" . >all 2>&1 && fail "the failures were swallowed"
      logged tail -n 20 all
      has 3 '^FAILED after .* s: (talks|compares|crashes)$'
      has 3 'the cause|a.cpp:7: .* actual: 2|last words'
      has 0 harmless
      must "$project/tests/support/run-ctest" . -R passes
    )sh"},

    {.name = "is_isolated", .cases = {"two words"}, .script = R"sh(
      is "$# $2" "2 words"
      is "$(ip -o link | wc -l) $PPID $(ls -A /dev/shm)" "1 1 "
    )sh"},
};
