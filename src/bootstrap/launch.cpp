#include "bootstrap/launch.hpp"

#include <fmt/core.h>

#include <charconv>
#include <cstdlib>

#include "transport/peer_table.hpp"

namespace sennit::bootstrap {
namespace {

// Below the ports that the kernel hands out by itself.
constexpr std::uint32_t kFirstSlurmPort = 20000;
constexpr std::uint32_t kSlurmPorts = 12007;
constexpr std::uint32_t kSlurmStepsPerJob = 101;
constexpr const char* kTorchDefaultPort = "29500";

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
  if (launch.rank >= launch.size || launch.size > PeerTable::kMaxPeers) {
    throw Error(Errc::bad_setting,
                fmt::format("{}={} and {}={} name no rank of a job", rank_name, launch.rank, size_name, launch.size));
  }
  return launch;
}

Launch from_torch(const Environment& environment) {
  Launch launch = place_from(environment, "RANK", "WORLD_SIZE");
  const std::string host = environment("MASTER_ADDR");
  const std::string port = environment("MASTER_PORT");
  // PyTorch's own store listens on this port too, but for TCP.
  if (!host.empty()) launch.root = fmt::format("{}:{}", host, port.empty() ? kTorchDefaultPort : port);
  launch.hosts_root = launch.rank == 0;
  return launch;
}

Launch from_slurm(const Environment& environment) {
  Launch launch = place_from(environment, "SLURM_PROCID", "SLURM_STEP_NUM_TASKS");
  const std::uint64_t step = std::uint64_t{number_in(environment, "SLURM_JOB_ID")} * kSlurmStepsPerJob +
                             number_in(environment, "SLURM_STEP_ID");
  launch.root =
      fmt::format("{}:{}", first_host(environment("SLURM_STEP_NODELIST")), kFirstSlurmPort + step % kSlurmPorts);
  launch.hosts_root = number_in(environment, "SLURM_NODEID") == 0 && number_in(environment, "SLURM_LOCALID") == 0;
  return launch;
}

}  // namespace

Launch read_launch(const Environment& environment) {
  const auto has = [&](const char* name) { return !environment(name).empty(); };
  // Launchers nest, and the inner one counts: srun may start torchrun, and either may start `sennit run`.
  Launch launch;
  if (has(kRankVariable)) {
    launch = place_from(environment, kRankVariable, kSizeVariable);
    launch.key = environment(kKeyVariable);
  } else if (has("RANK") && has("WORLD_SIZE")) {
    launch = from_torch(environment);
  } else {
    // mpirun starts its daemons with srun, whose variables then describe those and not us.
    if (has("SLURM_STEP_NUM_TASKS") && !has("OMPI_COMM_WORLD_SIZE")) launch = from_slurm(environment);
    launch.pmix = has("PMIX_NAMESPACE");
  }
  if (has(kRootVariable)) launch.root = environment(kRootVariable);
  if (launch.size > 1 && launch.root.empty()) {
    throw Error(Errc::bad_setting, fmt::format("a job of {} ranks needs a rendezvous: set MASTER_ADDR to the host of "
                                               "rank 0, or {} to HOST:PORT",
                                               launch.size, kRootVariable));
  }
  return launch;
}

std::string process_environment(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

std::string first_host(std::string_view list) {
  std::string host;
  for (std::size_t at = 0; at < list.size() && list[at] != ','; ++at) {
    if (list[at] != '[') {
      host += list[at];
      continue;
    }
    host += list.substr(at + 1, list.find_first_of(",-]", at) - at - 1);
    at = std::min(list.find(']', at), list.size());
  }
  return host;
}

}  // namespace sennit::bootstrap
