cmake_minimum_required(VERSION 3.25)
project(Sennit VERSION 0.5.0 LANGUAGES C CXX DESCRIPTION "Reliable messages, remote memory and atomics for clusters")

# It gains what it lists, and no speed. It is off because it needs more packages and a far longer build, which was not
# timed. Turn it on to change the library, as ./test does. See journal/layout.md.
option(SENNIT_TESTS "A developer's build: the tests, the simulator, the fault lab, the benchmarks and the examples" OFF)
option(SENNIT_LTO "Optimise the library as a whole, which makes it faster and its links slow" ON)
set(SENNIT_PLUGIN AUTO CACHE STRING "Build the libfabric provider: ON, OFF, or AUTO, if libfabric is there")
set(SENNIT_PYTHON AUTO CACHE STRING "Build the Python package: ON, OFF, or AUTO, if its dependencies are there")
# They find bad accesses and races, and turn on the library's assertions. They are off because they slow everything
# down, by a factor that was not recorded. Turn them on to hunt a bug, as .ci/run does. They have no journal entry.
set(SENNIT_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

include(packaging/cmake/Toolchain.cmake)
include(packaging/cmake/Helpers.cmake)
include(packaging/cmake/Folders.cmake)
include(packaging/cmake/Version.cmake)

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(fmt REQUIRED)
if(fmt_VERSION VERSION_GREATER_EQUAL 12)
  add_compile_definitions(FMT_DEPRECATED_HEAVY_CORE) # Otherwise its core.h lacks fmt::format.
endif()
find_package(CLI11 REQUIRED)
find_package(nlohmann_json REQUIRED)
pkg_check_modules(libevent REQUIRED IMPORTED_TARGET libevent_extra libevent_core)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)
if(SENNIT_PLUGIN STREQUAL AUTO)
  pkg_check_modules(libfabric QUIET IMPORTED_TARGET libfabric>=1.17)
elseif(SENNIT_PLUGIN)
  pkg_check_modules(libfabric REQUIRED IMPORTED_TARGET libfabric>=1.17)
else()
  set(libfabric_FOUND FALSE)
endif()

# What ships.
add_subdirectory(src)
add_subdirectory(tools)
if(SENNIT_PYTHON)
  add_subdirectory(bindings/python)
endif()
if(libfabric_FOUND)
  add_subdirectory(bindings/libfabric)
endif()
add_subdirectory(bindings/nccl)
include(packaging/cmake/Install.cmake)
include(packaging/cmake/Documents.cmake)
include(packaging/debian/Package.cmake)

# What measures it, and what tests it.
if(SENNIT_TESTS)
  enable_testing()
  add_subdirectory(bench)
  add_subdirectory(examples)
  add_subdirectory(tests)
else()
  add_subdirectory(bench EXCLUDE_FROM_ALL)
  add_subdirectory(examples EXCLUDE_FROM_ALL)
endif()
if(SENNIT_SANITIZE MATCHES fuzzer)
  add_subdirectory(tests/fuzz)
endif()
