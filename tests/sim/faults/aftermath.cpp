#include "sim/faults/aftermath.hpp"

#include <algorithm>
#include <functional>

#include "sim/faults/outstanding.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

// Enough for the largest workload on the slowest link under the worst network faults.
constexpr Duration kPatience = 60s;
constexpr Duration kLongAfter = 10s;
constexpr Tag kGreeting = 1 << 20;
// So many messages are sought one by one, and then all the rest at once.
constexpr int kDeepestSought = 3;

class Aftermath {
 public:
  Aftermath(World& world, Ledger& ledger, Actors& actors, Workload& workload)
      : world_(world), ledger_(ledger), actors_(actors), workload_(workload) {}

  /// Every message that is left must be within reach: first the latest, which backpressure has buried deepest.
  void drain() {
    settle();
    for (int round = 0;; ++round) {
      cancel_receives();
      settle();
      std::vector<const Op*> messages = unmatched_messages(ledger_);
      if (messages.empty()) break;
      std::ranges::reverse(messages);
      if (round < kDeepestSought) {
        peek_for(*messages.front());
        messages.resize(1);
      }
      for (const Op* message : messages) {
        Actor& actor = *actors_[message->peer];
        perform(actor, [&] { workload_.seek(actor, *message, Operation::receive); });
      }
      settle();
    }
    cancel_receives();  // The workload may have posted a multi-receive during the last wait.
    for (const auto& actor : actors_) {
      if (!actor) continue;
      demand([&] {
        cancel_receives();  // Or it may post one even now, after a burst at the very end of its script.
        return actor->process().messenger().settled() ? "" : actor->incarnation().name() + " is busy";
      });
    }
  }

  /// Long after the faults, everyone reaches everyone at the first try, once told who has restarted. Half of the
  /// pairs are not told, and may spend one message on finding that out.
  void contact_everyone() {
    cancel_receives();  // In a slow run, the workload may have posted some during the last wait.
    world_.scheduler.run_for(kLongAfter);
    cancel_receives();  // One that it has posted meanwhile would take a greeting.
    for (const auto& from : actors_) {
      for (const auto& to : actors_) {
        if (!from || !to || from == to) continue;
        const bool restarted = to->incarnation().number >= actors_.size();
        if (restarted && (from->node() + to->node()) % 2 == 1) {
          if (contact(*from, *to)) continue;
        } else if (restarted) {
          perform(*from, [&] { from->tell_of(to->incarnation()); });
          demand([&] { return from->telling() ? from->incarnation().name() + " is stuck in a ping" : ""; });
        }
        demand_contact(*from, *to);
      }
    }
  }

  /// One end gives a session up during a cut, while the other lies idle and notices nothing. Long after that, the idle
  /// one's first send must succeed. Random faults leave a pair in that state in only one run of thousands.
  void lapse_a_session(const CutPair& cut) {
    std::vector<Actor*> live;
    for (const auto& actor : actors_) {
      if (actor) live.push_back(actor.get());
    }
    // Runs with hubs cut whole hosts, and never one pair, since a neighbour that vouches once puts the error off.
    if (live.size() < 2 || ledger_.plan.processes[0].shares_liveness) return;
    Actor &idle = *live.front(), &waiting = *live.back();
    demand_contact(idle, waiting);
    world_.scheduler.run_for(1s);
    cut(idle.node(), waiting.node(), kLongAfter + 1s);
    perform(waiting, [&] { post_greeting(waiting, waiting.draft(Operation::receive, idle.node())); });
    world_.scheduler.run_for(2 * kLongAfter + 1s);
    cancel_receives();  // A detour may have kept it waiting.
    demand_contact(idle, waiting);
  }

 private:
  /// Runs until `complaint` returns no text.
  void demand(const std::function<std::string()>& complaint) {
    // The runs with hubs have round trips, with the waits for a core, of up to ten times the others'.
    const Time limit = world_.now() + kPatience * (ledger_.plan.processes[0].shares_liveness ? 10 : 1);
    for (Duration step = 1ms;; step = std::min<Duration>(step * 2, 1s)) {
      world_.scheduler.run_for(step);
      const std::string text = complaint();
      if (text.empty()) return;
      if (world_.now() > limit) throw Violation(kProgress, "{}", text);
    }
  }

  void settle() {
    demand([this] {
      const Op* overdue = find_overdue(ledger_);
      return overdue != nullptr ? overdue->name() + " is stuck" : "";
    });
  }

  /// Runs the task in the actor's next turn, and waits for that.
  void perform(Actor& actor, const std::function<void()>& task) {
    bool done = false;
    actor.soon([&] { task(), done = true; });
    world_.scheduler.run_until(kNever, [&] { return done; });
  }

  void cancel_receives() {
    for (std::size_t id = 0; id < ledger_.ops.size(); ++id) {
      Op& op = ledger_.ops[id];
      if (op.kind != Operation::receive || op.done() || op.owner->died != kNever) continue;
      Actor& actor = *actors_[op.owner->node];
      perform(actor, [&] { actor.cancel(op); });
      demand([&] { return op.done() ? "" : op.name() + " neither ends nor can be canceled"; });
    }
  }

  /// A peek finds nothing while the message is on its way. Once it has had time to arrive, the first must find it.
  void peek_for(const Op& message) {
    world_.scheduler.run_for(kPatience);
    Actor& actor = *actors_[message.peer];
    Op* peek = nullptr;
    // A peek may first meet, and so use up, the place of an earlier message that was lost when its sender closed.
    for (std::size_t gaps = ledger_.ops.size(); gaps != 0; --gaps) {
      perform(actor, [&] { peek = workload_.seek(actor, message, Operation::peek); });
      settle();
      if (message.done() || (peek != nullptr && peek->succeeded())) return;
      if (peek == nullptr || !may_have_met_gap(*peek)) break;
    }
    throw Violation(kProgress, "no peek finds {}", message.name());
  }

  bool may_have_met_gap(const Op& peek) const {
    const auto left_gap = [&](const Incarnation& sender) { return ledger_.may_meet_gap(peek, sender.node); };
    return is_peer_failure(peek.status.code()) && std::ranges::any_of(ledger_.incarnations, left_gap);
  }

  static Op* post_greeting(Actor& actor, Op& op) {
    op.tag = kGreeting;
    op.has_data = true;
    op.buffer = Buffer(8);
    if (!actor.post(op)) throw Violation(kProgress, "{} is idle, yet says to try again", actor.incarnation().name());
    return &op;
  }

  void demand_contact(Actor& from, Actor& to) {
    if (contact(from, to)) return;
    throw Violation(kProgress, "{} cannot reach {}", from.incarnation().name(), to.incarnation().name());
  }

  bool contact(Actor& from, Actor& to) {
    Op* send = nullptr;
    perform(to, [&] { post_greeting(to, to.draft(Operation::receive, kAnyNode)); });
    perform(from, [&] { send = post_greeting(from, from.draft(Operation::send, to.node())); });
    demand([&] { return send->done() ? "" : send->name() + " is stuck"; });
    if (!send->succeeded()) cancel_receives();
    return send->succeeded();
  }

  World& world_;
  Ledger& ledger_;
  Actors& actors_;
  Workload& workload_;
};

}  // namespace

void demand_progress(World& world, Ledger& ledger, Actors& actors, Workload& workload, const CutPair& cut) {
  Aftermath aftermath(world, ledger, actors, workload);
  aftermath.drain();
  aftermath.contact_everyone();
  aftermath.lapse_a_session(cut);
}

}  // namespace sennit::sim
