// `sennit checkpoint list|verify FOLDER...`: shows what jobs have stored on disk. Neither changes a file.
#include <fmt/core.h>

#include <set>

#include "command.hpp"
#include "job/checkpoint/disk/format.hpp"

namespace sennit::tool {
namespace {

using namespace checkpoint;
using Kind = Entry::Kind;

/// One checkpoint, over all the disks that were named.
struct Stored {
  std::vector<Path> folders;
  std::map<WriteId, bool, std::greater<>> is_committed;  ///< For each write, the latest first.
};

void add(Stored& stored, FileSystem& files, const Path& folder) {
  const Listing listing(files, folder);
  if (listing.later_format != 0) {
    throw std::runtime_error(fmt::format("{} has format {}, and this release reads only format {}", folder.string(),
                                         listing.later_format, kFormat));
  }
  stored.folders.push_back(folder);
  for (const Entry& entry : listing.entries) {
    if (entry.kind != Kind::claim) stored.is_committed[entry.id] |= entry.commits();
  }
}

/// By the names of their own folders, which may also be given directly.
std::map<std::string, Stored> find_checkpoints(FileSystem& files, const std::vector<std::string>& folders) {
  std::map<std::string, Stored> all;
  std::set<Path> seen;
  const auto consider = [&](const Path& folder, const std::string& team = "") {
    const std::string name = folder.filename();
    if (name.starts_with(folder_name_of("")) && is_directory(folder) && seen.insert(canonical(folder)).second)
      add(all[team + name], files, folder);
  };
  for (const std::string& typed : folders) {
    const Path folder = std::filesystem::canonical(typed);
    consider(folder);
    for (const std::string& name : files.list(folder)) {
      consider(folder / name);
      if (!name.starts_with("team-") || !is_directory(folder / name)) continue;
      for (const std::string& inner : files.list(folder / name)) consider(folder / name / inner, name + "/");
    }
  }
  std::erase_if(all, [](const auto& each) { return each.second.is_committed.empty(); });
  return all;
}

void list(FileSystem& files, const Stored& stored) {
  bool has_latest = false;
  for (const auto& [id, is_committed] : stored.is_committed) {
    std::uint64_t count = 0, bytes = 0;
    for (const Path& folder : stored.folders) {
      for (const Kind kind : {Kind::partial, Kind::written, Kind::committed}) {
        const Path version = folder / Entry{id, kind}.name();
        for (const std::string& name : files.list(version)) {
          ++count;
          bytes += files.size(version / name).value_or(0);
        }
      }
    }
    const char* state = !is_committed ? "not committed" : std::exchange(has_latest, true) ? "superseded" : "latest";
    fmt::print("  version {}: {}, {} parts, {} files, {} bytes\n", id.version, state, id.parts, count, bytes);
  }
}

/// Returns whether a job with these disks would restore the latest version.
bool verify(FileSystem& files, const Stored& stored) {
  const auto latest = std::ranges::find_if(stored.is_committed, [](const auto& each) { return each.second; });
  if (latest == stored.is_committed.end()) return fmt::print("  no version is committed\n"), false;
  const WriteId& id = latest->first;
  std::vector<Part> lost;
  std::size_t fewest_copies = SIZE_MAX;
  for (Part part = 0; part < id.parts; ++part) {
    std::size_t copies = 0;
    for (const Path& folder : stored.folders) {
      try {
        copies += read_part(files, folder, id, part).has_value();
      } catch (const std::system_error& error) {
        const bool is_damaged = error.code() == std::errc::bad_message;
        fmt::print("  part {} in {}: {}\n", part, folder.string(),
                   is_damaged ? "torn, corrupt or of another version" : error.code().message());
      }
    }
    if (copies == 0) lost.push_back(part);
    fewest_copies = std::min(fewest_copies, copies);
  }
  if (lost.empty()) {
    fmt::print("  version {}: each of its {} parts is intact, in at least {} of the folders\n", id.version, id.parts,
               fewest_copies);
  } else {
    fmt::print("  version {}: no intact copy of what {} saved; if it is on the machines' own disks, name all of them\n",
               id.version, ranks_in_words(lost));
  }
  return lost.empty();
}

void add_action(CLI::App& parent, const char* name, const char* summary, bool verifies) {
  CLI::App& app = *parent.add_subcommand(name, summary);
  const auto folders = std::make_shared<std::vector<std::string>>();
  app.add_option("folders", *folders, "The job's folder, or one for each machine's disk")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.callback([=] {
    KernelFileSystem files;
    const std::map<std::string, Stored> all = find_checkpoints(files, *folders);
    if (all.empty()) fmt::print("no checkpoint is stored there\n");
    bool is_sound = !all.empty();
    for (const auto& [title, stored] : all) {
      fmt::print("{}\n", title);
      verifies ? void(is_sound &= verify(files, stored)) : list(files, stored);
    }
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
