#pragma once

#include <algorithm>

#include "sennit/strides.hpp"

namespace sennit {

/// Runs of a strided array that are equally long and equally far apart.
struct Row {
  std::ptrdiff_t offset = 0;  ///< Of the first run, from the array's first element.
  std::size_t run_bytes = 0;
  std::size_t runs = 1;
  std::ptrdiff_t stride = 0;
};

/// Calls `visit(row, bytes_before_it)` for the rows that hold the `size` bytes which travel from `position` on. A run
/// that is cut by either end is a row of its own. It divides only at the start.
template <class Visit>
void for_each_row(const Strides& strides, std::size_t position, std::size_t size, Visit visit) {
  if (size == 0) return;
  const std::size_t run = strides.run_bytes();
  const std::span<const Dimension> levels = strides.levels();
  if (levels.empty()) return visit(Row{static_cast<std::ptrdiff_t>(position), size}, 0);

  std::size_t done = 0;
  if (const std::size_t into_run = position == 0 ? 0 : position % run; into_run != 0) {
    done = std::min(size, run - into_run);
    visit(Row{strides.offset_of(position), done}, 0);
    if (done == size) return;
  }
  std::array<std::size_t, Limits::dimensions> index{};
  std::ptrdiff_t offset = 0;
  for (std::size_t level = 0, rest = (position + done) / run; rest != 0; rest /= levels[level++].count) {
    index[level] = rest % levels[level].count;
    offset += static_cast<std::ptrdiff_t>(index[level]) * levels[level].stride;
  }
  for (std::size_t runs_left = (size - done) / run; runs_left != 0;) {
    std::size_t step = std::min(runs_left, levels[0].count - index[0]);
    visit(Row{offset, run, step, levels[0].stride}, done);
    done += step * run;
    runs_left -= step;
    for (std::size_t level = 0; level < levels.size(); ++level, step = 1) {
      index[level] += step;
      offset += static_cast<std::ptrdiff_t>(step) * levels[level].stride;
      if (index[level] != levels[level].count) break;
      offset -= static_cast<std::ptrdiff_t>(index[level]) * levels[level].stride;
      index[level] = 0;
    }
  }
  if (done != size) visit(Row{offset, size - done}, done);
}

}  // namespace sennit
