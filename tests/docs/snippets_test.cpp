// Compiles and runs the snippets of the README and the guides, in order, in a folder that has the tree's files.
//
//   cpp, c, python   A program, run on as many ranks as a comment "sennit run -n N" in it says, or on 2. C++ without
//                    a `main` is the body of the tutorial's frame.
//   sh               Commands. Those that install, build or test the whole tree are not run from within its tests.
//   output           What the snippet before must print, in any order of lines, and apart from the library's own log.
#include <fstream>
#include <regex>
#include <sstream>

#include "support/jobs.hpp"

namespace sennit::test {
namespace {

struct Snippet {
  std::string language, text;
};

constexpr const char* kFrameMark = "  // Each snippet goes here.\n";

std::vector<Snippet> snippets_of(const std::string& document) {
  std::ifstream file(SENNIT_SOURCE_DIR "/" + document);
  std::vector<Snippet> snippets;
  bool inside = false;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("```")) {
      if ((inside = !inside)) snippets.push_back({line.substr(3), ""});
    } else if (inside) {
      snippets.back().text += line + '\n';
    }
  }
  return snippets;
}

std::string framed(const std::string& body) {
  for (Snippet frame : snippets_of("docs/tutorial.md")) {
    const std::size_t mark = frame.text.find(kFrameMark);
    if (mark != std::string::npos) return frame.text.insert(mark, body);
  }
  return body;
}

std::string script_for(const Snippet& snippet) {
  if (snippet.language == "sh") {
    const std::regex whole_tree(R"(^(\./run|\./test|git clone|cd |sudo |cpack|bench/run compare).*)",
                                std::regex::multiline);
    return std::regex_replace(snippet.text, whole_tree, ":");
  }
  const std::map<std::string, std::string> builds{
      {"cpp",
       "c++ -std=c++20 -Wall -Wno-unused -Werror -x c++ snippet -o program $(pkg-config --cflags --libs sennit)"},
      {"c", "cc -Wall -Werror -x c snippet -o program $(pkg-config --cflags --libs sennit)"},
      {"python", "sed '1i#!/usr/bin/python3' snippet >program; chmod +x program"}};
  if (!builds.contains(snippet.language)) return "";
  const bool is_body = snippet.language == "cpp" && snippet.text.find("int main(") == std::string::npos;
  std::smatch launch;
  const bool says_how = std::regex_search(
      snippet.text, launch, std::regex(R"(sennit run (-n \d+( --keep-going| --(restart|start-with) \d+)?))"));
  return fmt::format("cat >snippet <<'SNIPPET'\n{}SNIPPET\n{}\nsennit run {} -- ./program",
                     is_body ? framed(snippet.text) : snippet.text, builds.at(snippet.language),
                     says_how ? launch.str(1) : "-n 2");
}

std::multiset<std::string> lines_of(const std::string& text) {
  std::istringstream stream(text);
  std::multiset<std::string> lines;
  for (std::string line; std::getline(stream, line);) {
    if (!line.starts_with("sennit[")) lines.insert(line);
  }
  return lines;
}

void run_snippets(const std::string& document) {
  const std::string setting = "source=" SENNIT_SOURCE_DIR "; build=" SENNIT_BUILD_DIR R"(
    set -e; cd $dir; ln -s $build build; ln -s $source/{examples,bench,docs} .
    printf 'Name: s\nDescription: s\nVersion: 0\nCflags: -I%s\nLibs: -L%s -lsennit\n' $source/include $build/lib >sennit.pc
    export PKG_CONFIG_PATH=$dir LD_LIBRARY_PATH=$build/lib PYTHONPATH=$build/python
  )";
  ShellResult last;
  for (const Snippet& snippet : snippets_of(document)) {
    if (snippet.language == "output") {
      EXPECT_EQ(lines_of(last.output), lines_of(snippet.text));
    } else if (const std::string script = script_for(snippet); !script.empty()) {
      last = job_script(setting + script);
      EXPECT_EQ(last.status, 0) << snippet.text << last;
    }
  }
  EXPECT_NE(last.status, -1) << document << " has no snippets";
}

TEST(Snippets, ThoseInTheTutorialCompileAndRun) { run_snippets("docs/tutorial.md"); }

TEST(Snippets, TheRecipeForGrowingCompilesAndRuns) { run_snippets("docs/growing.md"); }

TEST(Snippets, ThoseInTheReadmeCompileAndRun) {
  run_snippets("README.md");
  const std::string hello = shell("cat " SENNIT_SOURCE_DIR "/examples/hello.cpp").output;
  EXPECT_THAT(snippets_of("README.md"), testing::Contains(testing::Field(&Snippet::text, hello)));
}

}  // namespace
}  // namespace sennit::test
