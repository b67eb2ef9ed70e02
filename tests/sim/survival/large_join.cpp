#include "sim/survival/large_join.hpp"

#include <deque>

#include "job/bootstrap/mailbox.hpp"
#include "job/bootstrap/rank_tree.hpp"
#include "job/bootstrap/registry.hpp"
#include "job/bootstrap/relay.hpp"
#include "sim/world/process.hpp"

namespace sennit::sim {
namespace {

using namespace bootstrap;
using bootstrap::Request;

constexpr std::size_t kCopiedBytesPerNanosecond = 4;

/// An endpoint that hands each message to `take`, one at a time.
class Station final : public Program {
 public:
  Station(World& world, Node node, const ProcessOptions& options, std::size_t longest_bytes,
          std::function<void(Tag, ConstBytes)> take)
      : world_(world), buffer_(longest_bytes), take_(std::move(take)), process_(world, node, options, *this) {
    process_.wake(world.now());
  }

  /// The bytes must stay until the end.
  void send(Node to, Tag tag, ConstBytes bytes) {
    process_.messenger().send(process_.peer(to), tag, bytes, {}).check();
    process_.posted();
  }
  void after(Duration delay, std::function<void()> action) {
    actions_.emplace(world_.now() + delay, std::move(action));
  }

 private:
  void completed(Completion& completion, PeerIndex, Counter*, bool) override {
    completion.status.check();
    if (completion.operation == Operation::receive) received_ = completion;
  }
  void peer_changed(PeerEvent&, PeerIndex) override {}

  Time run(Time now) override {
    while (!std::exchange(listening_, true) || received_) {
      if (const auto message = std::exchange(received_, {})) take_(message->tag, {buffer_.data(), message->size});
      process_.messenger().receive(messaging::kAnySource, 0, Bytes(buffer_), {.ignore = ~Tag{0}}).check();
      process_.posted();
    }
    while (!actions_.empty() && actions_.begin()->first <= now) actions_.extract(actions_.begin()).mapped()();
    return actions_.empty() ? kNever : actions_.begin()->first;
  }

  World& world_;
  Message buffer_;
  const std::function<void(Tag, ConstBytes)> take_;
  bool listening_ = false;
  std::optional<Completion> received_;
  std::multimap<Time, std::function<void()>> actions_;
  Process process_;
};

/// Each host has one more node than ranks. The first host's is the server's, and the others are the relays'.
class LargeJoin {
 public:
  LargeJoin(const ScenarioOptions& scenario, const JoinScenario& options)
      : options_(options),
        per_host_(scenario.topology.nodes_per_host),
        world_(with_relays(scenario.topology), scenario.seed),
        stations_(topology().nodes()),
        batches_(topology().hosts) {
    world_.network.network_faults().set_climate({.loss = scenario.loss});
    process_.library.settings = scenario.settings;
    process_.library.peers_have_started = process_.shares_liveness = true;
    process_.socket.limits.receive_bytes = scenario.socket_bytes;
    process_.socket.limits.burst_packets = 1;  // Each process then needs little address space.
    process_.core_wait = scenario.core_wait;
    for (Rank rank = 0; rank < options.ranks; ++rank) {
      const Address address = topology().address_of(node_of(rank));
      addresses_.push_back({address, address.port, address.port, address.port, world_.random.next()});
    }
  }

  Figures run() {
    const Time start = world_.now();
    const std::size_t table_bytes = encode(AddressTable{.rank_addresses = addresses_}).size();
    open(relay_of(0), Request::kMaxBytes, [this](Tag, ConstBytes bytes) { serve(bytes); });
    for (std::uint32_t host = 1; host < topology().hosts; ++host)
      open(relay_of(host), Request::kMaxBytes, [this, host](Tag tag, ConstBytes bytes) { relay(host, tag, bytes); });
    for (Rank rank = 0; rank < options_.ranks; ++rank) {
      const std::size_t longest = std::max(rank % per_host_ == 0 ? table_bytes : 0, Request::kMaxBytes);
      open(node_of(rank), longest, [this, rank](Tag, ConstBytes bytes) { take_answer(rank, bytes); });
      stations_[node_of(rank)]->after({}, [this, rank] {
        report(node_of(rank), relay_of(rank / per_host_), {{rank, options_.ranks, addresses_[rank]}});
      });
    }
    Figures figures;
    const auto all_joined = [this] { return joined_ == options_.ranks; };
    figures.expect("joined", world_.scheduler.run_until(start + std::chrono::minutes(2), all_joined), true);
    figures.expect("wrong_tables", wrong_tables_, 0);
    figures.add("join", world_.now() - start);
    figures.add("all_arrived", all_arrived_ - start);
    figures.add("table_bytes", static_cast<double>(table_.size()));
    figures.add("packets_busiest", std::ranges::max(world_.network.take_loads()));
    return figures;
  }

