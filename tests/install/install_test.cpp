// Sennit as its users get it: installed, and seen from outside the tree.
#include <regex>
#include <sstream>

#include "support/jobs.hpp"

namespace sennit::test {
namespace {

using testing::HasSubstr;

/// Runs the script beside the examples, with an installation in $dir/usr that has been moved since it was made.
ShellResult with_installation(const std::string& script) {
  return job_script("source=" SENNIT_SOURCE_DIR "; build=" SENNIT_BUILD_DIR R"(
    set -e; cd $dir
    cmake --install $build --prefix $dir/first >/dev/null; mv first usr; PATH=$dir/usr/bin:$PATH
    cp $source/examples/{hello.cpp,ring.c} $source/tests/install/consumer/CMakeLists.txt .
  )" + script);
}

void expect_examples_ran(const ShellResult& result) {
  EXPECT_EQ(result.status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("rank 1 got: hello, rank 1"));
  EXPECT_THAT(result.output, HasSubstr("rank 0 heard from 2 and signed as 0"));
  EXPECT_THAT(result.output, HasSubstr("3 tickets were taken"));
}

TEST(Install, FindPackageBuildsCppAndC) {
  expect_examples_ran(with_installation(R"(
    cmake -S . -B out -G Ninja -DCMAKE_PREFIX_PATH=$dir/usr; cmake --build out
    sennit run -n 2 -- out/hello; sennit run -n 3 -- out/ring)"));
}

TEST(Install, PkgConfigBuildsCppAndC) {
  expect_examples_ran(with_installation(R"(
    export PKG_CONFIG_PATH=$(dirname $(find $dir/usr -name sennit.pc))
    export LD_LIBRARY_PATH=$(pkg-config --variable libdir sennit)
    c++ -std=c++20 -Wall -Werror hello.cpp -o hello $(pkg-config --cflags --libs sennit)
    cc -std=c99 -pedantic -Wall -Werror ring.c -o ring $(pkg-config --cflags --libs sennit)
    readelf -d ring | grep -F '[libsennit.so.0.5]'
    sennit run -n 2 -- ./hello; sennit run -n 3 -- ./ring)"));
}

TEST(Install, FindPackageRefusesTheSeriesBefore) {
  const ShellResult result = with_installation(R"(
    sed -i 's/Sennit 0.5/Sennit 0.4/' CMakeLists.txt; cmake -S . -B out -G Ninja -DCMAKE_PREFIX_PATH=$dir/usr)");
  EXPECT_NE(result.status, 0);
  EXPECT_THAT(result.output, HasSubstr("version: 0.5")) << result;
}

TEST(Install, EveryLinkInTheDocumentsLeadsSomewhere) {
  const ShellResult result = with_installation(R"(
    ls usr/share/doc/sennit/reference/index.html
    /usr/bin/python3 $source/tests/install/follow_links.py usr/share/doc/sennit)");
  EXPECT_EQ(result.status, 0) << result;
}

TEST(Install, EveryCommandAndSettingIsInTheManual) {
  const ShellResult result = with_installation(R"sh(
    export MANPATH=$dir/usr/share/man MANWIDTH=200
    for page in usr/share/man/man[17]/*; do man --warnings -l $page 2>&1 >/dev/null | (! grep .); done
    for command in $(sennit --help | sed -n '/^Subcommands:/,$s/^  \([a-z]*\) .*/\1/p'); do man -w sennit-$command; done
    man sennit-run | grep -- '--grace'
    man sennit-settings | grep SENNIT_KEY
    man 3 sennit.h | grep sennit_join)sh");
  EXPECT_EQ(result.status, 0) << result;
  EXPECT_THAT(result.output, HasSubstr("sennit-doctor.1"));
}

TEST(Install, NoFileHoldsAPathOfTheSourceTree) {
  const ShellResult result = with_installation(R"(
    find usr -name '*.gz' -exec gunzip --force {} +
    grep -rlP "(?<![\w./-])\Q$source\E/" usr || echo none)");
  EXPECT_EQ(result.output, "none\n");
}

TEST(Install, TheCommandHasNoToolsOfDevelopers) {
  const ShellResult result = with_installation("sennit --help; ls usr/share/man/man1");
  EXPECT_THAT(result.output, testing::ContainsRegex("\n  doctor "));
  EXPECT_THAT(result.output, testing::Not(testing::ContainsRegex("(\n  |sennit-)(sim|chaos)[ .]")));
}

TEST(Install, AUsersBuildCompilesOnlyWhatShips) {
  const ShellResult result = job_script("source=" SENNIT_SOURCE_DIR R"(
    cmake -S $source -B $dir/build -G Ninja >/dev/null
    ninja -C $dir/build -t commands all | grep -oP " -c $source/\K[^/]+" | sort -u)");
  EXPECT_EQ(result.output, "bindings\nsrc\ntools\n");
}

TEST(Install, WithoutAptTheMissingPackagesAreListed) {
  const ShellResult result = job_script("source=" SENNIT_SOURCE_DIR R"(
    mkdir $dir/bin; ln -s $(which bash dirname g++ as cmake make pkg-config) $dir/bin
    PATH=$dir/bin $source/packaging/install-packages build && echo "went on without ninja"
    ln -s $(which ninja) $dir/bin
    PATH=$dir/bin $source/packaging/install-packages build && echo "went on with ninja")");
  EXPECT_EQ(occurrences(result, "ninja-build"), 1) << result;
  EXPECT_EQ(occurrences(result, "went on"), 1) << result;
  EXPECT_THAT(result.output, HasSubstr("went on with ninja"));
}

TEST(Install, ThePythonPackageFindsItsLibrary) {
  const ShellResult result = with_installation(R"sh(
    [[ -d $build/python/sennit ]] || { echo "not built"; exit; }
    PYTHONPATH=usr/lib/python3/dist-packages /usr/bin/python3 -c 'import sennit; print(sennit.join().size)')sh");
  if (result.output == "not built\n") GTEST_SKIP() << "needs python3-dev and pybind11-dev";
  EXPECT_EQ(result.output, "1\n");
}

TEST(Install, TheLibraryExportsOnlyWhatThePublicHeadersName) {
  const std::string headers = shell("cat " SENNIT_SOURCE_DIR "/include/sennit/*").output;
  const ShellResult symbols =
      shell("nm -DC --defined-only -j " SENNIT_BUILD_DIR "/lib/libsennit.so | grep -v '^SENNIT_0\\|^exit@@'");
  const std::regex api(
      R"((?:\w+ (?:name )?for )?(?:sennit::(?:(\w+)::(?:\w+::)?)?([~\w]+)(?:=| co_await|\[abi:cxx11\])?(?:\(.*)?|(sennit_\w+))@@SENNIT_0\.5)");
  std::istringstream lines(symbols.output);
  int count = 0;
  for (std::string line; std::getline(lines, line); ++count) {
    std::smatch parts;
    ASSERT_TRUE(std::regex_match(line, parts, api)) << line;
    if (parts[1].matched) {
      EXPECT_NE(headers.find("SENNIT_API " + parts[1].str()), std::string::npos) << line;
    }
    EXPECT_NE(headers.find(parts[2].str() + parts[3].str()), std::string::npos) << line;
  }
  EXPECT_GT(count, 50);
}

TEST(Install, TheDebianPackagePutsThingsWhereTheSystemLooks) {
  constexpr int kPackingSeconds = 560;  // cpack and lintian compute for minutes on crowded cores.
  const std::string script = "source=" SENNIT_SOURCE_DIR "; build=" SENNIT_BUILD_DIR R"(
    set -e; cd $dir
    cpack --config $build/CPackConfig.cmake -B . >/dev/null
    dpkg-deb --field sennit_*.deb Depends | grep libisal
    dpkg-deb --raw-extract sennit_*.deb root
    libraries=root/usr/lib/$(c++ -print-multiarch)
    ls $libraries/{libsennit.so.0.5,pkgconfig/sennit.pc,cmake/Sennit/SennitConfig.cmake} root/usr/include/sennit/sennit.h
    grep ldconfig root/DEBIAN/*
    root/usr/bin/sennit run -n 2 -- true
    grep Apache-2.0 root/usr/share/doc/sennit/copyright
    /usr/bin/python3 $source/tests/install/follow_links.py root/usr/share/doc/sennit
    lintian --fail-on error --allow-root sennit_*.deb
    if [[ -e $build/lib/libsennit-fi.so ]]; then FI_PROVIDER_PATH=$libraries/libfabric fi_info -p sennit; fi)";
  const ShellResult result = job_script(script, kPackingSeconds);
  EXPECT_EQ(result.status, 0) << result;
}

}  // namespace
}  // namespace sennit::test
