#include "doctor/survey.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>
#include <set>
#include <thread>

#include "base/interface.hpp"
#include "doctor/prober.hpp"
#include "providers/udp/socket.hpp"
#include "sennit/sennit.hpp"

namespace sennit::tool::doctor {
namespace {

// Trying all pairs at once can silence paths that would have opened.
constexpr std::size_t kPairsAtOnce = 8;
// A path is left only after it has failed twice.
constexpr int kExchanges = 6;
constexpr std::size_t kLossProbesOfPair = 200;
constexpr std::size_t kPairsListed = 20;
// A hundred probes go out in this time.
constexpr Duration kContactTry = std::chrono::seconds(1);

struct Card {
  Address address;
  RemoteAddress memory;
};

struct ProberCard {
  std::size_t adapters = 0;
  std::array<Address, kMostAdapters> addresses{};
  std::array<std::size_t, kMostAdapters> packet_bytes{};
};

struct Pair {
  std::uint32_t first = 0, second = 0;
  PeerPath path;
  Errc failure = Errc::ok;
  double loss_percent = 0;
  std::size_t dropped_bytes = 0;  ///< A size of packet that both machines would use, and that never passes.
  Address silent_adapter{};  ///< One of the second machine's further adapters that does not answer, if there is any.

  bool is_direct() const { return failure == Errc::ok && path.kind == PeerPath::Kind::direct; }
  bool is_sound() const {
    return is_direct() && !has_dead_link() && loss_percent < kNotableLossPercent && !drops_large_packets();
  }
  bool has_dead_link() const { return silent_adapter != Address{}; }
  bool loses_heavily() const { return loss_percent >= kHeavyLossPercent; }
  bool drops_large_packets() const { return dropped_bytes != 0; }
  bool broken() const { return failure != Errc::ok || path.kind == PeerPath::Kind::detour; }
  bool involves(std::uint32_t machine) const { return first == machine || second == machine; }
};

/// It has an endpoint of its own, so that a pair that fails does not fail the job.
class Surveyor {
 public:
  explicit Surveyor(Job& job)
      : job_(job),
        peers_(job.domain()),
        queue_(job.domain()),
        endpoint_(job.domain(), peers_, queue_, {.address = Address{job.endpoint().address().ip}}),
        region_(job.domain(), bytes_of(word_)) {
    for (const Card& card : job.all_gather(Card{endpoint_.address(), region_.remote()})) {
      const auto same_machine = [&](const Card& other) { return other.address.ip == card.address.ip; };
      if (std::ranges::any_of(machines_, same_machine)) continue;
      if (card.address == endpoint_.address()) own_ = machines_.size();
      machines_.push_back(card);
      peers_.insert(card.address);
    }
  }

  const std::vector<Card>& machines() const { return machines_; }

  /// Each machine takes the half of the others that follow it, so every pair is tried once and nobody by all at once.
  /// TCP shows only the faults of the way out, so there both machines try it.
  std::vector<Pair> try_own_pairs() {
    if (!own_) return {};
    const std::size_t count = machines_.size();
    const std::size_t share = uses_tcp() ? count - 1 : (count - (*own_ < count / 2 ? 0 : 1)) / 2;
    std::vector<Pair> found;
    std::vector<std::uint64_t> words(count);
    std::map<Peer, int> exchanges_left;
    const auto exchange = [&](Peer peer) {
      const auto machine = static_cast<std::size_t>(peer);
      endpoint_.read(peer, machines_[machine].memory, bytes_of(words[machine])).check();
    };
    for (std::size_t begun = 0; begun < share || !exchanges_left.empty();) {
      if (begun < share && exchanges_left.size() < kPairsAtOnce) {
        const auto peer = static_cast<Peer>((*own_ + ++begun) % count);
        exchanges_left[peer] = kExchanges;
        exchange(peer);
        continue;
      }
      const Completion ended = queue_.next().value();
      if (ended.status.ok() && --exchanges_left[ended.peer] != 0) {
        exchange(ended.peer);
        continue;
      }
      exchanges_left.erase(ended.peer);
      found.push_back({static_cast<std::uint32_t>(*own_), static_cast<std::uint32_t>(ended.peer),
                       endpoint_.path(ended.peer), ended.status.code()});
    }
    return found;
  }

