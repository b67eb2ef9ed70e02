#include "base/job_key.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include <cerrno>
#include <cstdlib>

#include "base/file_descriptor.hpp"
#include "base/log.hpp"
#include "base/mpirun_key.hpp"
#include "base/processes.hpp"
#include "base/typed_text.hpp"
#include "sennit/status.hpp"

namespace sennit {
namespace {

constexpr std::size_t kMaxKeyBytes = 4096;

// Written in full under another name and then linked into place, so that nobody ever reads half a key.
void make_key_file(const std::filesystem::path& path) {
  const std::string what = fmt::format("make the key file {} (or set SENNIT_KEY)", path.string());
  if (mkdir(path.parent_path().c_str(), S_IRWXU) != 0 && errno != EEXIST) throw_system_error(what);
  std::string draft = path.string() + ".XXXXXX";
  const FileDescriptor file = own_or_throw(mkostemp(draft.data(), O_CLOEXEC), what);
  const std::string text = generate_key_text() + '\n';
  const bool in_place = write(file.get(), text.data(), text.size()) == std::ssize(text) && fsync(file.get()) == 0 &&
                        (link(draft.c_str(), path.c_str()) == 0 || errno == EEXIST);
  const int cause = errno;
  unlink(draft.c_str());
  errno = cause;
  if (!in_place) throw_system_error(what);
}

void require_private(const FileDescriptor& file, const std::string& path) {
  struct stat facts{};
  if (fstat(file.get(), &facts) != 0) throw_system_error("examine the key file " + path);
  if (!S_ISREG(facts.st_mode) || facts.st_uid != geteuid()) {
    throw Error(Errc::bad_setting, fmt::format("the key file {} is not yours; remove it, or set SENNIT_KEY", path));
  }
  if ((facts.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    throw Error(Errc::bad_setting, fmt::format("the key file {0} is open to others; run `chmod 600 {0}`", path));
  }
}

// In /tmp another user may have made the folder first, and in it a link to some file of ours whose text it knows.
void require_own_folder(const std::filesystem::path& folder) {
  struct stat entry{}, facts{};
  if (lstat(folder.c_str(), &entry) != 0 || stat(folder.c_str(), &facts) != 0) {
    throw_system_error("examine the key's folder " + folder.string());
  }
  if (entry.st_uid != geteuid() || facts.st_uid != geteuid() || (facts.st_mode & (S_IWGRP | S_IWOTH)) != 0) {
    throw Error(
        Errc::bad_setting,
        fmt::format("others can change the key's folder {}; make it yours alone, or set SENNIT_KEY", folder.string()));
  }
}

// mpirun draws a random key for each job. Without mpirun, Open MPI sets the same variable from the job's number, which
// anyone can guess.
const char* key_from_mpirun() {
  if (const char* const drawn = secure_getenv(kMpirunKeyVariable); drawn != nullptr && *drawn != 0) return drawn;
  if (secure_getenv("OMPI_COMM_WORLD_SIZE") == nullptr) return nullptr;
  return secure_getenv("OMPI_MCA_orte_precondition_transports");
}

/// Whether Slurm has sent this key to the several machines of our step. It sends the environment with which a task's
/// first process begins, and so not what that process or its children have set since.
bool has_slurm_sent(const std::string& key) {
  constexpr char kMachines[] = "SLURM_STEP_NUM_NODES";
  const char* const machines = secure_getenv(kMachines);
  if (machines == nullptr || std::string_view(machines) == "1") return false;
  std::string first = "self";
  while (!initial_variable(parent_of(first), kMachines).empty()) first = parent_of(first);
  return without_byte_order_mark(initial_variable(first, kChosenKeyVariable)) == key;
}

void refuse_if_sent_in_the_clear(const std::string& key) {
  if (secure_getenv(kKeyExportedVariable) != nullptr) {
    throw Error(Errc::bad_setting,
                "mpirun has sent SENNIT_KEY in the clear, so it cannot encrypt this job. Choose a new key, and start "
                "`sennit mpirun` itself without SENNIT_ENCRYPT=0");
  }
  if (has_slurm_sent(key)) {
    throw Error(
        Errc::bad_setting,
        "Slurm has sent SENNIT_KEY in the clear, so it cannot encrypt this job. Run `unset SENNIT_KEY` before "
        "srun, and give all machines the same ~/.sennit/key, which a shared home does by itself. If a "
        "script has set it on this machine, which looks the same after `exec`, write `PROGRAM; exit` in place "
        "of `exec PROGRAM`. If the machines and the network are all your own, you may set SENNIT_ENCRYPT=0 instead");
  }
}

Secret key_of_user() { return Secret::from_text(read_or_make_key_file(key_file_path())); }

Secret offered_key(std::string_view offer, std::string_view nonce, const Settings& settings) {
  std::optional<Secret> own;
  try {
    if (access(key_file_path().c_str(), F_OK) == 0)
      own = offers_chosen_key(offer) ? key_of_user() : key_file_mixed_with(nonce);
  } catch (const Error& error) {
    Log(settings).write(LogLevel::info, "asking for the job's key, since {}", error.what());
  }
  return own && is_offered_key(offer, *own) ? *own : request_offered_key(offer, nonce, settings);
}

}  // namespace

Secret job_key(const Settings& settings) {
  if (!settings.key.empty()) {
    if (settings.encrypt) refuse_if_sent_in_the_clear(settings.key);
    return Secret::from_text(settings.key);
  }
  const char* const of_mpirun = key_from_mpirun();
  if (of_mpirun == nullptr) return key_of_user();
  const char* const offer = secure_getenv(kKeyOfferVariable);
  if (offer != nullptr && (settings.encrypt || offers_chosen_key(offer)))
    return offered_key(offer, of_mpirun, settings);
  // mpirun has sent its key in the clear, so against those who can read packets it serves only to keep jobs apart.
  return settings.encrypt ? key_file_mixed_with(of_mpirun) : Secret::from_text(of_mpirun);
}

Secret key_file_mixed_with(std::string_view nonce) {
  return Secret(key_of_user().sign("sennit mpirun job 1", {Secret::from_text(nonce).bytes()}));
}

std::filesystem::path key_file_path() {
  if (const char* home = secure_getenv("HOME")) {
    std::filesystem::path path = std::filesystem::path(home) / ".sennit" / "key";
    if (access(path.c_str(), F_OK) == 0 || access(home, W_OK) == 0) return path;
  }
  return fmt::format("/tmp/sennit-{}/key", geteuid());
}

std::string read_or_make_key_file(const std::filesystem::path& path) {
  if (access(path.c_str(), F_OK) != 0) make_key_file(path);
  require_own_folder(path.parent_path());
  const std::string what = "read the key file " + path.string();
  const FileDescriptor file = own_or_throw(open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NONBLOCK), what);
  require_private(file, path);
  std::string text(kMaxKeyBytes, '\0');
  const ssize_t size = read(file.get(), text.data(), text.size());
  if (size < 0) throw_system_error(what);
  text.resize(size);
  if ((text.starts_with("\xFF\xFE") || text.starts_with("\xFE\xFF")) && text.find('\0') < 4)
    throw Error(Errc::bad_setting, fmt::format("the key file {} is in UTF-16; save it as UTF-8", path.string()));
  text = std::string(without_byte_order_mark(text));
  text.erase(0, text.find_first_not_of(" \t\r\n"));
  text.erase(text.find_last_not_of(" \t\r\n") + 1);
  if (text.empty()) throw Error(Errc::bad_setting, fmt::format("the key file {} is empty; remove it", path.string()));
  return text;
}

std::string key_text_with(const Settings& settings, std::string_view nonce) {
  return to_hex(job_key(settings).sign("key of one job", {std::as_bytes(std::span(nonce))}));
}

std::string generate_key_text() { return to_hex(Secret::generate().bytes()); }

}  // namespace sennit
