#include "job/checkpoint/disk/format.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <charconv>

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

}  // namespace

bool WriteId::is_possible() const {
  return job != 0 && job <= kMostJob && version != 0 && version <= kMostVersion && parts != 0 && parts <= kMostParts;
}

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

Listing::Listing(FileSystem& files, const Path& folder) {
  for (const std::string& name : files.list(folder)) {
    if (const std::optional<Entry> entry = Entry::parse(name)) entries.push_back(*entry);
    if (const std::uint64_t format = number_after(name, ".format-"); format > kFormat)
      later_format = std::max(later_format, format);
  }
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
  return latest;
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

std::string file_name_of(Part part) { return fmt::format("part-{}", part); }

void write_part(FileSystem& files, const Path& file, const WriteId& id, ConstBytes copy) {
  const Trailer trailer(id, copy.size());
  files.write(file, copy, bytes_of(trailer));
}

std::optional<Copy> read_part(FileSystem& files, const Path& folder, const WriteId& id, Part part) {
  for (const Kind kind : {Kind::committed, Kind::written}) {
    const Path file = folder / Entry{id, kind}.name() / file_name_of(part);
    const std::optional<std::uint64_t> size_bytes = files.size(file);
    if (!size_bytes) continue;
    const auto require = [&](bool holds) {
      if (!holds) throw std::system_error(std::make_error_code(std::errc::bad_message), file.string());
    };
    Trailer trailer;
    require(*size_bytes >= sizeof trailer);
    const std::uint64_t copy_bytes = *size_bytes - sizeof trailer;
    files.read(file, copy_bytes, bytes_of(trailer));
    require(trailer == Trailer(id, copy_bytes));
    Copy copy(copy_bytes);
    files.read(file, 0, copy.bytes());
    require(is_intact(copy.bytes(), id.version, part));
    return copy;
  }
  return std::nullopt;
}

}  // namespace sennit::checkpoint
