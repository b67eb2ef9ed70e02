#include "support/jobs.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

constexpr char kRank[] = SENNIT_BUILD_DIR "/tests/fortran_rank";

TEST(Fortran, EveryProcedureWorksOnSections) {
  for (const std::string providers : {"shm", "udp"}) {
    const ShellResult result = shell("sennit run -n 2 --providers " + providers + " -- " + kRank);
    EXPECT_EQ(result.output, "ok\nok\n");
    EXPECT_EQ(result.status, 0);
  }
}

TEST(Fortran, TheBytesThatTheCallerNamedAreMovedOrTheCallIsRefused) {
  for (const char* arguments : {" components", " pointers", " expressions", " derived", " text"}) {
    const ShellResult result = shell(std::string("SENNIT_LOG=off sennit run -n 2 -- ") + kRank + arguments);
    EXPECT_EQ(result.output, "ok\nok\n") << arguments;
    EXPECT_EQ(result.status, 0);
  }
}

TEST(Fortran, AJobOfAnotherSizeTakesEveryPartOrNeitherRestoresNorSaves) {
  const ShellResult result = job_script(std::string("cd $dir; run() { sennit run -n $1 -- ") + kRank + R"( $2; }
    { run 4 sum; run 3 sum; run 3 parts; run 4 sum; run 4 parts; } 2>errors | grep -v ok | paste -s -d ' ')");
  EXPECT_EQ(result.output, "4 refused refused refused 7 refused refused refused refused 11\n");
}

TEST(Fortran, AFailureWithoutAnErrorArgumentEndsTheProcessAndSaysWhy) {
  const ShellResult result = shell(std::string(kRank) + " unchecked");
  EXPECT_EQ(result.status, 1);
  EXPECT_THAT(result.output, HasSubstr("no peer has this number"));
}

TEST(Fortran, AJobRestoresItsCheckpointAfterARankIsKilled) {
  const ShellResult result = shell(std::string("sennit run -n 2 --restart 1 -- ") + kRank + " survive");
  EXPECT_EQ(occurrences(result, "ok\n"), 2) << result;
  EXPECT_EQ(result.status, 0);
}

TEST(Fortran, LeavingAJobThatCannotFinishFailsTheProcess) {
  const ShellResult result = shell(std::string("sennit run -n 3 -- sh -c '$0 leave; echo status $?' ") + kRank);
  EXPECT_EQ(occurrences(result, "status 1\n"), 2) << result;
}

TEST(Fortran, ANewJobRestoresFromDisk) {
  const ShellResult result =
      job_script(std::string("cd $dir; unset SENNIT_MAY_START_FRESH; for run in 1 2; do sennit run -n 2 -- ") + kRank +
                 " disk; done; ls -d saved");
  EXPECT_EQ(occurrences(result, "run 2"), 2) << result;
  EXPECT_EQ(result.status, 0);
}

TEST(Fortran, TheHaloExampleGivesOneAnswerOnAnyNumberOfRanks) {
  const ShellResult alone = shell("halo");
  EXPECT_THAT(alone.output, testing::ContainsRegex("the hottest column has [1-9]"));
  EXPECT_EQ(shell("SENNIT_INJECT_LOSS=2 sennit run -n 5 --providers udp -- halo").output, alone.output);
  EXPECT_EQ(shell("sennit run -n 2 -- halo").output, alone.output);
}

TEST(Fortran, TheInstalledModuleIsFoundByCMakeAndByPkgConfig) {
  const ShellResult result = job_script("source=" SENNIT_SOURCE_DIR "; build=" SENNIT_BUILD_DIR R"sh(
    set -e; cd $dir
    cmake --install $build --prefix $dir/first >/dev/null; mv first usr; cp $source/examples/halo.f90 .
    printf '%s\n' 'cmake_minimum_required(VERSION 3.25)' 'project(Halo Fortran)' 'find_package(Sennit 0.5 REQUIRED)' \
      'add_executable(halo halo.f90)' 'target_link_libraries(halo Sennit::fortran)' >CMakeLists.txt
    cmake -S . -B out -G Ninja -DCMAKE_PREFIX_PATH=$dir/usr; cmake --build out; out/halo
    export PKG_CONFIG_PATH=$(dirname $(find $dir/usr -name sennit-fortran.pc))
    gfortran -std=f2018 -Wall -Werror halo.f90 -o halo $(pkg-config --cflags --libs sennit-fortran)
    LD_LIBRARY_PATH=$(pkg-config --variable libdir sennit-fortran) ./halo)sh");
  EXPECT_EQ(occurrences(result, "the hottest column has"), 2) << result;
  EXPECT_EQ(result.status, 0);
}

}  // namespace
}  // namespace sennit::test
