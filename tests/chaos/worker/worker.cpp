#include "chaos/worker/worker.hpp"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <future>
#include <set>

#include "chaos/worker/life.hpp"
#include "chaos/worker/load.hpp"
#include "chaos/worker/planted_bugs.hpp"

namespace sennit::chaos {
namespace {

constexpr auto kLongestWait = std::chrono::milliseconds(5);
constexpr auto kLookForRestarts = std::chrono::milliseconds(50);
/// On an overloaded machine: docs/promises.md.
constexpr std::size_t kFewestPeersOfHub = 285;

struct Options {
  std::string roster, folder = ".", workload = "operations";
  Rank rank = 0;
  std::size_t reach = 4, stride = 1, bystanders = 0, largest = kLargePayload;
  std::uint64_t seed = 1;
  double rate = 0, seconds = 0, late_start = 0;
  bool steady = false, among_bindings = false;
};

std::atomic<bool> asked_to_close = false;

std::vector<Address> read_roster(const std::string& path) {
  std::vector<Address> roster;
  std::ifstream file(path);
  for (std::string word; file >> word;) {
    const std::optional<Address> address = Address::parse(word);
    if (!address) throw std::invalid_argument("the roster has '" + word + "' where IP:PORT should be");
    roster.push_back(*address);
  }
  return roster;
}

/// Bystanders are addresses that the library is told of and never needs, as are most ranks of a large job.
std::vector<Address> with_bystanders(std::vector<Address> roster, std::size_t count) {
  constexpr std::uint32_t kFirstIp = 0x7f400000;  // 127.64.0.0
  constexpr std::uint16_t kDiscardPort = 9;
  for (std::uint32_t i = 0; i < count; ++i) roster.push_back(Address::ipv4(kFirstIp + i, kDiscardPort));
  return roster;
}

/// The rank next to it on each side, and then every `stride`-th. Each is a neighbour of its neighbours.
std::vector<Rank> neighbours_of(Rank rank, std::size_t ranks, const Options& options) {
  std::set<Rank> found;
  for (std::size_t step = 0; step < options.reach; ++step) {
    const std::size_t distance = (1 + step * options.stride) % ranks;
    found.insert({Rank((rank + distance) % ranks), Rank((rank + ranks - distance) % ranks)});
  }
  found.erase(rank);
  return {found.begin(), found.end()};
}

/// Stays out of the library now and then: mostly for a moment, and sometimes for longer than any deadline.
class Computations {
 public:
  Computations(Record& record, Prng& prng) : record_(record), prng_(prng) { plan(); }

  void run_if_due(Instant now) {
    if (now < next_) return;
    run_until(now, now + (prng_.one_in(25) ? 11 * kSecond : prng_.between(kMillisecond, 400 * kMillisecond)));
  }
  void run_until(Instant now, Instant end) {
    record_.add(Note{now, end, Note::Topic::computing});
    while (wall_clock() < end && !asked_to_close) std::this_thread::sleep_for(kLongestWait);
    plan();
  }

 private:
  void plan() { next_ = wall_clock() + prng_.between(kSecond, 20 * kSecond); }

