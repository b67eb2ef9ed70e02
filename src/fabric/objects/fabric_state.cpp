#include "fabric/objects/fabric_state.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>

#include "base/job_key.hpp"
#include "base/typed_text.hpp"
#include "providers/direct/direct_provider.hpp"
#include "providers/shm/shm_transport.hpp"
#include "providers/tcp/tcp_provider.hpp"
#include "providers/udp/udp_provider.hpp"

namespace sennit::fabric {
namespace {

[[noreturn]] void throw_bad_providers(const Settings& settings, std::string_view why) {
  throw Error(Errc::bad_setting, fmt::format("SENNIT_PROVIDERS={}: {}", settings.providers, why));
}

std::vector<std::string> wanted_providers(const Settings& settings) {
  std::vector<std::string> names = names_in(settings.providers);
  if (names.empty() || names.size() - std::ranges::count(names, kShmName) > 1) {
    throw_bad_providers(settings, "expected shm, one datagram provider, or both, such as shm,udp");
  }
  return names;
}

}  // namespace

FabricState::FabricState(Settings settings)
    : settings_(std::move(settings)),
      wanted_(wanted_providers(settings_)),
      key_(job_key(settings_)),
      factories_{{"udp", udp::make_provider}, {"tcp", tcp::make_provider}, {"direct", direct::make_provider}} {
  settings_.check();
}

Neighbourhood& FabricState::neighbourhood() {
  const auto locked = lock();
  return neighbourhood_ ? *neighbourhood_ : neighbourhood_.emplace(key_, settings_.port_range);
}

std::shared_ptr<const MachineMemory> FabricState::machine_memory(std::uint64_t topic, std::size_t words) {
  const auto locked = lock();
  std::erase_if(machine_memories_, [](const auto& each) { return each.second.expired(); });
  std::shared_ptr<const MachineMemory> memory = machine_memories_[topic].lock();
  if (!memory) machine_memories_[topic] = memory = std::make_shared<const MachineMemory>(topic, words);
  return memory;
}

std::scoped_lock<std::mutex> FabricState::lock() const {
  owner_.check();
  return std::scoped_lock(mutex_);
}

void FabricState::add_provider(NamedFactory factory) {
  const auto locked = lock();
  if (factory.name == kShmName || std::ranges::count(factories_, factory.name, &NamedFactory::name) != 0) {
    throw Error(Errc::invalid_argument, fmt::format("there is a provider named '{}' already", factory.name));
  }
  if (!factory.open || factory.name.empty() || factory.name.find_first_of(", ") != std::string::npos) {
    throw Error(Errc::invalid_argument, "a provider needs a factory, and a name without commas or spaces");
  }
  factories_.push_back(std::move(factory));
}

std::vector<NamedFactory> FabricState::factories() const {
  const auto locked = lock();
  return factories_;
}

bool FabricState::wants(std::string_view name) const { return std::ranges::count(wanted_, name) != 0; }

Selection FabricState::select() const {
  Selection selection;
  std::vector<std::string> known{std::string(kShmName)};
  for (const NamedFactory& factory : factories()) {
    known.push_back(factory.name);
    if (wants(factory.name)) selection.datagrams = factory;
  }
  for (const std::string& name : wanted_) {
    if (std::ranges::count(known, name) != 0) continue;
    throw_bad_providers(settings_,
                        fmt::format("no provider is named '{}'; there are {}", name, fmt::join(known, ", ")));
  }
  if (!wants(kShmName)) return selection;
  const std::optional<std::string> obstacle = shm::obstacle();
  if (obstacle && !selection.datagrams) throw Error(Errc::no_route, "shm cannot work here: " + *obstacle);
  selection.shm = !obstacle;
  return selection;
}

ProviderInfo FabricState::judge(std::string name, std::optional<std::string> obstacle) const {
  if (!obstacle && !wants(name)) obstacle = "not in SENNIT_PROVIDERS=" + settings_.providers;
  return {.name = std::move(name), .selected = !obstacle, .reason = obstacle.value_or("")};
}

std::vector<ProviderInfo> FabricState::survey() const {
  std::vector<ProviderInfo> all{judge(std::string(kShmName), shm::obstacle())};
  Settings trial = settings_;
  trial.port = 0;  // The real one may be in use, by this very process.
  for (const NamedFactory& factory : factories()) {
    try {
      const ProviderLimits limits = factory.open(trial)->limits();
      all.emplace_back(judge(factory.name, std::nullopt)).limits = limits;
    } catch (const std::exception& error) {
      all.push_back(judge(factory.name, error.what()));
    }
  }
  for (const std::string& name : wanted_) {
    if (std::ranges::count(all, name, &ProviderInfo::name) == 0) all.push_back(judge(name, "no such provider"));
  }
  return all;
}

}  // namespace sennit::fabric
