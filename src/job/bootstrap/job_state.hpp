#pragma once

#include "job/bootstrap/bootstrap_server.hpp"
#include "job/bootstrap/launch.hpp"
#include "job/collectives/runtime.hpp"

namespace sennit::bootstrap {

/// What a `Job` holds, whether or not it survives failures.
struct JobState {
  JobState(Settings settings, const Launch& launch)
      : rank(launch.rank), size(launch.size), fabric(std::move(settings)), domain(fabric) {}
  ~JobState() {
    if (collectives) collectives->close();
  }

  RankAddress rank_address() const {
    return {.address = address, .control_port = control->address().port, .incarnation = incarnation};
  }
  /// Inserts the next rank in both address vectors, with its incarnation, so that its first session needs no round
  /// trip.
  void list_rank(const Address& application, const Address& collectives_address, std::uint64_t its_incarnation) {
    peers.insert(application, its_incarnation);
    control->peers().insert(collectives_address, its_incarnation);
  }
  /// Hands the control endpoint over to the collectives.
  void start_collectives() {
    collectives = make_process_bound<collectives::Runtime>(
        collectives::Runtime::Resources{domain, control->endpoint(), control->peers(), control->queue(),
                                        [this](const Completion& completion) { control->complete(completion); }});
  }

  const OwningProcess owner;
  Rank rank;
  std::uint32_t size;
  Fabric fabric;
  Domain domain;
  std::optional<BootstrapServer> server;
  AddressVector peers{domain};
  CompletionQueue queue{domain};
  /// The control endpoint, which serves for joining and then for the collectives.
  std::unique_ptr<Mailbox> control;
  std::shared_ptr<collectives::Runtime> collectives;
  std::optional<Group> world;
  /// The application's endpoint. It is enabled before its address is given out, since a faster rank may post to it
  /// while this one still awaits the address table.
  Endpoint endpoint{domain, peers, queue, {.peers_have_started = true}};
  Address address = endpoint.address();
  const std::uint64_t incarnation = endpoint.incarnation();
  Address root;
};

}  // namespace sennit::bootstrap
