// Open bugs that need only two endpoints in one process.
#include "scenario/scenario.hpp"

static sennit::test::Scenario doubt(const char* name, const std::string& function, const char* open) {
  return {.name = name, .open = open, .script = "function=" + function + R"sh(
    control logged py 60 doubts.py $function control; control all_right
    control logged py 60 doubts.py $function; all_right
  )sh"};
}

static const sennit::test::Scenarios kTable{
    doubt("chosen_key_reaches_successor_at_bare_address", "chosen_key", "The write lands in the successor's memory"),
    doubt("finished_accumulate_mixes_roundings", "second_computation", "The target has elements of both computations"),
    doubt("python_forgotten_poll_blocks_threads", "forgotten_poll", "The later receive raises TimedOut"),
};
