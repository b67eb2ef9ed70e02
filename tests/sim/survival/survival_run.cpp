#include "sim/survival/survival_run.hpp"

#include <algorithm>
#include <list>
#include <map>
#include <set>

#include "sim/faults/plan.hpp"
#include "sim/survival/checkpointing_application.hpp"
#include "sim/survival/combined_plan.hpp"
#include "sim/survival/roster_checker.hpp"
#include "sim/survival/simulated_rank.hpp"
#include "sim/survival/simulated_tables.hpp"
#include "sim/survival/write_off_checker.hpp"
#include "sim/world/violation.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;
using membership::Membership;
using membership::View;
using Standing = Membership::Standing;

constexpr Duration kHarmless = 5s, kNotice = 10s, kLongestFault = 25s;
constexpr Duration kTimeout = 120s;  // After the last fault, for all that is left of the job's work.
constexpr Duration kLateRestart = 40s;
constexpr Duration kInquiryGap = 300ms;
constexpr std::uint32_t kNodesForRank = 8;  // Room for a few processes, with two endpoints each.

bool is_wide(std::uint64_t seed) { return seed / kFirstWideSurvivalSeed == 1; }
bool is_lossy(std::uint64_t seed) { return seed / kFirstLossySurvivalSeed == 1; }
bool names_tables(std::uint64_t seed) {
  const std::uint64_t first = is_wide(seed) ? kFirstWideSurvivalSeed : is_lossy(seed) ? kFirstLossySurvivalSeed : 0;
  return (seed - first) / kFirstSurvivalSeedWithTables == 1;
}

Topology draw_topology(Random& random, std::uint32_t ranks_per_host, bool wide) {
  return {.hosts = wide ? pick(random, {6U, 10U, 14U, 20U, 28U}) : pick(random, {1U, 2U, 3U, 3U, 4U, 5U, 8U}),
          .nodes_per_host = ranks_per_host * kNodesForRank,
          .round_trip = pick<Duration>(random, {50us, 50us, 1ms, 20ms})};
}

class SurvivalRun {
 public:
  SurvivalRun(std::uint64_t seed, const RunOptions& options)
      : random_(seed),
        wide_(is_wide(seed)),
        ranks_per_host_(wide_ ? pick(random_, {1U, 1U, 2U, 5U}) : pick(random_, {1U, 1U, 2U, 3U})),
        combined_(CombinedPlan::draw(seed)),
        world_(reshaped(draw_topology(random_, ranks_per_host_, wide_)), ~seed, Time(1h), options.trace),
        program_{.seed = seed,
                 .slots = world_.topology().hosts * ranks_per_host_,
                 .calls = pick(random_, {1U, 3U, 8U}),
                 .most_computing = pick<Duration>(random_, {1ms, 1s, 4s}),
                 .wait_for_replacements = pick<Duration>(random_, {kForever, kForever, 0s, 1s}),
                 .radix = std::array{membership::Overlay::kRadix, 2U, 3U}[seed % 3]},
        faults_left_(pick(random_, {1, 1, 2, 3, 5})) {
    program_.on_statistics = [this](const Statistics& statistics) { marks_.add(statistics); };
    if (names_tables(seed)) {
      // In one run of seven, no two processes share any memory.
      program_.tables_for = [this, seed](Node node) {
        return &tables_.of(seed % 7 == 0 ? node : world_.topology().host_of(node));
      };
    }
    if (combined_) program_.largest_collective_bytes = combined_->largest_collective_bytes();
    const bool encrypt = encrypts(options.mode, combined_ && combined_->draws_encryption());
    world_.trace.say("{}", encrypt ? "encrypted" : "plain");
    program_.options_for = [this, encrypt, seed, mode = options.mode](Node node) {
      ProcessOptions process = combined_ ? combined_->options_for(world_.topology(), node) : ProcessOptions();
      process.library.settings.encrypt = encrypt;
      process.library.settings.cipher = cipher_of(mode, seed, node);
      return process;
    };
  }

