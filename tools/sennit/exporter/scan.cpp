#include <pwd.h>

#include <atomic>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/processes.hpp"
#include "exporter/sighting.hpp"
#include "observe/stat_channel.hpp"
#include "read_fields.hpp"
#include "top/invitation.hpp"

namespace sennit::tool {
namespace {

constexpr Duration kScanPatience = std::chrono::seconds(2);
/// So many processes are asked at once, so that a stopped job holds the scan up for seconds and not for minutes.
constexpr std::size_t kAskers = 16;
/// Labels are text of the processes' choosing.
constexpr std::size_t kMostLabelBytes = 128;

std::string user_name(uid_t user) {
  const passwd* entry = getpwuid(user);  // NOLINT(concurrency-mt-unsafe): only the scanning thread calls it.
  return entry != nullptr ? entry->pw_name : std::to_string(user);
}

std::string scheduler_job_of(const std::string& process) {
  for (const char* variable : {"SLURM_JOB_ID", "PBS_JOBID", "LSB_JOBID"}) {
    if (std::string number = initial_variable(process, variable); !number.empty()) return number;
  }
  return {};
}

std::string start_time_of(const std::string& process) {
  constexpr int kFieldsAfterName = 20;
  std::string line, field;
  std::getline(std::ifstream("/proc/" + process + "/stat"), line, '\0');
  std::istringstream fields(line.substr(line.rfind(')') + 1));
  for (int count = 0; count < kFieldsAfterName; ++count) fields >> field;
  return field;
}

void ask_for_totals(Sighting& sighting) try {
  std::vector<observe::DomainTotals> domains;
  for (const std::string& report : observe::query_stat_channels(std::stoi(sighting.process), kScanPatience)) {
    const nlohmann::json whole = nlohmann::json::parse(report);
    if (whole.contains("totals")) read_fields(whole["totals"], domains.emplace_back());
  }
  sighting.domains = std::move(domains);
} catch (const std::exception&) {
  // It is stopped, has ended meanwhile, or talks nonsense.
}

}  // namespace

std::vector<Sighting> scan_machine() {
  std::vector<Sighting> sightings;
  for (const auto& [id, owner] : list_processes()) {
    if (!observe::has_stat_channel(id)) continue;
    const std::string process = std::to_string(id);
    sightings.push_back({process + '@' + start_time_of(process),
                         {user_name(owner), job_of(id).substr(0, kMostLabelBytes),
                          scheduler_job_of(process).substr(0, kMostLabelBytes)}});
  }
  std::atomic<std::size_t> next = 0;
  std::vector<std::jthread> askers(std::min(kAskers, sightings.size()));
  for (std::jthread& asker : askers) {
    asker = std::jthread([&] {
      for (std::size_t index = next++; index < sightings.size(); index = next++) ask_for_totals(sightings[index]);
    });
  }
  askers.clear();
  // One that has exited meanwhile is not silent.
  std::erase_if(sightings, [](const Sighting& each) {
    return !each.domains && !observe::has_stat_channel(std::stoi(each.process));
  });
  return sightings;
}

}  // namespace sennit::tool