  /// Measures what the library has hidden on the direct paths. Every rank must call it.
  void probe(std::vector<Pair>& pairs) {
    Settings settings = job_.settings();
    if (machines_.size() == 1) return;
    settings.port = 0;
    std::optional<Prober> prober;
    if (own_) prober.emplace(network_of(settings), settings);
    const std::vector<ProberCard> cards = job_.all_gather(prober ? card_of(*prober) : ProberCard{});
    if (prober) {
      for (const ProberCard& card : cards) {
        for (const Address& address : std::span(card.addresses).first(card.adapters)) prober->welcome(address);
      }
    }
    answer_until_all_are_here(prober);
    for (Pair& pair : pairs) {
      const auto card = std::ranges::find(cards, machines_[pair.second].address.ip,
                                          [](const ProberCard& each) { return each.addresses.front().ip; });
      if (prober && pair.is_direct() && card != cards.end()) measure(*prober, *card, pair);
    }
    answer_until_all_are_here(prober);
  }

 private:
  bool uses_tcp() const { return network_of(job_.settings()) == Network::tcp; }

  static ProberCard card_of(const Prober& prober) {
    ProberCard card;
    for (const Address& address : prober.addresses()) {
      card.packet_bytes[card.adapters] = prober.limits(card.adapters).packet_bytes;
      card.addresses[card.adapters++] = address;
    }
    return card;
  }

  /// The pair gets the worst figures of its links.
  void measure(Prober& prober, const ProberCard& other, Pair& pair) const {
    const std::vector<Link> links = prober.links_to(std::span(other.addresses).first(other.adapters));
    for (const Link& link : links) {
      if (link != links.front() && is_dead(prober, link, links.front())) {
        pair.silent_adapter = link.other;
        continue;
      }
      const auto partner = std::ranges::find(other.addresses, link.other) - other.addresses.begin();
      const auto faults = faults_of(prober, link, other.packet_bytes[partner]);
      pair.loss_percent = std::max(pair.loss_percent, faults.loss_percent);
      pair.dropped_bytes = std::max(pair.dropped_bytes, faults.dropped_bytes);
    }
  }

  /// Whether the link is silent both before and after the other doctor has answered over a sound one.
  static bool is_dead(Prober& prober, const Link& link, const Link& sound) {
    const auto answers = [&](const Link& over, Duration timeout) {
      prober.turn_to(over);
      return prober.make_contact(timeout);
    };
    return !answers(link, kContactTry) && answers(sound, kSilence) && !answers(link, kContactTry);
  }

  Prober::HiddenFaults faults_of(Prober& prober, const Link& link, std::size_t others_packet_bytes) const {
    constexpr Prober::HiddenFaults kSilent{.loss_percent = 100};
    prober.turn_to(link);
    if (uses_tcp()) return prober.examine_connection(kLossProbesOfPair).value_or(kSilent);
    const auto small = prober.run({.bursts = kLossProbesOfPair});
    if (!small) return kSilent;
    const std::size_t bytes = std::min(prober.limits(link.adapter).packet_bytes, others_packet_bytes);
    const auto large = prober.run({.packet_bytes = bytes, .bursts = kTriesPerSize, .both_ways = true});
    return {100.0 * (kLossProbesOfPair - small->size()) / kLossProbesOfPair,
            large && large->empty() ? bytes + udp::header_bytes(link.other) : 0};
  }

  void answer_until_all_are_here(std::optional<Prober>& prober) {
    const std::jthread answering([&](const std::stop_token& stop) {
      while (prober && !stop.stop_requested()) prober->serve();
    });
    job_.barrier();
  }

