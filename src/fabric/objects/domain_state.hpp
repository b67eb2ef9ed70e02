#pragma once

#include <memory>
#include <vector>

#include "base/at_exit.hpp"
#include "base/replaced_incarnations.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/exit_guard.hpp"
#include "fabric/objects/fabric_state.hpp"
#include "fabric/objects/freed_numbers.hpp"
#include "fabric/objects/program_watch.hpp"
#include "fabric/progress/progress.hpp"
#include "fabric/stack/inspector.hpp"
#include "lanes/thread_crew.hpp"
#include "messaging/rma/region_table.hpp"

namespace sennit::fabric {

class CounterState;

/// What a domain's objects share. `progress` is also the lock over all of them.
class DomainState final : public ReplacementListener {
 public:
  explicit DomainState(std::shared_ptr<FabricState> owner) : fabric(std::move(owner)) {}

  void incarnations_replaced() override;
  void report_meetings_at(const Address& address, std::vector<Meeting>& meetings) override;
  /// Aborts the sessions with incarnations that have been replaced, and returns whether there were any. Needs the lock.
  bool abort_sessions_with_replaced();
  /// See `Answers::send_held`. Needs the lock.
  void send_held_answers();

  const std::shared_ptr<FabricState> fabric;
  messaging::RegionTable regions;
  std::uint64_t requests_finished = 0;
  FreedNumbers freed_numbers;
  std::vector<std::weak_ptr<CounterState>> counters;  ///< All of the domain's counters, and some that are gone.
  Status remote_failure;                              ///< The latest argument of `Domain::fail_remote_counters`.
  lanes::ThreadCrew crew{fabric->settings().lanes};
  Inspector inspector;
  ExitGuard exit_guard{*this};
  ProgramWatch program{*this};
  Progress progress{inspector.side_task(), std::bind_front(&ExitGuard::held_until, &exit_guard),
                    [this] { abort_sessions_with_replaced(); }, regions};

 private:
  void disown(AddressRange gone);

  AtExit at_exit_{{.disown = [this](AddressRange gone) { disown(gone); }}};
};

/// A base for the state of whatever belongs to a domain, and keeps it alive.
class InDomain {
 public:
  explicit InDomain(std::shared_ptr<DomainState> domain) : domain_(std::move(domain)) {}

  DomainState& domain() const { return *domain_; }
  const std::shared_ptr<DomainState>& shared_domain() const { return domain_; }
  /// Whether the handle is null or belongs to this domain too, so that our lock covers it.
  template <class Handle>
  bool shares_domain_with(const Handle* handle) const {
    return handle == nullptr || &Access::state(*handle)->domain() == domain_.get();
  }
  Progress& progress() const { return domain_->progress; }
  /// Whether this is a forked child of the process that made the domain. Then `lock` throws.
  bool inherited() const { return progress().inherited(); }
  std::scoped_lock<Progress> lock() const { return std::scoped_lock(progress()); }

 private:
  const std::shared_ptr<DomainState> domain_;
};

}  // namespace sennit::fabric
