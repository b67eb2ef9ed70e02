// Keeps the quotations of docs/troubleshooting.md true. A quotation is text between backticks in the first column of a
// table. "…" stands for whatever the program fills in, and each piece around it must be in the sources that ship.
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>
#include <regex>
#include <string>
#include <vector>

namespace sennit::test {
namespace {

/// Adds a file's lines without their comments, and joins a string literal that goes on in the next line.
void append_code(const std::filesystem::path& path, std::string& code) {
  std::ifstream file(path);
  for (std::string line; std::getline(file >> std::ws, line);) {
    line = line.substr(0, line.find("//"));
    if (line.starts_with('"') && code.ends_with('"')) {
      code.pop_back();
      code += line.substr(1);
    } else {
      code += '\n' + line;
    }
  }
}

std::string shipped_code() {
  std::string code;
  for (const std::string folder : {"/include", "/src", "/tools"}) {
    for (const auto& entry : std::filesystem::recursive_directory_iterator(SENNIT_SOURCE_DIR + folder)) {
      if (entry.path().extension() == ".cpp" || entry.path().extension() == ".hpp") append_code(entry.path(), code);
    }
  }
  return code;
}

std::vector<std::string> quoted_pieces() {
  const std::regex quotation("`([^`]+)`");
  const std::regex ellipsis(" *… *");
  std::ifstream page(SENNIT_SOURCE_DIR "/docs/troubleshooting.md");
  std::vector<std::string> pieces;
  for (std::string line; std::getline(page, line);) {
    if (!line.starts_with("| ")) continue;
    const std::string cell = line.substr(0, line.find(" | "));
    for (std::sregex_token_iterator found(cell.begin(), cell.end(), quotation, 1), end; found != end; ++found) {
      const std::string text = *found;
      pieces.insert(pieces.end(), std::sregex_token_iterator(text.begin(), text.end(), ellipsis, -1), end);
    }
  }
  return pieces;
}

TEST(Troubleshooting, QuotesOnlyMessagesThatExist) {
  const std::string code = shipped_code();
  const std::vector<std::string> pieces = quoted_pieces();
  ASSERT_FALSE(pieces.empty());
  for (const std::string& piece : pieces) {
    EXPECT_NE(code.find(piece), std::string::npos) << "No message contains: " << piece;
  }
}

}  // namespace
}  // namespace sennit::test
