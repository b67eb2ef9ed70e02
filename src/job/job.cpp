// Joining, in order: the launcher says who we are and where the bootstrap server is; we report our address there; the
// address table comes down the tree of ranks. That has an endpoint of its own, and so have the collectives. Both are in
// the job's domain, which shares its thread and keeps the application's queue, tags, events and counters to the
// application.
#include "sennit/job.hpp"

#include <algorithm>
#include <atomic>
#include <list>
#include <mutex>
#include <set>
#include <thread>

#include "base/at_exit.hpp"
#include "base/interface.hpp"
#include "base/job_key.hpp"
#include "base/neighbour_table.hpp"
#include "base/on_wait.hpp"
#include "base/replaced_incarnations.hpp"
#include "base/uncancelable.hpp"
#include "fabric/objects/access.hpp"
#include "fabric/objects/address_vector_state.hpp"
#include "fabric/objects/endpoint_state.hpp"
#include "job/bootstrap/departure.hpp"
#include "job/bootstrap/hosts.hpp"
#include "job/bootstrap/launch.hpp"
#include "job/bootstrap/pmix.hpp"
#include "job/bootstrap/rank_claim.hpp"
#include "job/bootstrap/registration.hpp"
#include "job/recovery/exit_status.hpp"
#include "job/recovery/notice.hpp"
#include "job/recovery/survival.hpp"
#include "sennit/limits.hpp"

namespace sennit {

using namespace bootstrap;
using recovery::StartOver;
using recovery::Survival;

namespace {

// A rank that rejoins tells the ranks that may still wait in so many earlier epochs.
constexpr std::uint32_t kEpochsToAbort = 4;
constexpr Duration kPauseBeforeStartingOver = std::chrono::milliseconds(100);

/// Overwrites the launch's rank and size, which came from the environment, with what PMIx says. Returns null if there
/// is no libpmix.
Pmix* ask_pmix(Launch& launch) {
  Pmix* const pmix = Pmix::connect();
  if (pmix != nullptr) {
    const std::string root = process_environment(kRootVariable);
    launch = {.rank = pmix->rank(),
              .size = pmix->size(),
              .root = root,
              .hosts_root = pmix->rank() == 0,
              .hosts = outer_hosts(pmix->host_list()),
              .name = "pmix-" + process_environment("PMIX_NAMESPACE"),
              .follows_other_jobs = !root.empty()};
  } else if (launch.root.empty()) {
    throw Error(Errc::unsupported, "the launcher speaks PMIx, but libpmix.so.2 is not here: install libpmix2");
  }
  return pmix;
}

Launch launch_of(const ManualLaunch& manual) {
  const bool is_root = manual.rank == 0;
  if (manual.rank < 0 || manual.rank >= manual.size || std::cmp_greater(manual.size, Limits::peers) ||
      (manual.size > 1 && (is_root ? !manual.announce : manual.root.empty()))) {
    throw Error(Errc::invalid_argument,
                "a manual launch needs a rank below its size, and `announce` on rank 0 or else `root`");
  }
  Launch launch{
      .rank = static_cast<Rank>(manual.rank), .size = static_cast<std::uint32_t>(manual.size), .hosts_root = is_root};
  launch.name = "manual-" + manual.nonce;  // Its server is at a fresh address, which only its own ranks are told.
  if (!is_root) launch.root = manual.root;
  if (is_root && !manual.root.empty()) launch.hosts = {manual.root};
  return launch;
}

void require_name(const Launch& launch) {
  if (launch.size == 1 || !launch.name.empty()) return;
  throw Error(Errc::bad_setting,
              fmt::format("this job needs a name, and its launcher gives none. Set one name for all its ranks, and "
                          "another for each other job, such as:\n    export {}={}",
                          kNameVariable, fresh_name()));
}

// A program's own launch may be one of several in the process, and is not the one that the variables speak of.
void make_elastic(Launch& launch, const JoinOptions& options) {
  const Environment environment = [&](const char* name) { return options.manual ? "" : process_environment(name); };
  launch.shape = read_shape(environment, launch.size, options.first_size, options.team_size);
  const std::string notice = trimmed_name(environment(kNoticeVariable));
  if (!options.survive && (launch.shape.first_size != 0 || !notice.empty())) {
    throw Error(Errc::invalid_argument,
                "only a job that survives failures can have spares or teams, or take notice: set JoinOptions::survive");
  }
  if (!notice.empty()) recovery::listen_for_notice(recovery::notice_signal(notice));
}

void leave_out_adapters_that_are_down(Settings& settings) {
  const std::string all = std::exchange(settings.interface, without_adapters_that_are_down(settings.interface));
  if (settings.interface != all)
    Log(settings).write(LogLevel::warn, "this restart uses only {}, since the rest of {} is down", settings.interface,
                        all);
}

Settings completed(Settings settings, const Launch& launch, const JoinWait& wait) {
  if (settings.key.empty()) settings.key = launch.key;
  if (settings.interface.empty()) settings.interface = interface_towards(launch.root, launch.hosts, wait);
  return settings;
}

void require_room_for_machines(const Address& own, const AddressVector& peers) {
  if (peers.size() <= kDefaultNeighbours) return;
  const std::optional<std::size_t> most = most_neighbours(own);
  if (!most || peers.size() <= *most) return;
  std::vector<Address> members;
  for (std::uint32_t rank = 0; rank < peers.size(); ++rank)
    members.push_back(peers.address_of(Peer(rank)).value_or(own));
  for (const Interface& interface : list_interfaces()) {
    if (interface.address.ip == own.ip) require_room_for_neighbours(interface, members, *most);
  }
}

}  // namespace

Settings settings_under_launcher(const Settings& settings) try {
  Launch launch = read_launch(process_environment);
  if (launch.pmix && settings.interface.empty())
    std::ranges::copy(outer_hosts(Pmix::host_list_if_connected()), std::back_inserter(launch.hosts));
  return completed(settings, launch, now());
} catch (const Error&) {
  return settings;  // Variables such as RANK may mean something else to a program that joins no job.
}

struct Job::State : JobState {
  using JobState::JobState;
  ~State() {
    if (!survival || !world) return;
    if (survival->has_finished()) {
      const std::optional<Error> loss = survival->note_end();
      if (loss && !program().knows_of_failure()) Log(fabric.settings()).write(LogLevel::warn, "{}", loss->what());
      return;
    }
    // The others revoke the epoch when the monitor closes. Nothing would tell us so, and they answer nothing more.
    survival.reset();
    endpoint.end_epoch();
    control->endpoint().end_epoch();
  }

