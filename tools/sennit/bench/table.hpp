#pragma once

#include <nlohmann/json.hpp>
#include <vector>

#include "sennit/time.hpp"

namespace sennit::tool::bench {

/// Names and values, in the order of the columns.
using Row = nlohmann::ordered_json;

/// A benchmark's results: as text, row by row as they come, or as one line of JSON at the end.
class Table {
 public:
  /// `heading` says what was measured, and how.
  Table(Row heading, bool json);

  void add(const Row& row);
  void finish() const;

 private:
  Row heading_;
  bool json_;
  std::vector<Row> rows_;
};

/// Adds the median, the tail and the mean of at least one time, in microseconds, each multiplied by `scale`.
void add_percentiles(Row& row, std::vector<Duration> times, double scale = 1);

}  // namespace sennit::tool::bench
