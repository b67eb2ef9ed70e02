#include "doctor/survey.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <numeric>

#include "base/interface.hpp"
#include "sennit/sennit.hpp"

namespace sennit::tool::doctor {
namespace {

// Trying all pairs at once can silence paths that would have opened.
constexpr std::size_t kPairsAtOnce = 8;
// A path is left only after it has failed twice.
constexpr int kExchanges = 6;
constexpr std::size_t kPairsListed = 20;

struct Card {
  Address address;
  RemoteAddress memory;
};

/// A pair of machines that is not on its direct path.
struct Pair {
  std::uint32_t first = 0, second = 0;
  PeerPath path;
  Errc failure = Errc::ok;

  bool broken() const { return failure != Errc::ok || path.kind == PeerPath::Kind::detour; }
  bool involves(std::uint32_t machine) const { return first == machine || second == machine; }
};

/// It has an endpoint of its own, so that a pair that fails does not fail the job.
class Surveyor {
 public:
  explicit Surveyor(Job& job)
      : peers_(job.domain()),
        queue_(job.domain()),
        endpoint_(job.domain(), peers_, queue_),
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
  std::vector<Pair> try_own_pairs() {
    if (!own_) return {};
    const std::size_t count = machines_.size(), share = (count - (*own_ < count / 2 ? 0 : 1)) / 2;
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
      const Pair pair{static_cast<std::uint32_t>(*own_), static_cast<std::uint32_t>(ended.peer),
                      endpoint_.path(ended.peer), ended.status.code()};
      if (pair.broken() || pair.path.kind != PeerPath::Kind::direct) found.push_back(pair);
    }
    return found;
  }

 private:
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

/// Takes the machine in the most broken pairs, again and again, until none is left: a greedy vertex cover.
Findings name_bad_machines(std::vector<Pair> pairs, const std::vector<std::string>& names) {
  std::erase_if(pairs, [](const Pair& pair) { return !pair.broken(); });
  Findings findings;
  while (!pairs.empty()) {
    std::vector<std::size_t> counts(names.size());
    for (const Pair& pair : pairs) ++counts[pair.first], ++counts[pair.second];
    const auto worst = static_cast<std::uint32_t>(std::ranges::max_element(counts) - counts.begin());
    findings.push_back({names[worst], Grade::problem,
                        fmt::format("no direct path to {} of {} other machines", counts[worst], names.size() - 1),
                        "check its link, its switch port and its neighbour table, or leave it out of the job"});
    std::erase_if(pairs, [&](const Pair& pair) { return pair.involves(worst); });
  }
  return findings;
}

Findings report(std::vector<Pair> pairs, const std::vector<Card>& machines) {
  std::vector<std::string> names;
  names.reserve(machines.size());
  for (const Card& card : machines) names.push_back(host_text(card.address));
  const std::size_t all = names.size() * (names.size() - 1) / 2;
  Findings findings{{"survey", pairs.empty() ? Grade::ok : Grade::note,
                     fmt::format("{} pairs of {} machines tried, of which {} answer on the direct path", all,
                                 names.size(), all - pairs.size()),
                     pairs.empty() ? "" : "jobs route around broken paths, but more slowly"}};
  std::ranges::move(name_bad_machines(pairs, names), std::back_inserter(findings));
  std::ranges::stable_sort(pairs, std::greater{},
                           [](const Pair& pair) { return std::pair(pair.failure != Errc::ok, pair.path.kind); });
  for (const Pair& pair : std::span(pairs).first(std::min(pairs.size(), kPairsListed))) {
    const std::string how = pair.failure != Errc::ok
                                ? fmt::format("cannot reach {}: {}", names[pair.second], explain(pair.failure))
                                : fmt::format("reaches {} by {}", names[pair.second], pair.path.describe());
    findings.push_back({names[pair.first], Grade::note, how,
                        fmt::format("run `sennit doctor {}` there, and `sennit doctor {}` on the other",
                                    names[pair.second], names[pair.first])});
  }
  return findings;
}

}  // namespace

Findings survey_job(const Settings& settings) {
  Job job = Job::join({.settings = settings});
  Surveyor surveyor(job);
  const std::vector<Pair> pairs = gather_at_rank_0(job, surveyor.try_own_pairs());
  job.barrier();
  return job.rank() == 0 ? report(pairs, surveyor.machines()) : Findings{};
}

}  // namespace sennit::tool::doctor
