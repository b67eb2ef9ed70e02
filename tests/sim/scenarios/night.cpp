#include "sim/scenarios/night.hpp"

#include <deque>
#include <optional>

#include "night/busiest_port.hpp"
#include "night/rank.hpp"
#include "night/step_summary.hpp"
#include "sim/scenarios/cluster.hpp"

namespace sennit::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kNightLimit = 600s;
constexpr RegionKey kWindow{1};
/// When the application has been away for this long, the progress thread takes over.
constexpr Duration kHelperDelay = 1ms;

class NightRank final : public night::Backend {
 public:
  NightRank(Member& member, const night::Options& options, night::Place place)
      : member_(member), rank_(options, place, *this) {
    member_.on_completion = [this](const Completion& completion, Node) {
      failed_ = failed_ || !completion.status.ok();
      ended_.push_back({completion.label, completion.size});
    };
    member_.start(member_.now(), [this] { return work(); });
  }

  const night::Rank& rank() const { return rank_; }

  Bytes allocate_window(std::size_t size_bytes) override {
    window_.resize(size_bytes);
    member_.process().open_region(kWindow, window_);
    return window_;
  }
  Bytes allocate_buffers(std::size_t size_bytes) override { return buffers_ = std::vector<std::byte>(size_bytes); }

  void post(const night::Request& request) override { member_.accept(submit(request)); }
  void compute(Duration duration, night::Token token) override {
    computing_until_ = member_.now() + duration;
    member_.process().pause_until(member_.now() + std::min(duration, kHelperDelay));
    ended_.push_back({token, 0});
  }

 private:
  bool work() {
    if (!std::exchange(started_, true)) rank_.start(member_.now());
    while (!failed_ && !ended_.empty() && member_.now() >= computing_until_) {
      const auto [token, size] = ended_.front();
      ended_.pop_front();
      rank_.complete(token, size, member_.now());
    }
    if (member_.now() < computing_until_) member_.process().wake(computing_until_);
    return failed_ || rank_.done();
  }

  Status submit(const night::Request& request) {
    using enum night::Request::Kind;
    messaging::Messenger& messenger = member_.messenger();
    const PeerIndex peer =
        request.peer == night::kAnyRank ? messaging::kAnySource : member_.process().peer(request.peer);
    const RemoteAddress remote{kWindow, request.offset};
    const SendOptions options{.label = request.token};
    const std::uint64_t one = 1;
    switch (request.kind) {
      case send:
        return messenger.send(peer, request.tag, request.buffer, options);
      case receive:
        return messenger.receive(peer, request.tag, request.buffer, {.label = request.token});
      case read:
        return messenger.read(peer, remote, request.buffer, options);
      case write:
        return messenger.write(peer, remote, request.buffer, options);
      case fetch_add:
        break;
    }
    return messenger.atomic(peer, remote, {.operand = &one, .result = request.buffer.data()}, options);
  }

  Member& member_;
  std::vector<std::byte> window_, buffers_;
  std::deque<std::pair<night::Token, std::size_t>> ended_;
  Time computing_until_{};
  bool started_ = false, failed_ = false;
  night::Rank rank_;
};

Duration least_time(const Topology& topology, const night::Options& options, Node ranks) {
  std::vector<int> hosts(ranks);
  for (Node rank = 0; rank < ranks; ++rank) hosts[rank] = static_cast<int>(topology.host_of(rank));
  return Duration(std::llround(8.0 * night::busiest_port_bytes(options, hosts) / topology.link_gbit));
}

}  // namespace

Figures run_night(const ScenarioOptions& scenario, const night::Options& options, Node ranks) {
  Cluster cluster(scenario, ranks);
  std::vector<std::optional<NightRank>> job(ranks);
  // Each rank touches megabytes of fresh memory.
  cluster.side_by_side([&](std::uint32_t shard) {
    for (Node rank = 0; rank < ranks; ++rank) {
      if (cluster.topology().shard_of(rank) != shard) continue;
      job[rank].emplace(cluster[rank], options, night::Place{static_cast<int>(rank), static_cast<int>(ranks)});
    }
  });
  const bool finished = cluster.finish_without_failure(kNightLimit);
  night::Tally tally;
  for (const auto& rank : job) tally += rank->rank().tally();
  const Traffic traffic = cluster.take_traffic();

  Figures figures;
  figures.add("ranks", ranks);
  figures.add("steps", job.front()->rank().step_times().size());
  figures.expect("finished", finished, true);
  figures.expect("failures", cluster.failures(), 0);
  figures.expect("wrong", tally.wrong, 0);
  if (!finished) return figures;
  const night::StepSummary steps(job.front()->rank().step_times());
  figures.add("bytes", tally.bytes);
  figures.add("time", steps.wall);
  figures.add("busiest_port", least_time(cluster.topology(), options, ranks));
  figures.add("step_p50", steps.p50);
  figures.add("step_p99", steps.p99);
  figures.add("slowest_step", std::ranges::max(job.front()->rank().step_times()));
  figures.add("packets_per_process_and_step", 1.0 * traffic.packets / ranks / (options.steps + options.warmup_steps));
  figures.add("probes_percent", 100.0 * cluster.total(&Statistics::probes) / traffic.packets);
  figures.add("hellos_repeated_percent", 100.0 * cluster.total(&Statistics::hellos_repeated) / traffic.packets);
  figures.add("duplicates_percent", 100.0 * cluster.total(&Statistics::dropped_duplicate) / traffic.packets);
  figures.add("grants_repeated_percent", 100.0 * cluster.total(&Statistics::grants_repeated) / traffic.packets);
  figures.add("dropped_percent", 100.0 * traffic.overflows() / traffic.packets);
  figures.add("retransmitted_percent", 100.0 * cluster.total(&Statistics::retransmissions) / traffic.packets);
  figures.add("striped_percent",
              100.0 * cluster.total(&Statistics::bytes_striped) / cluster.total(&Statistics::bytes_sent));
  figures.add("path_trials", cluster.total(&Statistics::path_trials));
  figures.add("paths_changed", cluster.total(&Statistics::paths_changed));
  figures.add("detours_taken", cluster.total(&Statistics::detours_taken));
  figures.add("relayed_percent", 100.0 * cluster.total(&Statistics::packets_relayed) / traffic.packets);
  figures.add("bytes_of_one_process", cluster.weigh(ranks - 1));
  return figures;
}

}  // namespace sennit::sim