 private:
  Topology with_relays(Topology topology) const {
    topology.nodes_per_host = per_host_ + 1;
    topology.hosts = (options_.ranks + per_host_ - 1) / per_host_;
    return topology;
  }
  const Topology& topology() const { return world_.topology(); }
  Node node_of(Rank rank) const { return rank + rank / per_host_; }
  Node relay_of(std::uint32_t host) const { return host * (per_host_ + 1) + per_host_; }

  void open(Node node, std::size_t longest_bytes, std::function<void(Tag, ConstBytes)> take) {
    stations_[node] = std::make_unique<Station>(world_, node, process_, longest_bytes, std::move(take));
  }
  void send(Node from, Node to, Tag tag, Message message) {
    stations_[from]->send(to, tag, sent_.emplace_back(std::move(message)));
  }
  void report(Node from, Node to, std::vector<bootstrap::Member> members) {
    send(from, to, kRequestTag,
         encode(Request{.members = std::move(members), .reply_to = topology().address_of(from)}));
  }

  void serve(ConstBytes request) {
    for (const auto& [to, answer] : registry_.handle(decode_request(request).value(), world_.now()))
      send(relay_of(0), topology().node_at(to), kAnswerTag, encode(answer));
    all_arrived_ = world_.now();
  }

  void relay(std::uint32_t host, Tag tag, ConstBytes bytes) {
    if (tag == kAnswerTag) {
      const auto notice = std::get<Notice>(decode_answer(bytes).value());
      for (const bootstrap::Member& member : notice.members)
        send(relay_of(host), node_of(member.rank), kAnswerTag, encode(Notice{notice.reason, {member}}));
      return;
    }
    if (batches_[host].empty()) stations_[relay_of(host)]->after(kRelayPeriod, [this, host] { report_batch(host); });
    batches_[host].push_back(decode_request(bytes).value().members.at(0));
  }

  void report_batch(std::uint32_t host) {
    std::vector<bootstrap::Member>& batch = batches_[host];
    const auto end = batch.begin() + static_cast<std::ptrdiff_t>(std::min(batch.size(), Request::kMaxMembers));
    report(relay_of(host), relay_of(0), {batch.begin(), end});
    batch.erase(batch.begin(), end);
    if (!batch.empty()) stations_[relay_of(host)]->after(kRelayPeriod, [this, host] { report_batch(host); });
  }

  /// An empty message stands for the table, from a rank of the same machine.
  void take_answer(Rank rank, ConstBytes bytes) {
    if (!bytes.empty()) {
      const Answer answer = decode_answer(bytes).value();
      if (std::holds_alternative<Notice>(answer)) return;
      wrong_tables_ += std::get<AddressTable>(answer).rank_addresses != addresses_ ? 1 : 0;
      if (rank == 0) {
        table_.assign(bytes.begin(), bytes.end());
        tree_.emplace(addresses_);
      }
    }
    Station& station = *stations_[node_of(rank)];
    const Duration copying(table_.size() / kCopiedBytesPerNanosecond);
    Duration busy = copying + options_.reading * options_.ranks;
    for (const Rank child : tree_->children(rank)) {
      const bool is_local = child / per_host_ == rank / per_host_;
      if (is_local) busy += copying;
      station.after(busy, [this, &station, child, is_local] {
        station.send(node_of(child), kAnswerTag, is_local ? ConstBytes() : ConstBytes(table_));
      });
    }
    station.after(busy + options_.adopting * options_.ranks, [this] { ++joined_; });
  }

  const JoinScenario options_;
  const std::uint32_t per_host_;
  World world_;
  ProcessOptions process_;
  Registry registry_{options_.ranks, 0};
  std::vector<RankAddress> addresses_;
  std::deque<Message> sent_;
  Message table_;
  std::optional<RankTree> tree_;
  std::vector<std::unique_ptr<Station>> stations_;       ///< By node.
  std::vector<std::vector<bootstrap::Member>> batches_;  ///< For each relay, the arrivals that it has yet to report.
  Time all_arrived_{};
  std::uint32_t joined_ = 0, wrong_tables_ = 0;
};

}  // namespace

Figures run_join(const ScenarioOptions& scenario, const JoinScenario& options) {
  return LargeJoin(scenario, options).run();
}

}  // namespace sennit::sim