  /// The job then keeps a checkpoint, on machines of uneven sizes in half of the runs. Besides the faults at random
  /// times, each of the first few epochs gets one that is aimed at a step of a save or restore.
  SurvivalRun& with_checkpoints() {
    faults_left_ = pick(random_, {0, 0, 1, 2});
    uneven_ = random_.chance(0.5);
    for (int epoch = 0, epochs = pick(random_, {1, 2, 3, 5}); epoch < epochs; ++epoch) {
      const std::uint32_t most_steps = epoch == 0 ? 18 : pick(random_, {7, 18});  // A restore has 7, and a save 6.
      steps_until_fault_.push_back(1 + random_.below(std::uint64_t{most_steps} * program_.slots));
    }
    const auto on_step = [this](std::uint32_t epoch, const membership::Member& self) {
      if (epoch >= steps_until_fault_.size() || --steps_until_fault_[epoch] != 0) return;
      later(any_magnitude(random_, world_.topology().round_trip), [this, self] {
        faults_left_ = std::max(faults_left_, 0) + 1;
        strike(find(self));
      });
    };
    checkpoints_.emplace(pick(random_, {1, 1, 1, 2, 3}), pick(random_, {0.0, 0.0, 0.05, 0.3}), marks_, on_step);
    program_.calls = pick(random_, {3U, 4U});
    program_.application_for = [this](const membership::Member& self) {
      return std::make_unique<CheckpointingApplication>(world_, program_, *checkpoints_, self);
    };
    return *this;
  }

  SurvivalRun& made_elastic() {
    shape_.first_size = 1 + random_.below(program_.slots);
    if (random_.chance(0.5)) shape_.team_size = 1 + random_.below(std::min(shape_.first_size, 4U));
    // Another team may take the restart that one is waiting for.
    if (shape_.team_size != 0 && program_.wait_for_replacements == kForever) program_.wait_for_replacements = 5s;
    for (membership::Slot slot = shape_.first_size; slot < program_.slots; ++slot) {
      later(any_magnitude(random_, program_.most_computing * program_.calls),
            [this, slot] { inquire(start(slot, slot / ranks_per_host_)->process->membership().self()); });
    }
    for (int resizes = pick(random_, {0, 1, 2, 5}); resizes > 0; --resizes)
      later(random_.between(Duration(), 2 * program_.most_computing * program_.calls + 200ms), [this] { resize(); });
    return *this;
  }

  /// One rank is then lost for long, and others get notice. Half of the runs have no other fault.
  SurvivalRun& with_notices() {
    const bool is_calm = random_.chance(0.5);
    if (is_calm) faults_left_ = 0;
    // Another team may take the restart that one is waiting for.
    program_.wait_for_replacements = shape_.team_size != 0 || random_.chance(0.3) ? 2 * kLateRestart : kForever;
    later(any_magnitude(random_, program_.most_computing), [this, is_calm] { give_notices(is_calm); });
    return *this;
  }

  RunResult run() {
    RunResult result;
    try {
      begin();
      while (!ranks_.empty() && world_.now() < healed_ + kTimeout) advance();
      check_nobody_waits();
    } catch (const Violation& violation) {
      result.checker = violation.checker();
      result.violation = fmt::format("at {:.9f}: {}", world_.trace.seconds(world_.now()), violation.what());
    }
    while (!ranks_.empty()) remove(ranks_.front());
    result.trace_hash = world_.trace.hash();
    result.marks = marks_;
    return result;
  }

 private:
  struct Rank {
    std::optional<SimulatedRank> process;
    std::optional<std::uint32_t> view_seen;
    membership::Tally tally_seen;
    bool leaving = false;
  };

  Topology reshaped(const Topology& topology) { return combined_ ? combined_->reshape(topology) : topology; }

  void begin() {
    world_.trace.say("{} hosts of {} ranks", world_.topology().hosts, ranks_per_host_);
    world_.network.enable_bounces();
    world_.witnesses.enable();
    if (program_.seed % 4 == 0) world_.network.reject_at_cuts();
    const Climate climate{.loss = pick(random_, {0.0, 0.0, 0.01, 0.1}),
                          .duplication = pick(random_, {0.0, 0.02}),
                          .reordering = pick(random_, {0.0, 0.05}),
                          .reorder_delay = 5ms};
    world_.network.network_faults().set_climate(combined_ ? combined_->worsen(climate) : climate);
    if (is_lossy(program_.seed))
      later(any_magnitude(random_, program_.most_computing), [this, climate] { spoil_a_link(climate); });
    if (combined_) world_.trace.say("{}", combined_->describe());
    std::vector<membership::Member> founders;
    for (membership::Slot slot = 0; slot < (shape_.first_size != 0 ? shape_.first_size : program_.slots); ++slot) {
      const bool round_robin = wide_ && program_.seed % 5 == 0;
      const std::uint32_t even = round_robin ? slot % world_.topology().hosts : slot / ranks_per_host_;
      const std::uint32_t host = uneven_ ? random_.below(world_.topology().hosts) : even;
      founders.push_back(start(slot, host)->process->membership().self());
    }
    const View view = View::found(std::move(founders), shape_);
    for (Rank& rank : ranks_) rank.process->tell([view](Membership& membership) { membership.found(view); });
    healed_ = world_.now();
    later(any_magnitude(random_, program_.most_computing * program_.calls / 2 + 1ms), [this] { strike(nullptr); });
  }