  Record& record_;
  Prng& prng_;
  Instant next_ = 0;
};

/// Tells the library of each incarnation that announces itself, the first of each rank too.
void tell_of_restarts(const Life& life, Library& library) {
  for (std::map<Rank, IncarnationId> known; !asked_to_close; std::this_thread::sleep_for(kLookForRestarts)) {
    for (const Neighbour& neighbour : life.record.neighbours()) {
      const IncarnationId latest = life.announced_at(neighbour.rank);
      if (asked_to_close || std::exchange(known[neighbour.rank], latest) == latest) continue;
      if (!library.restarted(Peer(neighbour.rank))) continue;
      life.record.add(Note{.end = wall_clock(), .topic = Note::Topic::told, .rank = neighbour.rank, .value = latest});
    }
  }
}

void live_under_load(const Life& life, const Options& options, const OpenLibrary& open) {
  Record& record = life.record;
  IncarnationFacts& facts = record.facts();
  const std::vector<Rank> neighbours = neighbours_of(life.rank, life.roster.size(), options);
  for (const Rank rank : neighbours) life.add_neighbour(rank);
  const std::unique_ptr<Library> library =
      with_planted_bug(open({with_bystanders(life.roster, options.bystanders), life.rank,
                             bytes_of(record.memory().region), options.among_bindings}));
  Workshop shop(record, *library, Prng(options.seed, life.rank), options.largest, !options.among_bindings);
  facts.notes_events = shop.features.events;
  facts.watches_polled_peers = shop.features.watches_polled_peers;
  facts.completions_in_order = shop.features.completions_in_order;
  Load load(shop, options.rate);
  for (const Rank rank : neighbours) {
    const std::vector<Rank> theirs = neighbours_of(rank, life.roster.size(), options);
    load.add_neighbour(rank, std::ranges::find(theirs, life.rank) - theirs.begin());
  }
  Prng habits(options.seed + 1, life.rank);
  Computations computations(record, habits);
  life.announce();
  std::future<void> teller;
  if (shop.features.hears_of_restarts)
    teller = std::async(std::launch::async, [&] { tell_of_restarts(life, *library); });
  if (options.late_start > 0)
    computations.run_until(facts.ready, facts.ready + static_cast<Instant>(options.late_start * kSecond));

  while (!asked_to_close || (teller.valid() && teller.wait_for(Duration::zero()) != std::future_status::ready)) {
    const Instant now = wall_clock();
    if (options.seconds > 0 && seconds(now - birth_of(facts.incarnation)) > options.seconds) asked_to_close = true;
    life.signs.turn(now);
    load.post(now);
    load.take_completions(kLongestWait);
    if (!options.steady) computations.run_if_due(wall_clock());
  }
  if (teller.valid()) teller.get();
  facts.closing = wall_clock();
  const bool delivered = load.close();
  life.signs.forget_waits();  // The library's `close` is timed by the clock, however busy the machine is.
  load.take_last_completions(delivered);
  const Instant closed = wall_clock();
  life.signs.turn(closed);
  record.add(Note{facts.closing, closed, Note::Topic::computing});
  facts.closed = true;
}

void live(const Options& options, const OpenLibrary& open) {
  std::signal(SIGTERM, [](int) { asked_to_close = true; });
  const std::vector<Address> roster = read_roster(options.roster);
  if (options.rank >= roster.size() || roster.size() < 2) throw std::invalid_argument("the roster is too short");
  Record record(options.folder, incarnation_id(options.rank, wall_clock()));
  VitalSigns signs(record);
  record.facts().machine = Rank(std::ranges::find(roster, roster[options.rank].ip, &Address::ip) - roster.begin());
  record.facts().among_hubs = options.workload == "crowd" || roster.size() + options.bystanders >= kFewestPeersOfHub;
  const Life life{roster, options.rank, options.folder, options.largest, record, signs, asked_to_close};
  const Prng prng(options.seed, record.facts().incarnation);
  if (options.workload == "crowd") {
    record.facts().workload = Workload::crowd;
    live_in_crowd(life, prng);
  } else {
    live_under_load(life, options, open);
  }
}

}  // namespace

void define_worker(CLI::App& command, const OpenLibrary& open) {
  const auto options = std::make_shared<Options>();
  command.option_defaults()->always_capture_default();
  command.add_option("--roster", options->roster, "A file with the IP:PORT of each rank")->required();
  command.add_option("--seat", options->rank, "Which of them this worker takes, from 0")->required();
  command.add_option("--folder", options->folder, "Where the record goes");
  command.add_option("--reach", options->reach, "Neighbours on each side")->check(CLI::Range(1UL, kMostNeighbours / 2));
  command.add_option("--stride", options->stride, "Ranks from one neighbour to the next");
  command
      .add_option("--bystanders", options->bystanders, "Insert so many further addresses, which are never contacted")
      ->check(CLI::Range(0, 1'000'000));
  command.add_option("--seed", options->seed, "Decides the operations")->envname("CHAOS_SEED");
  command.add_option("--rate", options->rate, "Sends and accesses a second; 0 is as many as can be");
  command.add_option("--seconds", options->seconds, "Close after so long; 0 waits for SIGTERM");
  command.add_option("--late-start", options->late_start, "Compute for so many seconds before posting anything");
  command.add_flag("--steady", options->steady, "Never leave the library to compute");
  command.add_option("--largest", options->largest, "Now and then send, write and read up to so many bytes")
      ->check(CLI::Range(kLargePayload, kHugePayload));
  command.add_flag("--among-bindings", options->among_bindings, "As `sennit chaos --bindings` starts it");
  command.add_option("--workload", options->workload)->check(CLI::IsMember({"operations", "crowd"}));
  command.callback([options, open] { live(*options, open); });
}

}  // namespace sennit::chaos
