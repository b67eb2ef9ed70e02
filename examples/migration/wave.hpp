// The acoustic wave equation on one rank's slab of columns, second order in time and fourth in space.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "earth.hpp"

namespace migration {

inline constexpr double kStepSeconds = 0.0014;

struct Slab {
  int first, end;

  int columns() const { return end - first; }
  bool holds(int column) const { return column >= first && column < end; }
};

class Wave {
 public:
  static constexpr int kHalo = 2;  ///< Columns of each neighbour that a step reads.

  Wave(Slab slab, double blur) : slab_(slab) {
    for (int column = slab.first; column < slab.end; ++column) {
      for (int row = 0; row < kRows; ++row) {
        const int depth_in_margin = std::max(0, kMargin - std::min({column, kColumns - column, row, kRows - row}));
        courant_[index(column, row)] = float(std::pow(velocity(column, row, blur) * kStepSeconds / kCellMetres, 2));
        damping_[index(column, row)] = float(std::exp(-std::pow(0.009 * depth_in_margin, 2)));
      }
    }
  }

  float& at(int column, int row) { return now_[index(column, row)]; }
  std::span<float> columns(int first, int count) { return {&at(first, 0), std::size_t(count) * kRows}; }

  /// The halos must be fresh.
  void step() {
    const float* p = now_.data();
    for (int column = slab_.first; column < slab_.end; ++column) {
      for (int i = index(column, kHalo), end = index(column, kRows - kHalo); i < end; ++i) {
        const float near = p[i - 1] + p[i + 1] + p[i - kRows] + p[i + kRows];
        const float far = p[i - 2] + p[i + 2] + p[i - 2 * kRows] + p[i + 2 * kRows];
        const float laplacian = near * (4.F / 3) - far * (1.F / 12) - 5 * p[i];
        const float next = damping_[i] * (2 * p[i] - damping_[i] * before_[i] + courant_[i] * laplacian);
        before_[i] = std::abs(next) < 1e-20F ? 0 : next;  // Subnormal numbers are a hundred times slower.
      }
    }
    now_.swap(before_);
  }

 private:
  int index(int column, int row) const { return (column - slab_.first + kHalo) * kRows + row; }

  Slab slab_;
  std::vector<float> now_ = std::vector<float>(index(slab_.end + kHalo, 0));
  std::vector<float> before_ = now_, courant_ = now_, damping_ = now_;
};

}  // namespace migration
