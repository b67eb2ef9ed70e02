#include "job/bootstrap/succession.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <ctime>
#include <filesystem>
#include <sstream>

#include "base/file_descriptor.hpp"
#include "base/random.hpp"
#include "base/secret.hpp"

namespace sennit::bootstrap {
namespace {

struct LastLaunch {
  Attempts next(std::uint64_t next_command) const {
    if (has_started != 0) return {.first = attempts.last() + 1};
    if (next_command == command && attempts.repeats < UINT16_MAX)
      return {attempts.first, static_cast<std::uint16_t>(attempts.repeats + 1), attempts.failures};
    const int failures = std::min(attempts.failures + attempts.repeats + 1, UINT8_MAX);
    return {.first = attempts.last() + 1, .failures = static_cast<std::uint8_t>(failures)};
  }

  std::uint64_t command = 0;
  Attempts attempts;
  std::uint64_t was_admitted = 0, has_started = 0;
  JobId started_job = 0;
  JobId left_job = 0;  ///< It is kept from launch to launch.
};

// The file goes on with these words: the number of the last launch's former variables, those, and its variables.
constexpr off_t kVariablesOffset = sizeof(LastLaunch);
constexpr int kValueBits = 32;

// Not TMPDIR, which a scheduler may set anew for each launch.
constexpr const char* kFolder = "/tmp";

std::string path_of(std::uint64_t place) {
  return fmt::format("{}/sennit-launches-{}-{:016x}", kFolder, geteuid(), place);
}

/// Gives nothing unless the file is this user's alone. It waits for no lease.
FileDescriptor open_if_own(const std::string& path, int flags = 0) {
  FileDescriptor file(open(path.c_str(), flags | O_RDWR | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC, S_IRUSR | S_IWUSR));
  struct stat status{};
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid() || status.st_nlink != 1) return {};
  return file;
}

/// Gives nothing unless the file can be written without a signal. If another user has taken its name, it has a suffix
/// that nobody can foresee, and keeps that when the name is free again.
FileDescriptor open_own(std::uint64_t place, int flags) {
  rlimit limit{};
  if (getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur < sizeof(LastLaunch)) return {};
  const std::string path = path_of(place);
  if (FileDescriptor file = open_if_own(path)) return file;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(kFolder, error), end; entry != end; entry.increment(error)) {
    if (!entry->path().native().starts_with(path)) continue;
    if (FileDescriptor file = open_if_own(entry->path())) return file;
  }
  if (FileDescriptor file = open_if_own(path, flags)) return file;
  return open_if_own(fmt::format("{}-{:016x}", path, unguessable_number()), flags);
}

/// Tells this network namespace from all others that share the folder, past ones too. It is 0 before Linux 5.14.
std::uint64_t network_cookie() {
  const FileDescriptor socket(::socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0));
  std::uint64_t cookie = 0;
  socklen_t size = sizeof cookie;
  return getsockopt(socket.get(), SOL_SOCKET, SO_NETNS_COOKIE, &cookie, &size) == 0 ? cookie : 0;
}

Variables read_variables(const FileDescriptor& file) {
  Variables words;
  for (std::uint64_t word = 0;
       pread(file.get(), &word, sizeof word, kVariablesOffset + std::ssize(words) * off_t{sizeof word}) == sizeof word;)
    words.push_back(word);
  return words;
}

void write_variables(const FileDescriptor& file, const Variables& words) {
  const std::size_t bytes = words.size() * sizeof words[0];
  rlimit limit{};  // Writing beyond it would raise a signal.
  if (ftruncate(file.get(), kVariablesOffset) != 0 || getrlimit(RLIMIT_FSIZE, &limit) != 0) return;
  if (limit.rlim_cur < kVariablesOffset + bytes || pwrite(file.get(), words.data(), bytes, kVariablesOffset) < 0)
    return;
}

// Older values count only for a variable that has changed yet again. So a user who has corrected one on a single
// machine, and was turned away, need only repeat the launch.
Variables find_former(const Variables& last_words, const Variables& present) {
  if (last_words.empty() || last_words[0] >= last_words.size()) return {};
  const std::span<const std::uint64_t> all(last_words.begin() + 1, last_words.end());
  const auto is_gone = [&](std::uint64_t variable) { return std::ranges::count(present, variable) == 0; };
  const auto name_of = [](std::uint64_t variable) { return variable >> kValueBits; };
  Variables former;
  std::ranges::copy_if(all.subspan(last_words[0]), std::back_inserter(former), is_gone);
  for (const std::uint64_t older : all.first(last_words[0])) {
    if (is_gone(older) && std::ranges::count(former, name_of(older), name_of) != 0) former.push_back(older);
  }
  former.resize(std::min(former.size(), Request::kMaxFormerVariables));
  return former;
}

}  // namespace

