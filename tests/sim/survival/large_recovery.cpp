#include "sim/survival/large_recovery.hpp"

#include <set>

#include "job/membership/contacts.hpp"
#include "sim/scenarios/process_channel.hpp"
#include "sim/survival/simulated_tables.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;
using membership::Membership;
using membership::Phase;
using membership::Slot;

constexpr std::size_t kMembersAnnounced = 32;

/// A rank's monitor, and an application that does nothing but recover.
class Rank final : public Program {
 public:
  Rank(World& world, Node node, const ProcessOptions& options, const membership::Member& self,
       const RecoveryScenario& scenario, TableStore& tables, std::function<void(Rank&)> on_turn)
      : membership(self, options.library.settings.peer_timeout, membership::Overlay::kRadix, &tables),
        wish_(scenario.shrink ? membership::Wish::shrink : membership::Wish::replace_all),
        on_turn_(std::move(on_turn)),
        process_(world, node, options, *this),
        channel_(process_, world.topology()) {
    contacts_.emplace(channel_, membership, scenario.ranks);
    process_.wake(world.now());
  }

  void finish(Time now) {
    finishes_ = true;
    process_.wake(next_ = now);
  }
  bool may_exit() const { return contacts_->all_told(); }

  Membership membership;
  bool resumed = false;  ///< It is a member of a running view that has none of the lost.
  bool done = false;     ///< It has been seen to be free to exit.

 private:
  void completed(Completion& completion, PeerIndex, Counter*, bool enqueue) override {
    if (enqueue) completions_.push_back(completion);
  }
  void peer_changed(PeerEvent&, PeerIndex) override {}

  Time run(Time now) override {
    if (completions_.empty() && now < next_) return next_;
    for (const Completion& completion : std::exchange(completions_, {})) contacts_->completed(completion, now);
    if (std::exchange(finishes_, false)) membership.set_wish(membership::Wish::finish, membership.view()->epoch);
    next_ = contacts_->run(now);
    if (membership.view() && membership.revoked() && wished_in_ != membership.view()->epoch) {
      membership.set_wish(wish_, *(wished_in_ = membership.view()->epoch));
      next_ = now;
    }
    on_turn_(*this);
    return completions_.empty() ? next_ : now;
  }

  const membership::Wish wish_;
  const std::function<void(Rank&)> on_turn_;
  std::vector<Completion> completions_;
  std::optional<std::uint32_t> wished_in_;
  bool finishes_ = false;
  Time next_{};
  std::optional<membership::Contacts> contacts_;
  Process process_;
  ProcessChannel channel_;
};

class LargeRecovery {
 public:
  LargeRecovery(const ScenarioOptions& scenario, const RecoveryScenario& options)
      : options_(options),
        per_host_(scenario.topology.nodes_per_host),
        hosts_((options.ranks + per_host_ - 1) / per_host_),
        world_(with_spares(scenario.topology), scenario.seed),
        ranks_(options.ranks) {
    world_.network.enable_bounces();
    world_.witnesses.enable();
    world_.network.network_faults().set_climate({.loss = scenario.loss});
    process_.library.settings = scenario.settings;
    process_.library.peers_have_started = process_.shares_liveness = true;
    process_.socket.limits.receive_bytes = scenario.socket_bytes;
    if (options.single_packets) process_.socket.limits.burst_packets = 1;
    process_.core_wait = scenario.core_wait;
  }

