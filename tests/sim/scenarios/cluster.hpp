// The processes of a scenario, all alike, with a plain program that a scenario steers by two functions.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "sim/scenarios/scenario.hpp"
#include "sim/world/process.hpp"
#include "sim/world/shards.hpp"

namespace sennit::sim {

class Cluster;

class Member final : public Program {
 public:
  Member(Cluster& cluster, World& world, Node node, const ProcessOptions& options)
      : cluster_(cluster), world_(world), process_(world, node, options, *this) {}

  Process& process() { return process_; }
  Time now() const { return world_.now(); }
  /// Operations that were accepted and have not ended.
  std::uint64_t pending() const { return pending_; }
  std::uint64_t refusals() const { return refusals_; }

  /// From `when` on, `work` runs in every turn until it returns true. Until then the cluster counts as busy.
  void start(Time when, std::function<bool()> work);
  std::function<void(const Completion&, Node peer)> on_completion;

  /// These return false if the library says to try again.
  bool accept(Status status);
  bool send(Node to, Tag tag, ConstBytes data) { return accept(messenger().send(process_.peer(to), tag, data, {})); }
  bool receive(Node from, Tag tag, Bytes buffer) {
    return accept(messenger().receive(process_.peer(from), tag, buffer, {}));
  }
  /// From anyone, with any tag.
  bool receive_any(Bytes buffer) {
    return accept(messenger().receive(messaging::kAnySource, 0, buffer, {.ignore = ~Tag{0}}));
  }
  messaging::Messenger& messenger() { return process_.messenger(); }

 private:
  Time run(Time now) override;
  void completed(Completion& completion, PeerIndex peer, Counter*, bool) override;
  void peer_changed(PeerEvent&, PeerIndex) override;

  Cluster& cluster_;
  World& world_;
  std::function<bool()> work_;
  Time work_starts_ = kNever;
  std::uint64_t pending_ = 0, refusals_ = 0;
  Process process_;
};

class Cluster : public Shards {
 public:
  /// Runs a process on each of the first `nodes` nodes.
  Cluster(const ScenarioOptions& options, Node nodes);

  Node size() const { return static_cast<Node>(members_.size()); }
  Member& operator[](Node node) { return *members_[node]; }
  /// Runs until no member has work left, which it returns, or for at most `limit`.
  bool finish(Duration limit) {
    return run_until(limit, [this] { return working_ == 0; });
  }
  /// The same for work that cannot end once anything has failed.
  bool finish_without_failure(Duration limit) {
    return run_until(limit, [this] { return working_ == 0 || failures_ != 0; }) && failures_ == 0;
  }
  /// Operations that failed, and sessions that did.
  std::uint64_t failures() const { return failures_; }
  /// The sum of one of the library's counters over the members from `first` on.
  std::uint64_t total(std::uint64_t Statistics::* counter, Node first = 0) const;
  /// The heap that the library holds for one member: what a forked copy of the simulator frees by destroying it.
  std::size_t weigh(Node node);
  /// As `finish`. It weighs the member at growing intervals meanwhile, and raises `most_bytes` to the most.
  bool finish_weighing(Duration limit, Node node, std::size_t& most_bytes);

 private:
  friend Member;

  std::vector<std::unique_ptr<Member>> members_;
  std::atomic<Node> working_ = 0;
  std::atomic<std::uint64_t> failures_ = 0;
};

}  // namespace sennit::sim