  void join(Pmix* pmix, const JoinOptions& options, const JoinWait& wait);
  void find_root(Pmix* pmix, const JoinOptions& options, const JoinWait& wait);
  void register_rank(const JoinWait& wait);
  void keep_lone_ledger();
  void reopen_at(const Address& wanted);
  void take_back(const Address& address);
  void adopt_address_table();
  void lay_out_ranks();
  Group all_ranks_in(collectives::Context context) const { return collectives->make_group(context, layout, rank); }
  /// Each epoch's world has its own context, so that nothing sent before a restart matches anything sent after it.
  Group world_of(std::uint32_t epoch) const { return all_ranks_in(collectives::derive_context({}, epoch)); }
  /// The group whose failure revokes the job. The others' lacks a restarted rank, so its incarnation has one more.
  collectives::Context alarm_for(std::uint64_t restart = 0) const {
    return collectives::derive_context(collectives::derive_context({}, recoveries, 1), restart);
  }
  void listen_for_revocation();
  void revoke_through_groups();
  /// Returns what keeps the job from recovering unless somebody steps in, which may be an empty text, or nothing
  /// if the server is merely silent.
  std::optional<std::string> catch_up_as_ready(const OnWait& on_wait);
  void abort_world(Group& old_world, Rank restarted) const;
  /// Enters the server's latest epoch, and returns the ranks that have restarted since ours. With `ready`, it also
  /// says that this rank is in `recover`, and keeps those ranks for its report.
  std::vector<int> catch_up(const OnWait& on_wait, bool ready = false);
  Recovery recover_through_server(const RecoveryOptions& options);
  /// Call when `refresh` has found no restart, with whether the program has waited for anything else since the last.
  void refuse_endless_loop(bool has_gone_on);
  Rejoined ask_server(std::unique_lock<std::mutex>& lock, const OnWait& on_wait, bool ready);
  Rejoined ask_through(std::list<Mailbox>& own, const RefreshQuestion& question, const OnWait& on_wait);
  /// Asks the server for the lives that were replaced between these epochs, a page at a time.
  void refuse_lives_replaced_in(std::size_t since, std::uint32_t until, std::list<Mailbox>& own, const OnWait& on_wait);
  void open_detour(std::list<Mailbox>& own);
  Address detour_port() const { return address_table.rank_addresses[rank].joining(); }
  void list_guests();
  Member self() const { return {rank, size, rank_address()}; }
  Survival& surviving();
  recovery::Teams& teams();
  void close_at_exit();
  void tell_launcher_of_leaving() { program().note_closing(); }
  /// Ends the rank's part in the job, when the program lets go of that.
  static void leave(const std::shared_ptr<State>& state) noexcept;
  void report_failed_finish();

  const int exceptions_in_flight = std::uncaught_exceptions();
  std::optional<Survival> survival;

