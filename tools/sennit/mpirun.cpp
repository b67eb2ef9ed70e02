// `sennit mpirun ARGUMENTS...`: Open MPI's mpirun, with the flags that make it use the libfabric plug-in.
//
// Flags can be overruled, by a site's configuration or by a script around the ranks, and Open MPI then takes another
// transport without a word. So the ranks must also prove that they use Sennit: the plug-in writes a line to standard
// error when it opens an endpoint for messages, mpirun forwards it, and this command looks for it and removes it.
#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <filesystem>

#include "base/file_descriptor.hpp"
#include "base/job_key.hpp"
#include "command.hpp"
#include "job/bootstrap/launch.hpp"
#include "sennit/settings.hpp"
#include "sennit/status.hpp"

namespace sennit::tool {
namespace {

namespace fs = std::filesystem;

constexpr char kAnnouncement[] = "sennit: this rank's messages go through the plug-in";
constexpr char kKeyVariable[] = "SENNIT_KEY";
constexpr int kUnfinishedLineMs = 100;

constexpr std::pair<const char*, const char*> kParameters[] = {
    {"mtl", "ofi"},
    {"opal_common_ofi_provider_include", "sennit"},
    {"btl", "ofi,self"},
    // Otherwise Open MPI 4.1 asks btl/ofi for a one-element MPI_MAX, which that component cannot do, and aborts.
    {"osc_rdma_acc_use_amo", "0"},
    // Recursive doubling. The linear barrier receives from any rank, and so would wait for a silent one for ever.
    {"coll_tuned_use_dynamic_rules", "1"},
    {"coll_tuned_barrier_algorithm", "3"},
};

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

/// The major version of the Open MPI whose mpirun is on the path, or 0 if it does not say.
int open_mpi_version() {
  FILE* const output = popen("mpirun --version 2>/dev/null", "r");
  if (output == nullptr) return 0;
  std::array<char, 256> line{};
  const char* const digits =
      std::fgets(line.data(), line.size(), output) ? std::strpbrk(line.data(), "123456789") : nullptr;
  pclose(output);
  return digits != nullptr ? static_cast<int>(std::strtol(digits, nullptr, 10)) : 0;
}

// In Open MPI 4, `rdma` can put data into the wrong rank's window, and hangs on a dynamic one. Version 5 has no
// `pt2pt`. `sm` serves MPI_Win_allocate_shared.
const char* one_sided_components(int version) { return version >= 5 ? "rdma,sm" : "pt2pt,sm"; }

// From version 5 on only `ob1` starts `btl/ofi`, which `osc/rdma` needs. So it must be tried, and `cm` then outranks
// it. A list of both would be read as its first name.
const char* message_components(int version) { return version >= 5 ? "^ucx" : "cm"; }

/// Ranks that have no SENNIT_KEY use the one of a `sennit run` that this command runs under.
bool holds_key(std::string_view variable) { return variable == kKeyVariable || variable == bootstrap::kKeyVariable; }

bool exports_key(const std::vector<std::string>& arguments) {
  const auto exports = [](const std::string& flag, const std::string& word) {
    return (flag == "-x" || flag == "--x") && holds_key(word.substr(0, word.find('=')));
  };
  return std::ranges::adjacent_find(arguments, exports) != arguments.end();
}

/// Whether SENNIT_KEY must stay here: Open MPI sends the variables that it exports in the clear.
bool withholds_key(const std::vector<std::string>& arguments) {
  const auto names_encryption = [](const std::string& word) { return word.find("SENNIT_ENCRYPT=") != word.npos; };
  if (!Settings::from_environment().encrypt && std::ranges::none_of(arguments, names_encryption)) return false;
  constexpr char kRemedy[] =
      "with encryption, mpirun must not pass SENNIT_KEY on, since it sends it in the clear. Set it on each machine by "
      "other means, or unset it and give all machines the same ~/.sennit/key";
  if (exports_key(arguments)) throw Error(Errc::bad_setting, kRemedy);
  if (std::getenv(kKeyVariable) != nullptr) fmt::print(stderr, "sennit: {}.\n", kRemedy);
  return true;
}

/// The flags that pass our variables and libfabric's on to the ranks.
std::vector<std::string> exports(bool without_key) {
  std::vector<std::string> flags;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    if (!variable.starts_with("SENNIT_") && !variable.starts_with("FI_")) continue;
    const std::string name(variable.substr(0, variable.find('=')));
    if (!without_key || !holds_key(name)) flags.insert(flags.end(), {"-x", name});
  }
  return flags;
}

/// Open MPI takes `--mca` and `--gmca`, also with one dash.
bool sets_parameter(const std::vector<std::string>& arguments, std::string_view name) {
  const auto sets = [&](const std::string& flag, const std::string& word) {
    return flag.starts_with('-') && flag.ends_with("mca") && word == name;
  };
  return std::ranges::adjacent_find(arguments, sets) != arguments.end();
}

std::vector<std::string> command_line(const std::vector<std::string>& arguments) {
  std::vector<std::string> words{"mpirun"};
  for (const auto& [name, value] : kParameters) {
    // Open MPI refuses a parameter that is given twice. The user's stands, and the announcement shows what came of it.
    if (!sets_parameter(arguments, name)) words.insert(words.end(), {"--mca", name, value});
  }
  const int version = open_mpi_version();
  if (!sets_parameter(arguments, "pml")) words.insert(words.end(), {"--mca", "pml", message_components(version)});
  if (!sets_parameter(arguments, "osc")) words.insert(words.end(), {"--mca", "osc", one_sided_components(version)});
  std::vector<std::string> flags = exports(withholds_key(arguments));
  if (exports_key(flags) || exports_key(arguments))
    flags.insert(flags.end(), {"-x", std::string(kKeyExportedVariable) + "=1"});
  words.insert(words.end(), flags.begin(), flags.end());
  for (const std::string& argument : arguments) {
    words.push_back(argument);
    if (argument == ":") words.insert(words.end(), flags.begin(), flags.end());  // Each program has its own.
  }
  return words;
}

pid_t start(std::vector<std::string> words, const FileDescriptor& errors) {
  std::vector<char*> argv;
  argv.reserve(words.size() + 1);
  for (std::string& word : words) argv.push_back(word.data());
  argv.push_back(nullptr);
  const pid_t child = fork();
  if (child < 0) throw_system_error("start mpirun");
  if (child > 0) return child;
  prctl(PR_SET_PDEATHSIG, SIGTERM);
  dup2(errors.get(), STDERR_FILENO);
  execvp(argv[0], argv.data());
  std::perror("sennit: cannot run Open MPI's mpirun");
  _exit(127);
}

/// From now on, signals that processes send us go to the child. It gets the terminal's by itself.
void forward_signals(pid_t child) {
  static pid_t target;
  target = child;
  struct sigaction action{};
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  action.sa_sigaction = [](int number, siginfo_t* origin, void*) {
    if (origin->si_code != SI_KERNEL) kill(target, number);
  };
  for (const int number : {SIGINT, SIGTERM, SIGHUP, SIGUSR1, SIGUSR2}) sigaction(number, &action, nullptr);
}

/// Passes text on to our standard error, less the announcements.
class AnnouncementFilter {
 public:
  void add(std::string_view text) {
    pending_ += text;
    for (std::size_t end = 0; (end = pending_.find('\n')) != std::string::npos;) pass(end + 1);
  }
  void flush() { pass(pending_.size()); }
  bool holds_text() const { return !pending_.empty(); }
  bool announced() const { return announced_; }

