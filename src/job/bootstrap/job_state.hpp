#pragma once

#include <utility>

#include "base/job_key.hpp"
#include "base/library_epoch.hpp"
#include "base/machine_id.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/address_vector_state.hpp"
#include "fabric/objects/domain_state.hpp"
#include "job/bootstrap/bootstrap_server.hpp"
#include "job/bootstrap/launch.hpp"
#include "job/bootstrap/rank_record.hpp"
#include "job/checkpoint/ledger.hpp"
#include "job/collectives/runtime.hpp"
#include "job/tables/machine_tables.hpp"

namespace sennit::bootstrap {

inline Fabric fabric_for(const Launch& launch, Settings settings) {
  Fabric made(std::move(settings));
  fabric::Access::state(made)->set_job_size(launch.founders());
  return made;
}

/// What a `Job` holds, whether or not it survives failures.
struct JobState {
  JobState(Settings settings, const Launch& its_launch)
      : launch(its_launch),
        rank(launch.rank),
        size(launch.size),
        fabric(fabric_for(launch, std::move(settings))),
        domain(fabric) {}
  ~JobState() {
    if (collectives) collectives->close();
  }

  RankAddress rank_address() const {
    return {.address = address,
            .control_port = control->address().port,
            .joining_port = joining ? joining->address().port : std::uint16_t{0},
            .incarnation = incarnation,
            .machine = machine};
  }
  /// Opens the bootstrap server, unless this or another process has it. That may be a contact point of ours or, for a
  /// while, of the job before.
  void try_to_host_root() try {
    if (!server) server.emplace(fabric, root, size, name);
  } catch (const Error&) {
    return;
  }
  /// Lets the application's endpoint answer. Call it when the rank has found its job.
  void end_waiting_epoch() {
    if (std::exchange(is_silent, false)) endpoint = endpoint.successor(peers, queue, 0);
  }
  /// Inserts the next rank in both address vectors, with its incarnation, so that its first session needs no round
  /// trip.
  void list_rank(const Address& application, const Address& collectives_address, std::uint64_t its_incarnation) {
    peers.insert(application, its_incarnation);
    control->peers().insert(collectives_address, its_incarnation);
    if (is_seated) return;
    for (AddressVector* each : {&peers, &control->peers()})
      fabric::set_admission(*each, {fabric::Admission::Rule::nobody, static_cast<std::uint32_t>(each->size())});
  }
  /// For a job in which a restart has the rank of its predecessor, and is reachable before anybody has named it.
  void take_seats(std::uint64_t job) {
    using enum fabric::Admission::Rule;
    fabric::set_admission(peers, {.rule = same_rank, .ranks = size, .own_seat = job + rank, .first_seat = job});
    fabric::set_admission(control->peers(), {.rule = same_seat, .own_seat = job + size});
    is_seated = true;
  }
  /// Returns `action(state)`, which is run under the domain's lock.
  auto with_domain(auto action) const {
    fabric::DomainState& state = *fabric::Access::state(domain);
    const std::scoped_lock locked(state.progress);
    return action(state);
  }
  fabric::ProgramWatch& program() const { return fabric::Access::state(domain)->program; }
  void begin_epoch_of_regions(bool nobody_was_lost) const {
    with_domain([&](fabric::DomainState& state) {
      state.regions.closed_keys().begin_epoch(nobody_was_lost);
      state.program.goes_on();
    });
  }
  void set_recoverable() const {
    with_domain([](fabric::DomainState& state) { state.regions.closed_keys().set_recoverable(); });
  }
  /// Returns whether the refusal of a key has told another rank of this one's failure.
  bool note_leaving() const {
    return with_domain([](fabric::DomainState& state) {
      state.program.leaves();
      return state.regions.closed_keys().has_reported_failure();
    });
  }
  /// Hands the control endpoint over to the collectives. Call it once all ranks are listed.
  void start_collectives(collectives::Detector detector) {
    const auto milestones = with_domain([&](fabric::DomainState&) {
      const auto& listed = fabric::Access::state(peers);
      const auto shared = std::make_shared<Milestones>(listed->incarnation_of(listed->index_of(Peer(0)).value()));
      listed->set_milestones(shared);
      fabric::Access::state(control->peers())->set_milestones(shared);
      return shared;
    });
    collectives = make_process_bound<collectives::Runtime>(collectives::Runtime::Resources{
        domain, control->endpoint(), control->peers(), control->queue(),
        [this](const Completion& completion) { control->complete(completion); }, detector, milestones, size});
  }

  const OwningProcess owner;
  const Launch launch;
  const JobName name = hash_of_name(launch.name);
  /// The domain writes to it too, and may outlive the job.
  const std::shared_ptr<RankRecord> shared_record = std::make_shared<RankRecord>(launch.record);
  RankRecord& record = *shared_record;
  const std::shared_ptr<checkpoint::Ledger> ledger = std::make_shared<checkpoint::Ledger>();
  Rank rank;
  std::uint32_t size;
  std::vector<int> leaving;  ///< The ranks that the last `should_resize` of this epoch has found with notice.
  Fabric fabric;
  MachineTables tables{job_key(fabric.settings()), launch.name};
  Domain domain;
  std::optional<BootstrapServer> server;
  AddressVector peers{domain};
  CompletionQueue queue{domain};
  std::optional<Mailbox> joining;  ///< The endpoint through which this rank registers, until it has joined.
  /// The control endpoint, which serves the collectives.
  std::unique_ptr<Mailbox> control;
  std::shared_ptr<collectives::Runtime> collectives;
  std::optional<Group> world;
  /// The ranks of an earlier job know a fixed port, and may still be sending to it.
  bool is_silent = size > 1 && (fabric.settings().port != 0 || !fabric.settings().port_range.empty());
  /// The application's endpoint. It is enabled before its address is given out, since a faster rank may post to it
  /// while this one still awaits the address table. At a fixed port it is silent so long, and that rank repeats.
  Endpoint endpoint{domain, peers, queue, {.peers_have_started = true, .epoch = is_silent ? kWaitingEpoch : 0}};
  Address address = endpoint.address();
  const std::uint64_t incarnation = endpoint.incarnation();
  const MachineId machine = own_machine_id(address);
  bool is_seated = false;  ///< Whether `take_seats` was called. If not, a rank is only the incarnation that is listed.
  Address root;            ///< The bootstrap server. It has only a port if its name did not resolve.
};

}  // namespace sennit::bootstrap
