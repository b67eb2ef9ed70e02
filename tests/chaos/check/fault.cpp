#include "chaos/check/fault.hpp"

#include <fstream>
#include <sstream>

namespace sennit::chaos {
namespace {

Spans parse_ranks(const std::string& text) {
  Spans ranks;
  std::istringstream list(text);
  for (std::string item; std::getline(list, item, ',');) {
    ranks.add({std::stol(item), std::stol(item.substr(item.find('-') + 1)) + 1});
  }
  return ranks;
}

}  // namespace

std::vector<Fault> read_faults(const std::string& path) {
  std::ifstream file(path);
  if (!file) throw std::invalid_argument("cannot read " + path);
  std::vector<Fault> faults;
  for (std::string line; std::getline(file, line);) {
    if (line.empty() || line[0] == '#') continue;
    std::istringstream words(line);
    std::string kind, ranks;
    double begin = 0, end = 0, slack = 0;
    if (!(words >> kind >> ranks >> begin >> end)) throw std::invalid_argument("not KIND Ranks BEGIN END: " + line);
    words >> slack;
    faults.push_back(
        {kind, parse_ranks(ranks), {Instant(begin * kSecond), Instant(end * kSecond)}, Instant(slack * kSecond)});
  }
  return faults;
}

}  // namespace sennit::chaos
