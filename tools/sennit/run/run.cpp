// `sennit run`: starts this machine's ranks of a job, and on the first machine hosts the bootstrap server.
#include "run/run.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sched.h>

#include <cstring>
#include <ranges>

#include "base/job_key.hpp"
#include "command.hpp"
#include "fabric/witness/witness.hpp"
#include "job/bootstrap/bootstrap_server.hpp"
#include "job/bootstrap/departure.hpp"
#include "job/bootstrap/hosts.hpp"
#include "job/bootstrap/rank_record.hpp"
#include "job/recovery/notice.hpp"
#include "job/recovery/view_records.hpp"
#include "providers/tcp/tcp_provider.hpp"

namespace sennit::tool {
namespace {

constexpr int kMostRanks = 1 << 24;
constexpr Duration kLookupTimeout = std::chrono::seconds(30);
// The other machines may be cut off or paused for 5 s, and then still need proof that our ranks have exited.
constexpr Duration kLingerAfterFailure = std::chrono::seconds(6);
// As a large job ends, its FINs overflow queues. A peer that has lost our last acknowledgement then waits out its
// timeout, unless the witness still answers its next question. See journal/thousand-machines.md.
constexpr Duration kLingerForEachRank = std::chrono::milliseconds(2), kLongestLinger = std::chrono::seconds(2);

void check(const RunOptions& options) {
  if (options.node_rank >= options.nodes) throw CLI::ValidationError("--node-rank must be less than --nodes");
  if (options.first_size > options.ranks) throw CLI::ValidationError("-n is the largest size: at least --start-with");
  if (options.ranks < options.nodes) throw CLI::ValidationError("-n counts all machines' ranks: at least --nodes");
  if (options.spares > (kMostRanks - options.ranks) / options.nodes)
    throw CLI::ValidationError(fmt::format("a job has at most {} processes, --spares included", kMostRanks));
  if (options.nodes > 1 && options.join.empty() && (options.root.empty() || options.root.ends_with(":0"))) {
    throw CLI::ValidationError("--nodes needs --root HOST:PORT, a free UDP port of the machine with --node-rank 0");
  }
}

/// The word as a shell must be given it.
std::string quoted_for_shell(std::string_view word) {
  const auto is_plain = [](unsigned char letter) {
    return std::isalnum(letter) != 0 || std::strchr("-_./:,=+@%", letter) != nullptr;
  };
  if (!word.empty() && std::ranges::all_of(word, is_plain)) return std::string(word);
  std::string text = "'";
  for (const char letter : word) text += letter == '\'' ? std::string("'\\''") : std::string(1, letter);
  return text + "'";
}

std::string name_of_job(const RunOptions& options) {
  if (std::string name = bootstrap::trimmed_name(options.name); !name.empty()) return name;
  if (!options.has_other_machines()) return bootstrap::fresh_name();
  std::string line = "sennit run --name " + bootstrap::fresh_name();
  const auto subcommand = std::ranges::find(given_words, std::string_view("run"));
  const auto command = given_words.end() - std::ssize(options.command);
  for (auto word = subcommand + 1; word < given_words.end(); ++word) {
    const std::string_view text = *word;
    if (word >= command || !text.starts_with("--name")) {
      line += ' ' + quoted_for_shell(text);
    } else if (text == "--name") {
      ++word;  // Its value is empty.
    }
  }
  throw CLI::ValidationError(
      fmt::format("a job on several machines needs a name, from --name or {}. Give one name to all its machines, and "
                  "another to each other job, such as:\n    {}",
                  bootstrap::kNameVariable, line));
}

std::vector<int> allowed_cpus() {
  cpu_set_t allowed{};
  if (sched_getaffinity(0, sizeof allowed, &allowed) != 0) throw_system_error("list the CPUs");
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  return cpus;
}

Settings bootstrap_server_settings(const RunOptions& options) {
  Settings settings = Settings::from_environment();
  if (settings.key.empty() && !options.has_other_machines()) settings.key = generate_key_text();
  // A rank exchanges one or two messages with the bootstrap server, which are not worth a ring in shared memory.
  bool some_have_no_network = !bootstrap::has_network(settings.providers);
  for (const std::string& list : options.providers) {
    Settings of_rank;
    of_rank.set("providers", list);
    some_have_no_network |= !bootstrap::has_network(of_rank.providers);
  }
  if (!options.providers.empty()) settings.set("providers", options.providers.front());
  settings.providers = std::string(some_have_no_network ? "shm," : "") + (tcp::is_selected(settings) ? "tcp" : "udp");
  settings.port = 0;
  if (options.node_rank != 0) return settings;
  // This waits for the root's name, which must be over before the supervisor holds signals back.
  std::string facing = bootstrap::interface_towards(options.root, {}, now() + kLookupTimeout);
  if (settings.interface.empty()) settings.interface = std::move(facing);
  return settings;
}

Address bootstrap_server_address(const RunOptions& options, Fabric& fabric) {
  Domain domain(fabric);
  const Address own{Endpoint(domain).address().ip};
  if (options.root.empty()) return own;
  const Address root = bootstrap::resolve_root(options.root, own, now() + kLookupTimeout);
  if (!bootstrap::is_this_machine(root)) {
    throw CLI::ValidationError(fmt::format("--root {} is not this machine, which has --node-rank 0", options.root));
  }
  return root;
}

/// Tells the bootstrap server of the ranks that end for good, where it could otherwise mislead somebody.
class EndReporter {
 public:
  EndReporter(const RunOptions& options, const Settings& settings, std::string root, const FileDescriptor& records)
      : options_(options), settings_(settings), root_(std::move(root)), records_(records) {}

