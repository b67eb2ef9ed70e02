// The made-up ground that is surveyed: a grid of 10 m cells, stored column by column.
#pragma once

#include <cmath>

namespace migration {

inline constexpr int kColumns = 320, kRows = 170;
inline constexpr int kMargin = 30;  ///< Cells on each side that absorb waves. The surface lies just below the top one.
inline constexpr int kSurfaceRow = kMargin + 2;
inline constexpr double kCellMetres = 10;

/// The speed of sound in m/s: a dipping bed, a dome and a faulted basement. `blur` smears them over so many cells.
inline double velocity(int column, int row, double blur) {
  const auto below = [&](double boundary) { return 0.5 + 0.5 * std::tanh((row - boundary) / blur); };
  const double dome = 24 * std::exp(-std::pow((column - 140) / 42.0, 2));
  const double fault = 6 * std::tanh((column - 205) / blur);
  return 1900 + 300 * below(55 + 0.04 * column) + 400 * below(106 - dome) + 500 * below(124 + fault);
}

inline constexpr double kSharp = 0.5;  ///< The ground as it is.
inline constexpr double kBlurred = 8;  ///< What is known before the survey: too smooth to reflect anything.

}  // namespace migration