  void later(Duration delay, std::function<void()> action) {
    script_.emplace(world_.now() + delay, std::move(action));
    script_changed_ = true;
  }

  void advance() {
    const Time until = std::min(script_.empty() ? kNever : script_.begin()->first, healed_ + kTimeout);
    script_changed_ = false;
    if (world_.scheduler.run_until(until, [this] { return script_changed_; })) return;
    if (!script_.empty() && script_.begin()->first <= until) script_.extract(script_.begin()).mapped()();
  }

  // Processes.

  Rank* find(const membership::Member& member) {
    const auto found =
        std::ranges::find(ranks_, member, [](const Rank& rank) { return rank.process->membership().self(); });
    return found == ranks_.end() ? nullptr : &*found;
  }

  std::uint32_t host_of(const Rank& rank) const { return world_.topology().host_of(rank.process->node()); }

  /// Ports are few, so a process often gets those of a dead one.
  Rank* start(membership::Slot slot, std::uint32_t host) {
    const Topology& topology = world_.topology();
    const Node node = host * topology.nodes_per_host + 2 * random_.below(topology.nodes_per_host / 2);
    if (std::ranges::count(ranks_, node, [](const Rank& rank) { return rank.process->node(); }) != 0) {
      const auto here = std::ranges::count(ranks_, host, [this](const Rank& rank) { return host_of(rank); });
      return start(slot, here < topology.nodes_per_host / 2 ? host : (host + 1) % topology.hosts);
    }
    const membership::Member self{.slot = slot,
                                  .monitor = topology.address_of(node),
                                  .collectives_port = topology.address_of(node + 1).port,
                                  .incarnation = ++incarnations_};
    Rank& rank = ranks_.emplace_back();
    rank.process.emplace(world_, program_, node, self, [this, &rank](SimulatedRank&) { observe(rank); });
    world_.trace.say("{} starts", rank.process->name());
    return &rank;
  }

  void remove(Rank& rank) {
    roster_.struck(rank.process->membership().self());
    gone_.insert(rank.process->membership().self());
    last_words_[rank.process->membership().self()] = world_.witnesses.last_words_at(rank.process->node());
    write_offs_.exited(rank.process->membership().self(), world_.now());
    marks_.operations += rank.process->calls_done();
    ranks_.remove_if([&](const Rank& other) { return &other == &rank; });
  }

  /// As a launcher would, on the same machine or another.
  void end(Rank& rank, bool restart, Duration delay = {}) {
    const membership::Slot slot = rank.process->membership().self().slot;
    const std::uint32_t host = random_.chance(0.7) ? host_of(rank) : random_.below(world_.topology().hosts);
    world_.trace.say("{} is gone", rank.process->name());
    remove(rank);
    if (!restart || (program_.wait_for_replacements != kForever && random_.chance(0.5))) return;
    healed_ = std::max(healed_, world_.now() + delay);
    later(delay + any_magnitude(random_, 2s), [this, slot, host] {
      ++marks_.restarts;
      inquire(start(slot, host)->process->membership().self());
    });
  }