  Figures run() {
    Figures figures;
    found();
    const Duration idling = options_.calm * 2 / 5;
    world_.scheduler.run_for(options_.calm - idling);
    world_.network.take_loads();
    world_.scheduler.run_for(idling);
    figures.add("idle_packets_a_second_busiest", std::ranges::max(world_.network.take_loads()) / to_seconds(idling));
    if (options_.outage != Duration::zero()) return suffer_outage(figures), figures;

    const Time struck = world_.now(), limit = struck + options_.limit;
    strike(first_victims(), limit);
    figures.add("detection", world_.now() - struck);
    if (options_.second_leader && world_.scheduler.run_until(limit, [this] { return halts_ != 0; })) {
      Slot first = 0;
      while (lost_.contains(first)) ++first;
      strike(slots_of(first / per_host_), limit);
    }
    const Time detected = world_.now();
    world_.network.take_loads();
    const std::size_t expected = options_.ranks - (options_.shrink ? lost_.size() : 0);
    const bool recovered = world_.scheduler.run_until(limit, [&] { return resumed_ == expected; });

    std::vector<std::uint32_t> loads = world_.network.take_loads();
    for (const Slot slot : options_.silent&& options_.lost_machines != 0 ? lost_ : std::set<Slot>{})
      loads[slot / per_host_] = 0;
    figures.expect("recovered", recovered, true);
    figures.add("recovery", world_.now() - detected);
    figures.add("halts", halts_);
    figures.add("packets_busiest", std::ranges::max(loads));
    loads.resize(hosts_);
    std::ranges::sort(loads);
    figures.add("packets_busiest_but_spares", loads.back());
    figures.add("packets_median", loads[hosts_ / 2]);
    if (!recovered) return figures;

    const Time ended = world_.now();
    for (const auto& rank : ranks_) {
      if (rank) rank->finish(ended);
    }
    figures.expect("finished", world_.scheduler.run_until(ended + options_.limit, [&] { return done_ == expected; }),
                   true);
    figures.add("finish", world_.now() - ended);
    return figures;
  }

 private:
  /// Each host has as many ports again for replacements, and each that may vanish has a spare.
  Topology with_spares(Topology topology) const {
    topology.nodes_per_host = 2 * per_host_;
    topology.hosts = hosts_ + options_.lost_machines + 2;
    return topology;
  }

  Node node_of(Slot slot, std::uint32_t host) const { return host * 2 * per_host_ + slot % per_host_; }

  Rank& start(Slot slot, Node node, std::uint16_t incarnation) {
    const membership::Member self{
        .slot = slot, .monitor = world_.topology().address_of(node), .incarnation = incarnation};
    ranks_[slot] =
        std::make_unique<Rank>(world_, node, process_, self, options_, tables_.of(world_.topology().host_of(node)),
                               [this](Rank& rank) { observe(rank); });
    return *ranks_[slot];
  }

  void found() {
    for (Slot slot = 0; slot < options_.ranks; ++slot)
      founders_.push_back(start(slot, node_of(slot, slot / per_host_), 1).membership.self());
    auto view = membership::View::found(founders_);
    for (const auto& rank : ranks_) {
      view.members = view.members.kept_in(rank->membership.store());
      rank->membership.found(view);
    }
  }

  std::set<Slot> slots_of(std::uint32_t host) const {
    std::set<Slot> slots;
    for (Slot slot = host * per_host_; slot < std::min((host + 1) * per_host_, options_.ranks); ++slot)
      slots.insert(slot);
    return slots;
  }

  std::set<Slot> first_victims() {
    const auto first = static_cast<Slot>(options_.leader ? 0 : world_.random.below(options_.ranks));
    std::set<std::uint32_t> hosts;
    for (std::uint32_t host = first / per_host_; hosts.size() < std::min(options_.lost_machines, hosts_);
         host = options_.adjacent ? (host + 1) % hosts_ : world_.random.below(hosts_))
      hosts.insert(host);
    std::set<Slot> victims{first};
    for (const std::uint32_t host : hosts) victims.merge(slots_of(host));
    return victims;
  }

