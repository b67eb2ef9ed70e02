#include "job/checkpoint/disk/file_system.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include "base/file_descriptor.hpp"
#include "base/random.hpp"

namespace sennit::checkpoint {
namespace {

namespace fs = std::filesystem;

// Direct writes must begin and end at multiples of the device's block, in memory and in the file.
constexpr std::size_t kBlockBytes = 4096;
// A recovery waits for at most one such write.
constexpr std::size_t kMostBytesPerWrite = 64 << 20;

[[noreturn]] void fail(const Path& path, int code = errno) {
  throw std::system_error(code, std::generic_category(), path.string());
}

FileDescriptor open_or_fail(const Path& path, int flags) {
  FileDescriptor file(::open(path.c_str(), flags | O_CLOEXEC));
  if (!file) fail(path);
  return file;
}

}  // namespace

bool KernelFileSystem::make_folder(const Path& path) {
  if (::mkdir(path.c_str(), 0777) == 0) return true;
  if (errno != EEXIST) fail(path);
  return false;
}

bool KernelFileSystem::make_file(const Path& path) {
  const FileDescriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0666));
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
  const FileDescriptor file = open_or_fail(path, O_WRONLY);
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

void KernelFileSystem::sync(const Path& folder) {
  const FileDescriptor file = open_or_fail(folder, O_RDONLY | O_DIRECTORY);
  // Network file systems whose server makes each change at once have no such call.
  if (::fsync(file.get()) != 0 && errno != EINVAL) fail(folder);
}

void KernelFileSystem::rename(const Path& from, const Path& to) { fs::rename(from, to); }

void KernelFileSystem::remove(const Path& path) {
  std::error_code error;
  fs::remove_all(path, error);
  if (error && error != std::errc::no_such_file_or_directory) fail(path, error.value());
}

std::vector<std::string> KernelFileSystem::list(const Path& folder) {
  std::error_code error;
  const fs::directory_iterator entries(folder, error);
  if (error && error != std::errc::no_such_file_or_directory) fail(folder, error.value());
  std::vector<std::string> names;
  for (const fs::directory_entry& entry : entries) names.push_back(entry.path().filename());
  return names;
}

std::optional<std::uint64_t> KernelFileSystem::size(const Path& path) {
  std::error_code error;
  const std::uintmax_t size_bytes = fs::file_size(path, error);
  if (error == std::errc::no_such_file_or_directory) return std::nullopt;
  if (error) fail(path, error.value());
  return size_bytes;
}

void KernelFileSystem::read(const Path& path, std::uint64_t offset, Bytes into) {
  const FileDescriptor file = open_or_fail(path, O_RDONLY);
  while (!into.empty()) {
    const ssize_t count = ::pread(file.get(), into.data(), into.size(), static_cast<off_t>(offset));
    if (count < 0 && errno == EINTR) continue;
    if (count <= 0) fail(path, count == 0 ? ENODATA : errno);
    into = into.subspan(count);
    offset += count;
  }
}

std::uint64_t KernelFileSystem::identity(const Path& folder) {
  struct stat status{};
  if (::stat(folder.c_str(), &status) != 0) fail(folder);
  return mix(status.st_dev) ^ status.st_ino;
}

}  // namespace sennit::checkpoint
