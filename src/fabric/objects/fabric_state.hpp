#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>
#include <vector>

#include "base/fork.hpp"
#include "base/secret.hpp"
#include "fabric/witness/registration.hpp"
#include "sennit/fabric.hpp"

namespace sennit::fabric {

inline constexpr std::string_view kShmName = "shm";

struct NamedFactory {
  std::string name;
  ProviderFactory open;
};

/// The providers that `Settings::providers` selects on this machine: shared memory, one for datagrams, or both.
struct Selection {
  bool shm = false;
  std::optional<NamedFactory> datagrams;

  /// Whether a kernel socket holds an endpoint's address, so that a witness can tell when the endpoint is gone.
  bool binds_kernel_port() const { return !datagrams || datagrams->name == "udp" || datagrams->name == "direct"; }
};

/// The settings, the job's key and the providers that have names.
class FabricState {
 public:
  explicit FabricState(Settings settings);

  const Settings& settings() const { return settings_; }
  const Secret& key() const { return key_; }
  /// How many ranks the job has that this fabric was made for, or 0. All of them may be asking a peer that is silent,
  /// so retries are paced by it, even before an endpoint lists them. Set it before there is a domain.
  std::size_t job_size() const { return job_size_; }
  void set_job_size(std::size_t ranks) { job_size_ = ranks; }

  /// The table of this machine's endpoints, and its witness. It is made on first use, which may throw `Error`.
  Neighbourhood& neighbourhood();
  /// A `MachineMemory` that is attached only once, however many endpoints of this fabric use it.
  std::shared_ptr<const MachineMemory> machine_memory(std::uint64_t topic, std::size_t words);

  void add_provider(NamedFactory factory);
  /// Chooses the providers for an endpoint. Throws `Error` if the settings name an unknown one, or only ones that
  /// cannot work.
  Selection select() const;
  std::vector<ProviderInfo> survey() const;

 private:
  /// Takes the fabric's mutex. Throws `Error` in a forked child.
  std::scoped_lock<std::mutex> lock() const;
  std::vector<NamedFactory> factories() const;
  bool wants(std::string_view name) const;
  ProviderInfo judge(std::string name, std::optional<std::string> obstacle) const;

  const OwningProcess owner_;
  const Settings settings_;
  const std::vector<std::string> wanted_;
  const Secret key_;
  std::size_t job_size_ = 0;
  mutable std::mutex mutex_;
  std::vector<NamedFactory> factories_;
  std::optional<Neighbourhood> neighbourhood_;
  std::map<std::uint64_t, std::weak_ptr<const MachineMemory>> machine_memories_;  ///< By topic.
};

}  // namespace sennit::fabric