  // For a job without it.
  AddressTable address_table{.rank_addresses = {RankAddress{address}}};
  std::shared_ptr<const collectives::Layout> layout;  ///< That of all ranks, as of the latest world.
  /// The endpoints through which `refresh` asks the bootstrap server, but for those that calls are using.
  std::list<Mailbox> idle_inquiries;
  Time detour_wanted_until{};               ///< A thread has found `detour_port` in use, and will try again by then.
  std::mutex refreshing;                    ///< It is never held during `on_wait`, which may refresh too.
  std::atomic<std::uint32_t> restarts = 0;  ///< The epoch of the latest world.
  Time restart_due = kNever;                ///< When `refresh` begins to throw. Guarded by `refreshing`.
  std::uint32_t recoveries = 0;  ///< The epoch of `endpoint`. That in `address_table` is ahead at the end of `recover`.
  std::vector<Group> alarms;
  std::set<std::uint64_t> untold_restarts;  ///< The incarnations that `alarms` do not reach.
  std::optional<Endpoint> next_endpoint;    ///< Set from the first call of `recover` until one returns.
  std::set<int> unreported_restarts;        ///< The ranks that `recover` will return.
  bool rejoined = false;
  std::optional<AtExit> at_exit;
  const AtExit as_exit_begins{{.disown = [this](AddressRange) { tell_launcher_of_leaving(); }}};
};

/// Gives the other ranks this one's last messages and acknowledgements. That takes time, and the application's buffers
/// may have gone with `main`. So an exit amid a call stays a crash.
void Job::State::close_at_exit() {
  if (!collectives->idle()) return;
  endpoint.disown_buffers();
  collectives->close_at_exit();
  endpoint.close();
}

void Job::State::leave(const std::shared_ptr<State>& state) noexcept try {
  if (!state || state->owner.inherited()) return;
  const Uncancelable uncancelable;
  state->tell_launcher_of_leaving();
  const bool others_know = state->note_leaving();
  // They will revoke the epoch, and answer no more. Only while the groups are open does that end the lingering.
  if (others_know && !state->survival) state->endpoint.close();
  if (!state->survival) return;
  if (std::uncaught_exceptions() != state->exceptions_in_flight) return state->survival->abandon();
  // A program that has been told of the failure chooses its own status.
  const bool is_unaware = !state->program().knows_of_failure();
  if (state->survival->leave()) return is_unaware ? state->report_failed_finish() : void();
  recovery::finish_at_exit([state, is_unaware] {
    try {
      state->survival->finish({});
    } catch (const std::exception&) {
      if (is_unaware) state->report_failed_finish();
    }
  });
} catch (const std::exception&) {
  recovery::deny_success_at_exit();
}

void Job::State::report_failed_finish() {
  if (survival->has_finished() || survival->has_left_on_notice()) return;
  recovery::deny_success_at_exit();
  Log(fabric.settings())
      .write(LogLevel::warn,
             "rank {} has left a job that could not finish, so it will not exit with status 0; to outlive such a "
             "failure, call `finish` within the loop that recovers",
             rank);
}

Survival& Job::State::surviving() {
  owner.check();
  if (!survival) throw Error(Errc::invalid_argument, "this job does not survive failures: set JoinOptions::survive");
  return *survival;
}

recovery::Teams& Job::State::teams() {
  if (recovery::Teams* teams = surviving().teams()) return *teams;
  throw Error(Errc::invalid_argument, "this job has no teams: set JoinOptions::team_size");
}

void Job::State::join(Pmix* pmix, const JoinOptions& options, const JoinWait& wait) {
  program().set_listeners({.on_leaving = [own = shared_record] { own->note_leaving(); },
                           .on_knowledge = [own = shared_record](bool knows) { own->note_told(knows); }});
  fabric::Access::state(queue)->report_to_job();
  control = std::make_unique<Mailbox>(domain, Address{address.ip}, incarnation, 0);
  if (size > 1) joining.emplace(domain, Address{address.ip});
  if (size > 1 && root == Address{}) find_root(pmix, options, wait);
  if (size == 1) keep_lone_ledger();
  if (launch.shape.first_size != 0) record.note(RankRecord::Standing::spare);
  ledger->team.redo_lost_work = options.teams_redo_lost_work;
  if (options.survive) return survival.emplace(*this).join(wait);
  if (size > 1) register_rank(wait);
  adopt_address_table();
  at_exit.emplace(AtExit::Actions{.close = [this] { close_at_exit(); }});
}

void Job::State::find_root(Pmix* pmix, const JoinOptions& options, const JoinWait& wait) {
  if (!launch.root.empty()) {
    root = resolve_root(launch.root, address, wait);
    if (launch.hosts_root && options.survive) try_to_host_root();
    if (launch.hosts_root && !options.survive) server.emplace(fabric, root, size, name);
  } else if (launch.hosts_root) {
    root = server.emplace(fabric, Address{address.ip}, size, name).address();
    options.manual ? options.manual->announce(root) : pmix->publish_root(root);
  } else {
    root = pmix->await_root(wait);
  }
}

void Job::State::register_rank(const JoinWait& wait) {
  address_table = Registration(*this, self(), {}).run(wait);
  take_seats(address_table.job);
  rejoined = address_table.rank_addresses[rank] != self().rank_address;
  if (rejoined) {
    // No save can succeed between the end of a rank's last process and its restart.
    const auto last = record.read();
    if (last && last->incarnation == address_table.rank_addresses[rank].incarnation) ledger->learn(last->checkpoints);
    take_back(address_table.rank_addresses[rank].address);
    refuse_if_held(domain, self(), address_table.rank_addresses[rank], wait);
    address_table = Registration(*this, self(), {.rejoins = &address_table}).run(wait);
  } else {
    ledger->learn(checkpoint::SavedNames::none());
  }
  joining.reset();
  ledger->keep_with([this, job = address_table.job](const checkpoint::SavedNames& saved) {
    record.write({root, address.ip, {.job = job}, incarnation, saved});
  });
  if (address_table.replaced.size() == most_replaced(size)) {  // It has room only for the latest.
    idle_inquiries.emplace_front(domain, Address{address.ip});
    refuse_lives_replaced_in(0, address_table.epoch, idle_inquiries, [&] { wait.interrupt(); });
  }
  if (launch.reports_own_end && !server) report_end_at_exit(fabric.settings(), root, self(), address_table.job, name);
}

// The restart of a job's only rank begins at epoch 0 again, and has nobody to ask.
void Job::State::keep_lone_ledger() {
  const auto last = record.read();
  ledger->learn(launch.says_restart && last ? last->checkpoints : checkpoint::SavedNames::none());
  ledger->keep_with(
      [this](const checkpoint::SavedNames& saved) { record.write({{}, address.ip, {}, incarnation, saved}); });
}

void Job::State::adopt_address_table() {
  note_replaced(address_table.replaced);
  recoveries = address_table.recoveries;
  if (recoveries != 0) endpoint = endpoint.successor(peers, queue, recoveries);
  for (const RankAddress& member : address_table.rank_addresses)
    list_rank(member.address, member.control(), member.incarnation);
  if (size > 1) list_guests();
  lay_out_ranks();
  start_collectives(collectives::Detector::watchdog);
  begin_epoch_of_regions(false);
  world = world_of(address_table.epoch);
  restarts = address_table.epoch;
  listen_for_revocation();
  for (std::uint32_t age = 1; rejoined && age <= std::min(address_table.epoch, kEpochsToAbort); ++age) {
    Group old_world = world_of(address_table.epoch - age);
    abort_world(old_world, rank);
  }
}

void Job::State::lay_out_ranks() {
  for (Rank each = 0; const RankAddress& member : address_table.rank_addresses)
    ledger->note_machine(each++, member.machine);
  std::vector<Address> members(address_table.rank_addresses.size());
  std::ranges::transform(address_table.rank_addresses, members.begin(), &RankAddress::control);
  layout = std::make_shared<const collectives::Layout>(std::move(members), &tables);
}

/// Fails the old epoch's group of all ranks. Ranks that are still in it would otherwise wait for those that have left.
void Job::State::abort_world(Group& old_world, Rank restarted) const {
  collectives->fail(old_world.state()->communicator,
                    {.culprit = restarted, .code = Errc::peer_restarted, .cause = collectives::Failure::Cause::peer});
}

/// Returns who has rejoined since the latest world. It asks again if another call has made a new one meanwhile.
Rejoined Job::State::ask_server(std::unique_lock<std::mutex>& lock, const OnWait& on_wait, bool ready) {
  if (size == 1) return {.epoch = restarts + 1, .recoveries = recoveries + 1};
  while (true) {
    if (idle_inquiries.empty() || (now() < detour_wanted_until && idle_inquiries.front().address() == detour_port())) {
      await_own_ip(address, fabric.settings().peer_timeout, kNever);
      idle_inquiries.emplace_front(domain, Address{address.ip});
    }
    std::list<Mailbox> own;  // An exception closes it, or the answer to this question would be taken for the next.
    own.splice(own.end(), idle_inquiries, idle_inquiries.begin());
    const std::uint32_t since = restarts;
    lock.unlock();
    const std::vector<Member> recovering(ready ? 1 : 0, self());
    Rejoined answer = ask_through(own, {address_table.job, size, since, recovering}, on_wait);
    refuse_lives_replaced_in(since + most_replaced(size), answer.epoch, own, on_wait);
    lock.lock();
    idle_inquiries.splice(idle_inquiries.begin(), own);
    if (restarts == since) return answer;
  }
}

void Job::State::refuse_lives_replaced_in(std::size_t since, std::uint32_t until, std::list<Mailbox>& own,
                                          const OnWait& on_wait) {
  for (; since < until; since += most_replaced(size))
    note_replaced(ask_through(own, {address_table.job, size, static_cast<std::uint32_t>(since), {}}, on_wait).replaced);
}

/// If the answer is late, it also asks by way of other ranks. The first way's failure counts, so that the second adds
/// nothing to the time. `own` is left with the mailbox that got the answer.
Rejoined Job::State::ask_through(std::list<Mailbox>& own, const RefreshQuestion& question, const OnWait& on_wait) {
  Inquiry direct(own.front(), root, question);
  std::optional<Inquiry> detour;
  for (Time late = now() + kRepeatPeriod;;) {
    if (auto answer = direct.await(now() + kOnWaitPeriod)) {
      if (own.size() > 1) own.pop_back();
      return std::move(*answer);
    }
    try {
      if (now() >= late) {
        open_detour(own);
        late = kNever;
        if (own.size() > 1) detour.emplace(own.back(), root, question);
      }
      if (auto answer = detour ? detour->await(now()) : std::nullopt) {
        own.front().endpoint().abort();
        own.pop_front();
        return std::move(*answer);
      }
    } catch (const Error&) {
      detour.reset();  // The port may have another owner, such as a thread that will soon give it back.
    }
    if (on_wait) on_wait();
  }
}

/// The others' control endpoints forward only to the port through which this rank joined. So it adds a mailbox there,
/// unless that is the first.
void Job::State::open_detour(std::list<Mailbox>& own) {
  const std::scoped_lock lock(refreshing);
  std::vector<Address> relays;
  for (const RankAddress& member : address_table.rank_addresses) {
    if (member.address.ip != address.ip && member.address.ip != root.ip) relays.push_back(member.control());
  }
  if (relays.empty() || root.ip == address.ip) return;
  const auto idle = std::ranges::find(idle_inquiries, detour_port(), &Mailbox::address);
  if (idle != idle_inquiries.end()) own.splice(own.end(), idle_inquiries, idle);
  if (own.back().address() != detour_port()) {
    detour_wanted_until = now() + 2 * kOnWaitPeriod;
    own.emplace_back(domain, detour_port());
  }
  detour_wanted_until = {};
  own.back().peers().set_relays(std::move(relays));
}

void Job::State::list_guests() {
  std::vector<Address> guests{root};
  guests.reserve(1 + size);
  for (const RankAddress& member : address_table.rank_addresses) guests.push_back(member.joining());
  const auto& directory = fabric::Access::state(control->peers());
  const auto locked = directory->lock();
  directory->set_guests(kLibraryEpoch, std::move(guests));
}

void Job::State::reopen_at(const Address& wanted) {
  endpoint =
      Endpoint(domain, peers, queue, {.address = wanted, .peers_have_started = true, .incarnation = incarnation});
  address = endpoint.address();
}

/// Tries to reopen a restarted rank's endpoint at its old address, where it is reachable at once and nobody needs to be
/// told. Otherwise the others learn the new one from `refresh`.
void Job::State::take_back(const Address& old_address) {
  if (old_address == address) return;
  try {
    if (old_address.ip == address.ip) return reopen_at(old_address);
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch): the port has been taken since.
  }
  // The fixed port of this machine may have been another rank's, and until `refresh` it stands for that rank.
  const auto is_listed = [this] {
    return std::ranges::count(address_table.rank_addresses, address, &RankAddress::address) != 0;
  };
  if (fabric.settings().port != 0 || is_listed()) {
    do reopen_at(Address{address.ip});
    while (is_listed());
  }
}

