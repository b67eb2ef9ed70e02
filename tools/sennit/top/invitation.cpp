#include "top/invitation.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>

#include "base/job_key.hpp"
#include "base/processes.hpp"
#include "job/bootstrap/launch.hpp"
#include "observe/stat_channel.hpp"

namespace sennit::tool {
namespace {

using nlohmann::json;

constexpr Duration kPatience = std::chrono::seconds(2);

Invitation ask(pid_t process) {
  for (const std::string& report : observe::query_stat_channels(process, kPatience)) {
    const json whole = json::parse(report);
    if (!whole.contains("survey")) continue;
    const json& told = whole["survey"];
    Invitation invitation{.rank = Address::parse(told.at("address").get<std::string>()).value(),
                          .survey_key = Secret(told.at("key").get<Digest>()),
                          .job = job_of(process)};
    const std::string address = invitation.rank.to_string();
    Settings& settings = invitation.settings;
    settings.interface = address.substr(0, address.rfind(':'));
    std::erase_if(settings.interface, [](char letter) { return letter == '[' || letter == ']'; });
    settings.providers = told.at("uses_tcp").get<bool>() ? "tcp" : "udp";
    settings.port_range = {told.at("ports").at(0), told.at("ports").at(1), told.at("ports").at(2)};
    settings.key = generate_key_text();  // It signs nothing, but no key file need be made for it.
    return invitation;
  }
  throw Error(Errc::invalid_argument,
              fmt::format("process {} has no endpoint on the network: name a rank, and not its launcher. "
                          "A job with SENNIT_PROVIDERS=shm can be seen only by `sennit stat`",
                          process));
}

}  // namespace

std::string job_of(pid_t process) {
  std::string name = initial_variable(std::to_string(process), bootstrap::kNameVariable);
  if (name.empty()) std::getline(std::ifstream(fmt::format("/proc/{}/comm", process)), name);
  return name;
}

std::map<pid_t, uid_t, std::greater<>> list_processes() {
  std::map<pid_t, uid_t, std::greater<>> owners;
  for (const auto& listed : std::filesystem::directory_iterator("/proc")) {
    const std::filesystem::path& entry = listed;
    struct stat facts{};
    const auto id = static_cast<pid_t>(std::strtol(entry.filename().c_str(), nullptr, 10));
    if (id > 0 && stat(entry.c_str(), &facts) == 0) owners.emplace(id, facts.st_uid);
  }
  return owners;
}

Invitation get_invitation(std::optional<pid_t> process) {
  if (process) return ask(*process);
  for (const auto& [id, owner] : list_processes()) {
    if (owner != geteuid()) continue;
    try {
      return ask(id);
    } catch (const std::runtime_error&) {
      continue;  // Most processes are no ranks, and any may end meanwhile.
    }
  }
  throw Error(Errc::invalid_argument, "no rank of yours runs on this machine: start `sennit top` on one of the job's");
}

}  // namespace sennit::tool