  void suffer_outage(Figures& figures) {
    const auto cut = [&](std::uint32_t host, Time begin) {
      const Node node = node_of(0, host);
      world_.network.network_faults().add_cut({Cut::kAnyone, node, begin, begin + options_.outage, 0, per_host_});
      world_.network.network_faults().add_cut({node, Cut::kAnyone, begin, begin + options_.outage, 0, per_host_});
    };
    const std::set<Slot> victims = first_victims();
    for (const Slot slot : victims) {
      if (slot % per_host_ == 0) cut(slot / per_host_, world_.now());
    }
    const Duration delay = options_.then_neighbour ? options_.outage : Duration::zero();
    if (options_.then_neighbour) cut((*victims.begin() / per_host_ + hosts_ - 1) % hosts_, world_.now() + delay);
    world_.scheduler.run_for(delay + options_.outage + process_.library.settings.peer_timeout);
    const auto is_revoked = [](const auto& rank) { return rank->membership.revoked(); };
    figures.expect("epochs_ended", std::max<double>(halts_, std::ranges::any_of(ranks_, is_revoked)), 0);
  }

  /// Returns once somebody has detected it.
  void strike(const std::set<Slot>& victims, Time limit) {
    for (const Slot slot : victims) {
      ranks_[slot].reset();
      lost_.insert(slot);
      const Node width = options_.lost_machines == 0 && victims.size() == 1 ? 1 : per_host_;
      if (!options_.silent || slot % width != 0) continue;
      const Node node = node_of(slot, slot / per_host_);
      world_.network.network_faults().add_cut({Cut::kAnyone, node, world_.now(), kNever, 0, width});
      world_.witnesses.forget(slot / per_host_);
    }
    undetected_ = victims;
    world_.scheduler.run_until(limit, [this] { return undetected_.empty(); });
    if (options_.shrink) return;

    std::vector<membership::Member> announced;  // As by a contact point.
    for (std::size_t i = 0; i < kMembersAnnounced; ++i)
      announced.push_back(founders_[i * founders_.size() / kMembersAnnounced]);
    for (const Slot slot : victims) {
      const std::uint32_t host = slot / per_host_;
      const std::uint32_t spare = spares_.try_emplace(host, hosts_ + spares_.size()).first->second;
      start(slot, node_of(slot, options_.silent ? spare : host) + per_host_, 2).membership.introduce_to(announced);
    }
  }

  void observe(Rank& rank) {
    const Membership& membership = rank.membership;
    if (membership.standing() != Membership::Standing::member) return;
    for (const Membership::Accusation& accusation : rank.membership.take_accusations()) {
      if (undetected_.contains(accusation.member.slot)) undetected_.clear();
    }
    if (rank.may_exit() && !std::exchange(rank.done, true)) ++done_;
    const membership::View& view = *membership.view();
    halts_ = std::max(halts_, view.number - view.epoch);
    if (rank.resumed || view.phase != Phase::running || view.epoch == 0) return;
    const auto is_member = [&](Slot slot) { return view.contains(founders_[slot]); };
    const auto [verdict, is_new] = lacks_the_lost_.try_emplace({view.members.name(), lost_.size()});
    if (is_new) verdict->second = std::ranges::none_of(lost_, is_member);
    rank.resumed = verdict->second;
    resumed_ += rank.resumed ? 1 : 0;
  }

  const RecoveryScenario options_;
  const std::uint32_t per_host_, hosts_;
  World world_;
  ProcessOptions process_;
  std::vector<membership::Member> founders_;
  std::set<Slot> lost_, undetected_;
  std::map<std::uint32_t, std::uint32_t> spares_;  ///< By the host that each replaces.
  /// For each list of members, and each number of the lost so far, whether it has none of those.
  std::map<std::pair<std::uint64_t, std::size_t>, bool> lacks_the_lost_;
  SimulatedTables tables_;
  std::size_t resumed_ = 0, done_ = 0;
  std::uint32_t halts_ = 0;
  std::vector<std::unique_ptr<Rank>> ranks_;
};

}  // namespace

Figures run_recovery(const ScenarioOptions& scenario, const RecoveryScenario& options) {
  return LargeRecovery(scenario, options).run();
}

}  // namespace sennit::sim