  void report(int rank, bool succeeded) try {
    if (options_.slots() == 1) return;  // It never joins through the server.
    const auto index = static_cast<int>(std::ranges::find(slots_, rank) - slots_.begin());
    const auto record = bootstrap::RankRecord(bootstrap::RankRecord::location(records_, index)).read();
    if (record && !record->referral.members.empty()) return;  // A job that survives failures announces its own end.
    if (!departures_ && !std::exchange(tried_, true))
      open(record ? record->root.to_string() : root_, record.has_value());
    if (!departures_) return;
    using Kind = bootstrap::Request::Kind;
    const bootstrap::RankAddress process{.incarnation = record ? record->incarnation : 0};
    departures_->report({static_cast<bootstrap::Rank>(rank), static_cast<std::uint32_t>(options_.slots()), process},
                        record ? record->referral.job : 0, options_.job_name(),
                        record && !succeeded ? Kind::failed : Kind::ended);
  } catch (const Error&) {
    return;  // The root is out of reach.
  }

 private:
  void open(const std::string& root, bool was_reached) {
    if (settings_.interface.empty()) settings_.interface = bootstrap::interface_towards(root, {}, now());
    departures_.emplace(settings_, bootstrap::resolve_root(root, Fabric(settings_).default_address(), now()),
                        was_reached);
  }