Job Job::join(const JoinOptions& options) {
  const Uncancelable uncancelable;
  if (!options.manual) recovery::finish_earlier_jobs();
  const JoinWait wait(deadline_after(now(), options.timeout), options.settings, options.on_wait);
  if (!options.manual) refuse_unknown_launcher(process_environment);
  Launch launch = options.manual ? launch_of(*options.manual) : read_launch(process_environment);
  // Slurm ends the whole step when a process that has connected to its PMIx server dies.
  if (launch.is_slurm_step && options.survive) launch.pmix = false;
  Pmix* const pmix = launch.pmix ? ask_pmix(launch) : nullptr;
  require_name(launch);
  make_elastic(launch, options);
  if (!options.manual) {
    if (launch.size > 1) require_launchers_network(options.settings);
    launch.root = root_within_ports(launch.root, options.settings);
  }
  launch.named_root = launch.root;
  // Where the rank's last process found the root, it has no name to look up.
  const auto last = RankRecord(launch.record).read();
  if (last && last->root.ip != Address{}.ip) launch.root = last->root.to_string();
  for (;; std::this_thread::sleep_for(kPauseBeforeStartingOver)) {
    Settings settings = options.settings;
    settings.port_range.reserved = port_of(launch.root);
    // Any other address may be one that the job cannot reach, or that every machine has. But it may be gone for good.
    if (last && await_own_ip(Address{last->own_ip}, settings.peer_timeout, wait) && settings.interface.empty())
      settings.interface = host_text(Address{last->own_ip});
    if (last) leave_out_adapters_that_are_down(settings);
    // A replacement can do without the root, whose name may have gone with its machine.
    const std::optional<Address> nameless = options.survive ? unresolved_root(launch.root) : std::nullopt;
    Launch reachable = launch;
    if (nameless) reachable.root.clear();
    if (settings.interface.empty() && !reachable.root.empty()) await_route(reachable.root, wait);
    settings = completed(std::move(settings), reachable, wait);
    if (options.manual && !options.manual->nonce.empty()) settings.key = key_text_with(settings, options.manual->nonce);
    auto state = make_process_bound<State>(settings, launch);
    state->root = nameless.value_or(Address{});
    try {
      state->join(pmix, options, wait);
    } catch (const StartOver&) {
      state->survival.reset();
      if (now() < wait.deadline()) continue;
      throw Error(Errc::timed_out, "cannot join the job: the one at this root has ended, and no other has begun");
    } catch (const recovery::NotNeeded&) {
      state.reset();
      if (options.unneeded_spare_exits) std::exit(exit_status());
      throw Error(Errc::closed, "this spare is not needed: the job has ended, or the process has had notice");
    }
    require_room_for_machines(state->address, state->peers);
    if (state->peers.size() == state->size) return Job(std::move(state));
    throw Error(Errc::bad_setting, "two ranks have one address: set SENNIT_INTERFACE to one that joins the machines");
  }
}

