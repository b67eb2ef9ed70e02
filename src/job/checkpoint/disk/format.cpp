#include "job/checkpoint/disk/format.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <deque>

#include "base/random.hpp"
#include "job/checkpoint/crc64.hpp"

namespace sennit::checkpoint {
namespace {

using Kind = Entry::Kind;

constexpr std::array<std::string_view, 5> kSuffixes{".partial", ".written", "", ".durable", ".discarded"};

/// What follows the copy in a part's file. A reader works out every field, so it needs no checksum of its own.
struct Trailer {
  Trailer() = default;
  Trailer(const WriteId& its_id, std::uint64_t its_copy_bytes) : id(its_id), copy_bytes(its_copy_bytes) {}
  bool operator==(const Trailer&) const = default;

  WriteId id;
  std::uint64_t copy_bytes = 0;
  std::uint64_t format = kFormat;
  std::array<char, 8> magic{'S', 'e', 'n', 'n', 'i', 't', 'C', 'k'};
};
static_assert(sizeof(Trailer) == 64);

/// The number after the first `label` in the name, or 0.
std::uint64_t number_after(std::string_view name, std::string_view label, int base = 10) {
  std::uint64_t number = 0;
  if (const std::size_t at = name.find(label); at != std::string_view::npos)
    std::from_chars(name.data() + at + label.size(), name.data() + name.size(), number, base);
  return number;
}

/// Returns nothing if the file is damaged.
std::optional<Copy> copy_in(OpenFile& file, const WriteId& id, Part part) {
  Trailer trailer;
  const std::uint64_t size_bytes = file.size_bytes();
  if (size_bytes < sizeof trailer) return std::nullopt;
  const std::uint64_t copy_bytes = size_bytes - sizeof trailer;
  file.read(copy_bytes, bytes_of(trailer));
  if (trailer != Trailer(id, copy_bytes)) return std::nullopt;
  Copy copy(copy_bytes);
  file.read(0, copy.bytes());
  if (!is_intact(copy.bytes(), id.version, part)) return std::nullopt;
  return copy;
}

}  // namespace

bool WriteId::is_possible() const {
  return job != 0 && job <= kMostJob && version != 0 && version <= kMostVersion && parts != 0 && parts <= kMostParts;
}

std::uint64_t WriteId::hash() const { return mix(mix(mix(job) + epoch) + write) | 1; }

std::string Entry::name() const {
  if (kind == Kind::claim) return fmt::format("job-{:016x}.format-{}", id.job, kFormat);
  return fmt::format("version-{}.parts-{}.job-{:016x}.epoch-{}.write-{}.format-{}{}", id.version, id.parts, id.job,
                     id.epoch, id.write, kFormat, kSuffixes.at(static_cast<std::size_t>(kind)));
}

std::optional<Entry> Entry::parse(const std::string& name) {
  const WriteId id{number_after(name, "job-", 16), number_after(name, "epoch-"), number_after(name, "write-"),
                   number_after(name, "version-"), number_after(name, "parts-")};
  for (const Kind kind : {Kind::partial, Kind::written, Kind::committed, Kind::mark, Kind::discarded, Kind::claim}) {
    const bool is_possible = kind == Kind::claim ? id.job != 0 && id.job <= kMostJob : id.is_possible();
    if (const Entry entry{id, kind}; is_possible && entry.name() == name) return entry;
  }
  return std::nullopt;
}

std::string RollFile::name() const {
  const std::string lead = fmt::format("job-{:016x}.epoch-{}.write-{}", roll.job, roll.epoch, roll.write);
  if (kind == Kind::candidate) return fmt::format("candidate.{}.format-{}", lead, kFormat);
  return fmt::format("{}.{}.disks-{}.quorum-{}.format-{}", kind == Kind::roll ? "roll" : fmt::format("token-{}", token),
                     lead, disks_of(roll), quorum_of(roll), kFormat);
}

std::optional<RollFile> RollFile::parse(const std::string& name) {
  WriteId roll{number_after(name, "job-", 16), number_after(name, "epoch-"), number_after(name, "write-")};
  set_size(roll, number_after(name, "disks-"), number_after(name, "quorum-"));
  const std::uint64_t token = number_after(name, "token-");
  const bool has_size = roll.is_possible() && quorum_of(roll) <= disks_of(roll) && token < disks_of(roll);
  for (const Kind kind : {Kind::candidate, Kind::token, Kind::roll}) {
    const bool is_possible = kind == Kind::candidate ? roll.job != 0 && roll.job <= kMostJob : has_size;
    if (const RollFile file{roll, kind, token}; is_possible && file.name() == name) return file;
  }
  return std::nullopt;
}

Listing::Listing(ReadableFiles& files, const Path& folder) {
  for (const std::string& name : files.list(folder)) {
    if (const std::optional<Entry> entry = Entry::parse(name)) entries.push_back(*entry);
    if (const std::optional<RollFile> file = RollFile::parse(name)) rolls.push_back(*file);
    if (const std::uint64_t format = format_in(name); format > kFormat) later_format = std::max(later_format, format);
  }
}

void Listing::add(const Listing& other) {
  entries.insert(entries.end(), other.entries.begin(), other.entries.end());
  rolls.insert(rolls.end(), other.rolls.begin(), other.rolls.end());
  later_format = std::max(later_format, other.later_format);
}

WriteId Listing::latest_committed() const {
  WriteId latest;
  for (const Entry& entry : entries) {
    if (entry.commits()) latest = std::max(latest, entry.id);
  }
  return latest;
}

std::uint64_t Listing::latest_job() const {
  std::uint64_t latest = 0;
  for (const Entry& entry : entries) latest = std::max(latest, entry.id.job);
  for (const RollFile& file : rolls) latest = std::max(latest, file.roll.job);
  return latest;
}

std::string folder_name_of_team(std::uint64_t team) { return fmt::format("team-{}", team); }

std::optional<std::uint64_t> team_of_folder(std::string_view name) {
  const std::uint64_t team = number_after(name, "team-");
  return name == folder_name_of_team(team) ? std::optional(team) : std::nullopt;
}

std::string sign_of_team(std::uint64_t team) { return fmt::format("team-{}.format-{}", team, kFormat); }

std::optional<std::uint64_t> team_of_sign(std::string_view name) {
  const std::uint64_t team = number_after(name, "team-");
  return name == sign_of_team(team) ? std::optional(team) : std::nullopt;
}

Path sign_of_checkpoint(const Path& named, const Path& folder) {
  if (named.empty()) return {};
  const std::string below = folder.lexically_relative(named);
  return named / name_of_sign(extend_checksum(0, std::as_bytes(std::span(below))) | 1);
}

std::string name_of_sign(std::uint64_t number) { return fmt::format("saved-{:016x}.format-{}", number, kFormat); }

std::uint64_t number_of_sign(std::string_view name) {
  const std::uint64_t number = number_after(name, "saved-", 16);
  return name == name_of_sign(number) ? number : 0;
}

void leave_sign(FileSystem& files, const Path& sign) try {
  if (!sign.empty() && files.make_file(sign)) sync_folders_above(files, sign);
} catch (const std::system_error& error) {
  if (error.code() != std::errc::permission_denied && error.code() != std::errc::read_only_file_system) throw;
}

std::string folder_name_of(std::string_view checkpoint_name) {
  // Capitals are escaped too, since some file systems take them for small letters.
  constexpr std::string_view kPlain = "abcdefghijklmnopqrstuvwxyz0123456789._-";
  std::string name = checkpoint_name.empty() ? "checkpoint" : "checkpoint-";
  for (const char letter : checkpoint_name) {
    const bool is_plain = kPlain.find(letter) != std::string_view::npos;
    name += is_plain ? std::string(1, letter) : fmt::format("%{:02x}", static_cast<unsigned char>(letter));
  }
  return name;
}

bool is_checkpoints_folder(std::string_view name) { return name == "checkpoint" || name.starts_with("checkpoint-"); }

std::uint64_t format_in(std::string_view name) { return number_after(name, ".format-"); }

std::string file_name_of(Part part) { return fmt::format("part-{}", part); }

// The keeper of a `written` folder may be about to rename it.
Path folder_to_add_to(ReadableFiles& files, const Path& folder, const WriteId& id) {
  const Path written = folder / Entry{id, Kind::written}.name();
  return files.list(written).empty() ? folder / Entry{id, Kind::committed}.name() : written;
}

void write_part(FileSystem& files, const Path& file, const WriteId& id, ConstBytes copy) {
  const Trailer trailer(id, copy.size());
  files.write(file, copy, bytes_of(trailer));
}

StoredFile::StoredFile(ReadableFiles& files, const Path& folder, const WriteId& id, const std::string& name) {
  // This is the order in which a folder is renamed, so no file slips past.
  for (const Kind kind : {Kind::written, Kind::discarded, Kind::committed}) {
    try {
      if (auto file = files.open(folder / Entry{id, kind}.name() / name)) files_.push_back(std::move(file));
    } catch (const std::system_error& error) {
      failure_to_open_ = error.code();
    }
  }
}

std::optional<Copy> StoredPart::read() const {
  std::optional<Copy> copy;
  file_.read([&](OpenFile& file) { return (copy = copy_in(file, id_, part_)).has_value(); });
  return copy;
}

void StoredFile::read(const std::function<bool(OpenFile&)>& take) const {
  std::error_code failure = failure_to_open_;
  for (const std::unique_ptr<OpenFile>& file : files_) {
    try {
      if (take(*file)) return;
    } catch (const std::system_error& error) {
      failure = error.code();
    }
  }
  if (!failure && files_.empty()) return;
  throw std::system_error(failure ? failure : std::make_error_code(std::errc::bad_message));
}

void for_each_stored(ReadableFiles& files, std::span<const Path> folders, const WriteId& id,
                     std::span<const Part> parts,
                     const std::function<void(const Path&, Part, const StoredPart&)>& use) {
  const std::size_t count = parts.size() * folders.size(), most_open = quarter_of_descriptors();
  std::deque<StoredPart> open;
  for (std::size_t used = 0, opened = 0; used < count; ++used, open.pop_front()) {
    for (; opened < count && open.size() <= most_open; ++opened)
      open.emplace_back(files, folders[opened % folders.size()], id, parts[opened / folders.size()]);
    use(folders[used % folders.size()], parts[used / folders.size()], open.front());
  }
}

}  // namespace sennit::checkpoint
