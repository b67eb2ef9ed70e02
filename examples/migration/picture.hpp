#pragma once

#include <algorithm>
#include <array>
#include <ostream>
#include <span>

#include "earth.hpp"

namespace migration {

/// Writes a PPM picture: on the left the ground as it is, on the right what the migration found.
inline void write_picture(std::ostream& out, std::span<const double> image) {
  constexpr int kZoom = 2, kGap = 4, kTop = kSurfaceRow + 8, kBottom = kRows - kMargin, kWide = kColumns - 2 * kMargin;
  // A second derivative removes the haze that this method leaves; the gain makes up for waves that fade with depth.
  const auto sharpened = [&](int column, int row) {
    const double* cell = &image[column * kRows + row];
    return (2 * cell[0] - cell[-1] - cell[1]) * (row - kSurfaceRow);
  };
  double strongest = 0;
  for (int column = kMargin; column < kMargin + kWide; ++column) {
    for (int row = kTop; row < kBottom; ++row) strongest = std::max(strongest, std::abs(sharpened(column, row)));
  }
  const auto colour = [&](int x, int row) -> std::array<double, 3> {
    if (x < kWide) {
      const double hard = (velocity(kMargin + x, row, kSharp) - 1900) / 1200;
      return {0.95 - 0.6 * hard, 0.87 - 0.62 * hard, 0.68 - 0.45 * hard};
    }
    if (x < kWide + kGap) return {1, 1, 1};
    const double echo = std::clamp(1.3 * sharpened(kMargin + x - kWide - kGap, row) / strongest, -1.0, 1.0);
    const double pale = 0.96 * (1 - std::abs(echo));
    return {pale + 0.75 * std::max(-echo, 0.0), pale + 0.1 * std::abs(echo), pale + 0.4 * std::max(echo, 0.0)};
  };

  const int width = (2 * kWide + kGap) * kZoom, height = (kBottom - kTop) * kZoom;
  out << "P6\n" << width << ' ' << height << "\n255\n";
  for (int y = 0; y < height; ++y) {
    for (int x = 0; x < width; ++x) {
      for (const double level : colour(x / kZoom, kTop + y / kZoom)) out.put(char(int(255 * level)));
    }
  }
}

}  // namespace migration
