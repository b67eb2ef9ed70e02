#include "exporter/job_ledger.hpp"

#include <utility>

#include "observe/metric_families.hpp"

namespace sennit::tool {
namespace {

using observe::DomainTotals;

void add_growth(std::uint64_t& sum, std::uint64_t before, std::uint64_t after) {
  sum += after - std::min(before, after);
}

void add_growth(DurationCounts& sum, const DurationCounts& before, const DurationCounts& after) {
  for (std::size_t i = 0; i < sum.counts.size(); ++i) add_growth(sum.counts[i], before.counts[i], after.counts[i]);
  add_growth(sum.sum_ns, before.sum_ns, after.sum_ns);
}

void add_growth(DomainTotals& sum, const DomainTotals& before, const DomainTotals& after) {
  add_growth(sum.recoveries, before.recoveries, after.recoveries);
  add_growth(sum.round_trips, before.round_trips, after.round_trips);
  add_growth(sum.waits, before.waits, after.waits);
#define SENNIT_GROW(name, help) add_growth(sum.statistics.name, before.statistics.name, after.statistics.name);
  SENNIT_STATISTICS(SENNIT_GROW)
#undef SENNIT_GROW
}

}  // namespace

void JobLedger::take(std::span<const Sighting> sightings, Time now) {
  ++scans_;
  for (auto& [labels, job] : jobs_) job.processes = job.silent_processes = 0;
  auto earlier = std::exchange(counted_, {});
  for (const Sighting& sighting : sightings) {
    Job& job = jobs_[sighting.job];
    job.seen_at = now;
    ++job.processes;
    job.silent_processes += !sighting.domains;
    const std::vector<DomainTotals>& before = earlier[sighting.process];
    for (const DomainTotals& domain : counted_[sighting.process] = sighting.domains.value_or(before)) {
      const auto same = std::ranges::find(before, domain.domain, &DomainTotals::domain);
      add_growth(job.totals, same != before.end() ? *same : DomainTotals{}, domain);
    }
  }
  forget_ended_jobs(now);
}

void JobLedger::forget_ended_jobs(Time now) {
  while (!jobs_.empty()) {
    const auto oldest = std::ranges::min_element(jobs_, {}, [](const auto& entry) { return entry.second.seen_at; });
    const Job& job = oldest->second;
    if (job.processes != 0 || (jobs_.size() <= kMostJobs && now - job.seen_at < kKeptAfterEnd)) return;
    jobs_.erase(oldest);
  }
}

std::string JobLedger::metrics() const {
  using observe::label;
  observe::MetricFamilies families;
  const std::string host = label("host", host_);
  families.add("exporter_scans_total", "times that the machine's processes have been asked", host, scans_);
  for (const auto& [names, job] : jobs_) {
    const std::string labels = fmt::format("{},{},{},{}", host, label("user", names.user), label("name", names.name),
                                           label("scheduler_job", names.scheduler_job));
    families.add("job_processes", "the job's processes on this machine", labels, job.processes);
    families.add("job_silent_processes", "of those, the ones that did not answer, as when they are stopped", labels,
                 job.silent_processes);
    families.add("job_recoveries_total", "recoveries, counted once for each rank that went through one", labels,
                 job.totals.recoveries);
    families.add_histogram("job_round_trip_seconds", "round trips over the network", labels, job.totals.round_trips);
    families.add_histogram("job_wait_seconds", "the program's waits in the library", labels, job.totals.waits);
    job.totals.statistics.for_each([&](const char* name, const char* help, std::uint64_t value) {
      families.add(fmt::format("job_{}_total", name), help, labels, value);
    });
  }
  return families.text();
}

}  // namespace sennit::tool
