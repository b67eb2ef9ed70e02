// `sennit mpirun ARGUMENTS...`: the mpirun of Open MPI or MPICH, set up to use the libfabric plug-in.
//
// Flags can be overruled, by a site's configuration or by a script around the ranks, and MPI then takes another
// transport without a word. So the ranks must also prove that they use Sennit: the plug-in writes a line to standard
// error when it opens an endpoint for messages, mpirun forwards it, and this command looks for it and removes it.
#include <fmt/format.h>
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <filesystem>

#include "child.hpp"
#include "command.hpp"
#include "mpirun/command_line.hpp"
#include "mpirun/relay.hpp"
#include "sennit/settings.hpp"
#include "sennit/status.hpp"

namespace sennit::tool {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kTimeToKillRanks(3);  // Open MPI sends three signals, a second apart.

/// Where the plug-in is: in `FI_PROVIDER_PATH`, or beside this program, as installed or as built.
std::string provider_path() {
  if (const char* given = std::getenv("FI_PROVIDER_PATH"); given != nullptr && *given != 0) return given;
  const fs::path programs = fs::read_symlink("/proc/self/exe").parent_path();
  for (const char* relative : {SENNIT_PLUGIN_FROM_PROGRAMS, "../lib"}) {
    if (fs::exists(programs / relative / "libsennit-fi.so")) return fs::canonical(programs / relative);
  }
  throw Error(Errc::bad_setting,
              "cannot find libsennit-fi.so: build and install it, or set FI_PROVIDER_PATH to its folder");
}

/// From now on, signals that processes send us go to the child. It gets the terminal's by itself.
void forward_signals(pid_t child) {
  static pid_t target;
  target = child;
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  action.sa_sigaction = [](int number, siginfo_t* origin, void*) {
    if (origin->si_code != SI_KERNEL) kill(target, number);
    if (origin->si_code == SI_KERNEL && number == SIGINT) caught_ctrl_c = 1;
  };
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGUSR1, SIGUSR2}) sigaction(number, &action, nullptr);
}

int run(std::vector<std::string> arguments) {
  // `--buffered-sends` took an iteration of an MPI solver from 163 to 146 µs, and from 273 to 220 under loss
  // (journal/costs-of-0.4.md). It is off because a send then succeeds before it is delivered. Give it for that speed,
  // or to an unsafe program that counts on buffering. See journal/bugs/mpirun_confirms_unreceived_sends.md.
  if (const bool buffered = arguments.front() == "--buffered-sends";
      buffered || arguments.front() == "--confirmed-sends") {
    setenv("FI_SENNIT_COMPLETION", buffered ? "inject" : "delivery", 1);
    arguments.erase(arguments.begin());
  }
  setenv("FI_PROVIDER_PATH", provider_path().c_str(), 1);
  // By these a rank tells the processes of its script from the launcher's.
  for (const char* name : {"OMPI_COMM_WORLD_RANK", "MPI_LOCALRANKID"}) unsetenv(name);
  setenv("FI_SENNIT_MPI", "1", 1);
  setenv("FI_SENNIT_ANNOUNCE", kAnnouncement, 1);
  const Settings settings = Settings::from_environment();
  KeySender keys(settings);
  CommandLine command = command_line(arguments, settings);
  Roster roster(command.ends_at_crash, settings.peer_timeout);
  Pipe errors = Pipe::open();
  Child child(std::move(command.words), {.errors = errors.writing.get()}, "put that of Open MPI or MPICH on the PATH");
  errors.writing = {};
  forward_signals(child.id());
  bool has_ended = false;
  try {
    Settings of_ranks = settings;
    of_ranks.key = keys.key_text();
    MachineWatch machines(std::move(of_ranks));
    has_ended = relay(errors.reading, roster, keys, machines);
  } catch (const Error&) {
    child.stop(kTimeToKillRanks);
    throw;
  }
  // MPICH's mpirun lets the other ranks run on when one exits. Open MPI's waits for a lost machine, after SIGTERM too.
  const int status = has_ended ? child.wait().value_or(1) : child.stop(kTimeToKillRanks);
  if (roster.uses_sennit()) {
    const int launchers = has_ended ? status : 0, jobs = roster.status(launchers);
    if (launchers == 0 && jobs != 0)
      fmt::print(stderr, "sennit: some ranks have failed or are lost, so the job fails.\n");
    return jobs;
  }
  if (status != 0) {  // It may have refused to start, and has said why.
    fmt::print(stderr, "sennit: mpirun ended with status {}, and no rank had opened the plug-in.\n", status);
    return status;
  }
  fmt::print(
      stderr,
      "sennit: THIS JOB DID NOT RUN ON SENNIT: no rank said, on standard error, that it had opened the plug-in.\n"
      "Check that the program is linked with this mpirun's MPI, that nothing overrules its choice of libfabric, and\n"
      "that every machine has libsennit-fi.so in {}. FI_LOG_LEVEL=info shows what libfabric found.\n",
      provider_path());
  return 1;
}

void pass_arguments_on(CLI::App& app, int (*command)(std::vector<std::string>)) {
  app.prefix_command();
  app.set_help_flag();  // The program's own -h must reach it.
  app.callback([&app, command] {
    const std::vector<std::string> arguments = app.remaining();
    if (arguments.empty() || arguments.front() == "--help" || arguments.front() == "-h") throw CLI::CallForHelp();
    if (const int status = command(arguments); status != 0) throw CLI::RuntimeError(status);
  });
}

// Slurm sends the environment to the ranks, and itself ends the step if a rank fails or a node is found down.
[[noreturn]] void run_under_srun(std::vector<std::string> words) {
  setenv("FI_PROVIDER_PATH", provider_path().c_str(), 1);
  setenv("FI_SENNIT_MPI", "1", 1);
  set_variables_for_srun();
  words.insert(words.begin(), "srun");
  replace_process(std::move(words), "put Slurm's commands on the PATH");
}

const Command kSrun("srun", "Start an Open MPI or MPICH job on Sennit with Slurm's srun", [](CLI::App& app) {
  app.footer(
      "All arguments go to srun, with the variables that select Sennit in the MPI whose mpirun is on the PATH:\n"
      "  sennit srun -N 4 -n 32 PROGRAM");
  pass_arguments_on(app, [](std::vector<std::string> arguments) -> int { run_under_srun(std::move(arguments)); });
});

const Command kMpirun(
    "mpirun", "Start an Open MPI or MPICH job on Sennit, and fail if it takes another transport", [](CLI::App& app) {
      app.footer(
          "All arguments go to the mpirun on the PATH, after the flags that select Sennit:\n"
          "  sennit mpirun -np 4 --host a.example.org:2,b.example.org:2 PROGRAM\n"
          "Every SENNIT_* and FI_* variable is passed on to the ranks. SENNIT_KEY reaches them encrypted.\n"
          "A send completes only once it is delivered, unless MPI injects it. With\n"
          "--buffered-sends as the first argument, one of up to 64 KiB completes once it is copied.");
      pass_arguments_on(app, run);
    });

}  // namespace
}  // namespace sennit::tool