Job::Job(std::shared_ptr<State> state) : state_(std::move(state)) {}
Job::Job(Job&&) noexcept = default;
Job& Job::operator=(Job&& other) noexcept {
  Job overwritten(std::move(other));
  std::swap(state_, overwritten.state_);
  return *this;
}
Job::~Job() { State::leave(state_); }

int Job::rank() const { return static_cast<int>(state_->rank); }
int Job::size() const { return static_cast<int>(state_->size); }
std::shared_ptr<checkpoint::Ledger> Job::ledger() const {
  state_->set_recoverable();  // Only a checkpoint asks.
  return state_->ledger;
}
const Settings& Job::settings() const { return state_->fabric.settings(); }
Domain& Job::domain() { return state_->domain; }
Endpoint& Job::endpoint() { return state_->endpoint; }
CompletionQueue& Job::queue() { return state_->queue; }
AddressVector& Job::peers() { return state_->peers; }

std::vector<std::uint32_t> Job::dropped_ranks() const {
  return state_->survival ? state_->survival->dropped_ranks() : std::vector<std::uint32_t>{};
}

Group& Job::world() { return *state_->world; }

void Job::barrier(const OnWait& on_wait) { world().state()->run({}, {.confirmed = true}, on_wait); }

std::vector<std::byte> Job::all_gather_bytes(ConstBytes mine, const OnWait& on_wait) try {
  std::vector<std::byte> all(mine.size() * size());
  world().state()->run({Collective::Kind::all_gather, mine, all}, {.confirmed = true}, on_wait);
  return all;
} catch (const std::bad_alloc&) {
  world().abort();  // Or the other ranks would take this one's next call for this one.
  throw;
} catch (const std::length_error&) {
  world().abort();
  throw Error(Errc::invalid_argument, "all_gather: the size is negative or absurdly large");
}