  Job& job_;
  AddressVector peers_;
  CompletionQueue queue_;
  Endpoint endpoint_;
  std::uint64_t word_ = 0;
  MemoryRegion region_;
  std::vector<Card> machines_;      ///< The first rank of each.
  std::optional<std::size_t> own_;  ///< Unless another rank stands for this machine.
};

std::vector<Pair> gather_at_rank_0(Job& job, const std::vector<Pair>& own) {
  const ConstBytes bytes = std::as_bytes(std::span(own));
  const std::vector<std::size_t> sizes = job.all_gather(bytes.size());
  std::vector<Pair> all(job.rank() == 0 ? std::reduce(sizes.begin(), sizes.end()) / sizeof(Pair) : 0);
  job.world().gather(bytes, std::as_writable_bytes(std::span(all)), 0, sizes);
  return all;
}

/// Takes the machine in the most bad pairs, again and again, until none is left: a greedy vertex cover.
Findings name_bad_machines(std::vector<Pair> pairs, const std::vector<std::string>& names, bool (Pair::*is_bad)() const,
                           std::string_view fault) {
  std::erase_if(pairs, std::not_fn(is_bad));
  Findings findings;
  while (!pairs.empty()) {
    std::vector<std::size_t> counts(names.size());
    for (const Pair& pair : pairs) ++counts[pair.first], ++counts[pair.second];
    const auto worst = static_cast<std::uint32_t>(std::ranges::max_element(counts) - counts.begin());
    findings.push_back(
        {names[worst], Grade::problem,
         fmt::format("{} to {} of {} other machines", fault, counts[worst], names.size() - 1),
         "check its link, its MTU, its switch port and its neighbour table, or leave it out of the job"});
    std::erase_if(pairs, [&](const Pair& pair) { return pair.involves(worst); });
  }
  return findings;
}

std::string describe(const Pair& pair, const std::string& other) {
  if (pair.failure != Errc::ok) return fmt::format("cannot reach {}: {}", other, explain(pair.failure));
  if (!pair.is_direct()) return fmt::format("reaches {} by {}", other, pair.path.describe());
  if (pair.has_dead_link())
    return fmt::format("reaches {}, but not its adapter {}", other, host_text(pair.silent_adapter));
  if (pair.drops_large_packets())
    return fmt::format("gets no packet of {} bytes to {} and back", pair.dropped_bytes, other);
  return fmt::format("loses {:.1f}% of its round trips to {}", pair.loss_percent, other);
}

Findings report(std::vector<Pair> pairs, const std::vector<Card>& machines) {
  std::ranges::stable_sort(pairs, std::greater{}, [](const Pair& pair) {
    return std::tuple(pair.failure != Errc::ok, pair.path.kind, pair.has_dead_link(), pair.dropped_bytes,
                      pair.loss_percent);
  });
  std::set<std::pair<std::uint32_t, std::uint32_t>> listed;
  std::erase_if(pairs, [&](const Pair& pair) { return !listed.insert(std::minmax(pair.first, pair.second)).second; });
  std::vector<std::string> names;
  names.reserve(machines.size());
  for (const Card& card : machines) names.push_back(host_text(card.address));
  const std::size_t all = names.size() * (names.size() - 1) / 2;
  Findings findings{{"survey", pairs.empty() ? Grade::ok : Grade::note,
                     fmt::format("{} pairs of {} machines tried, of which {} answer on the direct path", all,
                                 names.size(), all - std::ranges::count(pairs, false, &Pair::is_direct)),
                     pairs.empty() ? "" : "jobs route around broken paths and repeat lost packets, which slows them"}};
  for (const auto& [is_bad, fault] : {std::pair(&Pair::broken, "no direct path"),
                                      {&Pair::has_dead_link, "a dead link between further adapters"},
                                      {&Pair::loses_heavily, "heavy loss on the paths"},
                                      {&Pair::drops_large_packets, "large packets vanish on the paths"}})
    std::ranges::move(name_bad_machines(pairs, names, is_bad, fault), std::back_inserter(findings));
  for (const Pair& pair : std::span(pairs).first(std::min(pairs.size(), kPairsListed))) {
    findings.push_back({names[pair.first], Grade::note, describe(pair, names[pair.second]),
                        fmt::format("run `sennit doctor {}` there, and `sennit doctor {}` on the other",
                                    names[pair.second], names[pair.first])});
  }
  return findings;
}

}  // namespace

Findings survey_job(const Settings& settings) {
  Job job = Job::join({.settings = settings});
  Surveyor surveyor(job);
  std::vector<Pair> own = surveyor.try_own_pairs();
  surveyor.probe(own);
  std::erase_if(own, std::mem_fn(&Pair::is_sound));
  const std::vector<Pair> pairs = gather_at_rank_0(job, own);
  job.barrier();
  return job.rank() == 0 ? report(pairs, surveyor.machines()) : Findings{};
}

}  // namespace sennit::tool::doctor
