// Each job's counters on this machine. They grow by what its processes have counted since the last scan, so they do not
// fall when a process ends. It does no I/O.
#pragma once

#include <map>
#include <span>

#include "exporter/sighting.hpp"

namespace sennit::tool {

class JobLedger {
 public:
  /// A job that has ended is still shown for so long, so that its last counts are scraped.
  static constexpr Duration kKeptAfterEnd = std::chrono::minutes(15);
  /// Beyond so many jobs, those that ended first are dropped sooner.
  static constexpr std::size_t kMostJobs = 100;

  explicit JobLedger(std::string host) : host_(std::move(host)) {}

  void take(std::span<const Sighting> sightings, Time now);
  /// In Prometheus's text format.
  std::string metrics() const;

 private:
  struct Job {
    observe::DomainTotals totals;
    std::size_t processes = 0, silent_processes = 0;
    Time seen_at{};
  };

  void forget_ended_jobs(Time now);

  const std::string host_;
  std::map<JobLabels, Job> jobs_;
  std::map<std::string, std::vector<observe::DomainTotals>> counted_;  ///< The latest answer of each process.
  std::uint64_t scans_ = 0;
};

}  // namespace sennit::tool
