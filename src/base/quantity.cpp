#include "base/quantity.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <cmath>
#include <span>

namespace sennit {
namespace {

struct Unit {
  std::string_view name;
  std::uint64_t scale;
};

// Largest first.
constexpr Unit kSizeUnits[] = {{"G", 1 << 30}, {"M", 1 << 20}, {"K", 1 << 10}, {"", 1}};
constexpr Unit kTimeUnits[] = {{"h", 3'600'000'000'000}, {"min", 60'000'000'000}, {"s", 1'000'000'000},
                               {"ms", 1'000'000},        {"us", 1'000},           {"ns", 1}};

std::optional<std::uint64_t> scale_of(std::span<const Unit> units, std::string_view name) {
  const auto unit = std::ranges::find(units, name, &Unit::name);
  return unit == units.end() ? std::nullopt : std::optional(unit->scale);
}

std::string format_in(std::span<const Unit> units, std::uint64_t value) {
  const auto divides = [&](const Unit& unit) { return unit.scale == 1 || (value != 0 && value % unit.scale == 0); };
  const Unit& unit = *std::ranges::find_if(units, divides);
  return fmt::format("{}{}", value / unit.scale, unit.name);
}

}  // namespace

std::optional<std::uint64_t> parse_size(std::string_view text) {
  std::uint64_t count = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), count);
  if (error != std::errc{}) return std::nullopt;
  std::string unit(rest, text.end());
  std::ranges::transform(unit, unit.begin(), [](unsigned char letter) { return std::toupper(letter); });
  if (unit.size() == 3 && unit.ends_with("IB")) unit.resize(1);
  if (unit.ends_with('B')) unit.pop_back();
  const auto scale = scale_of(kSizeUnits, unit);
  if (!scale || __builtin_mul_overflow(count, *scale, &count)) return std::nullopt;
  return count;
}

std::optional<Duration> parse_duration(std::string_view text) {
  double count = 0;
  const auto [rest, error] = std::from_chars(text.begin(), text.end(), count);
  if (error != std::errc{}) return std::nullopt;
  const auto scale = scale_of(kTimeUnits, {rest, text.end()});
  if (!scale) return std::nullopt;
  const double nanoseconds = count * static_cast<double>(*scale);
  if (nanoseconds >= 0 && nanoseconds < 0x1p62) return Duration(std::llround(nanoseconds));
  return std::nullopt;
}

std::string format_size(std::uint64_t size) { return format_in(kSizeUnits, size); }

std::string format_duration(Duration duration) { return format_in(kTimeUnits, duration.count()); }

}  // namespace sennit
