#pragma once

#include <algorithm>
#include <numeric>
#include <string_view>
#include <utility>
#include <vector>

namespace sennit {

/// How many letters must be added, dropped, changed or swapped with a neighbour to turn one text into the other.
inline std::size_t edit_distance(std::string_view a, std::string_view b) {
  std::vector<std::size_t> two_back(b.size() + 1), one_back(b.size() + 1), costs(b.size() + 1);
  std::iota(costs.begin(), costs.end(), 0);
  for (std::size_t i = 1; i <= a.size(); ++i) {
    two_back = std::exchange(one_back, costs);
    costs[0] = i;
    for (std::size_t j = 1; j <= b.size(); ++j) {
      costs[j] = std::min({one_back[j] + 1, costs[j - 1] + 1, one_back[j - 1] + (a[i - 1] == b[j - 1] ? 0 : 1)});
      const bool swapped = i > 1 && j > 1 && a[i - 1] == b[j - 2] && a[i - 2] == b[j - 1];
      if (swapped) costs[j] = std::min(costs[j], two_back[j - 2] + 1);
    }
  }
  return costs.back();
}

}  // namespace sennit
