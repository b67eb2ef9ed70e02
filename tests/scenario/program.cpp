#include "scenario/program.hpp"

#include <cstdio>
#include <filesystem>
#include <map>
#include <string>

namespace {

std::map<std::string, int (*)(int, char**)>& programs() {
  static auto& all = *new std::map<std::string, int (*)(int, char**)>;  // It adds no step to a program's exit.
  return all;
}

}  // namespace

sennit::test::Program::Program(const char* name, int (*main)(int, char**)) {
  if (!programs().emplace(name, main).second) throw std::logic_error(std::string("two programs are called ") + name);
}

/// Runs the program by whose name it was called. With --link, it makes the links beside itself.
int main(int argc, char** argv) {
  const std::string name = std::filesystem::path(argv[0]).filename();
  if (programs().contains(name)) return programs().at(name)(argc, argv);
  if (argc != 2 || argv[1] != std::string("--link")) return std::fprintf(stderr, "no program %s\n", name.c_str()), 127;
  for (const auto& program : programs()) {
    const std::filesystem::path link = std::filesystem::path(argv[0]).replace_filename(program.first);
    std::filesystem::remove(link);
    std::filesystem::create_symlink(name, link);
  }
}
