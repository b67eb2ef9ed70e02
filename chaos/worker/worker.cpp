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
  Seat seat = 0;
  std::size_t reach = 4, stride = 1, bystanders = 0;
  std::uint64_t seed = 1;
  double rate = 0, seconds = 0;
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

/// The seat next to it on each side, and then every `stride`-th. Each is a neighbour of its neighbours.
std::vector<Seat> neighbours_of(Seat seat, std::size_t seats, const Options& options) {
  std::set<Seat> found;
  for (std::size_t step = 0; step < options.reach; ++step) {
    const std::size_t distance = (1 + step * options.stride) % seats;
    found.insert({Seat((seat + distance) % seats), Seat((seat + seats - distance) % seats)});
  }
  found.erase(seat);
  return {found.begin(), found.end()};
}

/// Stays out of the library now and then: mostly for a moment, and sometimes for longer than any deadline.
class Computations {
 public:
  Computations(Record& record, Dice& dice) : record_(record), dice_(dice) { plan(); }

  void run_if_due(Instant now) {
    if (now < next_) return;
    const Instant end = now + (dice_.one_in(25) ? 11 * kSecond : dice_.between(kMillisecond, 400 * kMillisecond));
    record_.add(Note{now, end, Note::Topic::computing});
    while (wall_clock() < end && !asked_to_close) std::this_thread::sleep_for(kLongestWait);
    plan();
  }

 private:
  void plan() { next_ = wall_clock() + dice_.between(kSecond, 20 * kSecond); }

  Record& record_;
  Dice& dice_;
  Instant next_ = 0;
};

void close_in_good_order(Workshop& shop, Load& load) {
  LifeFacts& facts = shop.record.facts();
  facts.closing = wall_clock();
  shop.library.close(kLinger);
  while (load.take_completions(Duration::zero()) > 0) continue;
  shop.record.add(Note{facts.closing, wall_clock(), Note::Topic::computing});
  facts.closed = true;
}

void live(const Options& options, const OpenLibrary& open) {
  std::signal(SIGTERM, [](int) { asked_to_close = true; });
  const std::vector<Address> roster = read_roster(options.roster);
  if (options.seat >= roster.size() || roster.size() < 2) throw std::invalid_argument("the roster is too short");
  const Instant birth = wall_clock();
  Record record(options.folder, life_id(options.seat, birth));
  const std::vector<Seat> neighbours = neighbours_of(options.seat, roster.size(), options);
  for (const Seat seat : neighbours) record.add(Neighbour{seat, roster[seat].ip == roster[options.seat].ip});

  VitalSigns signs(record);
  const std::unique_ptr<Library> library =
      open(with_bystanders(roster, options.bystanders), options.seat, bytes_of(record.memory().region));
  Workshop shop(record, *library, Dice(options.seed, options.seat), options.huge);
  Load load(shop, options.rate);
  for (const Seat seat : neighbours) {
    const std::vector<Seat> theirs = neighbours_of(seat, roster.size(), options);
    load.add_neighbour(seat, std::ranges::find(theirs, options.seat) - theirs.begin());
  }
  Dice habits(options.seed + 1, options.seat);
  Computations computations(record, habits);
  record.facts().ready = wall_clock();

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
  command.add_option("--roster", options->roster, "A file with the IP:PORT of each seat")->required();
  command.add_option("--seat", options->seat, "Which of them this worker takes, from 0")->required();
  command.add_option("--folder", options->folder, "Where the record goes");
  command.add_option("--reach", options->reach, "Neighbours on each side")->check(CLI::Range(1UL, kMostNeighbours / 2));
  command.add_option("--stride", options->stride, "Seats from one neighbour to the next");
  command
      .add_option("--bystanders", options->bystanders, "Insert so many further addresses, which are never contacted")
      ->check(CLI::Range(0, 1'000'000));
  command.add_option("--seed", options->seed, "Decides the operations");
  command.add_option("--rate", options->rate, "Sends and accesses a second; 0 is as many as can be");
  command.add_option("--seconds", options->seconds, "Close after so long; 0 waits for SIGTERM");
  command.add_flag("--steady", options->steady, "Never leave the library to compute");
  command.add_flag("--huge", options->huge, "Now and then send, write and read up to 8 MiB, not just 512 KiB");
  command.callback([options, open] { live(*options, open); });
}

}  // namespace sennit::chaos
