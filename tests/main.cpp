#include "support/measured_run.hpp"

int main(int argc, char** argv) { return sennit::test::run_and_measure(argc, argv); }
