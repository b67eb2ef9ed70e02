#include "support/measured_run.hpp"

#include <gmock/gmock.h>
#include <sys/resource.h>

#include <chrono>
#include <cstdio>

namespace sennit::test {
namespace {

double processor_seconds(int who) {
  rusage used{};
  getrusage(who, &used);
  return double(used.ru_utime.tv_sec + used.ru_stime.tv_sec) +
         double(used.ru_utime.tv_usec + used.ru_stime.tv_usec) / 1e6;
}

}  // namespace

int run_and_measure(int argc, char** argv) {
  testing::InitGoogleMock(&argc, argv);
  const auto began = std::chrono::steady_clock::now();
  const int status = RUN_ALL_TESTS();
  if (GTEST_FLAG_GET(list_tests)) return status;
  std::printf("It took %.1f s, and %.1f s of processor time.\n",
              std::chrono::duration<double>(std::chrono::steady_clock::now() - began).count(),
              processor_seconds(RUSAGE_SELF) + processor_seconds(RUSAGE_CHILDREN));
  return status;
}

}  // namespace sennit::test