Variables own_variables(const Secret& key) {
  const auto hash = [&](std::string_view text) { return key.derive("variable", {std::as_bytes(std::span(text))}); };
  Variables variables;
  const auto add = [&](std::string_view entry) {
    variables.push_back(hash(entry.substr(0, entry.find('='))) << kValueBits | hash(entry) >> kValueBits);
  };
  std::error_code error;
  add("=" + std::filesystem::current_path(error).native());
  for (char** entry = environ; *entry != nullptr; ++entry) add(*entry);
  return variables;
}

Succession Succession::count(const JobName& name, std::uint32_t job_size, Rank first_rank) {
  Succession succession;
  succession.place_ = mix(mix(mix(name.root + network_cookie()) + job_size) + first_rank) | 1;
  const FileDescriptor file = open_own(succession.place_, O_CREAT);
  struct stat status{};
  if (fstat(file.get(), &status) != 0) return {};
  const bool is_recent = std::chrono::seconds(std::time(nullptr) - status.st_mtime) < kMemory;
  LastLaunch last;
  if (pread(file.get(), &last, sizeof last, 0) == sizeof last && is_recent)
    succession.attempts_ = last.next(name.command);
  const LastLaunch own{.command = name.command, .attempts = succession.attempts_, .left_job = last.left_job};
  return pwrite(file.get(), &own, sizeof own, 0) == sizeof own ? succession : Succession{};
}

Succession Succession::from_text(const std::string& text) {
  Succession succession;
  std::uint64_t attempts = 0;
  std::istringstream words(text);
  if (!(words >> succession.place_ >> attempts)) return {};
  succession.attempts_ = std::bit_cast<Attempts>(attempts);
  Variables& former = succession.former_variables_;
  for (std::uint64_t variable = 0; former.size() < Request::kMaxFormerVariables && words >> variable;)
    former.push_back(variable);
  return succession;
}

std::string Succession::to_text() const {
  std::string text = fmt::format("{} {}", place_, std::bit_cast<std::uint64_t>(attempts_));
  for (const std::uint64_t variable : former_variables_) text += fmt::format(" {}", variable);
  return text;
}

void Succession::note_variables(const Variables& variables) {
  if (!is_counted()) return;
  const FileDescriptor file = open_own(place_, 0);
  if (attempts_.repeats != 0) former_variables_ = find_former(read_variables(file), variables);
  Variables words{former_variables_.size()};
  words.insert(words.end(), former_variables_.begin(), former_variables_.end());
  words.insert(words.end(), variables.begin(), variables.end());
  write_variables(file, words);
}

Attempts Succession::attempts_of_restart() const {
  LastLaunch last;
  const bool was_admitted =
      is_counted() && pread(open_own(place_, 0).get(), &last, sizeof last, 0) == sizeof last && last.was_admitted != 0;
  Attempts attempts = was_admitted ? last.attempts : attempts_;
  attempts.is_restart = was_admitted ? Attempts::kAfterAdmission : 1;
  return attempts;
}

void Succession::note_admission(const JobName& name) const {
  if (!is_counted()) return;
  // Only the first part is written, since another rank of this machine may have noted the start already.
  const LastLaunch own{.command = name.command, .attempts = name.attempts, .was_admitted = 1};
  if (pwrite(open_own(place_, 0).get(), &own, offsetof(LastLaunch, has_started), 0) < 0) return;
}

void Succession::note_start(std::uint32_t number, JobId job) const {
  if (!is_counted()) return;
  const LastLaunch own{.attempts = {.first = number}, .was_admitted = 1, .has_started = 1, .started_job = job};
  // If this fails, the next launch follows a failure.
  if (pwrite(open_own(place_, 0).get(), &own, offsetof(LastLaunch, left_job), 0) < 0) return;
}

bool Succession::has_started() const {
  LastLaunch last;
  return is_counted() && pread(open_own(place_, 0).get(), &last, sizeof last, 0) == sizeof last &&
         last.has_started != 0;
}

JobId Succession::started_job() const {
  LastLaunch last;
  return is_counted() && pread(open_own(place_, 0).get(), &last, sizeof last, 0) == sizeof last ? last.started_job : 0;
}

void Succession::note_orderly_end(JobId job) const {
  if (!is_counted()) return;
  if (pwrite(open_own(place_, 0).get(), &job, sizeof job, offsetof(LastLaunch, left_job)) < 0) return;
}

bool Succession::has_left(JobId job) const {
  LastLaunch last;
  return is_counted() && pread(open_own(place_, 0).get(), &last, sizeof last, 0) == sizeof last && last.left_job == job;
}

}  // namespace sennit::bootstrap