  const RunOptions& options_;
  const std::vector<int> slots_ = options_.own_slots();
  Settings settings_;
  const std::string root_;
  const FileDescriptor& records_;
  bool tried_ = false;
  std::optional<bootstrap::Departures> departures_;
};

void start_ranks(const RunOptions& options, const std::string& root, const Settings& settings,
                 const std::string& witness, const FileDescriptor& records, Supervisor& supervisor) {
  const std::vector<int> cpus = allowed_cpus();
  const std::vector<int> slots = options.own_slots();
  for (int index = 0; index < std::ssize(slots); ++index) {
    const int rank = slots[index];
    // The ranks are not the terminal's foreground group, so reading it would stop them.
    ProcessSpec spec{.command = options.command, .keeps_input = rank == 0 && isatty(STDIN_FILENO) == 0};
    const auto set = [&](const char* name, const auto& value) {
      spec.variables.push_back(fmt::format("{}={}", name, value));
    };
    set(bootstrap::kRankVariable, rank);
    set(bootstrap::kSizeVariable, options.slots());
    set(bootstrap::kRootVariable, root);
    set(bootstrap::kNameVariable, options.name);
    set(bootstrap::kReplacesVariable, options.join);
    set(bootstrap::kRecordVariable,
        bootstrap::RankRecord::location(records, index) + bootstrap::record_owner(rank, options.slots()));
    set(bootstrap::kKeyVariable, settings.key);
    set(bootstrap::kLauncherNetworkVariable, tcp::is_selected(settings) ? "tcp" : "udp");
    set(fabric::Witness::kLauncherVariable, witness);
    set("SENNIT_JOB_LOCAL_RANK", index);
    if (options.policy.first_size != 0) set(bootstrap::kFirstSizeVariable, options.policy.first_size);
    if (options.begins) set(bootstrap::kBeginVariable, 1);
    if (!options.has_other_machines()) set(bootstrap::kBeginVariable, bootstrap::kBeginsAlone);
    if (!options.join.empty()) set(bootstrap::kBeginVariable, 0);
    if (!options.notice.empty()) set(bootstrap::kNoticeVariable, options.notice);
    if (!options.providers.empty()) set("SENNIT_PROVIDERS", options.providers[rank % options.providers.size()]);
    if (options.pin) spec.cpu = cpus[index % cpus.size()];
    supervisor.start(rank, std::move(spec), bootstrap::RankRecord::location(records, index));
  }
}

}  // namespace

std::vector<int> RunOptions::own_slots() const {
  std::vector<int> own;
  for (int rank = first_rank_of(node_rank); rank < first_rank_of(node_rank + 1); ++rank) own.push_back(rank);
  for (int spare = 0; spare < spares; ++spare) own.push_back(ranks + node_rank * spares + spare);
  return own;
}

int run_ranks(RunOptions options, const FileDescriptor& records) {
  check(options);
  options.name = name_of_job(options);
  if (!bootstrap::trimmed_name(options.notice).empty())
    options.policy.notice_signal = recovery::notice_signal(options.notice);
  const Settings settings = bootstrap_server_settings(options);
  options.policy.has_other_machines = options.has_other_machines();
  options.policy.first_size = options.spares != 0 ? options.ranks : options.first_size;
  Supervisor supervisor(options.policy);
  std::optional<bootstrap::BootstrapServer> server;
  if (options.node_rank == 0 && options.join.empty()) {
    Fabric fabric(settings);
    server.emplace(fabric, bootstrap_server_address(options, fabric), options.slots(), options.job_name());
  }
  const Secret key = job_key(settings);
  fabric::EndpointTable endpoints(key);
  fabric::Witness witness(endpoints, key, settings.port_range);
  const recovery::ViewRecords views(key, options.name);
  views.publish_ended();
  const std::string root = server ? server->address().to_string() : options.given_root();
  start_ranks(options, root, settings, fabric::Witness::name_for(endpoints), records, supervisor);
  std::optional<EndReporter> ends(std::in_place, options, settings, root, records);
  const int status = supervisor.wait([&] { witness.sweep_now(); }, [&](int rank, bool ok) { ends->report(rank, ok); });
  const Time stay_until = now() + std::min(options.slots() * kLingerForEachRank, kLongestLinger);
  options.has_other_machines() ? views.publish_ended() : views.remove_ended();
  // Ranks that are still starting elsewhere are told as the server closes that ours will never come.
  if (server && server->has_started_a_job()) {
    ends.reset();
    server.reset();
  }
  if (options.has_other_machines())
    supervisor.linger(supervisor.saw_failure() ? kLingerAfterFailure : stay_until - now());
  ends.reset();
  server.reset();
  supervisor.await_descendants();
  return status;
}

namespace {

const Command kRun("run", "Start this machine's ranks of a job", [](CLI::App& app) {
  const auto options = std::make_shared<RunOptions>();
  app.add_option("-n,--ranks", options->ranks, "Ranks in the whole job, spread over the machines in blocks")
      ->required()
      ->check(CLI::Range(1, kMostRanks));
  app.add_option("--name", options->name,
                 "The job's name, which all its machines have and no other job has; needed with --nodes and --join");
  app.add_option("--nodes", options->nodes, "Machines, each of which runs this command")->check(CLI::PositiveNumber);
  app.add_option("--node-rank", options->node_rank, "This machine's number, from 0")->check(CLI::NonNegativeNumber);
  app.add_option("--root", options->root, "HOST:PORT of the bootstrap server: a free UDP port on machine 0");
  app.add_option(
         "--join", options->join,
         "In place of --root: replace this machine's ranks in a running job, through HOST:PORT of any of its machines")
      ->excludes("--root");
  app.add_option("--start-with", options->first_size,
                 "Start the job with this many of its ranks; the others are spares, and their machines may come later")
      ->check(CLI::PositiveNumber);
  app.add_option("--spares", options->spares, "Also start this many spares on each machine, beyond the ranks of -n")
      ->check(CLI::Range(0, kMostRanks))
      ->excludes("--start-with");
  app.add_flag(
         "--begin", options->begins,
         "Begin a job that has spares, on machine 0; without it, its ranks only join the running job of that name")
      ->excludes("--join");
  app.add_option("--notice", options->notice,
                 "A signal, such as TERM or USR1, on which this machine's ranks leave the job");
  app.add_flag("--pin", options->pin, "Pin each rank to one of the allowed CPUs, in turn");
  app.add_option("--providers", options->providers, "SENNIT_PROVIDERS for the ranks; repeat it, and they take turns")
      ->allow_extra_args(false);
  app.add_option("--restart", options->policy.restarts, "Restart each rank that fails up to this many times")
      ->check(CLI::Range(0, std::numeric_limits<int>::max()));
  app.add_flag("--keep-going", options->policy.keep_going, "Let the others run on when a rank has failed");
  app.add_option("--grace", options->policy.grace_seconds, "Seconds from a rank's failure until the others are ended")
      ->capture_default_str()
      ->check(CLI::Range(0.0, 1e6));
  const CLI::Option* const command = add_command_to_run(app)->required();
  app.callback([options, command, &app] {
    options->command = command_to_run(app, command);
    if (const int status = run_ranks(*options, bootstrap::RankRecord::make_file()); status != 0)
      throw CLI::RuntimeError(status);
  });
});

}  // namespace
}  // namespace sennit::tool
