// `sennit bench peers`: a few ranks, the hubs, deal with every endpoint of all the others, the spokes. First they
// contact them and leave them idle, to show what an idle peer costs. Then all exchange messages at once.
#include <algorithm>

#include "base/byte_order.hpp"
#include "base/clock.hpp"
#include "bench/benchmark.hpp"
#include "bench/peer_group.hpp"
#include "bench/station.hpp"
#include "night/process/usage.hpp"

namespace sennit::tool::bench {
namespace {

/// Peers are contacted in batches. The first fills the pools of working state, so memory is counted from there on.
constexpr std::size_t kBatches = 4, kContactsAtOnce = 32;
/// The two latencies are taken in turns, so that both meet the same noise.
constexpr std::size_t kTurns = 20, kPingsInATurn = 250;

struct PeersOptions {
  std::size_t hubs = 1;
  std::size_t endpoints = 1;
  std::vector<std::size_t> sizes{8, 4 << 10, 32 << 10};
  std::size_t rounds = 3;
  double rest = 3;
  bool json = false;
};

double median_us(std::vector<Duration>& times) {
  std::ranges::sort(times);
  return to_seconds(times[times.size() / 2]) * 1e6;
}

class Peers {
 public:
  explicit Peers(const PeersOptions& options)
      : options_(options),
        ranks_(group_.ranks_across_machines()),
        place_(std::ranges::find(ranks_, group_.rank()) - ranks_.begin()),
        station_(payloads_, group_.host(), is_hub() ? 1 : options.endpoints) {
    if (options.hubs >= ranks_.size()) throw Error(Errc::invalid_argument, "there must be more ranks than hubs");
    space_.resize(pairs() * std::ranges::max(options.sizes));
    learn_addresses();
  }

  void run() {
    Row heading{{"test", "peers"}, {"hubs", options_.hubs}, {"peers", spokes()}};
    group_.start();
    is_hub() ? contact_all(heading) : await_contact();
    group_.release();
    compare_latency(heading);
    Table table(heading, options_.json);
    for (const std::size_t size : options_.sizes) {
      const Row row = exchange(size);
      if (group_.leads()) table.add(row);
    }
    if (group_.leads()) table.finish();
    group_.finish();
  }

 private:
  bool is_hub() const { return place_ < options_.hubs; }
  std::size_t spokes() const { return (ranks_.size() - options_.hubs) * options_.endpoints; }
  /// The pairs of a hub and a spoke of which this rank has one end.
  std::size_t pairs() const { return is_hub() ? spokes() : options_.hubs * options_.endpoints; }
  /// For a pair: our endpoint, the other end, and a number for the two that both ends know.
  std::size_t endpoint_of(std::size_t pair) const { return is_hub() ? 0 : pair / options_.hubs; }
  Peer peer_of(std::size_t pair) const { return Peer(is_hub() ? pair : pair % options_.hubs); }
  Tag number_of(std::size_t pair) const {
    return is_hub() ? pair * options_.hubs + place_ : (place_ - options_.hubs) * pairs() + pair;
  }

  void learn_addresses() {
    std::vector<Address> mine = station_.addresses();
    mine.resize(options_.endpoints);
    const std::vector<std::byte> all = group_.job().all_gather_bytes(std::as_bytes(std::span(mine)));
    const auto address = [&](std::size_t place, std::size_t endpoint) {
      return load<Address>(&all[(ranks_[place] * options_.endpoints + endpoint) * sizeof(Address)]);
    };
    for (std::size_t hub = 0; !is_hub() && hub < options_.hubs; ++hub) station_.insert(address(hub, 0));
    for (std::size_t spoke = 0; is_hub() && spoke < spokes(); ++spoke) {
      spoke_addresses_.push_back(address(options_.hubs + spoke / options_.endpoints, spoke % options_.endpoints));
    }
  }

  void contact_all(Row& heading) {
    const Duration rest = timeout_from_seconds(options_.rest);
    const std::size_t batch = (spokes() + kBatches - 1) / kBatches;
    double bytes_after_first = 0;
    for (std::size_t spoke = 0; spoke < spokes();) {
      station_.send(station_.insert(spoke_addresses_[spoke++]), 0, 0);
      const bool ends_batch = spoke % batch == 0 || spoke == spokes();
      if (ends_batch || spoke % kContactsAtOnce == 0) station_.complete_all();
      if (ends_batch) station_.rest(rest);
      if (spoke == batch) bytes_after_first = night::private_resident_bytes();
    }
    heading["idle_bytes_each"] =
        (night::private_resident_bytes() - bytes_after_first) / std::max<std::size_t>(spokes() - batch, 1);
    station_.rest(rest);  // A wait spins at first, unless the last ones came to nothing.
    const Duration before = night::cpu_time();
    station_.rest(rest);
    heading["idle_cpu_percent"] = 100 * to_seconds(night::cpu_time() - before) / options_.rest;
  }