void Job::close_groups() {
  state_->owner.check();
  state_->tell_launcher_of_leaving();
  state_->collectives->close();
}

void Job::revoke() {
  state_->owner.check();
  state_->program().note_reported(Errc::revoked);
  state_->survival ? state_->survival->revoke() : state_->revoke_through_groups();
}
void Job::abandon() {
  const Uncancelable uncancelable;
  Survival& survival = state_->surviving();
  state_->tell_launcher_of_leaving();
  state_->note_leaving();
  survival.abandon();
  revoke();
}
Recovery Job::recover(const RecoveryOptions& options) {
  const Uncancelable uncancelable;
  state_->owner.check();
  if (InOnWait::this_thread())  // The call that waits would return into a world that has been destroyed.
    throw Error(Errc::invalid_argument, "an `on_wait` cannot recover: call `revoke`, and recover outside it");
  state_->program().note_reported(Errc::revoked);
  state_->record.note(RankRecord::Standing::halted);
  return state_->survival ? state_->survival->recover(options) : state_->recover_through_server(options);
}
void Job::finish(const std::function<void()>& on_wait) {
  const Uncancelable uncancelable;
  Survival& survival = state_->surviving();
  state_->program().note_joint_step();
  try {
    survival.finish(on_wait);
  } catch (const Error&) {
    state_->program().note_reported(Errc::revoked);
    throw;
  }
}
std::uint32_t Job::epoch() const { return state_->survival ? state_->survival->epoch() : state_->restarts.load(); }

