#include "job/bootstrap/launch.hpp"

#include <fmt/core.h>

#include <charconv>
#include <cstdlib>
#include <filesystem>

#include "base/secret.hpp"
#include "sennit/limits.hpp"

namespace sennit::bootstrap {
namespace {

// Below the ports that the kernel hands out by itself.
constexpr std::uint32_t kFirstSlurmPort = 20000;
constexpr std::uint32_t kSlurmPorts = 12007;
constexpr std::uint32_t kSlurmStepsPerJob = 101;
constexpr const char* kTorchDefaultPort = "29500";
constexpr const char* kTorchDefaultRunId = "none";

std::uint32_t number_in(const Environment& environment, const char* name) {
  const std::string text = environment(name);
  std::uint32_t value = 0;
  const auto [stop, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  if (error != std::errc{} || stop != text.data() + text.size()) {
    throw Error(Errc::bad_setting, fmt::format("the launcher's variable {} must be a number, not '{}'", name, text));
  }
  return value;
}

Launch place_from(const Environment& environment, const char* rank_name, const char* size_name) {
  const Launch launch{.rank = number_in(environment, rank_name), .size = number_in(environment, size_name)};
  if (launch.rank >= launch.size || launch.size > Limits::peers) {
    throw Error(Errc::bad_setting,
                fmt::format("{}={} and {}={} name no rank of a job", rank_name, launch.rank, size_name, launch.size));
  }
  return launch;
}

// A job that is requeued keeps its number, and its earlier ranks may live on where Slurm cannot reach them.
std::string slurm_step_name(const Environment& environment) {
  const std::string requeues = environment("SLURM_RESTART_COUNT");
  return fmt::format("slurm-{}.{}{}{}", environment("SLURM_JOB_ID"), environment("SLURM_STEP_ID"),
                     requeues.empty() ? "" : "-", requeues);
}

/// The name that a launcher has given to a job under torchrun's variables, if it has given one that is unique.
std::string launchers_name_for_torch(const Environment& environment) {
  const std::string size = environment("WORLD_SIZE");
  // On one machine, torchrun makes a fresh folder for each attempt, and in it one for each rank.
  const std::filesystem::path attempt =
      std::filesystem::path(environment("TORCHELASTIC_ERROR_FILE")).parent_path().parent_path();
  if (environment("LOCAL_WORLD_SIZE") == size && attempt.filename().native().starts_with("attempt_")) return attempt;
  std::string id = trimmed_name(environment("TORCHELASTIC_RUN_ID"));
  if (!id.empty() && id != kTorchDefaultRunId) return id;
  return id.empty() && environment("SLURM_STEP_NUM_TASKS") == size ? slurm_step_name(environment) : "";
}

Launch from_torch(const Environment& environment) {
  Launch launch = place_from(environment, "RANK", "WORLD_SIZE");
  const std::string host = environment("MASTER_ADDR");
  const std::string port = environment("MASTER_PORT");
  // PyTorch's own store listens on this port too, but for TCP.
  if (!host.empty()) launch.root = fmt::format("{}:{}", host, port.empty() ? kTorchDefaultPort : port);
  launch.hosts_root = launch.rank == 0;
  launch.name = trimmed_name(environment(kNameVariable));
  launch.reports_own_end = !launch.name.empty();
  if (launch.name.empty()) launch.name = launchers_name_for_torch(environment);
  return launch;
}

}  // namespace

Launch read_slurm_step(const Environment& environment) {
  Launch launch = place_from(environment, "SLURM_PROCID", "SLURM_STEP_NUM_TASKS");
  const std::uint64_t step = std::uint64_t{number_in(environment, "SLURM_JOB_ID")} * kSlurmStepsPerJob +
                             number_in(environment, "SLURM_STEP_ID");
  const std::vector<std::string> hosts = outer_hosts(environment("SLURM_STEP_NODELIST"));
  if (!hosts.empty()) launch.root = fmt::format("{}:{}", hosts[0], kFirstSlurmPort + step % kSlurmPorts);
  launch.hosts_root = number_in(environment, "SLURM_NODEID") == 0 && number_in(environment, "SLURM_LOCALID") == 0;
  launch.name = slurm_step_name(environment);
  launch.is_slurm_step = true;
  return launch;
}

std::string trimmed_name(std::string_view typed) {
  constexpr std::string_view kAround = " \t\r\n\"'";
  typed.remove_prefix(std::min(typed.find_first_not_of(kAround), typed.size()));
  return std::string(typed.substr(0, typed.find_last_not_of(kAround) + 1));
}

JobName hash_of_name(std::string_view name) { return Secret::from_text(name).derive("job name"); }

std::string fresh_name() { return fmt::format("job-{:016x}", unguessable_number()); }

std::string record_owner(Rank rank, std::uint32_t size) { return fmt::format(" {}/{}", rank, size); }

Launch read_launch(const Environment& environment) {
  const auto has = [&](const char* name) { return !environment(name).empty(); };
  // Launchers nest, and the inner one counts: srun may start torchrun, and either may start `sennit run`.
  Launch launch;
  if (has(kRankVariable)) {
    launch = place_from(environment, kRankVariable, kSizeVariable);
    launch.key = environment(kKeyVariable);
    const std::string record = environment(kRecordVariable);
    if (record.ends_with(record_owner(launch.rank, launch.size))) launch.record = record;
    launch.name = trimmed_name(environment(kNameVariable));
  } else if (has("RANK") && has("WORLD_SIZE")) {
    launch = from_torch(environment);
  } else {
    // mpirun starts its daemons with srun, whose variables then describe those and not us.
    if (has("SLURM_STEP_NUM_TASKS") && !has("OMPI_COMM_WORLD_SIZE")) launch = read_slurm_step(environment);
    launch.pmix = has("PMIX_NAMESPACE");
    launch.hosts = outer_hosts(environment("SLURM_JOB_NODELIST"));
    for (const char* own_name : {"PMIX_HOSTNAME", "PMI_HOSTNAME", "MPIR_CVAR_CH3_INTERFACE_HOSTNAME"}) {
      if (has(own_name)) launch.hosts.push_back(environment(own_name));
    }
  }
  const std::string begins = trimmed_name(environment(kBeginVariable));
  if (!begins.empty() && begins != "0" && begins != "1" && begins != kBeginsAlone)
    throw Error(Errc::bad_setting, fmt::format("{} must be 0 or 1, not '{}'", kBeginVariable, begins));
  const bool name_may_recur = has(kRankVariable) || launch.reports_own_end || has("TORCHELASTIC_RUN_ID");
  launch.may_begin = begins == "1" || begins == kBeginsAlone || !name_may_recur;
  launch.may_have_begun = begins == "1" && name_may_recur;
  launch.says_restart = has(kRestartsVariable) && environment(kRestartsVariable) != "0";
  if (has(kRootVariable)) launch.root = environment(kRootVariable);
  launch.follows_other_jobs = !launch.root.empty() && !has(kReplacesVariable);
  if (launch.size > 1 && launch.root.empty()) {
    throw Error(Errc::bad_setting,
                fmt::format("a job of {} ranks needs a bootstrap server: set MASTER_ADDR to the host of "
                            "rank 0, or {} to HOST:PORT",
                            launch.size, kRootVariable));
  }
  return launch;
}

void refuse_unknown_launcher(const Environment& environment) {
  const auto has = [&](const char* name) { return !environment(name).empty(); };
  if (has(kRankVariable) || (has("RANK") && has("WORLD_SIZE")) || has("PMIX_NAMESPACE")) return;
  // srun sets PMI's variables too. But under an MPI's own launcher, the tasks of Slurm's step are its daemons.
  if (has("SLURM_STEP_NUM_TASKS") && !has("MPI_LOCALNRANKS") && !has("OMPI_COMM_WORLD_SIZE")) return;
  for (const char* size : {"PMI_SIZE", "OMPI_COMM_WORLD_SIZE", "MV2_COMM_WORLD_SIZE", "MPI_LOCALNRANKS"}) {
    if (!has(size) || number_in(environment, size) <= 1) continue;
    throw Error(Errc::unsupported,
                fmt::format("this process is one of several ({}={}), but its launcher does not speak PMIx: start the "
                            "job with `sennit run`, or set RANK, WORLD_SIZE, MASTER_ADDR and {}",
                            size, environment(size), kNameVariable));
  }
}

membership::Shape read_shape(const Environment& environment, std::uint32_t size, int first_size, int team_size) {
  const Environment trimmed = [&](const char* name) { return trimmed_name(environment(name)); };
  const bool is_from_variable = first_size == 0 && !trimmed(kFirstSizeVariable).empty();
  if (first_size == 0 && team_size == 0 && !is_from_variable) return {};
  const std::int64_t first = is_from_variable  ? number_in(trimmed, kFirstSizeVariable)
                             : first_size != 0 ? std::int64_t{first_size}
                                               : size;
  if (first < 1 || first > size) {
    throw Error(is_from_variable ? Errc::bad_setting : Errc::invalid_argument,
                fmt::format("{} is {}, but must be from 1 to {}: the launcher's size is the job's largest",
                            is_from_variable ? kFirstSizeVariable : "`first_size`", first, size));
  }
  if (team_size < 0 || team_size > first) {
    throw Error(Errc::invalid_argument,
                fmt::format("`team_size` is {}, but the job starts with {} ranks", team_size, first));
  }
  return {static_cast<std::uint32_t>(first), static_cast<std::uint32_t>(team_size)};
}

std::string process_environment(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

std::vector<std::string> outer_hosts(std::string_view list) {
  if (list.empty()) return {};
  std::string first, last;
  bool in_first = true;
  while (!list.empty()) {
    // One letter, or a set of numbers in brackets.
    const bool is_set = list[0] == '[';
    const std::size_t end = is_set ? std::min(list.find(']'), list.size()) : 1;
    const std::string_view piece = list.substr(is_set, end - is_set);
    list.remove_prefix(std::min(end + is_set, list.size()));
    if (!is_set && piece == ",") {
      in_first = false;
      last.clear();
      continue;
    }
    if (in_first) first += is_set ? piece.substr(0, piece.find_first_of(",-")) : piece;
    last += is_set ? piece.substr(piece.find_last_of(",-") + 1) : piece;
  }
  return {first, last};
}

}  // namespace sennit::bootstrap
