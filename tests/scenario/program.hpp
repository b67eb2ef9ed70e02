// The programs in a folder's *_programs.cpp are linked into one executable, which has a symbolic link for each.
#pragma once

namespace sennit::test {

struct Program {
  Program(const char* name, int (*main)(int, char**));
};

}  // namespace sennit::test

/// Begins the `main` of the program `name`. Unlike a real one, it must end by returning a status.
#define SENNIT_PROGRAM(name)                                               \
  static int name##_main(int, char**);                                     \
  static const ::sennit::test::Program name##_program(#name, name##_main); \
  static int name##_main([[maybe_unused]] int argc, [[maybe_unused]] char** argv)
