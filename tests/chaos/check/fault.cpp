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

bool Fault::separates(Rank one, Rank other) const {
  if (kind.starts_with("cut") || kind.starts_with("narrow")) return hits(one) != hits(other);
  const auto is_far = [this](Rank rank) { return far_side.overlap({rank, rank + 1}) != 0; };
  return (hits(one) && is_far(other)) || (hits(other) && is_far(one));
}

Fault parse_fault(const std::string& line) {
  std::istringstream words(line);
  std::string kind, ranks;
  double begin = 0, end = 0, slack = 0;
  if (!(words >> kind >> ranks >> begin >> end)) throw std::invalid_argument("not KIND RANKS BEGIN END: " + line);
  words >> slack;
  const std::size_t slash = ranks.find('/');
  return {.kind = kind,
          .ranks = parse_ranks(ranks.substr(0, slash)),
          .far_side = slash == std::string::npos ? Spans() : parse_ranks(ranks.substr(slash + 1)),
          .time = {Instant(begin * kSecond), Instant(end * kSecond)},
          .slack = Instant(slack * kSecond)};
}

std::vector<Fault> read_faults(const std::string& path) {
  std::ifstream file(path);
  if (!file) throw std::invalid_argument("cannot read " + path);
  std::vector<Fault> faults;
  for (std::string line; std::getline(file, line);) {
    if (!line.empty() && line[0] != '#') faults.push_back(parse_fault(line));
  }
  return faults;
}

}  // namespace sennit::chaos
