// All that checkpoints ask of a disk. The simulator's model of a power cut stands behind the same calls.
#pragma once

#include <cerrno>
#include <filesystem>
#include <memory>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "base/file_descriptor.hpp"
#include "sennit/buffers.hpp"

namespace sennit::checkpoint {

using Path = std::filesystem::path;

/// The `errno` for a link, or for what belongs to another user.
inline constexpr int kForeign = EXDEV;
/// The `errno` for a folder behind a link whose target is missing. Its disk may only be away, so it is not empty.
inline constexpr int kDangling = ENOLINK;

/// One of these, or any other `errno`, in words.
std::string cause_of(int code);

/// A file that stays readable when its name is changed or removed.
class OpenFile {
 public:
  virtual ~OpenFile() = default;
  virtual std::uint64_t size_bytes() = 0;
  virtual void read(std::uint64_t offset, Bytes into) = 0;
};

/// Every call throws `std::system_error` if it fails.
class ReadableFiles {
 public:
  virtual ~ReadableFiles() = default;

  /// The names in a folder. There are none if it does not exist.
  virtual std::vector<std::string> list(const Path& folder) = 0;
  /// Returns null if the file does not exist.
  virtual std::unique_ptr<OpenFile> open(const Path& path) = 0;
};

/// A change to a folder's names outlives a power cut only after `sync` of that folder.
class FileSystem : public ReadableFiles {
 public:
  /// Each of these two returns false if the name exists. Of processes that race, exactly one gets true.
  virtual bool make_folder(const Path& path) = 0;
  virtual bool make_file(const Path& path) = 0;
  /// Fills an empty file with both ranges, and syncs it.
  virtual void write(const Path& path, ConstBytes body, ConstBytes trailer) = 0;
  virtual void sync(const Path& folder) = 0;
  /// Changes a name within one folder, in one step.
  virtual void rename(const Path& from, const Path& to) = 0;
  /// Removes a file, or a folder with all that it holds. It need not exist.
  virtual void remove(const Path& path) = 0;

  /// A number that differs between any two folders of one machine.
  virtual std::uint64_t identity(const Path& folder) = 0;
};

/// Makes a folder, and those above it. Returns false if it exists.
bool make_folders(FileSystem& files, const Path& folder);
/// Syncs those that this user can change.
void sync_folders_above(FileSystem& files, const Path& folder);

class KernelFileSystem final : public FileSystem {
 public:
  /// Below the folder that the user has `named`, it follows no link, enters only folders of this user or of root, and
  /// keeps what it makes private. With none named, it trusts all. Once a stop is requested, a long `write` soon fails.
  explicit KernelFileSystem(Path named = {}, std::stop_token stop = {})
      : named_(std::move(named)), stop_(std::move(stop)) {}

  bool make_folder(const Path& path) override;
  bool make_file(const Path& path) override;
  void write(const Path& path, ConstBytes body, ConstBytes trailer) override;
  void sync(const Path& folder) override;
  void rename(const Path& from, const Path& to) override;
  void remove(const Path& path) override;
  std::vector<std::string> list(const Path& folder) override;
  std::unique_ptr<OpenFile> open(const Path& path) override;
  std::uint64_t identity(const Path& folder) override;
  /// Adds to a file, which it makes if need be. A `write` of nothing then syncs that.
  void append(const Path& path, ConstBytes bytes);
  /// Has it enter this user's folders too.
  void trust(uid_t user) { other_user_ = user; }

 private:
  /// The names that lead from `named_` down to the path. There are none unless it is below that.
  Path below_named(const Path& path) const;
  /// Whether this owner of a name in the folder is root, or stands for this user there.
  bool is_trusted(uid_t owner, const FileDescriptor& parent) const;
  /// An `O_PATH` descriptor of a folder that has been checked, so that nobody can swap it for another.
  FileDescriptor enter(const Path& folder) const;
  /// Writes the start of the bytes, and returns the rest. That is empty unless a call has failed, as `errno` tells.
  ConstBytes write_some(int file, ConstBytes bytes) const;

  Path named_;
  std::stop_token stop_;
  uid_t other_user_ = 0;
  mutable std::optional<uid_t> shown_owner_;  ///< The owner that a new file of ours has last been seen to get.
};

}  // namespace sennit::checkpoint