void Job::give_notice() noexcept { recovery::give_notice(); }
int Job::exit_status() noexcept { return recovery::exit_status(); }
bool Job::should_resize(std::optional<int> size, const OnWait& on_wait) {
  return state_->surviving().should_resize(size, on_wait);
}
const std::vector<int>& Job::leaving() const { return state_->leaving; }
void Job::resize(std::optional<int> size, const OnWait& on_wait) { state_->surviving().resize(size, on_wait); }

int Job::team() const { return state_->survival ? state_->survival->team() : 0; }
std::vector<Team> Job::teams() const { return state_->teams().all(); }
std::optional<Team> Job::next_team_event(Duration timeout) { return state_->teams().next_event(timeout); }
Endpoint& Job::wide_endpoint() { return state_->teams().endpoint(); }
CompletionQueue& Job::wide_queue() { return state_->teams().queue(); }
AddressVector& Job::wide_peers() { return state_->teams().peers(); }

std::vector<int> Job::refresh(const OnWait& on_wait) {
  const Uncancelable uncancelable;
  State& job = *state_;
  job.owner.check();
  if (job.survival)
    throw Error(Errc::invalid_argument, "a job that survives failures has `recover` in place of `refresh`");
  if (job.size == 1) return {};
  const bool has_gone_on = job.with_domain([](auto& domain) { return domain.program.has_called_wait(); });
  std::vector<int> restarted = job.catch_up(on_wait);
  if (restarted.empty()) job.refuse_endless_loop(has_gone_on);
  return restarted;
}

// `revoked` can come from a rank that lives on, and then no restart would ever end a loop on `refresh`.
void Job::State::refuse_endless_loop(bool has_gone_on) {
  const std::scoped_lock lock(refreshing);
  if (program().take_revocation() || (has_gone_on && restart_due != kNever))
    restart_due = deadline_after(now(), fabric.settings().peer_timeout);
  if (restart_due == kNever) return;
  with_domain([](auto& state) { state.program.watch_for_waits(); });
  if (now() >= restart_due)
    throw Error(Errc::timed_out,
                "no rank has restarted since the error `revoked`, whose cause may be a rank that lives on; after a "
                "PeerFailed, call `recover` in place of a loop on `refresh`");
}

void Job::State::listen_for_revocation() {
  std::vector contexts{alarm_for()};
  if (rejoined) contexts.push_back(alarm_for(incarnation));
  // The runtime is closed before the domain goes, but `recover` replaces the endpoint.
  collectives->set_alarm(contexts, [this, old = std::weak_ptr(fabric::Access::state(endpoint))] {
    if (const auto state = old.lock()) state->revoke(Errc::revoked);
    domain.fail_remote_counters(Errc::revoked);
  });
  alarms.clear();
  untold_restarts.clear();
  for (const collectives::Context context : contexts) alarms.push_back(all_ranks_in(context));
}

void Job::State::revoke_through_groups() {
  std::vector<Group> of_restarts;
  std::unique_lock lock(refreshing);
  for (const std::uint64_t restart : std::exchange(untold_restarts, {}))
    of_restarts.push_back(all_ranks_in(alarm_for(restart)));
  lock.unlock();
  collectives->give_up_all(Errc::revoked, collectives::Failure::Cause::gave_up);
  collectives->revoke_calls(Errc::revoked);
}

// A silent server may be across a partition, and this rank may have the only copies of a checkpoint. So it waits on.
std::optional<std::string> Job::State::catch_up_as_ready(const OnWait& on_wait) {
  bool in_on_wait = false;
  const auto watched = [&] {
    in_on_wait = true;
    on_wait();
    in_on_wait = false;
  };
  try {
    catch_up(watched, true);
    return "";
  } catch (const Error& error) {
    const Errc code = error.code();
    if (!in_on_wait && (code == Errc::try_again || dynamic_cast<const ServerGone*>(&error) != nullptr))
      return error.what();
    if (in_on_wait || !(collectives::may_come_back(code) || code == Errc::timed_out || code == Errc::no_route)) throw;
  }
  return std::nullopt;
}

