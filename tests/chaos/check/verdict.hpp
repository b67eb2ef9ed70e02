#pragma once

#include <fmt/format.h>

#include <array>
#include <string>
#include <vector>

#include "chaos/record/record.hpp"

namespace sennit::chaos {

/// docs/internals/checks.md says which promises each one holds.
enum class Check : std::uint8_t {
  delivered,
  not_twice,
  ordered,
  once,
  visible,
  bounded,
  fresh,
  one_completion,
  buffers_untouched,
  true_reports,
  no_needless_failure,
  progress,
  no_crash,
  memory_flat,
  true_events,
};
inline constexpr std::array<std::string_view, 15> kCheckNames = {
    "P1-delivered",        "P1-not-twice", "P2-ordered",     "P3-once",           "P3-visible",
    "P4-bounded",          "P5-fresh",     "one-completion", "buffers-untouched", "true-reports",
    "no-needless-failure", "progress",     "no-crash",       "memory-flat",       "true-events"};

/// Counts each check's violations, and keeps the evidence of the first few.
struct Verdict {
  struct Example {
    Check check;
    std::array<char, 319> text;
  };

  template <class... Arguments>
  void violation(Check check, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    ++counts[static_cast<std::size_t>(check)];
    Example example{check, {}};
    fmt::format_to_n(example.text.data(), example.text.size() - 1, format, std::forward<Arguments>(arguments)...);
    keep(example);
  }

  void keep(const Example& example);
  void add(const Verdict& other);
  bool clean() const { return examples.empty(); }
  void print() const;

  std::array<std::uint64_t, kCheckNames.size()> counts{};
  std::vector<Example> examples;
  bool memory_judged = false;  ///< That takes a long incarnation.
};

/// Seconds since 1970, as in a file of faults.
std::string time_text(Instant time);
std::string describe(IncarnationId owner, const Entry& entry);

}  // namespace sennit::chaos
