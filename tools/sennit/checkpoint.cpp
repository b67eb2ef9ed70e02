// `sennit checkpoint list|verify FOLDER...`: shows what jobs have stored on disk. Neither changes a file.
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <numeric>
#include <set>

#include "command.hpp"
#include "job/checkpoint/disk/ancestry.hpp"

namespace sennit::tool {
namespace {

using namespace checkpoint;
using Kind = Entry::Kind;

/// One checkpoint, over all the disks that were named.
struct Stored {
  std::vector<Path> folders;
  std::map<WriteId, bool, std::greater<>> is_committed;  ///< For each write, the latest first.
  bool has_entries = false;
};

void add(Stored& stored, FileSystem& files, const Path& folder) {
  const Listing listing(files, folder);
  if (listing.later_format != 0) {
    throw std::runtime_error(fmt::format("{} holds a checkpoint of format {} that this release cannot read",
                                         folder.string(), listing.later_format));
  }
  stored.folders.push_back(folder);
  stored.has_entries |= !listing.entries.empty();
  for (const Entry& entry : listing.entries) {
    if (entry.kind != Kind::claim) stored.is_committed[entry.id] |= entry.commits();
  }
}

/// A link to nothing counts if a job would look there, so that it is reported and not passed over.
bool may_be_folder(const Path& path) {
  const std::string name = path.filename();
  return is_directory(path) ||
         ((is_checkpoints_folder(name) || team_of_folder(name)) && is_symlink(path) && !exists(path));
}

/// Follows links, except one that stands in the place of a checkpoint's or a team's folder, as `FOLDER/*` may name it.
Path resolve(FileSystem& files, const std::string& typed) {
  Path path = std::filesystem::absolute(typed);
  if (!path.has_filename()) path = path.parent_path();
  const std::string name = path.filename();
  const std::optional<std::uint64_t> team = team_of_folder(name);
  const bool is_within = team ? exists(path.parent_path() / sign_of_team(*team))
                              : is_checkpoints_folder(name) && !Listing(files, path).entries.empty();
  return is_within ? canonical(path.parent_path()) / name : canonical(path);
}

/// By the names of their own folders, which may also be given directly.
std::map<std::string, Stored> find_checkpoints(FileSystem& files, const std::vector<std::string>& folders) {
  std::map<std::string, Stored> all;
  std::set<Path> seen;
  const auto consider = [&](const Path& folder) {
    const std::string name = folder.filename(), above = folder.parent_path().filename();
    const std::string team = team_of_folder(above) ? above + "/" : "";
    if (is_checkpoints_folder(name) && may_be_folder(folder) && seen.insert(folder).second)
      add(all[team + name], files, folder);
  };
  for (const std::string& typed : folders) {
    const Path folder = resolve(files, typed);
    if (!is_directory(folder)) continue;
    consider(folder);
    for (const std::string& name : files.list(folder)) {
      consider(folder / name);
      if (!team_of_folder(name) || !may_be_folder(folder / name)) continue;
      for (const std::string& inner : files.list(folder / name)) consider(folder / name / inner);
    }
  }
  std::erase_if(all, [](const auto& each) { return !each.second.has_entries; });
  return all;
}

WriteId latest_in(FileSystem& files, std::span<const Path> folders) {
  WriteId latest;
  for (const Path& folder : folders) latest = std::max(latest, Listing(files, folder).latest_committed());
  return latest;
}

/// Reports each record that is damaged or cannot be read. Returns nothing if only one of the latter could tell.
std::optional<Ancestry> ancestry_in(FileSystem& files, std::span<const Path> folders, const WriteId& id,
                                    std::string& report) {
  std::optional<Ancestry> found;
  bool has_damaged = false, has_unreadable = false;
  for (const Path& folder : folders) {
    try {
      bool is_damaged = false;
      if (std::optional<Ancestry> record = Ancestry::read(files, folder, id, &is_damaged)) found = std::move(record);
      if (is_damaged)
        report += fmt::format("  {} in {}: torn, corrupt or of another version\n", kAncestryFile, folder.string());
      has_damaged |= is_damaged;
    } catch (const std::system_error& error) {
      report += fmt::format("  {} in {}: {}\n", kAncestryFile, folder.string(), error.code().message());
      has_unreadable = true;
    }
  }
  return found || has_unreadable ? found : Ancestry::unrecorded(id, has_damaged);
}

void list(FileSystem& files, const Stored& stored) {
  WriteId latest;
  Ancestry ancestry;
  const auto state_of_commit = [&](const WriteId& id) -> const char* {
    if (latest) return ancestry.leaves_behind(id, latest.job, latest) ? "of another history" : "superseded";
    std::string faults;
    ancestry = ancestry_in(files, stored.folders, latest = id, faults).value_or(Ancestry());
    return "latest";
  };
  for (const auto& [id, is_committed] : stored.is_committed) {
    std::uint64_t count = 0, bytes = 0;
    for (const Path& folder : stored.folders) {
      for (const Kind kind : {Kind::partial, Kind::written, Kind::committed}) {
        const Path version = folder / Entry{id, kind}.name();
        for (const std::string& name : files.list(version)) {
          if (name == kAncestryFile) continue;
          ++count;
          std::error_code removed;
          if (const std::uintmax_t size = file_size(version / name, removed); !removed) bytes += size;
        }
      }
    }
    const char* state = is_committed ? state_of_commit(id) : "not committed";
    fmt::print("  version {}: {}, {} parts, {} files, {} bytes\n", id.version, state, id.parts, count, bytes);
  }
}

/// Adds what it finds of this version to the report, and returns whether each part has an intact copy.
bool read_version(FileSystem& files, std::span<const Path> folders, const WriteId& id, std::string& report) {
  std::vector<Part> parts(id.parts);
  std::iota(parts.begin(), parts.end(), 0);
  std::vector<std::size_t> copies(id.parts);
  std::set<Part> unreadable;
  for_each_stored(files, folders, id, parts, [&](const Path& folder, Part part, const StoredPart& stored) {
    try {
      copies[part] += stored.read().has_value();
    } catch (const std::system_error& error) {
      const bool is_damaged = error.code() == std::errc::bad_message;
      if (!is_damaged) unreadable.insert(part);
      report += fmt::format("  part {} in {}: {}\n", part, folder.string(),
                            is_damaged ? "torn, corrupt or of another version" : error.code().message());
    }
  });
  std::erase_if(parts, [&](Part part) { return copies[part] != 0; });
  if (parts.empty()) {
    report += fmt::format("  version {}: each of its {} parts is intact, in at least {} of the folders\n", id.version,
                          id.parts, std::ranges::min(copies));
  } else if (std::ranges::any_of(parts, [&](Part part) { return unreadable.contains(part); })) {
    report += fmt::format("  version {}: cannot read what {} saved, though it may be intact\n", id.version,
                          ranks_in_words(parts));
  } else {
    report += fmt::format(
        "  version {}: no intact copy of what {} saved; if it is on the machines' own disks, name all of them\n",
        id.version, ranks_in_words(parts));
  }
  return parts.empty();
}

/// A link on the way to the version's files, or else an empty path.
Path link_towards(FileSystem& files, const Path& folder, const WriteId& id) {
  const Path version = folder / Entry{id, Kind::committed}.name();
  std::vector<Path> paths{folder, version};
  if (team_of_folder(folder.parent_path().filename().string())) paths.push_back(folder.parent_path());
  for (const std::string& name : files.list(version)) paths.push_back(version / name);
  const auto link = std::ranges::find_if(paths, [](const Path& path) { return is_symlink(path); });
  return link != paths.end() ? *link : Path();
}

/// Whose job a folder within the named one is for. Root checks for its owner, if that user may write to the named one.
uid_t user_of(const Path& named, const Path& within) {
  struct stat outer{}, inner{};
  if (::geteuid() != 0 || ::stat(named.c_str(), &outer) != 0 || ::stat(within.c_str(), &inner) != 0) return ::geteuid();
  return (outer.st_mode & (S_IWGRP | S_IWOTH)) != 0 && inner.st_uid != 0 ? inner.st_uid : outer.st_uid;
}

/// Whether that user's job would refuse to enter the checkpoint's folder, or the version's.
bool is_foreign(const Path& folder, const WriteId& id) try {
  const Path above = folder.parent_path();
  const Path top = team_of_folder(above.filename().string()) ? above : folder;
  KernelFileSystem files(top.parent_path());
  files.trust(user_of(top.parent_path(), top));
  for (const Kind kind : {Kind::written, Kind::discarded, Kind::committed}) files.list(folder / Entry{id, kind}.name());
  return false;
} catch (const std::system_error& error) {
  return error.code().value() == kForeign;
}

std::set<std::uint64_t> teams_in(const std::map<std::string, Stored>& all) {
  std::set<std::uint64_t> teams;
  for (const auto& [title, stored] : all) teams.insert(team_of_folder(title.substr(0, title.find('/'))).value_or(0));
  return teams;
}

/// Names the teams that have nothing stored, and returns whether none of them has left its sign. A mere gap may be that
/// of a team which has never saved.
bool has_all_teams(FileSystem& files, const std::vector<std::string>& named, const std::map<std::string, Stored>& all) {
  const std::set<std::uint64_t> teams = teams_in(all);
  for (std::uint64_t next = 0; const std::uint64_t team : teams) {
    if (team != next) fmt::print("team {} has nothing stored there, and would begin afresh\n", next);
    next = team + 1;
  }
  bool has_all = true;
  const auto check = [&](const Path& path) {
    const std::optional<std::uint64_t> team = team_of_sign(path.filename().string());
    if (!team || teams.contains(*team)) return;
    if (teams_in(find_checkpoints(files, {absolute(path).parent_path()})).contains(*team)) return;  // It was not named.
    fmt::print("what team {} saved is missing; if that is meant, remove {}\n", *team, path.string());
    has_all = false;
  };
  for (const Path path : named) {
    check(path);
    if (!is_directory(path)) continue;
    for (const std::string& name : files.list(path)) check(path / name);
  }
  return has_all;
}

/// Returns whether a job with these disks would restore the latest version.
bool verify(FileSystem& files, const Stored& stored) {
  while (const WriteId id = latest_in(files, stored.folders)) {
    std::string report;
    const std::optional<Ancestry> record = ancestry_in(files, stored.folders, id, report);
    const Ancestry ancestry = record.value_or(Ancestry());
    bool is_sound = read_version(files, stored.folders, id, report) && record;
    // A running job removes a version once it has committed the next.
    if (!is_sound && latest_in(files, stored.folders) > id) continue;
    for (const Path& folder : stored.folders) {
      if (const Path link = link_towards(files, folder, id); !link.empty()) {
        report += fmt::format("  {} is a link, which no job follows: put its target there\n", link.string());
        is_sound = false;
      } else if (is_foreign(folder, id)) {
        report += fmt::format("  no job of this user reads {}: {}\n", folder.string(), cause_of(kForeign));
        is_sound = false;
      }
      if (const std::uint64_t other = ancestry.version_left_behind(Listing(files, folder), id.job, id)) {
        report += fmt::format("  version {} in {}: the later job did not go on from it, so remove one of the two\n",
                              other, folder.string());
        is_sound = false;
      }
    }
    return fmt::print("{}", report), is_sound;
  }
  return fmt::print("  no version is committed\n"), false;
}

void add_action(CLI::App& parent, const char* name, const char* summary, bool verifies) {
  CLI::App& app = *parent.add_subcommand(name, summary);
  const auto folders = std::make_shared<std::vector<std::string>>();
  app.add_option("folders", *folders, "The job's folder, or one for each machine's disk")
      ->required()
      ->check(
          [](const std::string& typed) {  // `FOLDER/*` names the signs too.
            const std::string last = Path(typed).filename();
            return team_of_sign(last) || number_of_sign(last) != 0 ? CLI::ExistingPath(typed)
                                                                   : CLI::ExistingDirectory(typed);
          },
          "DIR");
  app.callback([=] {
    KernelFileSystem files;
    const std::map<std::string, Stored> all = find_checkpoints(files, *folders);
    if (all.empty()) fmt::print("no checkpoint is stored there\n");
    bool is_sound = !all.empty();
    for (const auto& [title, stored] : all) {
      fmt::print("{}\n", title);
      verifies ? void(is_sound &= verify(files, stored)) : list(files, stored);
    }
    is_sound &= has_all_teams(files, *folders, all);
    if (verifies && !is_sound) throw CLI::RuntimeError(1);
  });
}

const Command kCheckpoint("checkpoint", "List or verify the checkpoints on disk", [](CLI::App& app) {
  app.require_subcommand(1);
  add_action(app, "list", "List the versions that are stored", false);
  add_action(app, "verify", "Read the latest version, and fail unless it can be restored", true);
});

}  // namespace
}  // namespace sennit::tool
