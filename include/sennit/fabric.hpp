// The objects, from the top: a Fabric knows the providers; a Domain owns registered memory and drives progress;
// Endpoints, CompletionQueues, AddressVectors and Counters belong to a domain. All are move-only handles that keep
// what they depend on alive, and all may be used from several threads at once.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "sennit/datagram_provider.hpp"
#include "sennit/export.hpp"
#include "sennit/settings.hpp"
#include "sennit/status.hpp"

namespace sennit {

namespace fabric {
class FabricState;
class DomainState;
struct Access;
}  // namespace fabric

class MemoryRegion;
struct RegionOptions;

struct ProviderInfo {
  std::string name;
  bool selected = false;                 ///< Whether endpoints will use this provider.
  std::string reason;                    ///< Why endpoints will not use it, if they will not.
  std::optional<ProviderLimits> limits;  ///< Its limits, if it is a datagram provider that works on this machine.
};

class SENNIT_API Fabric {
 public:
  explicit Fabric(Settings settings = Settings::from_environment());
  Fabric(Fabric&&) noexcept;
  Fabric& operator=(Fabric&&) noexcept;
  ~Fabric();

  /// Makes a datagram provider of your own available under a name, which `Settings::providers` can then choose.
  void add_provider(std::string name, ProviderFactory factory);
  /// Tries every provider, and says why those that will not be used were rejected.
  std::vector<ProviderInfo> providers() const;
  const Settings& settings() const;
  /// Where endpoints bind unless their options say otherwise: the chosen interface's address, and `Settings::port`.
  Address default_address() const;

 private:
  friend fabric::Access;
  std::shared_ptr<fabric::FabricState> state_;
};

/// One lock, one progress thread and one set of memory regions. Threads that must not contend use a domain each.
class SENNIT_API Domain {
 public:
  explicit Domain(Fabric& fabric);
  Domain(Domain&&) noexcept;
  Domain& operator=(Domain&&) noexcept;
  ~Domain();

  /// Makes a region that owns its memory, so that no peer can reach it after it is freed. The memory is zeroed, starts
  /// on a page boundary and never moves. A forked child must not use it. See sennit/memory_region.hpp.
  [[nodiscard]] MemoryRegion allocate(std::size_t size_bytes);
  [[nodiscard]] MemoryRegion allocate(std::size_t size_bytes, const RegionOptions& options);
  /// Does the work that is ready on every endpoint, without blocking. Polling a queue or counter does so too.
  void progress();
  /// Says that peers' accesses have stopped for this reason, as a job does when its epoch is revoked; or, with ok, that
  /// they go on. Each counter of remote accesses counts one error, and until then no wait on it blocks.
  void fail_remote_counters(Status reason);

 private:
  friend fabric::Access;
  std::shared_ptr<fabric::DomainState> state_;
};

}  // namespace sennit
