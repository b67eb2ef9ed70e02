#include "sim/faults/fault_run.hpp"

#include <algorithm>
#include <functional>
#include <map>

#include "sim/faults/aftermath.hpp"
#include "sim/faults/suspension_plan.hpp"
#include "sim/faults/workload.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLinger = 10s;

class FaultRun {
 public:
  FaultRun(Plan plan, std::FILE* trace)
      : plan_(std::move(plan)),
        world_(plan_.topology, ~plan_.seed, plan_.start, trace),
        ledger_(plan_),
        actors_(plan_.topology.nodes()),
        workload_(world_, ledger_, actors_),
        gossip_(plan_.seed + 1) {
    if (trace != nullptr) fmt::print(trace, "seed {}\n{}", plan_.seed, plan_.describe());
    for (auto make :
         {check_completions, check_fresh, check_delivered, check_ordered, check_once, check_bounded, check_failures}) {
      checkers_.push_back(make(ledger_));
    }
  }

  RunResult run() {
    RunResult result;
    try {
      suffer_faults();
      demand_progress(world_, ledger_, actors_, workload_, [this](Node node, Node other, Duration length) {
        strike(plan_.faults.emplace_back(Fault{Fault::Kind::cut, node, other, world_.now(), world_.now() + length}));
      });
      close_everyone();
      for (const auto& checker : checkers_) checker->finished();
    } catch (const Violation& violation) {
      result.checker = violation.checker();
      result.violation = fmt::format("at {:.9f}: {}", world_.trace.seconds(world_.now()), violation.what());
      show_pending();
    }
    result.trace_hash = world_.trace.hash();
    result.marks = count_marks();
    return result;
  }

 private:
  void suffer_faults() {
    world_.network.network_faults().set_climate(plan_.climate);
    if (gossip_.chance(0.5)) {  // Otherwise a crash is that of a whole machine.
      world_.network.enable_bounces();
      world_.witnesses.enable();
      if (plan_.faults.size() % 2 == 1) world_.network.reject_at_cuts();
    }
    std::multimap<Time, std::function<void()>> script;
    for (Node node = 0; node < actors_.size(); ++node) start(node);
    for (const Fault& fault : plan_.faults) {
      script.emplace(fault.begin, [this, &fault] { strike(fault); });
      if (fault.ends_incarnation() && fault.end != kNever)
        script.emplace(fault.end, [this, &fault] { restart(fault.node); });
    }
    for (const PostBurst& post_burst : plan_.post_bursts) {
      script.emplace(post_burst.at, [this, &post_burst] {
        if (Actor* actor = actors_[post_burst.node].get()) actor->soon([this, actor] { workload_.post_burst(*actor); });
      });
    }
    for (const auto& [when, act] : script) {
      world_.scheduler.run_to(when);
      act();
    }
    world_.scheduler.run_to(plan_.healed);
    world_.trace.say("the faults are over");
    for (const auto& checker : checkers_) checker->healed(world_.now());
    if (!plan_.climate_lasts) world_.network.network_faults().set_climate({});
  }

  void strike(const Fault& fault) {
    NetworkFaults& network_faults = world_.network.network_faults();
    Actor* actor = actors_[fault.node].get();
    switch (fault.kind) {
      case Fault::Kind::pause:
        if (actor != nullptr) actor->process().pause_until(fault.end);
        return;
      case Fault::Kind::crash:
        return stop(fault.node);
      case Fault::Kind::close:
        return actor->soon([actor] { actor->close(kLinger); });
      case Fault::Kind::cut:
        network_faults.add_cut({fault.other, fault.node, fault.begin, fault.end});
        [[fallthrough]];
      case Fault::Kind::one_way_cut:
        return network_faults.add_cut({fault.node, fault.other, fault.begin, fault.end});
      case Fault::Kind::black_hole:
        return network_faults.add_cut({fault.node, fault.other, fault.begin, fault.end, kBlackHoleBytes});
    }
  }

  void start(Node node) {
    stop(node);
    actors_[node] = std::make_unique<Actor>(world_, ledger_, checkers_, node);
    for (const Fault& fault : plan_.faults) {
      if (fault.kind == Fault::Kind::pause && fault.node == node && fault.begin < world_.now()) strike(fault);
    }
  }

  /// Some of the others hear of the new incarnation by their own means, sooner or later.
  void restart(Node node) {
    start(node);
    const Incarnation* incarnation = &actors_[node]->incarnation();
    for (const auto& other : actors_) {
      if (!other || other->node() == node || gossip_.chance(0.7)) continue;
      other->at(world_.now() + any_magnitude(gossip_, 3s),
                [actor = other.get(), incarnation] { actor->tell_of(*incarnation); });
    }
  }

  void stop(Node node) {
    if (!actors_[node]) return;
    world_.trace.say("{} is gone", actors_[node]->incarnation().name());
    marks_.add(actors_[node]->process().statistics());
    actors_[node].reset();
  }

  void close_everyone() {
    for (const auto& actor : actors_) {
      if (actor) actor->at(world_.now() + any_magnitude(world_.random, 10ms), [&] { actor->close(kLinger); });
    }
    world_.scheduler.run_for(kLinger + 1s);
    for (Node node = 0; node < actors_.size(); ++node) stop(node);
  }

  void show_pending() {
    for (const auto& actor : actors_) {
      if (!actor || !world_.trace.readable()) continue;
      for (const messaging::Pending& pending : actor->process().messenger().pending(100)) {
        const Op* op = static_cast<const Op*>(pending.context);
        world_.trace.say("pending at {}: {}: {}", actor->incarnation().name(),
                         op != nullptr ? op->name() : fmt::format("tag {:x}", pending.tag), pending.waits_for);
      }
    }
  }

  Marks count_marks() {
    const Traffic traffic = world_.network.take_traffic();
    marks_.packets_lost = traffic.lost;
    marks_.queue_drops = traffic.queue_drops;
    marks_.socket_drops = traffic.socket_drops;
    marks_.restarts = ledger_.incarnations.size() - actors_.size();
    marks_.orderly_closes = std::ranges::count_if(ledger_.incarnations, &Incarnation::closed);
    marks_.operations = ledger_.ops.size();
    for (const Op& op : ledger_.ops) {
      marks_.operations_failed += op.done() && op.status.code() >= Errc::peer_unreachable;
      // The time stamps wrapped while this was under way.
      const Clock& clock = plan_.processes[op.owner->node].socket.clock;
      const auto lap = [&](Time time) { return clock.read(time).time_since_epoch().count() / kWrap; };
      marks_.clock_wraps |= op.succeeded() && lap(op.posted) != lap(op.ended);
    }
    return marks_;
  }

  Plan plan_;
  World world_;
  Ledger ledger_;
  Checkers checkers_;
  Actors actors_;
  Workload workload_;
  Random gossip_;
  Marks marks_;
};

}  // namespace

RunResult run_faults(std::uint64_t seed, const RunOptions& options) {
  return FaultRun(Plan::draw(seed, options.mode), options.trace).run();
}

RunResult run_suspension(std::uint64_t seed, const RunOptions& options) {
  return FaultRun(with_suspension(Plan::draw(seed, options.mode)), options.trace).run();
}

}  // namespace sennit::sim
