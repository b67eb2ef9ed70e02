cmake_minimum_required(VERSION 3.25)
project(Sennit VERSION 0.1.0 LANGUAGES C CXX DESCRIPTION "Reliable messages, remote memory and atomics for clusters")

option(SENNIT_TESTS "Build the tests" ON)
set(SENNIT_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined or thread")

include(cmake/Toolchain.cmake)
include(cmake/Helpers.cmake)
include(cmake/Folders.cmake)

find_package(PkgConfig REQUIRED)
find_package(Threads REQUIRED)
find_package(OpenSSL REQUIRED)
find_package(fmt REQUIRED)
pkg_check_modules(isal REQUIRED IMPORTED_TARGET libisal)

add_subdirectory(src)
add_subdirectory(night)
add_subdirectory(sim)
add_subdirectory(tools)
add_subdirectory(bench)
add_subdirectory(examples)
add_subdirectory(python)
include(cmake/Install.cmake)

if(SENNIT_TESTS)
  enable_testing()
  add_subdirectory(tests)
endif()
