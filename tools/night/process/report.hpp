#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "night/process/totals.hpp"
#include "night/step_summary.hpp"
#include "night/timeline/timeline.hpp"

namespace sennit::night {

struct Recoveries {
  std::uint64_t count = 0;
  Duration total{}, longest{};  ///< From the start of the step that is repeated until the night goes on.
};

struct CipherInUse {
  std::string code, processor;
};

/// How a run went. docs/night.md explains each figure.
struct Report {
  std::string library;
  Options options;
  Place place;
  StepSummary steps;  ///< As this rank saw them.
  Totals totals;
  Library::Counters counters;
  std::optional<Recoveries> recoveries;  ///< If the night survives failures.
  std::optional<std::uint64_t> busiest_port_bytes;
  std::optional<CipherInUse> cipher;  ///< This rank's, if the library has one.
  std::optional<Record> record;       ///< This rank's, with `--timeline`.
  std::optional<Timeline> timeline;   ///< Made of all ranks' records.

  /// One line.
  std::string json() const;
  std::string text() const;
};

}  // namespace sennit::night