// The server counts a recovery when every rank is here. A restarted rank is revoked too, and so comes as the others do.
Recovery Job::State::recover_through_server(const RecoveryOptions& options) {
  if (options.wait_for_replacements != kForever)
    throw Error(Errc::invalid_argument, "only a job that survives failures can shrink: set JoinOptions::survive");
  const Time deadline = deadline_after(now(), options.timeout);
  Reminder reminder;
  std::string obstacle;
  Time last_hope = now();
  // A script can try a launcher again only once that has ended, and it lingers after a failure.
  const Duration patience = std::max(fabric.settings().peer_timeout, Registry::kTimeToRelaunch);
  const auto still_waiting = [&] {
    constexpr std::string_view kAwaited =
        "failed ranks to restart, and for all to reach the bootstrap server in `recover`";
    if (now() >= deadline) throw Error(Errc::timed_out, fmt::format("waited in vain for {}", kAwaited));
    if (deadline == kNever && !obstacle.empty() && now() - last_hope >= patience)
      throw Error(Errc::closed,
                  fmt::format("the job cannot recover: {}; to wait longer, give `recover` a timeout", obstacle));
    if (const auto seconds = reminder.take()) {
      // One of the first two is left if a single rank has failed.
      Log(fabric.settings())
          .write(rank < 2 ? LogLevel::warn : LogLevel::info, "recovering: waited {} s so far for {}", *seconds,
                 kAwaited);
    }
    InOnWait::call(options.on_wait);
    owner.check();  // It may have forked.
  };
  for (Duration pause = std::chrono::milliseconds(1);; pause = std::min<Duration>(2 * pause, kOnWaitPeriod)) {
    revoke_through_groups();
    if (!next_endpoint) {
      next_endpoint = endpoint.successor(peers, queue, recoveries + 1);
      while (queue.next(Duration::zero())) continue;
    }
    if (const auto news = catch_up_as_ready(still_waiting)) {
      obstacle = *news;
      if (obstacle.empty()) last_hope = now();
    }
    if (address_table.recoveries != recoveries) break;
    std::this_thread::sleep_for(std::min(pause, deadline - now()));
    still_waiting();
  }
  endpoint = *std::exchange(next_endpoint, std::nullopt);
  ++recoveries;
  domain.fail_remote_counters({});
  listen_for_revocation();
  const std::vector restarted(unreported_restarts.begin(), unreported_restarts.end());
  Recovery recovery{.lost = restarted, .replacements = restarted};
  unreported_restarts.clear();  // Only now, since a call that throws is repeated.
  return recovery;
}

std::vector<int> Job::State::catch_up(const OnWait& on_wait, bool ready) {
  ledger->keep();
  std::unique_lock lock(refreshing);
  const Rejoined news = ask_server(lock, on_wait, ready);
  const auto has_our_rank = [&](const Member& member) {
    return member.rank == rank && member.rank_address.incarnation != incarnation;
  };
  if (std::ranges::any_of(news.members, has_our_rank))
    throw Error(Errc::written_off, "another process has rejoined the job as this rank; let this one exit");
  note_replaced(news.replaced);
  std::map<Peer, Identity> successors;
  for (const Member& member : news.members) {
    const RankAddress& fresh = member.rank_address;
    const std::uint64_t listed = address_table.rank_addresses.at(member.rank).incarnation;
    if (listed != fresh.incarnation) note_replaced({&listed, 1});
    control->peers().insert(fresh.control(), fresh.incarnation);
    successors.emplace(Peer(member.rank), Identity(fresh.address, fresh.incarnation));
  }
  if (!successors.empty())
    with_domain([&](auto&) { return fabric::Access::state(peers)->ranks_restarted(successors); }).check();
  std::vector<int> ranks;
  std::set<Address> old_members;
  for (const Member& member : news.members) {
    RankAddress& listed = address_table.rank_addresses.at(member.rank);
    ranks.push_back(static_cast<int>(member.rank));
    if (ready) unreported_restarts.insert(ranks.back());
    if (listed.incarnation == member.rank_address.incarnation) continue;  // A call that threw has come this far.
    untold_restarts.insert(member.rank_address.incarnation);
    untold_restarts.erase(listed.incarnation);
    old_members.insert(listed.control());
    listed = member.rank_address;
  }
  if (news.epoch == restarts) return ranks;
  list_guests();
  lay_out_ranks();
  if (!ranks.empty()) abort_world(*world, ranks.back());
  // This rank makes no more calls in those groups, and may have been the only one to wait for the restarted rank.
  if (!old_members.empty()) collectives->fail_groups_of_restarted(old_members);
  begin_epoch_of_regions(ranks.empty());
  program().take_revocation();
  restart_due = kNever;
  auto next_world = std::make_shared<const Group>(world_of(news.epoch));
  address_table.recoveries = news.recoveries;
  restarts = news.epoch;  // Only now, so that a call which has thrown can be repeated.
  collectives->set_successor(*world, std::move(next_world));
  return ranks;
}

}  // namespace sennit