  /// Some of a team's members leave, and it asks for spares. Only one member's word is needed for either.
  void resize() {
    if (ranks_.empty()) return;
    SimulatedRank& caller = *std::next(ranks_.begin(), random_.below(ranks_.size()))->process;
    const Membership& membership = caller.membership();
    if (membership.standing() != Standing::member || membership.revoked() || membership.finished()) return;
    membership::SlotSet leaving;
    const double share = pick(random_, {0.0, 0.3, 0.8});
    for (const membership::Member& member : membership.view()->ranks_with(membership.self().slot)) {
      if (!random_.chance(share)) continue;
      leaving |= membership::SlotSet::of(member.slot);
      dismissed_.insert(member);
    }
    const std::uint32_t size = 1 + random_.below(program_.slots);
    world_.trace.say("{} resizes to {}, and {} leave", caller.name(), size, leaving.size());
    roster_.resized(membership.self(), size);
    roster_.struck(membership.self());
    harmless_ = false;
    has_resized_ = true;
    if (has_had_outage_) roster_.allow_any_halt();
    healed_ = std::max(healed_, world_.now());
    caller.resize(leaving, size);
  }

  void give_notices(bool is_calm) {
    if (ranks_.empty()) return;
    harmless_ = false;
    has_resized_ = true;
    roster_.allow_any_halt();
    end(*std::next(ranks_.begin(), random_.below(ranks_.size())), true, kLateRestart);
    const double share = pick(random_, {0.3, 0.8, 1.0});
    for (Rank& rank : ranks_) {
      const Membership& membership = rank.process->membership();
      const bool has_notice = membership.standing() == Standing::member && random_.chance(share);
      rank.process->heed_notices(has_notice);
      if (has_notice) dismissed_.insert(membership.self());
      if (has_notice && is_calm)
        later(kLateRestart,
              [this, self = membership.self(), epoch = membership.epoch()] { check_gone_on(self, epoch); });
    }
  }

  /// What the contact points do. A replacement that finds no job for a while gives up.
  void inquire(const membership::Member& candidate, int in_vain = 0) {
    Rank* rank = find(candidate);
    if (rank == nullptr || rank->process->membership().standing() != Standing::candidate) return;
    std::vector<membership::Member> members;
    for (const Rank& other : ranks_) {
      if (other.process->membership().standing() == Standing::member)
        members.push_back(other.process->membership().self());
    }
    if (members.empty() && in_vain * kInquiryGap > kLongestFault) return end(*rank, false);
    if (members.empty()) return later(kInquiryGap, [this, candidate, in_vain] { inquire(candidate, in_vain + 1); });
    rank->process->tell(
        [one = members[random_.below(members.size())]](Membership& membership) { membership.introduce_to({one}); });
    later(kInquiryGap, [this, candidate] { inquire(candidate); });
  }

  // Checks.

  void observe(Rank& rank) {
    const Membership& membership = rank.process->membership();
    const membership::Member self = membership.self();
    if (membership.standing() == Standing::stranded && gone_.insert(self).second) check_stranded(membership);
    if (membership.view() && std::exchange(rank.view_seen, membership.view()->number) != membership.view()->number) {
      check_view(rank, *membership.view());
    }
    // Most further faults come in the middle of an agreement, and strike whoever has just acted.
    if (std::exchange(rank.tally_seen, membership.tally()) != membership.tally() && struck_ != 0 &&
        membership.revoked() && random_.chance(0.3 / program_.slots)) {
      later(any_magnitude(random_, world_.topology().round_trip), [this, self] { strike(find(self)); });
    }
    if (!rank.process->over() || std::exchange(rank.leaving, true)) return;
    const Standing standing = membership.standing();
    (dismissed_.contains(self) ? marks_.ranks_left : marks_.ranks_written_off) += standing == Standing::written_off;
    const bool is_spare = standing == Standing::not_needed && membership.view()->is_elastic();
    // A spare that was admitted and lost before it heard of that is restarted, as one that was written off is.
    const bool restarts = standing == Standing::written_off || standing == Standing::stranded ||
                          (is_spare && membership.view()->phase != membership::Phase::finished);
    marks_.ranks_stranded += standing == Standing::stranded;
    if (standing == Standing::written_off && !gone_.contains(self) && views_.rbegin()->second.contains(self))
      throw Violation("survival-write-off", "{} takes itself for written off", rank.process->name());
    if (standing != Standing::member && !is_spare && harmless_)
      throw Violation("survival-no-needless-failure", "{} was written off", rank.process->name());
    later({}, [this, self, restarts] {
      if (Rank* leaving = find(self)) end(*leaving, restarts);
    });
  }

