#include "sim/scenarios/large_checkpoint.hpp"

#include <algorithm>
#include <deque>
#include <set>

#include "job/checkpoint/disk/roll_call.hpp"
#include "job/checkpoint/disk/takeover.hpp"
#include "job/checkpoint/disk/two_level_restore.hpp"
#include "job/checkpoint/disk/write.hpp"
#include "job/checkpoint/restore.hpp"
#include "job/checkpoint/save.hpp"
#include "sim/scenarios/cluster.hpp"
#include "sim/scenarios/process_channel.hpp"
#include "sim/storage/model_disk.hpp"

namespace sennit::sim {
namespace {

using namespace checkpoint;

struct CheckpointRank {
  CheckpointRank(Member& place, const Topology& topology, Seat its_seat)
      : member(place), channel(place.process(), topology), seat(std::move(its_seat)) {}

  /// Returns whether the procedure is over.
  bool drive(const std::shared_ptr<const collectives::Layout>& layout) {
    if (!engine) group = &engine.emplace(channel).add_group({}, layout, seat.rank);
    while (true) {
      channel.deliver_to(*engine);
      if (!std::ranges::all_of(calls, &collectives::Call::done)) return false;
      if (is_done() || std::ranges::any_of(calls, &collectives::Call::stopped)) return true;
      calls.clear();
      advance();
    }
  }

  Member& member;
  ProcessChannel channel;
  Seat seat;
  Store store{std::make_shared<Ledger>()};
  std::vector<std::uint32_t> data;
  std::optional<Folder> folder;
  std::function<void()> advance;  ///< This and `is_done` are those of the procedure that is being measured.
  std::function<bool()> is_done;
  std::optional<collectives::Engine> engine;
  collectives::Communicator* group = nullptr;
  std::vector<std::shared_ptr<collectives::Call>> calls;
};

class LargeCheckpoint {
 public:
  LargeCheckpoint(const ScenarioOptions& scenario, const LargeCheckpointOptions& options)
      : cluster_(scenario, options.ranks),
        values_(options.part_bytes / sizeof(std::uint32_t)),
        on_disk_(options.on_disk) {
    std::vector<Address> addresses;
    for (Node node = 0; node < options.ranks; ++node) addresses.push_back(cluster_.topology().address_of(node));
    const Placement placement(addresses, 1);
    for (Node node = 0; node < options.ranks; ++node) {
      CheckpointRank& rank =
          ranks_.emplace_back(cluster_[node], cluster_.topology(), Seat(0, node, placement, placement.size()));
      rank.member.on_completion = [&rank](const Completion& completion, Node) { rank.channel.completed(completion); };
      rank.data.assign(values_, node);
    }
    layout_ = std::make_shared<const collectives::Layout>(std::move(addresses));
  }

  Figures run() {
    figures_.add("processes", cluster_.size());
    measure<Save>("first_save");
    measure<Save>("save");
    for (CheckpointRank& rank : ranks_) {
      rank.data.clear();
      if (cluster_.topology().host_of(rank.seat.rank) == 0) rank.store = Store(std::make_shared<Ledger>());
    }
    measure<Restore>("restore");
    figures_.expect("wrong", wrong_ranks(), 0);
    if (on_disk_) run_on_disk();
    figures_.expect("failures", static_cast<double>(cluster_.failures()), 0);
    return figures_;
  }

 private:
  double wrong_ranks() const {
    const auto is_wrong = [this](const CheckpointRank& rank) {
      return rank.data != std::vector(values_, rank.seat.rank);
    };
    return static_cast<double>(std::ranges::count_if(ranks_, is_wrong));
  }

  void run_on_disk() {
    const std::uint32_t hosts = cluster_.topology().hosts;
    std::vector<ModelDisk> disks(hosts);
    std::vector<std::uint32_t> calls(hosts);
    for (std::uint32_t host = 0; host < hosts; ++host) disks[host].before_each = [&calls, host] { ++calls[host]; };
    const auto site_of = [&](CheckpointRank& rank, StartCollective start, std::uint32_t shift) {
      if (!rank.folder) rank.folder.emplace("/checkpoint");
      return Site{disks[(cluster_.topology().host_of(rank.seat.rank) + shift) % hosts], *rank.folder, rank.seat,
                  std::move(start)};
    };
    measure("takeover", [&](CheckpointRank& rank, StartCollective start) {
      rank.store.allow({.start_fresh = 1});
      return std::make_shared<Takeover>(site_of(rank, std::move(start), 0), rank.store, NamedBuffers(), 1);
    });
    measure("roll_call", [&](CheckpointRank& rank, StartCollective start) {
      return std::make_shared<RollCall>(site_of(rank, std::move(start), 0), false);
    });
    std::ranges::fill(calls, 0);
    measure("write", [&](CheckpointRank& rank, StartCollective start) {
      return std::make_shared<Write>(site_of(rank, std::move(start), 0), rank.store.committed());
    });
    figures_.add("write_calls_busiest_disk", std::ranges::max(calls));
    measure("load", [&](CheckpointRank& rank, StartCollective start) {
      rank.data.clear();
      rank.folder.reset();
      rank.store = Store(std::make_shared<Ledger>(), {}, 1);
      return std::make_shared<TwoLevelRestore>(site_of(rank, std::move(start), 1), rank.store,
                                               NamedBuffers{{"data", rank.data}});
    });
    figures_.expect("wrong_from_disk", wrong_ranks(), 0);
  }

  template <class Kind>
  void measure(const std::string& name) {
    measure(name, [](CheckpointRank& rank, StartCollective start) {
      return std::make_shared<Kind>(rank.store, rank.seat, std::move(start), NamedBuffers{{"data", rank.data}});
    });
  }

  template <class Make>
  void measure(const std::string& name, Make make_procedure) {
    const Time start = cluster_.now();
    for (CheckpointRank& rank : ranks_) {
      const auto starter = [&rank](const Collective& call) {
        rank.calls.push_back(rank.engine->start(*rank.group, call));
      };
      const auto procedure = make_procedure(rank, starter);
      rank.advance = [procedure] { procedure->advance(); };
      rank.is_done = [procedure] { return procedure->done(); };
      rank.member.start(start, [this, &rank] { return rank.drive(layout_); });
    }
    if (!cluster_.finish(std::chrono::minutes(10))) throw std::runtime_error("the " + name + " did not end");
    figures_.add(name, cluster_.now() - start);
    figures_.add(name + "_packets_busiest", std::ranges::max(take_loads()));
  }

  /// By host, over all shards.
  std::vector<std::uint32_t> take_loads() {
    std::vector<std::uint32_t> loads(cluster_.topology().hosts);
    std::set<World*> worlds;
    for (Node node = 0; node < cluster_.size(); ++node) worlds.insert(&cluster_.world_of(node));
    for (World* world : worlds) std::ranges::transform(world->network.take_loads(), loads, loads.begin(), std::plus());
    return loads;
  }

  Cluster cluster_;
  const std::size_t values_;  ///< In each part.
  const bool on_disk_;
  std::deque<CheckpointRank> ranks_;
  std::shared_ptr<const collectives::Layout> layout_;
  Figures figures_;
};

}  // namespace

Figures run_large_checkpoint(const ScenarioOptions& scenario, const LargeCheckpointOptions& options) {
  return LargeCheckpoint(scenario, options).run();
}

}  // namespace sennit::sim
