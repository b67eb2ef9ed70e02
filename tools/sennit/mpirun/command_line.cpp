#include "mpirun/command_line.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <optional>
#include <regex>

#include "base/job_key.hpp"
#include "job/bootstrap/launch.hpp"
#include "mpirun/relay.hpp"
#include "sennit/settings.hpp"
#include "sennit/status.hpp"

namespace sennit::tool {
namespace {

using Words = std::vector<std::string>;

/// The first line of `mpirun --version`.
std::string version_line() {
  FILE* const output = popen("mpirun --version 2>/dev/null", "r");
  if (output == nullptr) return "";
  std::array<char, 256> line{};
  const bool has_line = std::fgets(line.data(), line.size(), output) != nullptr;
  pclose(output);
  return has_line ? line.data() : "";
}

/// Ranks that have no SENNIT_KEY use the one of a `sennit run` that this command runs under.
bool holds_key(std::string_view variable) {
  return variable == kChosenKeyVariable || variable == bootstrap::kKeyVariable;
}

/// Whether the arguments spell a key out: as `SENNIT_KEY=TEXT` anywhere, or as `-genv SENNIT_KEY TEXT`.
bool spells_key_out(const Words& arguments) {
  const std::string name = fmt::format("({}|{})", kChosenKeyVariable, bootstrap::kKeyVariable);
  const std::regex assignment(R"(\b)" + name + "=.");
  // A shell's command may also read the key on the rank's machine, as by `SENNIT_KEY=$(cat file)`.
  const std::regex shell_assignment(R"(\b)" + name + R"(="?[^"$`\s;])");
  const auto spells = [&](const std::string& flag, const std::string& word) {
    if ((flag.ends_with("-env") || flag.ends_with("-genv")) && holds_key(word)) return true;
    const bool is_for_shell = flag.starts_with('-') && !flag.starts_with("--") && flag.ends_with('c');
    return std::regex_search(word, is_for_shell ? shell_assignment : assignment);
  };
  return std::ranges::adjacent_find(arguments, spells) != arguments.end();
}

/// The names of our variables and libfabric's.
Words own_variables() {
  Words names;
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view variable = *entry;
    const std::string_view name = variable.substr(0, variable.find('='));
    const bool is_withheld = holds_key(name) && variable.size() == name.size() + 1;
    if ((name.starts_with("SENNIT_") || name.starts_with("FI_")) && !is_withheld) names.emplace_back(name);
  }
  return names;
}

/// Open MPI takes `--mca` and `--gmca`, also with one dash.
std::optional<std::string> given_parameter(const Words& arguments, std::string_view name) {
  const auto sets = [&](const std::string& flag, const std::string& word) {
    return flag.starts_with('-') && flag.ends_with("mca") && word == name;
  };
  const auto flag = std::ranges::adjacent_find(arguments, sets);
  if (arguments.end() - flag < 3) return std::nullopt;
  return flag[2];
}

bool wants_fault_tolerance(const Words& arguments) {
  const char* const inherited = std::getenv("OMPI_MCA_mpi_ft_enable");
  std::string value = given_parameter(arguments, "mpi_ft_enable").value_or(inherited != nullptr ? inherited : "");
  for (auto word = arguments.begin(); word != arguments.end(); ++word) {
    if (word->starts_with("--with-ft=")) value = word->substr(word->find('=') + 1);
    if ((*word == "--with-ft" || *word == "-with-ft") && word + 1 != arguments.end()) value = word[1];
  }
  constexpr std::array kOff{"", "0", "no", "n", "false", "f", "disabled"};
  return std::ranges::none_of(kOff, [&](const char* off) { return strcasecmp(off, value.c_str()) == 0; });
}

/// Whether a flag, parameter or variable of Open MPI is named that lets ranks run on after another has crashed.
bool may_outlast_crashes(Words words) {
  for (char** entry = environ; *entry != nullptr; ++entry) {
    if (std::strstr(*entry, "_MCA_") != nullptr) words.emplace_back(*entry);
  }
  const std::string all = fmt::format("{}", fmt::join(words, " "));
  constexpr std::array kNames{"enable-recovery", "enable_recovery", "recoverable", "continuous", "non_zero", "nonzero"};
  return std::ranges::any_of(kNames, [&](const char* name) { return all.find(name) != std::string::npos; });
}

/// The flags that have Open MPI 5 start each rank under a shell, which reports its status. Under ULFM the launcher's
/// own status does not tell a survivor's from a failed rank's. It also counts a rank that exits with a status other
/// than 0 twice, and so ends the job before the last survivor. It counts a killed one once.
Words wrap_ranks() {
  // Signals reach the whole process group. mpirun looks for a program in the working folder last.
  constexpr char kWrapper[] =
      R"(trap : HUP INT QUIT ABRT USR1 USR2 ALRM TERM; export FI_SENNIT_WRAPPER_NAME="$PMIX_NAMESPACE.$PMIX_RANK"; )"
      R"(command -v -- "$0" >/dev/null && set -- "$0" "$@" || set -- "./$0" "$@"; )"
      R"((exec "$@"); set -- $?; )"
      R"(set -- $1 "$FI_SENNIT_ANNOUNCE returned $FI_SENNIT_WRAPPER_NAME $1 ."; printf '%s\n%s\n' "$2" "$2" >&2; )"
      R"([ $1 -eq 0 ] || kill -KILL $$)";
  setenv("FI_SENNIT_WRAPPER", kWrapper, 1);
  // Other shells drop bash's exported functions, such as `module`. Open MPI splits the command at blanks, not at tabs.
  const char* const shell = access("/bin/bash", X_OK) == 0 ? "/bin/bash --posix -p" : "/bin/sh";
  return {"--runtime-options", fmt::format("exec-agent={} -c eval\t\"$FI_SENNIT_WRAPPER\"", shell)};
}

std::vector<std::pair<const char*, const char*>> open_mpi_parameters(int version, const Words& arguments) {
  std::vector<std::pair<const char*, const char*>> parameters{
      {"opal_common_ofi_provider_include", "sennit"},
      // Otherwise Open MPI asks btl/ofi for a one-element MPI_MAX, which that component cannot do, and aborts.
      {"osc_rdma_acc_use_amo", "0"},
      // Recursive doubling. The linear barrier receives from any rank, and so would wait for a silent one for ever.
      {"coll_tuned_use_dynamic_rules", "1"},
      {"coll_tuned_barrier_algorithm", "3"},
      // In Open MPI 4, `rdma` can put data into the wrong rank's window, and hangs on a dynamic one. Version 5 has no
      // `pt2pt`. `sm` serves MPI_Win_allocate_shared.
      {"osc", version >= 5 ? "rdma,sm" : "pt2pt,sm"}};
  // In Open MPI 4 our own choices do not use btl/ofi, which would only sleep for a second in MPI_Finalize.
  const bool needs_btl = version >= 5 || given_parameter(arguments, "pml") || given_parameter(arguments, "osc");
  parameters.emplace_back("btl", needs_btl ? "ofi,self" : "self");
  if (version >= 5 && wants_fault_tolerance(arguments)) {
    parameters.insert(parameters.end(), {{"pml", "ob1"}, {"btl_ofi_mode", "2"}});  // pml/cm knows nothing of ULFM.
    // These two components, and the default for a small MPI_Allgatherv, drop the errors of their inner collectives.
    parameters.insert(parameters.end(), {{"coll", "^han,inter"}, {"coll_tuned_allgatherv_algorithm", "2"}});
  } else {
    // From version 5 on only `ob1` starts `btl/ofi`, which `osc/rdma` needs. So it must be tried, and `cm` then
    // outranks it. A list of both would be read as its first name.
    parameters.insert(parameters.end(), {{"pml", version >= 5 ? "^ucx" : "cm"}, {"mtl", "ofi"}});
  }
  return parameters;
}

/// The flags that pass our variables on to the ranks. Open MPI sends them in the clear.
Words open_mpi_exports() {
  Words flags;
  for (const std::string& name : own_variables()) flags.insert(flags.end(), {"-x", name});
  return flags;
}

// A site's list of providers must not hide ours. The ranks' other clients of libfabric may need the rest.
void add_to_listed_providers() {
  if (const char* const listed = std::getenv("FI_PROVIDER"); listed != nullptr && *listed != 0 && *listed != '^')
    setenv("FI_PROVIDER", fmt::format("sennit,{}", listed).c_str(), 1);
}

Words for_open_mpi(int version, const Words& arguments) {
  add_to_listed_providers();
  Words words{"mpirun"};
  for (const auto& [name, value] : open_mpi_parameters(version, arguments)) {
    // Open MPI refuses a parameter that is given twice. The user's stands, and the announcement shows what came of it.
    if (!given_parameter(arguments, name)) words.insert(words.end(), {"--mca", name, value});
  }
  // mpirun ends any job once its connection to a machine fails, which its keepalives would find after eight minutes.
  constexpr char kKeepalive[] = "oob_tcp_keepalive_time";
  if (version >= 5 && wants_fault_tolerance(arguments) && !given_parameter(arguments, kKeepalive))
    words.insert(words.end(), {"--prtemca", kKeepalive, "0"});
  // Under Slurm its daemons are one step, which would be killed as a whole once a node is found down.
  if (constexpr char kOfSrun[] = "plm_slurm_args"; version >= 5 && wants_fault_tolerance(arguments) &&
                                                   std::getenv("SLURM_JOB_ID") != nullptr &&
                                                   !given_parameter(arguments, kOfSrun))
    words.insert(words.end(), {"--prtemca", kOfSrun, "--no-kill --kill-on-bad-exit=0"});
  if (version >= 5 && wants_fault_tolerance(arguments)) std::ranges::copy(wrap_ranks(), std::back_inserter(words));
  const Words flags = open_mpi_exports();
  // In version 5, the ranks that MPI_Comm_spawn starts get only the variables that this parameter lists.
  if (constexpr char kInherited[] = "pmdl_ompi_include_envars";
      version >= 5 && !given_parameter(arguments, kInherited)) {
    Words names{"OMPI_*", "OPAL_*"};
    for (const std::string& flag : flags) {
      if (flag != "-x") names.push_back(flag);
    }
    words.insert(words.end(), {"--pmixmca", kInherited, fmt::format("{}", fmt::join(names, ","))});
  }
  words.insert(words.end(), flags.begin(), flags.end());
  for (const std::string& argument : arguments) {
    words.push_back(argument);
    if (argument == ":") words.insert(words.end(), flags.begin(), flags.end());  // Each program has its own.
  }
  return words;
}

constexpr std::pair<const char*, const char*> kMpichVariables[] = {
    // An MPICH that is built with both prefers UCX.
    {"MPIR_CVAR_CH4_NETMOD", "ofi"},
    // Its receive into several blocks can crash after a matched probe from any rank.
    {"MPIR_CVAR_CH4_OFI_ENABLE_PT2PT_NOPACK", "0"}};

bool is_of_mpich(const std::string& version) { return version.starts_with("HYDRA"); }

int series_in(const std::string& version) {
  const char* const digits = std::strpbrk(version.c_str(), "123456789");
  return digits != nullptr ? static_cast<int>(std::strtol(digits, nullptr, 10)) : 0;
}

/// MPICH's launcher sends its whole environment to the ranks, in the clear, unless it is told not to.
Words for_mpich(const Words& arguments) {
  setenv("FI_PROVIDER", "sennit", 1);
  Words words{"mpirun"};
  for (const auto& [name, value] : kMpichVariables) words.insert(words.end(), {"-genv", name, value});
  for (const std::string& name : own_variables()) {
    // Any user can read a command line.
    if (!holds_key(name) && !name.starts_with(kMpirunKeyVariable))
      words.insert(words.end(), {"-genv", name + '=' + std::getenv(name.c_str())});
  }
  words.insert(words.end(), arguments.begin(), arguments.end());
  return words;
}

}  // namespace

CommandLine command_line(const Words& arguments, const Settings& settings) {
  if (spells_key_out(arguments)) {
    if (settings.encrypt) {
      throw Error(Errc::bad_setting,
                  "mpirun would send the key among its arguments in the clear. Take it out of them, and write "
                  "`SENNIT_KEY=... sennit mpirun ...`, which hands it to the ranks encrypted");
    }
    setenv(kKeyExportedVariable, "1", 1);
  }
  const std::string version = version_line();
  if (is_of_mpich(version)) return {for_mpich(arguments), false};
  return {for_open_mpi(series_in(version), arguments), !may_outlast_crashes(arguments)};
}

// A site's own choice of components would take the job off Sennit without a word, so it does not stand.
void set_variables_for_srun() {
  const std::string version = version_line();
  if (version.empty()) {
    throw Error(Errc::bad_setting, "cannot tell which MPI the program uses: put that MPI's mpirun on the PATH");
  }
  setenv("SLURM_MPI_TYPE", is_of_mpich(version) ? "pmi2" : "pmix", 0);
  setenv("SLURM_KILL_BAD_EXIT", "1", 0);
  if (is_of_mpich(version)) {
    setenv("FI_PROVIDER", "sennit", 1);
    for (const auto& [name, value] : kMpichVariables) setenv(name, value, 1);
    return;
  }
  add_to_listed_providers();
  for (const auto& [name, value] : open_mpi_parameters(series_in(version), {}))
    setenv(fmt::format("OMPI_MCA_{}", name).c_str(), value, 1);
}

}  // namespace sennit::tool