  void check_view(const Rank& rank, const View& view) {
    world_.trace.fold(view.number, view.members.size());
    world_.trace.say("{} has view {}: epoch {}, phase {}, {} members", rank.process->name(), view.number, view.epoch,
                     int(view.phase), view.members.size());
    const auto [known, is_new] = views_.emplace(view.number, view);
    if (known->second != view)
      throw Violation("survival-agreement", "{} has another view {} than the others", rank.process->name(),
                      view.number);
    if (!is_new || view.number == 0) return;
    marks_.recoveries += view.phase == membership::Phase::running;
    marks_.jobs_finished += view.phase == membership::Phase::finished;
    if (harmless_ &&
        (view.has_teams() ? view.phase == membership::Phase::halted : view.phase != membership::Phase::finished))
      throw Violation("survival-no-needless-failure", "the job halted");
    const View& before = known == views_.begin() ? view : std::prev(known)->second;
    for (const membership::Member& member : before.members) {
      if (!view.contains(member) && !gone_.contains(member) && !dismissed_.contains(member))
        write_offs_.check(before, member, world_.now());
    }
    if (view.is_elastic() && before.number + 1 == view.number) roster_.check(before, view);
  }

  void check_gone_on(const membership::Member& noticed, std::uint32_t epoch) {
    const Rank* rank = find(noticed);
    if (rank == nullptr) return;
    const Membership& membership = rank->process->membership();
    if (membership.standing() == Standing::member && membership.is_halted() && membership.epoch() == epoch &&
        !cannot_tell(*membership.view()))
      throw Violation("survival-progress", "{} waits on in spite of its notice", rank->process->name());
  }

  /// Nobody gives up for want of a quorum that it has.
  void check_stranded(const Membership& membership) const {
    const membership::SlotSet& side = membership.news().stranded;
    if (membership::is_quorum(*membership.view(), side) || !side.contains(membership.self().slot))
      throw Violation("survival-write-off", "slot {} is stranded in a quorum", membership.self().slot);
  }

  /// Ten seconds after a fault, every other member knows, unless another outage has got in the way of the news.
  /// With teams, only those of the victim's team need to.
  void check_notice(const View& view, membership::Slot victim, int fault,
                    const std::vector<membership::Member>& asleep) {
    const std::uint32_t epoch = view.epoch_of(victim);
    const Table<membership::Member> team = view.ranks_with(victim);
    const auto interferes = [&](const auto& end) { return end.first != fault && end.second > world_.now() - kNotice; };
    if (std::ranges::any_of(outage_ends_, interferes)) return;
    for (const Rank& rank : ranks_) {
      const Membership& membership = rank.process->membership();
      if (std::ranges::count(asleep, membership.self()) != 0 || !membership.view()) continue;
      if (view.has_teams() && std::ranges::count(team, membership.self()) == 0) continue;
      if (membership.epoch() > epoch || membership.revoked() || membership.finished()) continue;
      throw Violation("survival-notice", "{} has not learned of the failure", rank.process->name());
    }
  }

  /// Whether those that are left of this view must wait: they are no quorum, and some member's last words are lost.
  bool cannot_tell(const View& view) const {
    membership::SlotSet left;
    bool are_words_lost = false;
    for (const membership::Member& member : view.members) {
      const auto words = last_words_.find(member);
      if (words == last_words_.end()) {
        left.append(member.slot);
      } else if (words->second != world_.witnesses.last_words_at(world_.topology().node_at(member.monitor))) {
        are_words_lost = true;
      }
    }
    return are_words_lost && !membership::is_quorum(view, left);
  }

  void check_nobody_waits() const {
    for (const Rank& rank : ranks_) {
      const membership::News& news = rank.process->membership().news();
      const membership::Tally& tally = rank.process->membership().tally();
      std::string suspicions;
      for (membership::Slot slot = 0; slot < program_.slots; ++slot) {
        if (const auto counter = news.suspicions.counter(slot)) suspicions += fmt::format(" {}:{}", slot, counter);
      }
      world_.trace.say(
          "{} is left in view {}, revoked {}, {} waiting, {} promised {}.{}, {} accepted {}.{}, suspicions{}",
          rank.process->name(), news.view_number, news.revoked, tally.waiting.size(), tally.promisers.size(),
          tally.promised.round, tally.promised.leader, tally.acceptors.size(), tally.proposed.round,
          tally.proposed.leader, suspicions);
    }
    for (const Rank& rank : ranks_) {
      const Membership& membership = rank.process->membership();
      if (membership.standing() != Standing::member || cannot_tell(*membership.view())) continue;
      throw Violation("survival-progress", "{} still waits, in view {}", rank.process->name(),
                      membership.view()->number);
    }
  }

