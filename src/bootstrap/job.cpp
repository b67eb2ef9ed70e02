// Joining, in order: the launcher says who we are and where the bootstrap server is; we report our address there; the
// address table comes down the tree of ranks. All of it, and the collectives, use a second endpoint in the job's
// domain, which shares its thread and keeps the application's queue, tags, events and counters to the application.
#include "sennit/job.hpp"

#include "bootstrap/bootstrap_server.hpp"
#include "bootstrap/collectives.hpp"
#include "bootstrap/hosts.hpp"
#include "bootstrap/launch.hpp"
#include "bootstrap/pmix.hpp"
#include "bootstrap/registration.hpp"

namespace sennit {

using namespace bootstrap;

namespace {

/// Replaces what the variables said by what PMIx says. Null if there is no libpmix, and the variables will do.
Pmix* ask_pmix(Launch& launch) {
  Pmix* const pmix = Pmix::connect();
  if (pmix != nullptr) {
    launch = {.rank = pmix->rank(),
              .size = pmix->size(),
              .root = process_environment(kRootVariable),
              .hosts_root = pmix->rank() == 0,
              .hosts = outer_hosts(pmix->host_list())};
  } else if (launch.root.empty()) {
    throw Error(Errc::unsupported, "the launcher speaks PMIx, but libpmix.so.2 is not here: install libpmix2");
  }
  return pmix;
}

Settings completed(Settings settings, const Launch& launch, Time deadline) {
  if (settings.key.empty()) settings.key = launch.key;
  if (settings.interface.empty()) settings.interface = interface_towards(launch.root, launch.hosts, deadline);
  return settings;
}

}  // namespace

Settings settings_under_launcher(const Settings& settings) try {
  return completed(settings, read_launch(process_environment), now());
} catch (const Error&) {
  return settings;  // Variables such as RANK may mean something else to a program that joins no job.
}

struct Job::State {
  State(Settings settings, const Launch& launch)
      : rank(launch.rank), size(launch.size), fabric(std::move(settings)), domain(fabric) {}

  void find_root(const Launch& launch, Pmix* pmix, Time deadline);
  void register_rank(Time deadline);
  void take_back(const Address& address);
  Member self() const { return {rank, size, {address, control->address().port}}; }

  Rank rank;
  std::uint32_t size;
  Fabric fabric;
  Domain domain;
  std::optional<BootstrapServer> server;
  std::optional<Mailbox>
      control;  ///< This and the rest of the machinery are absent in a job without a bootstrap server.
  std::optional<Collectives> collectives;
  AddressVector peers{domain};
  CompletionQueue queue{domain};
  /// Enabled before its address is given out: a faster rank may post to it while this one still awaits the address
  /// table.
  Endpoint endpoint{domain, peers, queue};
  Address address = endpoint.address();
  Address root;
  AddressTable address_table{.rank_addresses = {RankAddress{address}}};
};

void Job::State::find_root(const Launch& launch, Pmix* pmix, Time deadline) {
  if (!launch.root.empty()) {
    root = resolve_root(launch.root, address, deadline);
    if (launch.hosts_root) server.emplace(fabric, root, size);
  } else if (launch.hosts_root) {
    root = server.emplace(fabric, Address{address.ip}, size).address();
    pmix->publish_root(root);
  } else {
    root = pmix->await_root(deadline);
  }
}

void Job::State::register_rank(Time deadline) {
  control.emplace(domain, Address{address.ip});
  collectives.emplace(*control, rank);
  Registration arrival(*control, root, self(), bootstrap::Request::Kind::arrive);
  if (!is_this_machine(root)) arrival.use_relay(domain);
  address_table = arrival.run(deadline);

  const bool restarted = address_table.rank_addresses[rank] != self().rank_address;
  if (restarted) {
    take_back(address_table.rank_addresses[rank].address);
    address_table = Registration(*control, root, self(), bootstrap::Request::Kind::rejoin).run(deadline);
  }
  collectives->reset(address_table, restarted ? std::optional(rank) : std::nullopt);
}

/// At its old address a restarted rank is reachable at once, and nobody needs to be told.
void Job::State::take_back(const Address& old_address) {
  if (old_address == address || old_address.ip != address.ip) return;
  try {
    endpoint = Endpoint(domain, peers, queue, {.address = old_address});
    address = old_address;
  } catch (const Error&) {
    return;  // The port has been taken since. The others learn the new one from `refresh`.
  }
}

Job Job::join(const JoinOptions& options) {
  const Time deadline = deadline_after(now(), options.timeout);
  Launch launch = read_launch(process_environment);
  Pmix* const pmix = launch.pmix ? ask_pmix(launch) : nullptr;
  auto state = std::make_unique<State>(completed(options.settings, launch, deadline), launch);
  if (launch.size > 1) {
    state->find_root(launch, pmix, deadline);
    state->register_rank(deadline);
  }
  for (const RankAddress& rank_address : state->address_table.rank_addresses) state->peers.insert(rank_address.address);
  if (state->peers.size() != launch.size) {
    throw Error(Errc::bad_setting, "two ranks have one address: set SENNIT_INTERFACE to one that joins the machines");
  }
  return Job(std::move(state));
}

Job::Job(std::unique_ptr<State> state) : state_(std::move(state)) {}
Job::Job(Job&&) noexcept = default;
Job& Job::operator=(Job&&) noexcept = default;
Job::~Job() = default;

int Job::rank() const { return static_cast<int>(state_->rank); }
int Job::size() const { return static_cast<int>(state_->size); }
Domain& Job::domain() { return state_->domain; }
Endpoint& Job::endpoint() { return state_->endpoint; }
CompletionQueue& Job::queue() { return state_->queue; }
AddressVector& Job::peers() { return state_->peers; }

void Job::barrier() { all_gather_bytes({}); }

std::vector<std::byte> Job::all_gather_bytes(ConstBytes mine) {
  return state_->collectives ? state_->collectives->all_gather(mine) : Message(mine.begin(), mine.end());
}

std::vector<int> Job::refresh() {
  State& job = *state_;
  if (!job.control) return {};
  const Rejoined rejoined = ask_who_rejoined(*job.control, job.root, job.self(), job.address_table.epoch);
  std::vector<int> ranks;
  for (const Member& member : rejoined.members) {
    RankAddress& rank_address = job.address_table.rank_addresses.at(member.rank);
    job.peers.restarted(Peer(member.rank), member.rank_address.address).check();
    rank_address = member.rank_address;
    ranks.push_back(static_cast<int>(member.rank));
  }
  job.address_table.epoch = rejoined.epoch;
  if (!ranks.empty()) job.collectives->reset(job.address_table, ranks.back());
  return ranks;
}

}  // namespace sennit
