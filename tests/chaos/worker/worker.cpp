#include "chaos/worker/worker.hpp"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <set>

#include "chaos/worker/load.hpp"
#include "chaos/worker/vital_signs.hpp"

namespace sennit::chaos {
namespace {

constexpr auto kLongestWait = std::chrono::milliseconds(5);
constexpr auto kLinger = std::chrono::seconds(1);

struct Options {
  std::string roster, folder = ".";
  Rank rank = 0;
  std::size_t reach = 4, stride = 1, bystanders = 0;
  std::uint64_t seed = 1;
  double rate = 0, seconds = 0, late_start = 0;
  bool steady = false, huge = false;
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

void close_in_good_order(Workshop& shop, Load& load) {
  IncarnationFacts& facts = shop.record.facts();
  facts.closing = wall_clock();
  shop.library.close(kLinger);
  while (load.take_completions(Duration::zero()) > 0) continue;
  shop.record.add(Note{facts.closing, wall_clock(), Note::Topic::computing});
  facts.closed = true;
}

void live(const Options& options, const OpenLibrary& open) {
  std::signal(SIGTERM, [](int) { asked_to_close = true; });
  const std::vector<Address> roster = read_roster(options.roster);
  if (options.rank >= roster.size() || roster.size() < 2) throw std::invalid_argument("the roster is too short");
  const Instant birth = wall_clock();
  Record record(options.folder, incarnation_id(options.rank, birth));
  const std::vector<Rank> neighbours = neighbours_of(options.rank, roster.size(), options);
  for (const Rank rank : neighbours) record.add(Neighbour{rank, roster[rank].ip == roster[options.rank].ip});

  VitalSigns signs(record);
  const std::unique_ptr<Library> library =
      open(with_bystanders(roster, options.bystanders), options.rank, bytes_of(record.memory().region));
  Workshop shop(record, *library, Prng(options.seed, options.rank), options.huge);
  Load load(shop, options.rate);
  for (const Rank rank : neighbours) {
    const std::vector<Rank> theirs = neighbours_of(rank, roster.size(), options);
    load.add_neighbour(rank, std::ranges::find(theirs, options.rank) - theirs.begin());
  }
  Prng habits(options.seed + 1, options.rank);
  Computations computations(record, habits);
  const Instant ready = record.facts().ready = wall_clock();
  if (options.late_start > 0) computations.run_until(ready, ready + static_cast<Instant>(options.late_start * kSecond));

  while (!asked_to_close) {
    const Instant now = wall_clock();
    if (options.seconds > 0 && seconds(now - birth) > options.seconds) break;
    signs.turn(now);
    load.post(now);
    load.take_completions(kLongestWait);
    if (!options.steady) computations.run_if_due(wall_clock());
  }
  close_in_good_order(shop, load);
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
  command.add_option("--seed", options->seed, "Decides the operations");
  command.add_option("--rate", options->rate, "Sends and accesses a second; 0 is as many as can be");
  command.add_option("--seconds", options->seconds, "Close after so long; 0 waits for SIGTERM");
  command.add_option("--late-start", options->late_start, "Compute for so many seconds before posting anything");
  command.add_flag("--steady", options->steady, "Never leave the library to compute");
  command.add_flag("--huge", options->huge, "Now and then send, write and read up to 8 MiB, not just 512 KiB");
  command.callback([options, open] { live(*options, open); });
}

}  // namespace sennit::chaos