  // Faults.

  void strike(Rank* victim) {
    if (ranks_.empty() || faults_left_-- <= 0) return;
    if (victim == nullptr || random_.chance(0.3)) victim = &*std::next(ranks_.begin(), random_.below(ranks_.size()));
    const Duration length =
        random_.chance(0.3) ? any_magnitude(random_, kHarmless - 100ms) : random_.between(kHarmless, kLongestFault);
    const bool first = ++struck_ == 1;
    const std::uint32_t host = host_of(*victim), hosts = world_.topology().hosts;
    std::vector<membership::Member> asleep;
    const Membership& victims = victim->process->membership();
    const std::shared_ptr<const View> view = victims.standing() == Standing::member ? victims.view() : nullptr;
    bool noticeable = length > kNotice;
    harmless_ = first && length < kHarmless && !has_resized_;
    const membership::Slot slot = victims.self().slot;
    const auto kind = random_.below(hosts > 1 ? 7 : 4);
    // With a second fault, those that are left may lack a quorum.
    if (std::exchange(has_had_outage_, has_had_outage_ || kind > 1) || (kind > 1 && (!first || has_resized_)) ||
        kind == 3 || kind == 6)
      roster_.allow_any_halt();
    switch (kind) {
      case 0:
      case 1:
        harmless_ = false;
        noticeable = true;
        end(*victim, true);
        break;
      case 2:
        world_.trace.say("{} is paused for {:.3f} s", victim->process->name(), to_seconds(length));
        victim->process->pause_until(world_.now() + length);
        asleep.push_back(victim->process->membership().self());
        may_halt_for(view, [&](const membership::Member& member) { return member == asleep.back(); });
        write_offs_.paused(asleep.back(), world_.now(), world_.now() + length);
        outage_ends_[struck_] = world_.now() + length;
        break;
      case 3:
        harmless_ = false;
        kill_host(host, random_.chance(0.5) ? length : Duration::zero());
        for (std::uint32_t next = host + 1; wide_ && random_.chance(0.6); ++next) kill_host(next % hosts, length);
        break;
      case 4:
      case 5: {
        const bool one_way = random_.chance(0.2);
        const std::uint32_t side = 1 + random_.below((1U << hosts) - 2);
        noticeable = noticeable && view && divides(side, view->ranks_with(slot));
        if (one_way) roster_.allow_any_halt();
        may_halt_for(view, [&](const membership::Member& member) { return is_inside(side, member); });
        partition(side, length, one_way);
        break;
      }
      default:
        noticeable = false;
        cut(host, (host + 1 + random_.below(hosts - 1)) % hosts, length);
    }
    healed_ = std::max(healed_, world_.now() + length);
    if (view && noticeable)
      later(kNotice, [this, view, slot, fault = struck_, asleep] { check_notice(*view, slot, fault, asleep); });
    if (random_.chance(0.5)) later(any_magnitude(random_, kLongestFault), [this] { strike(nullptr); });
  }

  bool is_inside(std::uint32_t side, const membership::Member& member) const {
    return (side >> world_.topology().host_of(world_.topology().node_at(member.monitor)) & 1) != 0;
  }

  bool divides(std::uint32_t side, const Table<membership::Member>& members) const {
    const auto inside = [&](const membership::Member& member) { return is_inside(side, member); };
    return std::ranges::any_of(members, inside) && !std::ranges::all_of(members, inside);
  }

  /// An outage parts some members from the rest. Only teams with a member outside the quorum may halt for it.
  void may_halt_for(const std::shared_ptr<const View>& view,
                    const std::function<bool(const membership::Member&)>& is_apart) {
    if (!view) return roster_.allow_any_halt();
    roster_.outage_began();
    membership::SlotSet apart;
    for (const membership::Member& member : view->members) {
      if (is_apart(member)) apart.append(member.slot);
    }
    const bool are_quorum = membership::is_quorum(*view, apart);
    for (const membership::Member& member : view->members) {
      if (is_apart(member) != are_quorum) roster_.struck(member);
    }
  }

