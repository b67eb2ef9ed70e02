#include "scenarios/scenario.hpp"

#include <algorithm>
#include <stdexcept>

namespace sennit::sim {

double Figures::operator[](std::string_view name) const {
  const auto found = std::ranges::find(list_, name, &std::pair<std::string, double>::first);
  if (found == list_.end()) throw std::out_of_range("no figure is named " + std::string(name));
  return found->second;
}

}  // namespace sennit::sim
