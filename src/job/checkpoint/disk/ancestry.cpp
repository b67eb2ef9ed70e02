#include "job/checkpoint/disk/ancestry.hpp"

#include <algorithm>

#include "job/checkpoint/crc64.hpp"

namespace sennit::checkpoint {
namespace {

/// What follows the ancestors in their file.
struct AncestryTrailer {
  bool operator==(const AncestryTrailer&) const = default;

  WriteId id;
  std::uint64_t checksum = 0;
};
static_assert(sizeof(Ancestor) == 48 && sizeof(AncestryTrailer) == 48);

/// Whether their names alone show that the later write does not stem from the earlier.
bool is_foreign_to(const WriteId& earlier, const WriteId& later) {
  const bool is_unrelated = later.history() != 0 && earlier.history() != later.history();
  return earlier.job < later.job && (is_unrelated || earlier.version > later.version);
}

/// Returns nothing if the file is damaged.
std::optional<Ancestry> ancestry_in(OpenFile& file, const WriteId& id) {
  const std::uint64_t size_bytes = file.size_bytes();
  if (size_bytes < sizeof(AncestryTrailer)) return std::nullopt;
  const std::uint64_t body_bytes = size_bytes - sizeof(AncestryTrailer), count = body_bytes / sizeof(Ancestor);
  if (body_bytes % sizeof(Ancestor) != 0 || count > kMostAncestors) return std::nullopt;
  Ancestry ancestry{std::vector<Ancestor>(count)};
  AncestryTrailer trailer;
  file.read(0, std::as_writable_bytes(std::span(ancestry.ancestors)));
  file.read(body_bytes, bytes_of(trailer));
  if (trailer != AncestryTrailer{id, extend_checksum(0, ancestry.bytes())}) return std::nullopt;
  return ancestry;
}

}  // namespace

bool Ancestor::covers(const WriteId& write) const {
  if (kind == Kind::base) return write.job == id.job && write <= id;
  if (kind == Kind::unrecorded) return write <= id && !is_foreign_to(write, id);
  return write == id;
}

std::optional<Ancestry> Ancestry::read(ReadableFiles& files, const Path& folder, const WriteId& id,
                                       bool* is_damaged) try {
  std::optional<Ancestry> found;
  StoredFile(files, folder, id, kAncestryFile).read([&](OpenFile& file) {
    return (found = ancestry_in(file, id)).has_value();
  });
  return found;
} catch (const std::system_error& error) {
  if (error.code() != std::errc::bad_message) throw;
  if (is_damaged != nullptr) *is_damaged = true;
  return std::nullopt;
}

void Ancestry::write(FileSystem& files, const Path& file, const WriteId& id) const {
  const AncestryTrailer trailer{id, extend_checksum(0, bytes())};
  files.write(file, bytes(), bytes_of(trailer));
}

void Ancestry::add(const Ancestor& ancestor) {
  const auto at = std::ranges::lower_bound(ancestors, ancestor);
  if (at == ancestors.end() || *at != ancestor) ancestors.insert(at, ancestor);
  if (ancestors.size() > kMostAncestors) ancestors.erase(ancestors.begin());
}

void Ancestry::add(const Ancestry& other) {
  for (const Ancestor& ancestor : other.ancestors) add(ancestor);
}

bool Ancestry::covers(const WriteId& write) const {
  return std::ranges::any_of(ancestors, [&](const Ancestor& ancestor) { return ancestor.covers(write); });
}

bool Ancestry::leaves_behind(const WriteId& write, std::uint64_t job, const WriteId& reached) const {
  if (write.job >= job || std::ranges::count(ancestors, Ancestor{write, Ancestor::Kind::interrupted}) != 0)
    return false;
  return !covers(write) || is_foreign_to(write, reached);
}

std::uint64_t Ancestry::version_left_behind(const Listing& listing, std::uint64_t job, const WriteId& reached) const {
  std::uint64_t highest = 0;
  for (const Entry& entry : listing.entries) {
    if (entry.commits() && leaves_behind(entry.id, job, reached)) highest = std::max(highest, entry.id.version);
  }
  return highest;
}

}  // namespace sennit::checkpoint
