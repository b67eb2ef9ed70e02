// Sizes and durations as people write them: "4M", "8.5s".
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sennit/time.hpp"

namespace sennit {

/// Parses a whole number, perhaps followed by K, M or G (also KB, KiB, ...), which are powers of 1024.
std::optional<std::uint64_t> parse_size(std::string_view text);
/// Parses a number followed by ns, us, ms, s, min or h.
std::optional<Duration> parse_duration(std::string_view text);

/// Writes a size exactly, in the largest unit that keeps it whole.
std::string format_size(std::uint64_t size);
std::string format_duration(Duration duration);

}  // namespace sennit
