#pragma once

namespace sennit::test {

/// Runs the GoogleTest cases that the arguments select, and prints what they cost, for tests/schedule/record.
int run_and_measure(int argc, char** argv);

}  // namespace sennit::test