 private:
  void pass(std::size_t size) {
    std::string_view line(pending_.data(), size);
    if (const std::size_t at = line.find(kAnnouncement); at != std::string_view::npos) {
      announced_ = true;
      // What stands before it is the label of --tag-output, or else another rank's unfinished line.
      line = line.substr(0, line.substr(0, at).ends_with("<stderr>:") ? 0 : at);
    }
    std::fwrite(line.data(), 1, line.size(), stderr);
    pending_.erase(0, size);
  }

  std::string pending_;
  bool announced_ = false;
};

/// Returns, at the end of the stream, whether a rank announced itself. One is enough, since Open MPI ends a job whose
/// ranks choose different transports.
bool relay(const FileDescriptor& errors) {
  AnnouncementFilter filter;
  for (std::array<char, 4096> chunk{};;) {
    pollfd readable{errors.get(), POLLIN, 0};
    const int ready = poll(&readable, 1, filter.holds_text() ? kUnfinishedLineMs : -1);
    if (ready == 0) filter.flush();
    if (ready <= 0) continue;
    const ssize_t size = read(errors.get(), chunk.data(), chunk.size());
    if (size <= 0) break;
    filter.add({chunk.data(), static_cast<std::size_t>(size)});
  }
  filter.flush();
  return filter.announced();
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
  setenv("FI_SENNIT_MPI", "1", 1);
  setenv("FI_SENNIT_ANNOUNCE", kAnnouncement, 1);
  std::vector<std::string> words = command_line(arguments);
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) throw_system_error("open a pipe");
  const FileDescriptor errors(ends[0]);
  const pid_t child = start(std::move(words), FileDescriptor(ends[1]));
  forward_signals(child);
  const bool announced = relay(errors);

  int ending = 0;
  if (waitpid(child, &ending, 0) < 0) throw_system_error("wait for mpirun");
  const int status = WIFEXITED(ending) ? WEXITSTATUS(ending) : 128 + WTERMSIG(ending);
  if (announced) return status;
  if (status != 0) {  // It may have refused to start, and has said why.
    fmt::print(stderr, "sennit: mpirun ended with status {}, and no rank had opened the plug-in.\n", status);
    return status;
  }
  fmt::print(
      stderr,
      "sennit: THIS JOB DID NOT RUN ON SENNIT: no rank said, on standard error, that it had opened the plug-in.\n"
      "Check that the program is linked with Open MPI, that nothing overrules `--mca pml cm --mca mtl ofi`, and\n"
      "that every machine has libsennit-fi.so in {}. FI_LOG_LEVEL=info shows what libfabric found.\n",
      provider_path());
  return 1;
}

const Command kMpirun(
    "mpirun", "Start an Open MPI job on Sennit, and fail if it takes another transport", [](CLI::App& app) {
      app.footer(
          "All arguments go to Open MPI's mpirun, after the flags that select Sennit:\n"
          "  sennit mpirun -np 4 --host a.example.org:2,b.example.org:2 PROGRAM\n"
          "Every SENNIT_* and FI_* variable is passed on to the ranks, but with encryption not the key.\n"
          "A send completes only once it is delivered, unless Open MPI injects it. With\n"
          "--buffered-sends as the first argument, one of up to 64 KiB completes once it is copied.");
      app.prefix_command();
      app.set_help_flag();  // The program's own -h must reach it.
      app.callback([&app] {
        const std::vector<std::string> arguments = app.remaining();
        if (arguments.empty() || arguments.front() == "--help" || arguments.front() == "-h") throw CLI::CallForHelp();
        if (const int status = run(arguments); status != 0) throw CLI::RuntimeError(status);
      });
    });

}  // namespace
}  // namespace sennit::tool
