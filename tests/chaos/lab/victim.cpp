#include "chaos/lab/victim.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "chaos/check/digest.hpp"

namespace sennit::chaos {
namespace {

/// `close` never takes more than 10 s.
constexpr Instant kLongestClose = 15 * kSecond;
/// A binding may first wait for `restarted` to return, and a job finishes its step, after a recovery if need be.
constexpr Instant kLongestOtherClose = 45 * kSecond;

void rest(Instant time) { std::this_thread::sleep_for(std::chrono::nanoseconds(time)); }

/// Of a machine that has long been up: for any time, or until just before a power of two of nano-, micro- or
/// milliseconds, so that whatever counts those in too few bits wraps during the incarnation.
std::int64_t draw_uptime_seconds(Prng& prng) {
  constexpr Instant kDay = 86400 * kSecond;
  if (prng.one_in(2)) return prng.between(kDay, 400 * kDay) / kSecond;
  constexpr std::array<Instant, 3> kAboutAnHour = {Instant{1} << 42, Instant{1000} << 32, kMillisecond << 22};
  return (kAboutAnHour[prng.below(kAboutAnHour.size())] << prng.below(14)) / kSecond - prng.between(2, 20);
}

template <class Act>
Span timed(Act act) {
  const Instant before = wall_clock();
  act();
  return {before, wall_clock()};
}

}  // namespace

Victim::Victim(const LabOptions& options, const test::Netlab& lab, const Filters& filters, int worker)
    : options_(options),
      lab_(lab),
      filters_(filters),
      rank_(worker * options.ranks_each()),
      prng_(options.seed + 1, worker),
      clock_dice_(options.seed + 2, worker) {
  start(false);
}

Victim::~Victim() {
  if (process_ != 0) end_incarnation(SIGKILL);
}

std::vector<std::string> Victim::program() const {
  if (!options_.worker.empty()) return {options_.worker};
  const std::vector<std::string>& bindings = options_.bindings;
  const std::string binding = bindings.empty() ? "cpp" : bindings[rank_ / options_.ranks_each() % bindings.size()];
  if (binding == "cpp") return {std::filesystem::read_symlink("/proc/self/exe"), "chaos", "worker"};
  // Otherwise a library that libfabric loads turns a SIGTERM that comes before `main` into an exit with status 1.
  return {"env", "IPATH_NO_BACKTRACE=1", "FI_PROVIDER=sennit", fmt::format("FI_PROVIDER_PATH={}/lib", SENNIT_BUILD_DIR),
          SENNIT_BUILD_DIR "/bin/chaos-" + binding};
}

std::vector<std::string> Victim::command(bool clock_set_back) {
  // No incarnation has a home, so none can find what the one before it left on a disk.
  std::vector<std::string> words = {
      "env", "HOME=/nonexistent", fmt::format("SENNIT_KEY=chaos-trial-key-{:016}", options_.seed),
      options_.host_of(rank_) % 4 == 1 ? "SENNIT_PROVIDERS=shm,direct" : "SENNIT_PROVIDERS=shm,udp"};
  // Some incarnations have so little room for unexpected messages that they must push back, and some may not attach
  // memory.
  if (prng_.one_in(4)) words.insert(words.end(), {"SENNIT_UNEXPECTED_BYTES=65536", "SENNIT_UNEXPECTED_MESSAGES=16"});
  if (prng_.one_in(4)) words.emplace_back("SENNIT_ATTACH=0");
  if (options_.rails == 2) words.emplace_back("SENNIT_INTERFACE=eth0,eth1");
  if (!Filters::is_marked(rank_)) words.emplace_back("SENNIT_FLOWS=1");
  words.insert(words.end(), {"setpriv", "--clear-groups", fmt::format("--regid={}", Filters::kFirstPort + rank_)});
  const auto uptime = std::chrono::steady_clock::now().time_since_epoch() / std::chrono::seconds(1);
  const auto back = prng_.one_in(2) ? uptime : std::min(uptime, prng_.between(1, 60));
  const auto shift = clock_set_back ? -back : clock_dice_.one_in(2) ? draw_uptime_seconds(clock_dice_) - uptime : 0;
  if (shift != 0) words.insert(words.end(), {"unshare", "--time", fmt::format("--monotonic={}", shift)});
  std::ranges::copy(program(), std::back_inserter(words));
  words.insert(words.end(),
               {"--roster=roster", fmt::format("--largest={}", options_.largest), "--workload=" + options_.workload,
                fmt::format("--seat={}", rank_), fmt::format("--rate={}", options_.rate),
                fmt::format("--reach={}", options_.lose_host ? options_.workers() / 2 : 4 * options_.ranks_each())});
  // A job knows a replacement by its arguments, so those are the same in every incarnation.
  words.insert(words.begin() + 1, fmt::format("CHAOS_SEED={}", prng_.below(1'000'000'000)));
  if (options_.bystanders != 0) words.push_back(fmt::format("--bystanders={}", options_.bystanders));
  if (!options_.bindings.empty()) words.emplace_back("--among-bindings");
  if (options_.lose_host) words.emplace_back("--steady");
  if (rank_ == 0 && options_.late_start_seconds > 0)
    words.push_back(fmt::format("--late-start={}", options_.late_start_seconds));
  return words;
}

void Victim::start(bool clock_set_back) {
  process_ = lab_.start(options_.host_of(rank_), options_.folder, command(clock_set_back));
}

bool Victim::has_ended() const {
  siginfo_t ended{};
  waitid(P_PID, process_, &ended, WEXITED | WNOHANG | WNOWAIT);
  return ended.si_pid != 0;
}

std::filesystem::path Victim::latest_ready() const {
  std::error_code missing;
  return std::filesystem::read_symlink(fmt::format("{}/{}.latest", options_.folder, rank_), missing);
}

std::filesystem::path Victim::latest_record() const {
  std::filesystem::path latest;
  for (const auto& file : files_under({&options_.folder, 1}, Record::kExtension)) {
    if (file.filename().string().starts_with(fmt::format("{}-", rank_))) latest = file;
  }
  return latest;
}

bool Victim::has_posted(std::size_t operations) const {
  const std::filesystem::path file = latest_record();
  return !file.empty() && Record(file).entries().size() >= operations;
}

Span Victim::end_incarnation(int signal) {
  const bool had_ended = has_ended();
  const Instant before = wall_clock();
  ::kill(process_, signal);
  // No instruction of a process runs once SIGKILL is sent, but its memory takes a while to free.
  const Instant sent = wall_clock();
  int status = 0;
  bool hung = false;
  const bool is_plain = options_.bindings.empty() && options_.workload != "job";
  while (waitpid(process_, &status, WNOHANG) == 0) {
    rest(kMillisecond);
    if (wall_clock() - before > (is_plain ? kLongestClose : kLongestOtherClose) && signal != SIGKILL)
      hung = ::kill(process_, SIGKILL) == 0;
  }
  process_ = 0;
  ended_ = latest_ready();
  const Span took{before, signal == SIGKILL ? sent : wall_clock()};
  if (had_ended || hung || (status != 0 && !(WIFSIGNALED(status) && WTERMSIG(status) == signal)))
    write_down("crash", took, took);
  return took;
}

// An incarnation's buffers take some 200 MB, nearly all of it blank, and a run has hundreds of incarnations.
void Victim::shrink_record() {
  const std::filesystem::path latest = latest_record();
  if (latest.empty()) return;
  const std::string command = fmt::format("fallocate --dig-holes '{}'", latest.string());
  shrinking_.push_back(std::async(std::launch::async, [command] { return std::system(command.c_str()); }));
}

void Victim::suffer(const Blow& blow) {
  rest(blow.wait);
  if (!blow.harms_process() && blow.sets.empty()) return cut_hosts(blow);
  if (blow.ends_incarnation()) {
    const Span ended = end_incarnation(blow.kind == "kill" ? SIGKILL : SIGTERM);
    shrink_record();
    rest(blow.length);
    const Instant now = wall_clock();
    write_down(blow.kind, ended, {now, now});
    if (blow.new_address) rank_ ^= 1;
    return start(blow.clock_set_back);
  }
  const auto apply = [&](bool on) {
    return timed([&] {
      if (blow.sets.empty()) {
        ::kill(process_, on ? SIGSTOP : SIGCONT);
      } else {
        filters_.put(rank_, blow.sets, on);
      }
    });
  };
  const Span began = apply(true);
  rest(blow.length - 2 * began.length());
  // With a second adapter, the partner is still reached directly.
  const bool leaves_partner = blow.kind == "apart" && options_.rails == 1;
  const int partner = Filters::partner_of(options_.host_of(rank_));
  write_down(blow.kind, began, apply(false), {}, leaves_partner ? std::vector{partner} : std::vector<int>());
}

// The worker's host is cut off from all others, alone or with the next host; or only what it sends to the next is
// dropped.
void Victim::cut_hosts(const Blow& blow) {
  const int own = options_.host_of(rank_), next = (own + 1) % options_.hosts;
  const bool one_way = blow.kind == "one-way";
  const std::vector<int> side = blow.kind == "cut-two-hosts" ? std::vector{own, next} : std::vector{own};
  std::vector<int> others;
  for (int host = 0; host < options_.hosts; ++host) {
    if (one_way ? host == next : std::ranges::count(side, host) == 0) others.push_back(host);
  }
  const Span began = timed([&] { filters_.cut_hosts(rank_, side, others, !one_way); });
  rest(blow.length - 2 * began.length());
  write_down(blow.kind, began, timed([&] { filters_.heal_hosts(rank_); }), side, one_way ? others : std::vector<int>());
}

void Victim::kill() {
  const Span ended = end_incarnation(SIGKILL);
  write_down("kill", ended, ended);
}

void Victim::close() {
  if (process_ != 0) end_incarnation(SIGTERM);
}

void Victim::write_down(std::string_view kind, Span begin, Span end, const std::vector<int>& hosts,
                        const std::vector<int>& far_hosts) const {
  const auto ranks_on = [this](const std::vector<int>& some_hosts) {
    std::string list;
    for (int rank = 0; rank < options_.workers() * options_.ranks_each(); ++rank) {
      if (std::ranges::count(some_hosts, options_.host_of(rank)) != 0) list += fmt::format(",{}", rank);
    }
    return list;
  };
  std::string ranks = std::to_string(rank_) + ranks_on(hosts);
  if (const std::string far_side = ranks_on(far_hosts); !far_side.empty()) ranks += '/' + far_side.substr(1);
  const auto middle = [](Span span) { return seconds(span.begin + span.length() / 2); };
  std::ofstream(options_.folder + "/faults", std::ios::app)
      << fmt::format("{} {} {:.6f} {:.6f} {:.6f}\n", kind, ranks, middle(begin), middle(end),
                     seconds(std::max(begin.length(), end.length()) / 2));
}

}  // namespace sennit::chaos
