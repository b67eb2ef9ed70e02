#include "bench/table.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <numeric>

namespace sennit::tool::bench {
namespace {

std::string text_of(const Row& value) {
  if (value.is_number_float()) return fmt::format("{:.3f}", value.get<double>());
  return value.is_string() ? value.get<std::string>() : value.dump();
}

void print_cell(const std::string& column, const std::string& text) {
  fmt::print("{:>{}}", text, std::max<std::size_t>(column.size(), 12) + 2);
}

}  // namespace

Table::Table(Row heading, bool json) : heading_(std::move(heading)), json_(json) {}

void Table::add(const Row& row) {
  rows_.push_back(row);
  if (json_) return;
  if (rows_.size() == 1) {
    fmt::print("#");
    for (const auto& item : heading_.items()) fmt::print(" {}={}", item.key(), text_of(item.value()));
    fmt::print("\n");
    for (const auto& item : row.items()) print_cell(item.key(), item.key());
    fmt::print("\n");
  }
  for (const auto& item : row.items()) print_cell(item.key(), text_of(item.value()));
  fmt::print("\n");
  std::fflush(stdout);
}

void Table::finish() const {
  if (!json_) return;
  Row whole = heading_;
  whole["rows"] = rows_;
  fmt::print("{}\n", whole.dump());
}

void add_percentiles(Row& row, std::vector<Duration> times, double scale) {
  std::ranges::sort(times);
  const auto microseconds = [&](Duration time) { return to_seconds(time) * 1e6 * scale; };
  const auto per_mille = [&](std::size_t rank) { return microseconds(times[(times.size() * rank - 1) / 1000]); };
  row["p50_us"] = per_mille(500);
  row["p99_us"] = per_mille(990);
  row["p99.9_us"] = per_mille(999);
  row["max_us"] = per_mille(1000);
  row["mean_us"] = microseconds(std::reduce(times.begin(), times.end())) / times.size();
}

}  // namespace sennit::tool::bench
