#include "job/checkpoint/disk/file_system.hpp"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "base/random.hpp"
#include "base/secret.hpp"

namespace sennit::checkpoint {
namespace {

// Direct writes must begin and end at multiples of the device's block, in memory and in the file.
constexpr std::size_t kBlockBytes = 4096;
// An abandoned writer ends after at most one such write.
constexpr std::size_t kMostBytesPerWrite = 64 << 20;

[[noreturn]] void fail(const Path& path, int code = errno) {
  throw std::system_error(code, std::generic_category(), path.string());
}

FileDescriptor open_in(int folder, const Path& name, int flags) {
  FileDescriptor file(::openat(folder, name.c_str(), flags | O_CLOEXEC, 0600));
  if (!file) fail(name);
  return file;
}

/// Whether the last name on the path that exists is a link to nothing.
bool dangles(Path path) {
  struct stat status{};
  while (::lstat(path.c_str(), &status) != 0) {
    if (errno != ENOENT) fail(path);
    if (!path.has_relative_path()) return false;
    path = path.parent_path();
  }
  return S_ISLNK(status.st_mode) && ::stat(path.c_str(), &status) != 0;
}

FileDescriptor open_through_links(const Path& folder) {
  FileDescriptor file(::open(folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  if (const int code = errno; !file) fail(folder, code == ENOENT && dangles(folder) ? kDangling : code);
  return file;
}

struct stat status_of(const FileDescriptor& file) {
  struct stat status{};
  if (::fstat(file.get(), &status) != 0) fail({});
  return status;
}

/// Returns `call()`, or an empty result if what that looks for does not exist.
template <class Call>
auto unless_missing(Call call) -> decltype(call()) try {
  return call();
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory) throw;
  return decltype(call())();
}

class KernelFile final : public OpenFile {
 public:
  explicit KernelFile(FileDescriptor file) : file_(std::move(file)) {}

  std::uint64_t size_bytes() override { return status_of(file_).st_size; }
  void read(std::uint64_t offset, Bytes into) override {
    while (!into.empty()) {
      const ssize_t count = ::pread(file_.get(), into.data(), into.size(), static_cast<off_t>(offset));
      if (count < 0 && errno == EINTR) continue;
      if (count <= 0) fail({}, count == 0 ? ENODATA : errno);
      into = into.subspan(count);
      offset += count;
    }
  }

 private:
  FileDescriptor file_;
};

}  // namespace

std::string cause_of(int code) {
  if (code == EBADMSG) return "a copy is torn, corrupt or of another version";
  if (code == kForeign) return "it, or a folder in it, is a link or belongs to another user: name a folder of your own";
  if (code == kDangling) return "a link on the way to it leads nowhere: mount its disk, or make the link's target";
  return std::generic_category().message(code);
}

bool make_folders(FileSystem& files, const Path& folder) try {
  return files.make_folder(folder);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::no_such_file_or_directory || !folder.has_relative_path()) throw;
  make_folders(files, folder.parent_path());
  files.make_folder(folder);
  return true;
}

void sync_folders_above(FileSystem& files, const Path& folder) {
  for (Path path = folder; path.has_relative_path();) {
    try {
      files.sync(path = path.parent_path());
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::permission_denied && error.code() != std::errc::read_only_file_system) throw;
    }
  }
}

Path KernelFileSystem::below_named(const Path& path) const {
  const auto [unmatched, rest] = std::mismatch(named_.begin(), named_.end(), path.begin(), path.end());
  if (named_.empty() || (unmatched != named_.end() && !unmatched->empty())) return {};
  return std::accumulate(rest, path.end(), Path(), std::divides());
}

