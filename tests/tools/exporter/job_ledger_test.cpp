#include "exporter/job_ledger.hpp"

#include <gmock/gmock.h>

namespace sennit::tool {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::Not;

Sighting sighting(std::string process, std::uint64_t packets, std::uint64_t domain = 1, std::string name = "night") {
  return {std::move(process),
          {"ann", std::move(name), "7"},
          {{{.domain = domain, .statistics = {.packets_sent = packets}}}}};
}

auto shows(const std::string& metric, const std::string& value, const std::string& more_labels = "") {
  return HasSubstr("sennit_job_" + metric + R"({host="h",user="ann",name="night",scheduler_job="7")" + more_labels +
                   "} " + value + "\n");
}

TEST(JobLedger, CountsOutliveProcessesAndDomainsAndAreNotRepeatedAfterASilence) {
  JobLedger ledger("h");
  ledger.take(std::array{sighting("1", 10), sighting("2", 20)}, Time(0s));
  Sighting silent = sighting("2", 0);
  silent.domains.reset();
  ledger.take(std::array{silent}, Time(1s));
  EXPECT_THAT(ledger.metrics(), AllOf(shows("packets_sent_total", "30"), shows("silent_processes", "1")));
  ledger.take(std::array{sighting("2", 25), sighting("3", 100)}, Time(2s));
  EXPECT_THAT(ledger.metrics(), AllOf(shows("packets_sent_total", "135"), shows("silent_processes", "0")));
  ledger.take(std::array{sighting("2", 4, 2)}, Time(3s));
  EXPECT_THAT(ledger.metrics(), AllOf(shows("packets_sent_total", "139"), shows("processes", "1")));
}

TEST(JobLedger, AJobIsShownForAWhileAfterItsEnd) {
  JobLedger ledger("h");
  ledger.take(std::array{sighting("1", 10)}, Time(0s));
  ledger.take({}, Time(14min));
  EXPECT_THAT(ledger.metrics(), AllOf(shows("packets_sent_total", "10"), shows("processes", "0")));
  ledger.take({}, Time(16min));
  EXPECT_THAT(ledger.metrics(), AllOf(Not(HasSubstr("sennit_job")), HasSubstr("scans_total{host=\"h\"} 3\n")));
}

TEST(JobLedger, ManyShortJobsPushOutOnlyThoseThatHaveEnded) {
  JobLedger ledger("h");
  for (int job = 0; job < 300; ++job) {
    const std::string name = "short" + std::to_string(job);
    ledger.take(std::array{sighting("1", 10), sighting(name, 1, 1, name)}, Time(job * 1s));
  }
  EXPECT_THAT(ledger.metrics(),
              AllOf(shows("packets_sent_total", "10"), Not(HasSubstr("short200")), HasSubstr("short201")));
}

TEST(JobLedger, HistogramsAreCumulative) {
  Sighting process = sighting("1", 0);
  for (const Duration wait : {0ns, 1000ns, 1001ns, 4000ns, Duration(1h)}) process.domains->front().waits.add(wait);
  JobLedger ledger("h");
  ledger.take(std::array{process}, Time(0s));
  EXPECT_THAT(
      ledger.metrics(),
      AllOf(HasSubstr("# TYPE sennit_job_wait_seconds histogram\n"),
            shows("wait_seconds_bucket", "2", R"(,le="1e-06")"), shows("wait_seconds_bucket", "4", R"(,le="4e-06")"),
            shows("wait_seconds_bucket", "4", R"(,le="67.108864")"), shows("wait_seconds_bucket", "5", R"(,le="+Inf")"),
            shows("wait_seconds_count", "5"), shows("wait_seconds_sum", "3600.000006002")));
}

}  // namespace
}  // namespace sennit::tool
