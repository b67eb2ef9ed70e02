#include "chaos/lab/trial.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <deque>
#include <fstream>
#include <future>

#include "chaos/check/checks.hpp"
#include "chaos/lab/victim.hpp"

namespace sennit::chaos {
namespace {

/// After the last fault, long enough for the deadline and then for traffic to show that it has resumed.
constexpr auto kAftermath = std::chrono::seconds(12);
constexpr Instant kLongestWait = 60 * kSecond;
/// The lost host's peers hold operations for it about this long.
constexpr Instant kLatencyWindow = 10 * kSecond;
constexpr std::uint32_t kTimedOneIn = 16;

void write_roster(const LabOptions& options) {
  std::ofstream roster(options.folder + "/roster");
  for (int rank = 0; rank < options.workers() * options.ranks_each(); ++rank) {
    roster << test::Netlab::ip_of(options.host_of(rank)) << ':' << Filters::kFirstPort + rank << '\n';
  }
}

template <class Act>
void for_each_at_once(std::deque<Victim>& victims, Act act) {
  std::vector<std::future<void>> threads;
  for (std::size_t worker = 0; worker < victims.size(); ++worker) {
    threads.push_back(std::async(std::launch::async, act, std::ref(victims[worker]), worker));
  }
  for (std::future<void>& thread : threads) thread.get();
}

/// Waits until the condition holds, or for `kLongestWait`. The check then reports whatever is missing.
template <class Condition>
void await(std::chrono::milliseconds period, Condition holds) {
  const Instant deadline = wall_clock() + kLongestWait;
  while (!holds() && wall_clock() < deadline) std::this_thread::sleep_for(period);
}

/// On a busy machine a few seconds may hold little work, and so little for the check to find.
void await_operations(const std::deque<Victim>& victims, std::size_t count) {
  const auto is_done = [count](const Victim& victim) { return victim.has_ended() || victim.has_posted(count); };
  await(std::chrono::milliseconds(100), [&] { return std::ranges::any_of(victims, is_done); });
}

/// A killed rank is missing from its job until its replacement has joined.
void await_replacement(const Victim& victim) {
  await(std::chrono::milliseconds(20), [&] { return victim.is_replaced(); });
}

/// Returns when the faults were over, and host 0 was killed if that was asked for.
Instant run_workers(const LabOptions& options) {
  const test::Netlab lab(options.hosts, options.profile, options.rails);
  if (options.delay_us != 0) lab.run(fmt::format("delay {}", options.delay_us));
  const Filters filters(lab, options);
  std::deque<Victim> victims;
  for (int worker = 0; worker < options.workers(); ++worker) victims.emplace_back(options, lab, filters, worker);
  const auto earliest_end = std::chrono::steady_clock::now() + std::chrono::duration<double>(options.seconds);
  // A job goes on only with most of its ranks, so it gets one fault of each kind at a time, with the gap between them.
  // A script says for itself which faults overlap.
  const bool take_turns = options.workload == "job" && options.script.empty();
  std::mutex process_fault, network_fault;
  for_each_at_once(victims, [&](Victim& victim, int worker) {
    for (const Blow& blow : schedule_for(options, worker)) {
      std::unique_lock turn(blow.harms_process() ? process_fault : network_fault, std::defer_lock);
      if (take_turns) turn.lock();
      victim.suffer(blow);
      if (take_turns && blow.ends_incarnation()) await_replacement(victim);
    }
  });
  std::this_thread::sleep_until(earliest_end);
  if (options.operations != 0) await_operations(victims, options.operations);

  const Instant over = wall_clock();
  if (options.lose_host) {
    for_each_at_once(victims, [&](Victim& victim, int worker) {
      if (worker < options.per_host) victim.kill();
    });
  }
  if (options.faults > 0 || options.lose_host) std::this_thread::sleep_for(kAftermath);
  for_each_at_once(victims, [](Victim& victim, int) { victim.close(); });
  fmt::print("network faults: {}\n", filters.summary());
  return over;
}

void print_latency_of_survivors(const LabOptions& options, Instant death) {
  std::array<std::vector<Instant>, 2> latencies;
  for (const auto& file : files_under({&options.folder, 1}, Record::kExtension)) {
    const Record record(file);
    if (options.host_of(rank_of(record.facts().incarnation)) == 0) continue;
    for (const Entry& entry : record.entries()) {
      const bool initiated = entry.kind == Kind::send || is_access(entry.kind);
      if (!initiated || options.host_of(entry.rank) == 0 || std::abs(entry.posted - death) > kLatencyWindow) continue;
      latencies[entry.posted > death].push_back((entry.ended != 0 ? entry.ended : kEndOfTime) - entry.posted);
    }
  }
  for (const bool after : {false, true}) {
    std::vector<Instant>& all = latencies[after];
    std::ranges::sort(all);
    fmt::print("among the others, in the 10 s {} host 0 died: {} operations, median {:.3f} ms, p99 {:.3f} ms\n",
               after ? "after" : "before", all.size(), 1000 * seconds(all.at(all.size() / 2)),
               1000 * seconds(all.at(all.size() * 99 / 100)));
  }
}

}  // namespace

bool run_trial(LabOptions options) {
  if (options.folder.empty()) options.folder = fmt::format("/dev/shm/sennit-chaos-{}", getpid());
  if (!options.worker.empty()) options.worker = std::filesystem::absolute(options.worker);
  if (!std::filesystem::create_directories(options.folder)) throw std::invalid_argument(options.folder + " exists");
  const std::string faults = options.folder + "/faults";
  std::ofstream(faults) << "# KIND Ranks BEGIN END SLACK\n";
  write_roster(options);

  const Instant began = wall_clock(), over = run_workers(options);
  fmt::print("seed {}: {} workers on {} hosts for {:.0f} s\n", options.seed, options.workers(), options.hosts,
             seconds(wall_clock() - began));
  if (options.lose_host) print_latency_of_survivors(options, over);
  digest_all({&options.folder, 1}, options.folder, options.bindings.empty() ? kTimedOneIn : 1);
  const bool held = check_and_report({.folders = {options.folder}, .faults = faults, .records_can_be_lost = false});
  if (held && !options.keep) {
    std::filesystem::remove_all(options.folder);
  } else {
    fmt::print("the records are in {}\n", options.folder);
  }
  return held;
}

}  // namespace sennit::chaos
