// What a checkpoint's folder holds. docs/internals/checkpoint-format.md defines it, and every later release must read
// it. That includes the layout of a `Copy`, which is stored as it is.
#pragma once

#include "job/checkpoint/copy.hpp"
#include "job/checkpoint/disk/file_system.hpp"

namespace sennit::checkpoint {

/// The number in the names of entries. Formats 2 to 4 have kept it, since they only add what a reader may ignore.
inline constexpr std::uint64_t kFormat = 1;
/// The highest number of a job in a folder. Adding to it does not overflow.
inline constexpr std::uint64_t kMostJob = UINT64_MAX - (std::uint64_t{1} << 33);

/// A job counts its attempts in these bits of `WriteId::write`. The others name its history.
inline constexpr std::uint64_t kAttemptMask = (std::uint64_t{1} << 40) - 1;
/// The highest of those bits says that the write has followed a roll, as all do from format 4 on.
inline constexpr std::uint64_t kHasRoll = std::uint64_t{1} << 39;

/// Names one attempt to write a version. The later attempt is the greater, and all zero stands for none.
struct WriteId {
  std::uint64_t job = 0;  ///< The number with which the job took the folder over.
  std::uint64_t epoch = 0;
  std::uint64_t write = 0;  ///< Counts the job's attempts, from its `history` on.
  std::uint64_t version = 0, parts = 0;

  auto operator<=>(const WriteId&) const = default;
  explicit operator bool() const { return job != 0; }
  bool is_possible() const;
  /// A job that finds nothing saved draws this, and all that go on from it keep it. Earlier releases wrote 0.
  std::uint64_t history() const { return write & ~kAttemptMask; }
  bool has_roll() const { return (write & kHasRoll) != 0; }
  /// Never 0.
  std::uint64_t hash() const;
};

inline bool is_of_earlier_epoch(const WriteId& one, const WriteId& other) {
  return std::pair(one.job, one.epoch) < std::pair(other.job, other.epoch);
}

// A roll is numbered among its job's writes. It has its quorum and its number of disks in the last two fields.
inline std::uint64_t quorum_of(const WriteId& roll) { return roll.version; }
inline std::uint64_t disks_of(const WriteId& roll) { return roll.parts; }
inline void set_size(WriteId& roll, std::uint64_t disks, std::uint64_t quorum) {
  roll.version = quorum;
  roll.parts = disks;
}

/// An empty file of a roll, in a checkpoint's folder. roll.hpp says what they are for.
struct RollFile {
  enum class Kind : std::uint8_t { candidate, token, roll };

  /// Returns nothing for any other name.
  static std::optional<RollFile> parse(const std::string& name);
  std::string name() const;
  bool operator==(const RollFile&) const = default;

  WriteId roll;  ///< A candidate's name leaves out the size.
  Kind kind;
  std::uint64_t token = 0;  ///< The number of a token, which is below that of the disks.
};

/// A name in a checkpoint's folder.
struct Entry {
  enum class Kind : std::uint8_t {
    partial,    ///< A folder of parts that are being written.
    written,    ///< The same folder, once every disk of the job has synced its parts.
    committed,  ///< The same again, once it is `written` on every disk.
    mark,       ///< An empty file beside that, so that the loss of either is noticed.
    discarded,  ///< A `partial` or `written` folder that its keeper can no longer commit.
    claim,      ///< An empty file, by which a job takes the folder over. Its id has only `job`.
  };

  /// Returns nothing for a name that this format does not have.
  static std::optional<Entry> parse(const std::string& name);
  std::string name() const;
  bool commits() const { return kind == Kind::committed || kind == Kind::mark; }

  WriteId id;
  Kind kind;
};

/// The entries of one checkpoint's folder, on one disk or several.
struct Listing {
  Listing() = default;
  Listing(ReadableFiles& files, const Path& folder);

  void add(const Listing& other);
  WriteId latest_committed() const;
  std::uint64_t latest_job() const;

  std::vector<Entry> entries;
  std::vector<RollFile> rolls;
  std::uint64_t later_format = 0;  ///< The highest format of any entry that a later release has made, or 0.
};

/// The name of the folder that the checkpoint of this name has within the user's.
std::string folder_name_of(std::string_view checkpoint_name);
bool is_checkpoints_folder(std::string_view name);
std::string file_name_of(Part part);
/// The number of the format that the name of an entry gives, or 0.
std::uint64_t format_in(std::string_view name);
std::string folder_name_of_team(std::uint64_t team);
std::optional<std::uint64_t> team_of_folder(std::string_view name);
/// A team's *sign* is an empty file in the user's folder, which says that the team has written there.
std::string sign_of_team(std::uint64_t team);
std::optional<std::uint64_t> team_of_sign(std::string_view name);
/// A checkpoint's sign is another such file, which says that a version has been committed in that folder.
Path sign_of_checkpoint(const Path& named, const Path& folder);
/// The number in the name of a checkpoint's sign, or 0 for any other name.
std::uint64_t number_of_sign(std::string_view name);
std::string name_of_sign(std::uint64_t number);
/// Makes and syncs it. Does nothing if the path is empty, or if the user may change only the folders beside it.
void leave_sign(FileSystem& files, const Path& sign);

/// The folder in which a file that a committed version lacks belongs. It may not exist yet.
Path folder_to_add_to(ReadableFiles& files, const Path& folder, const WriteId& id);

/// Fills the part's empty file in the `partial` folder, and syncs it.
void write_part(FileSystem& files, const Path& file, const WriteId& id, ConstBytes copy);

/// A file of a version on one disk, under each name that the version's folder has there. All are opened at once, so it
/// can be read even after a running job has removed them.
class StoredFile {
 public:
  StoredFile(ReadableFiles& files, const Path& folder, const WriteId& id, const std::string& name);

  /// Gives each to `take`, until that finds one intact. It does nothing if the disk has none. Throws
  /// `std::system_error` if none can be read, with `bad_message` only if each is shown to be damaged.
  void read(const std::function<bool(OpenFile&)>& take) const;

 private:
  std::vector<std::unique_ptr<OpenFile>> files_;
  std::error_code failure_to_open_;
};

class StoredPart {
 public:
  StoredPart(ReadableFiles& files, const Path& folder, const WriteId& id, Part part)
      : id_(id), part_(part), file_(files, folder, id, file_name_of(part)) {}

  /// As `StoredFile::read`. A file is damaged if it is torn, corrupt or of another write.
  std::optional<Copy> read() const;

 private:
  WriteId id_;
  Part part_;
  StoredFile file_;
};

/// Calls `use` with each of these parts in each folder. All are opened first, as far as the descriptors allow.
void for_each_stored(ReadableFiles& files, std::span<const Path> folders, const WriteId& id,
                     std::span<const Part> parts, const std::function<void(const Path&, Part, const StoredPart&)>& use);

}  // namespace sennit::checkpoint
