// What a version stems from. An earlier job's version is passed over, or removed, only if this covers it.
#pragma once

#include "job/checkpoint/disk/format.hpp"

namespace sennit::checkpoint {

/// The file in a version's folder that records its ancestry.
inline constexpr const char* kAncestryFile = "ancestors.format-3";
/// Beyond so many the earliest are forgotten, and their versions then count as those of another history.
inline constexpr std::size_t kMostAncestors = 1 << 16;

struct Ancestor {
  enum class Kind : std::uint64_t {
    base,         ///< A job went on from this write. It covers its own job's writes up to itself.
    interrupted,  ///< A job that took the folder over found it uncommitted, so it was never durable. It covers itself.
    unrecorded,   ///< Its own record is missing, as before format 3. It covers each write from which it may stem.
  };

  auto operator<=>(const Ancestor&) const = default;
  bool covers(const WriteId& write) const;

  WriteId id;
  Kind kind = Kind::base;
};

struct Ancestry {
  /// All that can be said of a write without an intact record. A damaged one shows that its name does not tell all.
  static Ancestry unrecorded(const WriteId& id, bool is_damaged) {
    return is_damaged ? Ancestry() : Ancestry{{{id, Ancestor::Kind::unrecorded}}};
  }
  /// Returns nothing if this disk has no intact record, and sets `is_damaged` if it has another. Throws
  /// `std::system_error` if that cannot be told.
  static std::optional<Ancestry> read(ReadableFiles& files, const Path& folder, const WriteId& id,
                                      bool* is_damaged = nullptr);
  /// Fills an empty file with the record of this write, and syncs it.
  void write(FileSystem& files, const Path& file, const WriteId& id) const;

  void add(const Ancestor& ancestor);
  void add(const Ancestry& other);
  bool covers(const WriteId& write) const;
  /// Whether the write is of a job before `job`, which has this ancestry, and is no ancestor. `reached` is that job's
  /// version, or its base: after a loss the numbers begin again, and a lost version that turns up still counts.
  bool leaves_behind(const WriteId& write, std::uint64_t job, const WriteId& reached) const;
  /// The highest such version that is committed there, or 0.
  std::uint64_t version_left_behind(const Listing& listing, std::uint64_t job, const WriteId& reached) const;
  ConstBytes bytes() const { return std::as_bytes(std::span(ancestors)); }

  std::vector<Ancestor> ancestors;  ///< In ascending order.
};

}  // namespace sennit::checkpoint