  void await_contact() {
    for (std::size_t pair = 0; pair < pairs(); ++pair) station_.receive(kAnyPeer, 0, {}, {}, endpoint_of(pair));
    station_.complete_all();
  }

  /// Rank 0 plays ping-pong with the first spoke's rank: from the hub, and from a twin that has no other peer.
  void compare_latency(Row& heading) {
    std::optional<Station> fresh;
    if (group_.leads() || place_ == options_.hubs) fresh.emplace(payloads_, group_.host());
    const auto addresses = group_.job().all_gather(fresh ? fresh->endpoint().address() : Address{});
    if (!fresh) return;
    if (!group_.leads())
      return answer_pings(*fresh, {fresh->insert(addresses[0]), fresh->insert(station_.address_of(Peer(0)))});
    const Address& partner = addresses[ranks_[options_.hubs]];
    std::vector<Duration> alone, among_many;
    for (std::size_t turn = 0; turn < kTurns; ++turn) {
      ping(*fresh, partner, alone);
      ping(station_, partner, among_many);
    }
    heading["latency_alone_us"] = median_us(alone);
    heading["latency_us"] = median_us(among_many);
  }

  static void ping(Station& from, const Address& to, std::vector<Duration>& times) {
    const Peer partner = from.insert(to);
    for (std::size_t i = 0; i < kPingsInATurn; ++i) {
      const Time start = now();
      from.receive(partner, 0, {});
      from.send(partner, 0, 0);
      from.complete_all();
      times.push_back((now() - start) / 2);
    }
  }

  static void answer_pings(Station& station, std::array<Peer, 2> in_turn) {
    for (std::size_t i = 0; i < 2 * kTurns * kPingsInATurn; ++i) {
      const Peer peer = in_turn[i / kPingsInATurn % 2];
      station.receive(peer, 0, {});
      station.complete_all();
      station.send(peer, 0, 0);
    }
    station.complete_all();
  }

  Row exchange(std::size_t size) {
    Duration elapsed{};
    for (std::size_t round = 0; round < options_.rounds; ++round) elapsed += exchange_once(size);
    Tally tally = station_.take_tally();
    if (is_hub()) tally.elapsed = elapsed / options_.rounds;
    group_.note_memory(tally, is_hub(), payloads_.size_bytes() + space_.size());
    tally = group_.total(tally);
    Row row{{"bytes", size}, {"round_s", to_seconds(tally.elapsed)}};
    tally.add_to(row, "hub", "spoke");
    return row;
  }

  /// One message each way in every pair. A hub posts its sends first, so much of what it gets comes early.
  Duration exchange_once(std::size_t size) {
    ++round_;
    const auto tag = [&](std::size_t pair, bool from_hub) { return round_ << 40 | number_of(pair) << 1 | from_hub; };
    const auto buffer = [&](std::size_t pair) { return Bytes(space_).subspan(pair * size, size); };
    const Time start = group_.start();
    for (std::size_t pair = 0; pair < pairs(); ++pair) {
      station_.send(peer_of(pair), tag(pair, is_hub()), size, endpoint_of(pair));
      if (!is_hub()) station_.receive(peer_of(pair), tag(pair, true), buffer(pair), {}, endpoint_of(pair));
    }
    for (std::size_t pair = 0; is_hub() && pair < pairs(); ++pair) {
      station_.receive(peer_of(pair), tag(pair, false), buffer(pair));
    }
    station_.complete_all();
    const Duration elapsed = now() - start;
    for (std::size_t pair = 0; pair < pairs(); ++pair) station_.check(tag(pair, !is_hub()), buffer(pair));
    return elapsed;
  }

  const PeersOptions& options_;
  PeerGroup group_{"peers"};
  std::vector<int> ranks_;  ///< The hubs, each on a machine of its own while those last, and then the rest.
  std::size_t place_;       ///< Ours in `ranks_`.
  std::vector<Address> spoke_addresses_;  ///< Inserted on contact, so that the address vector is counted too.
  std::vector<std::byte> space_;
  Payloads payloads_{std::ranges::max(options_.sizes)};
  Station station_;
  Tag round_ = 0;
};

const Benchmark kPeers("peers", "What thousands of peers cost, idle and all active at once", [](CLI::App& app) {
  const auto options = std::make_shared<PeersOptions>();
  const auto positive = [&](const char* name, auto& value, const char* help) {
    app.add_option(name, value, help)->check(CLI::PositiveNumber)->capture_default_str();
  };
  positive("--hubs", options->hubs, "Ranks, spread over machines, that deal with all the others");
  positive("--endpoints", options->endpoints, "Endpoints in each of the other ranks");
  add_sizes(app, options->sizes);
  positive("--rounds", options->rounds, "Exchanges for each size");
  positive("--rest", options->rest, "Seconds that the hubs wait for peers to become idle");
  app.add_flag("--json", options->json, "Print one line of JSON");
  app.callback([options] { Peers(*options).run(); });
});

}  // namespace
}  // namespace sennit::tool::bench
