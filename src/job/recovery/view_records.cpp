#include "job/recovery/view_records.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <fmt/ranges.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <bit>
#include <charconv>
#include <fstream>
#include <map>

#include "fabric/witness/endpoint_table.hpp"
#include "job/bootstrap/hosts.hpp"

namespace sennit::recovery {
namespace {

namespace fs = std::filesystem;
using Record = ViewRecords::Record;
using Words = std::array<std::uint64_t, sizeof(Record) / sizeof(std::uint64_t)>;
static_assert(std::has_unique_object_representations_v<Record>);

// As long as systemd keeps files in /var/tmp.
constexpr std::chrono::seconds kLongestKept = std::chrono::days(30);

/// Not in the home, which may be shared, and whose server may be across the very partition.
fs::path users_folder() { return fmt::format("/var/tmp/sennit-{}", geteuid()); }

/// An empty file in memory, which says that the record is its process's latest.
fs::path mark_of(const fs::path& record) { return "/dev/shm/sennit-view-" + record.filename().string(); }

bool has_mark(const fs::path& record) {
  struct stat facts{};
  return lstat(mark_of(record).c_str(), &facts) == 0 && facts.st_uid == geteuid();
}

void remove_record(const fs::path& record) {
  unlink(mark_of(record).c_str());
  unlink(record.c_str());
}

bool is_ours_alone(const fs::path& folder) {
  struct stat facts{};
  return lstat(folder.c_str(), &facts) == 0 && S_ISDIR(facts.st_mode) && facts.st_uid == geteuid() &&
         (facts.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

// The constructor of libstdc++'s `directory_iterator` ends the process if memory runs out. No list is made, since
// earlier jobs may have left thousands of files.
void for_each_in(const fs::path& folder, auto visit) {
  const std::unique_ptr<DIR, int (*)(DIR*)> stream(opendir(folder.c_str()), &closedir);
  while (const dirent* entry = stream ? readdir(stream.get()) : nullptr) {
    if (entry->d_name[0] != '.') visit(folder / entry->d_name);
  }
}

void remove_old_jobs() {
  for_each_in(users_folder(), [](const fs::path& job) {
    struct stat facts{};
    if (lstat(job.c_str(), &facts) != 0 || !S_ISDIR(facts.st_mode)) return;
    if (std::time(nullptr) - facts.st_mtime < kLongestKept.count()) return;
    for_each_in(job, remove_record);
    rmdir(job.c_str());
  });
}

/// Tells a file from every other that the system has had, even with the same name and contents.
std::string identity_of(int folder, const char* name) {
  struct statx facts{};
  statx(folder, name, AT_EMPTY_PATH, STATX_INO | STATX_BTIME, &facts);
  return fmt::format("{} {}.{}", facts.stx_ino, facts.stx_btime.tv_sec, facts.stx_btime.tv_nsec);
}

/// A container shares the kernel's boot, but gets a new /dev/shm whenever it starts, as from a snapshot.
std::string boot_id() {
  std::string id;
  std::ifstream("/proc/sys/kernel/random/boot_id") >> id;
  return id.empty() ? id : id + identity_of(AT_FDCWD, "/dev/shm");
}

/// Any name gives some record. Only its signature shows whether it is one.
Record parse(const std::string& name) {
  Words words{};
  const char *next = name.data(), *const end = next + name.size();
  for (std::uint64_t& word : words) {
    next = std::from_chars(next, end, word, 16).ptr;
    if (next != end) ++next;
  }
  return std::bit_cast<Record>(words);
}

}  // namespace

ViewRecords::ViewRecords(const Secret& job_key, std::string_view job_name)
    : key_(job_key),
      folder_(users_folder() /
              fmt::format("{:016x}", key_.derive("view records", {std::as_bytes(std::span(job_name))}))),
      boot_(boot_id()) {}

fs::path ViewRecords::path_of(const Record& record, const FileDescriptor& file) const {
  const std::string name = fmt::format("{:x}", fmt::join(std::bit_cast<Words>(record), "-"));
  std::string covered = name;
  if (record.is_final == 0) covered += fmt::format(" {} {}", boot_, identity_of(file.get(), ""));
  return folder_ / fmt::format("{}-{:x}", name, key_.derive("view record 1", {std::as_bytes(std::span(covered))}));
}

void ViewRecords::make_own_file() {
  mkdir(users_folder().c_str(), S_IRWXU);
  if (boot_.empty() || !is_ours_alone(users_folder())) return;
  if (mkdir(folder_.c_str(), S_IRWXU) == 0) remove_old_jobs();
  std::string path = folder_ / "new-XXXXXX";
  own_file_ = FileDescriptor::not_inherited([&] { return mkostemp(path.data(), O_CLOEXEC); });
  std::unique_lock lock(mutex_);
  own_path_ = path;
  lock.unlock();
  if (own_file_ && flock(own_file_.get(), LOCK_EX | LOCK_NB) != 0) withdraw();
}

bool ViewRecords::is_own(const fs::path& path) const {
  const std::scoped_lock lock(mutex_);
  return path == own_path_;
}

void ViewRecords::expect(std::uint64_t last_words) {
  const std::scoped_lock lock(mutex_);
  expected_words_ = last_words;
}

void ViewRecords::void_stale() {
  const std::scoped_lock lock(mutex_);
  std::erase_if(marks_, [this](const auto& entry) {
    const auto& [words, mark] = entry;
    if (words == expected_words_) return false;
    if (unlink(mark.c_str()) != 0 && errno != ENOENT) throw_system_error("remove " + mark.string());
    return true;
  });
}

void ViewRecords::keep(const Record& record) {
  if (!own_file_) make_own_file();
  if (!own_file_) return;
  fs::path path = path_of(record, own_file_);
  std::unique_lock lock(mutex_);
  if (record.last_words != expected_words_ || marks_.contains(record.last_words)) return;
  const bool is_marked = mknod((marks_[record.last_words] = mark_of(path)).c_str(), S_IFREG, 0) == 0;
  if (!is_marked) marks_.erase(record.last_words);
  lock.unlock();
  if (!is_marked || std::rename(own_path_.c_str(), path.c_str()) != 0) return withdraw();
  lock.lock();
  own_path_.swap(path);
}

void ViewRecords::withdraw() noexcept {
  std::unique_lock lock(mutex_);
  for (const auto& [words, mark] : marks_) unlink(mark.c_str());
  lock.unlock();
  if (std::exchange(own_file_, {})) unlink(own_path_.c_str());
  rmdir(folder_.c_str());
}

std::vector<ViewRecords::Ended> ViewRecords::ended(std::optional<membership::Slot> slot) const {
  std::vector<Ended> found;
  if (!is_ours_alone(users_folder())) return found;
  std::map<decltype(Address::ip), bool> is_local;  // Asking the kernel takes long.
  for_each_in(folder_, [&](const fs::path& path) {
    const Record record = parse(path.filename());
    if ((slot && record.slot != slot) || is_own(path)) return;
    const auto [machine, is_new] = is_local.try_emplace(record.monitor.ip);
    if (is_new) machine->second = bootstrap::is_this_machine(record.monitor);
    if (!machine->second) return;
    const FileDescriptor file(open(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (!file || path != path_of(record, file)) return;
    // Its process may have renamed it and ended since it was opened.
    if (flock(file.get(), LOCK_SH | LOCK_NB) == 0 && access(path.c_str(), F_OK) == 0) found.push_back({path, record});
  });
  return found;
}

std::vector<Record> ViewRecords::final_records(std::optional<membership::Slot> slot) const {
  std::vector<Record> records;
  for (auto& [path, record] : ended(slot)) {
    if (std::exchange(record.is_final, 1) == 0) {
      if (!has_mark(path)) continue;
      if (std::rename(path.c_str(), path_of(record, {}).c_str()) == 0) unlink(mark_of(path).c_str());
    }
    records.push_back(record);
  }
  return records;
}

bool ViewRecords::has_other_of(membership::Slot slot) const {
  bool found = false;
  for_each_in(folder_, [&](const fs::path& path) { found |= !is_own(path) && parse(path.filename()).slot == slot; });
  return found;
}

void ViewRecords::publish_ended() const {
  std::optional<fabric::EndpointTable> table;
  for (const Record& record : final_records()) {
    if (!table) table.emplace(key_);
    if (!table->find(record.monitor)) table->add(record.monitor, record.incarnation, record.last_words);
  }
}

void ViewRecords::remove_ended(std::optional<membership::Slot> slot) const {
  for (const auto& [path, record] : ended(slot)) remove_record(path);
  // Even a try in vain takes the locks of two folders, and on a crowded core all monitors then queue for many seconds.
  if (!own_file_) rmdir(folder_.c_str());
}

}  // namespace sennit::recovery