// A network file system may show another owner for all that a user makes there.
bool KernelFileSystem::is_trusted(uid_t owner, const FileDescriptor& parent) const {
  if (owner == ::geteuid() || owner == 0 || owner == other_user_ || owner == shown_owner_) return true;
  const std::string name = ".sennit-owner-" + std::to_string(unguessable_number());
  const FileDescriptor probe(::openat(parent.get(), name.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!probe) return false;
  if (struct stat status{}; ::fstat(probe.get(), &status) == 0) shown_owner_ = status.st_uid;
  ::unlinkat(parent.get(), name.c_str(), 0);
  return owner == shown_owner_;
}

FileDescriptor KernelFileSystem::enter(const Path& folder) const {
  const Path below = below_named(folder);
  FileDescriptor reached = open_through_links(below.empty() ? folder : named_);
  for (const Path& name : below) {
    const FileDescriptor parent = std::exchange(reached, open_in(reached.get(), name, O_PATH | O_NOFOLLOW));
    const struct stat status = status_of(reached);
    if (S_ISLNK(status.st_mode) || !is_trusted(status.st_uid, parent)) fail(folder, kForeign);
  }
  return reached;
}

bool KernelFileSystem::make_folder(const Path& path) {
  const FileDescriptor parent = enter(path.parent_path());
  if (::mkdirat(parent.get(), path.filename().c_str(), below_named(path).empty() ? 0777 : 0700) == 0) return true;
  if (errno != EEXIST) fail(path);
  return false;
}

bool KernelFileSystem::make_file(const Path& path) {
  const FileDescriptor parent = enter(path.parent_path());
  const FileDescriptor file(
      ::openat(parent.get(), path.filename().c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
  if (!file && errno != EEXIST) fail(path);
  return static_cast<bool>(file);
}

ConstBytes KernelFileSystem::write_some(int file, ConstBytes bytes) const {
  while (!bytes.empty()) {
    if (stop_.stop_requested()) fail({}, ECANCELED);
    const ssize_t written = ::write(file, bytes.data(), std::min(bytes.size(), kMostBytesPerWrite));
    if (written < 0 && errno != EINTR) break;
    if (written > 0) bytes = bytes.subspan(written);
  }
  return bytes;
}

void KernelFileSystem::write(const Path& path, ConstBytes body, ConstBytes trailer) {
  const FileDescriptor file = open_in(enter(path.parent_path()).get(), path.filename(), O_WRONLY | O_NOFOLLOW);
  // Going past the page cache spares a core the copy, and the program its memory. What is refused takes the usual way.
  if (reinterpret_cast<std::uintptr_t>(body.data()) % kBlockBytes == 0 && ::fcntl(file.get(), F_SETFL, O_DIRECT) == 0) {
    const ConstBytes blocks = body.first(body.size() - body.size() % kBlockBytes);
    const ConstBytes left = write_some(file.get(), blocks);
    if ((!left.empty() && errno != EINVAL) || ::fcntl(file.get(), F_SETFL, 0) != 0) fail(path);
    body = body.subspan(blocks.size() - left.size());
  }
  if (!write_some(file.get(), body).empty() || !write_some(file.get(), trailer).empty() || ::fsync(file.get()) != 0)
    fail(path);
}

void KernelFileSystem::append(const Path& path, ConstBytes bytes) {
  const int flags = O_WRONLY | O_APPEND | O_CREAT | O_NOFOLLOW;
  const FileDescriptor file = open_in(enter(path.parent_path()).get(), path.filename(), flags);
  if (!write_some(file.get(), bytes).empty()) fail(path);
}

void KernelFileSystem::sync(const Path& folder) {
  const FileDescriptor file = open_in(enter(folder).get(), ".", O_RDONLY | O_DIRECTORY);
  // Network file systems whose server makes each change at once have no such call.
  if (::fsync(file.get()) != 0 && errno != EINVAL) fail(folder);
}

void KernelFileSystem::rename(const Path& from, const Path& to) {
  const FileDescriptor parent = enter(from.parent_path());
  if (::renameat(parent.get(), from.filename().c_str(), parent.get(), to.filename().c_str()) != 0) fail(from);
}

void KernelFileSystem::remove(const Path& path) {
  unless_missing([&] {
    const FileDescriptor parent = enter(path.parent_path());
    if (::unlinkat(parent.get(), path.filename().c_str(), 0) == 0) return;
    if (errno != EISDIR) fail(path);
    for (const std::string& name : list(path)) remove(path / name);
    if (::unlinkat(parent.get(), path.filename().c_str(), AT_REMOVEDIR) != 0) fail(path);
  });
}

std::vector<std::string> KernelFileSystem::list(const Path& folder) {
  return unless_missing([&] {
    FileDescriptor file = open_in(enter(folder).get(), ".", O_RDONLY | O_DIRECTORY);
    const std::unique_ptr<DIR, int (*)(DIR*)> entries(::fdopendir(file.get()), ::closedir);
    if (!entries) fail(folder);
    file.release();
    std::vector<std::string> names;
    for (errno = 0; const dirent* entry = ::readdir(entries.get()); errno = 0) {
      if (const std::string_view name = entry->d_name; name != "." && name != "..") names.emplace_back(name);
    }
    if (errno != 0) fail(folder);
    return names;
  });
}

std::unique_ptr<OpenFile> KernelFileSystem::open(const Path& path) {
  const int flags = O_RDONLY | O_NONBLOCK | (named_.empty() ? 0 : O_NOFOLLOW);  // A pipe would block.
  return unless_missing(
      [&] { return std::make_unique<KernelFile>(open_in(enter(path.parent_path()).get(), path.filename(), flags)); });
}

std::uint64_t KernelFileSystem::identity(const Path& folder) {
  const struct stat status = status_of(enter(folder));
  return mix(status.st_dev) ^ status.st_ino;
}

}  // namespace sennit::checkpoint
