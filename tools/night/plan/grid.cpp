#include "night/plan/grid.hpp"

#include <algorithm>

namespace sennit::night {
namespace {

std::array<int, 3> steps_of(int direction) {
  const int cell = direction < Grid::kDirections / 2 ? direction : direction + 1;  // The centre is no direction.
  return {cell % 3 - 1, cell / 3 % 3 - 1, cell / 9 - 1};
}

}  // namespace

Grid::Grid(int ranks) : sides_{ranks, 1, 1} {
  for (int z = 1; z * z * z <= ranks; ++z) {
    for (int y = z; z * y * y <= ranks; ++y) {
      const int x = ranks / (y * z);
      if (x * y * z == ranks && x + y + z < sides_[0] + sides_[1] + sides_[2]) sides_ = {x, y, z};
    }
  }
}

int Grid::neighbour(int rank, int direction) const {
  const std::array<int, 3> steps = steps_of(direction);
  int result = 0;
  for (int axis = 0, stride = 1; axis < 3; stride *= sides_[axis++]) {
    result += (rank / stride + steps[axis] + sides_[axis]) % sides_[axis] * stride;
  }
  return result;
}

std::set<int> Grid::others_around(int rank) const {
  std::set<int> others;
  for (int direction = 0; direction < kDirections; ++direction) others.insert(neighbour(rank, direction));
  others.erase(rank);
  return others;
}

int Grid::axes_crossed(int direction) { return 3 - static_cast<int>(std::ranges::count(steps_of(direction), 0)); }

}  // namespace sennit::night
