// One process of a simulated job that survives failures. It runs the shipped membership protocol on one simulated
// endpoint, and the shipped collectives on another, which it replaces for each epoch as `Job` does.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "job/membership/contacts.hpp"
#include "job/membership/notice_timer.hpp"
#include "sim/scenarios/process_channel.hpp"
#include "sim/survival/application.hpp"

namespace sennit::sim {

/// What is the same on every rank.
struct SurvivingProgram {
  std::uint64_t seed = 0;
  std::uint32_t slots = 1;
  std::uint32_t calls = 1;  ///< Collectives, or saves, in each epoch. A job that gets through them finishes.
  Duration most_computing{};
  Duration wait_for_replacements = kForever;
  std::uint32_t radix = membership::Overlay::kRadix;  ///< A small one gives a small job a deep tree.
  std::size_t largest_collective_bytes = 40'000;
  /// For each process that starts. If there is none, it runs a `CollectivesApplication`.
  std::function<std::unique_ptr<Application>(const membership::Member&)> application_for{};
  /// For the process whose monitor is at a node. It may give null.
  std::function<TableStore*(Node)> tables_for = [](Node) { return nullptr; };
  /// For the endpoint that opens at a node.
  std::function<ProcessOptions(Node)> options_for = [](Node) { return ProcessOptions(); };
  /// Hears what each endpoint has counted, as it goes.
  std::function<void(const Statistics&)> on_statistics = [](const Statistics&) {};
};

class SimulatedRank {
 public:
  /// The collectives' endpoint is at the node after `node`. `on_turn` is called whenever the monitor has run.
  SimulatedRank(World& world, const SurvivingProgram& program, Node node, const membership::Member& self,
                std::function<void(SimulatedRank&)> on_turn);

  Node node() const { return node_; }
  const membership::Membership& membership() const { return membership_; }
  /// Runs the action in the monitor's next turn.
  void tell(std::function<void(membership::Membership&)> action);
  void pause_until(Time end);
  /// Does what `Job::resize` does once its barrier has returned.
  void resize(const membership::SlotSet& leaving, std::uint32_t size);
  /// From now on it follows notices while it waits in `recover`. If it has one itself, it leaves when that is due.
  void heed_notices(bool has_notice);
  /// Whether a real process would have exited by now.
  bool over() const;
  std::uint64_t calls_done() const { return calls_done_; }
  std::string name() const;

 private:
  /// An endpoint, and what runs in its turns.
  struct Station final : Program {
    Station(World& world, const SurvivingProgram& program, Node node, std::uint32_t epoch,
            std::function<Time(Time)> on_turn);
    ~Station() override { report(process.statistics()); }
    Time run(Time now) override { return turn(now); }
    void completed(Completion& completion, PeerIndex, Counter*, bool enqueue) override;
    void peer_changed(PeerEvent&, PeerIndex) override {}

    std::function<void(const Statistics&)> report;
    std::function<Time(Time)> turn;
    std::vector<Completion> completions;
    Process process;
    ProcessChannel channel;
  };

  /// All that goes when an epoch is revoked. The endpoint goes first, while the buffers are still there.
  struct Epoch {
    std::uint32_t number = 0;
    std::optional<collectives::Engine> engine{};
    std::vector<std::shared_ptr<collectives::Call>> calls{};  ///< Those that the application is waiting for.
    bool ended = false;  ///< The application has called `finish`, or has seen a failure.
    std::optional<Station> station{};
  };

  Time run_monitor(Time now);
  void follow_membership(Time now);
  void follow_notice(Time now);
  void wait_as_spare();
  void open_epoch(std::uint32_t number);
  Time run_application(Time now);
  void begin_collectives(const membership::View& whole);

  World& world_;
  const SurvivingProgram& program_;
  const Node node_;
  std::function<void(SimulatedRank&)> on_turn_;
  std::vector<std::function<void(membership::Membership&)>> told_;
  membership::Membership membership_;
  std::optional<membership::Contacts> contacts_;
  std::unique_ptr<Application> application_;
  std::unique_ptr<Epoch> epoch_;
  std::uint64_t calls_done_ = 0;
  std::uint32_t epoch_seen_ = 0, wanted_size_ = 0;
  bool is_spare_ = false, has_notice_ = false;
  membership::NoticeTimer notice_timer_{Settings().peer_timeout};
  Time heeds_at_ = kNever;
  Time recovers_at_ = kNever, settles_at_ = kNever, leaves_at_ = kNever, paused_until_{};
  Station monitor_;
};

}  // namespace sennit::sim