  void spoil_a_link(const Climate& healthy) {
    roster_.allow_any_halt();
    Climate climate = healthy;
    climate.bad_host = random_.chance(0.5) ? 0 : random_.below(world_.topology().hosts);
    climate.bad_link_loss = pick(random_, {0.6, 0.8, 0.85, 0.88, 0.9, 0.95});
    const Duration length = random_.between(kHarmless, 2 * kLongestFault);
    world_.trace.say("host {} loses {} of its packets for {:.3f} s", climate.bad_host, climate.bad_link_loss,
                     to_seconds(length));
    world_.network.network_faults().set_climate(climate);
    later(length, [this, healthy] { world_.network.network_faults().set_climate(healthy); });
    write_offs_.lossy(climate.bad_host, world_.now(), world_.now() + length);
    healed_ = std::max(healed_, world_.now() + length);
    harmless_ = false;
    outage_ends_[++struck_] = world_.now() + length;
  }

  /// While it is off, nothing says that its ports are closed.
  void kill_host(std::uint32_t host, Duration off_for) {
    if (off_for > Duration::zero()) partition(1U << host, off_for, false);
    for (auto rank = ranks_.begin(); rank != ranks_.end();) {
      if (Rank& victim = *rank++; host_of(victim) == host) end(victim, true, off_for);
    }
    if (off_for == Duration::zero()) return;
    world_.witnesses.forget(host);
  }

  void partition(std::uint32_t side, Duration length, bool one_way) {
    for (std::uint32_t from = 0; from < world_.topology().hosts; ++from) {
      for (std::uint32_t to = 0; to < world_.topology().hosts; ++to) {
        if ((side >> from & 1) != (side >> to & 1) && (!one_way || (side >> from & 1) != 0)) cut(from, to, length);
      }
    }
  }

  void cut(std::uint32_t from, std::uint32_t to, Duration length) {
    const Node width = world_.topology().nodes_per_host;
    world_.trace.say("host {} cannot reach host {} for {:.3f} s", from, to, to_seconds(length));
    write_offs_.cut(from, to, world_.now(), world_.now() + length);
    outage_ends_[struck_] = world_.now() + length;
    world_.network.network_faults().add_cut(
        {.from = from * width, .to = to * width, .begin = world_.now(), .end = world_.now() + length, .width = width});
  }

  Random random_;
  const bool wide_;
  const std::uint32_t ranks_per_host_;
  std::optional<CombinedPlan> combined_;
  World world_;
  SimulatedTables tables_{1};
  SurvivingProgram program_;
  std::optional<CheckpointingJob> checkpoints_;
  std::vector<std::uint64_t> steps_until_fault_;  ///< For each epoch, counted over all ranks.
  bool uneven_ = false;                           ///< Whether the founders are on random machines.
  std::list<Rank> ranks_;
  std::multimap<Time, std::function<void()>> script_;
  bool script_changed_ = false;
  std::uint16_t incarnations_ = 0;
  int faults_left_, struck_ = 0;
  bool harmless_ = true;  ///< So far there has been at most one fault, and that a short one.
  Time healed_{};
  std::map<int, Time> outage_ends_;  ///< For each fault that was a pause, a cut or a lossy link, by its number.
  std::map<std::uint32_t, View> views_;
  std::set<membership::Member> gone_;  ///< The processes that have exited, or have given up for want of a quorum.
  std::map<membership::Member, std::uint64_t> last_words_;  ///< Those of each process that has exited.
  WriteOffChecker write_offs_{world_.topology()};
  Marks marks_;
  membership::Shape shape_;
  std::set<membership::Member> dismissed_;
  bool has_resized_ = false, has_had_outage_ = false;
  RosterChecker roster_{marks_};
};

}  // namespace

RunResult run_survival(std::uint64_t seed, const RunOptions& options) { return SurvivalRun(seed, options).run(); }

RunResult run_elastic(std::uint64_t seed, const RunOptions& options) {
  return SurvivalRun(seed, options).made_elastic().run();
}

RunResult run_notices(std::uint64_t seed, const RunOptions& options) {
  SurvivalRun run(seed, options);
  if (seed % 2 == 0) run.made_elastic();
  return run.with_notices().run();
}

RunResult run_checkpoints(std::uint64_t seed, const RunOptions& options) {
  return SurvivalRun(seed, options).with_checkpoints().run();
}

}  // namespace sennit::sim
