#include "job/checkpoint/disk/bequest.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <atomic>

#include "base/byte_order.hpp"
#include "base/secret.hpp"
#include "job/checkpoint/disk/borrowed_disk.hpp"

namespace sennit::checkpoint {

/// The named folder follows, then the checkpoint's, and then the bytes of a piece.
struct HeirsFolder::Question {
  enum class Step : std::uint64_t {
    look,     ///< The answer is a `Look`.
    present,  ///< The answer has a byte for each of the version's files, which is 1 if the heir has one of that name.
    intact,   ///< The answer is a byte, which is 1 if a restore would take the heir's file.
    room,     ///< The answer is a `Room`.
    piece,    ///< Adds to a file, under a name of its own.
    synced_piece,
    end,  ///< Syncs that file, and puts it into its place.
  } step;
  VersionFile file{};
  std::uint64_t token = 0;         ///< A number that no other process uses.
  std::uint64_t is_committed = 0;  ///< Whether any disk commits the version.
  std::uint64_t size_bytes = 0;    ///< That of the whole file.
  std::uint64_t offset = 0;        ///< That of the piece.
  std::uint32_t named_bytes = 0, folder_bytes = 0;
};

namespace {

using bootstrap::Message;
using Kind = Entry::Kind;
using BequestStep = HeirsFolder::Question::Step;

constexpr std::size_t kMostPiecesAtOnce = 64;
// No answer waits for more than this to reach the disk, so a large file does not make its heir seem stalled.
constexpr std::uint64_t kMostUnsyncedBytes = 64 << 20;

constinit std::atomic<std::uint64_t> inherited_bytes = 0;

struct Room {
  std::uint64_t free_bytes = UINT64_MAX;
  std::uint64_t reserved_bytes = 0;  ///< What the teams that write to that disk need for their next versions.
};

void insist(bool holds, std::errc otherwise = std::errc::protocol_error) {
  if (!holds) throw std::system_error(std::make_error_code(otherwise));
}

const std::byte* take(ConstBytes& bytes, std::size_t count) {
  insist(count <= bytes.size());
  return std::exchange(bytes, bytes.subspan(count)).data();
}

Path take_path(ConstBytes& bytes, std::size_t count) {
  const std::string_view text(reinterpret_cast<const char*>(take(bytes, count)), count);
  insist(text.find('\0') == std::string_view::npos);
  return text;
}

template <class Plain>
Message as_message(const Plain& value) {
  const ConstBytes bytes = bytes_of(value);
  return {bytes.begin(), bytes.end()};
}

bool has_intact(FileSystem& files, const Path& folder, const VersionFile& file) try {
  if (file.number == 0) return Ancestry::read(files, folder, file.id).has_value();
  return StoredPart(files, folder, file.id, file.number - 1).read().has_value();
} catch (const std::system_error&) {
  return false;
}

/// Only a team that writes to a disk leaves a claim there. It needs room for two versions.
std::uint64_t reserve_of(FileSystem& files, const Path& folder) {
  const Listing listing(files, folder);
  if (std::ranges::count(listing.entries, Kind::claim, &Entry::kind) == 0) return 0;
  std::uint64_t largest = 0, all = 0;
  for (const Entry& entry : listing.entries) {
    if (!is_version_folder(entry) && entry.kind != Kind::partial) continue;
    std::uint64_t bytes = 0;
    for (const std::string& name : files.list(folder / entry.name())) {
      if (const std::unique_ptr<OpenFile> file = files.open(folder / entry.name() / name)) bytes += file->size_bytes();
    }
    largest = std::max(largest, bytes);
    all += bytes;
  }
  return 2 * largest - std::min(all, 2 * largest);
}

Room room_for(FileSystem& files, const Path& named, Path folder) {
  Room room;
  std::error_code failure;
  while (!exists(folder, failure) && folder.has_relative_path()) folder = folder.parent_path();
  // Some file systems report no size.
  if (const auto disk = space(folder, failure); !failure && disk.capacity != 0) room.free_bytes = disk.available;
  const auto if_readable = [](const auto& work) {
    try {
      work();
    } catch (const std::system_error&) {
      return;  // This job writes to no folder that it cannot read.
    }
  };
  if_readable([&] {
    for (const auto& team : teams_in(files, named)) {
      if_readable([&] {
        for (const Path& each : checkpoints_in(files, team.second))
          if_readable([&] { room.reserved_bytes += reserve_of(files, each); });
      });
    }
  });
  return room;
}

// The team may never write to this disk, and so never tidy it. Marks stay, since `id` may not be durable.
void remove_replaced(FileSystem& files, const Path& folder, const WriteId& id) {
  const std::optional<Ancestry> ancestry = Ancestry::read(files, folder, id);
  if (!ancestry) return;
  const Listing listing(files, folder);
  for (const Entry& entry : listing.entries) {
    if (entry.kind == Kind::committed && entry.id < id && !ancestry->leaves_behind(entry.id, id.job, id))
      files.remove(folder / entry.name());
  }
}

void add_piece(KernelFileSystem& files, const Path& folder, const HeirsFolder::Question& asked, ConstBytes piece) {
  const WriteId& id = asked.file.id;
  Path version = folder_to_add_to(files, folder, id);
  if (asked.is_committed == 0 && version.filename() == Entry{id, Kind::committed}.name())
    version = folder / Entry{id, Kind::discarded}.name();
  const Path file = version / asked.file.name(), unfinished = fmt::format("{}.{:016x}", file.string(), asked.token);
  try {
    // The pieces that follow a failed one must not take the room from another leaver.
    insist(asked.offset == 0 || files.open(unfinished), std::errc::io_error);
    if (asked.offset == 0) make_folders(files, version);
    files.append(unfinished, piece);
    inherited_bytes += piece.size();
    if (asked.step == BequestStep::piece) return;
    files.write(unfinished, {}, {});
    if (asked.step == BequestStep::synced_piece) return;
    const std::unique_ptr<OpenFile> whole = files.open(unfinished);
    insist(whole && whole->size_bytes() == asked.size_bytes, std::errc::io_error);
    // Another leaver may have been quicker.
    has_intact(files, folder, asked.file) ? files.remove(unfinished) : files.rename(unfinished, file);
  } catch (const std::system_error&) {
    files.remove(unfinished);
    throw;
  }
  files.sync(version);
  if (asked.is_committed != 0) files.make_file(folder / Entry{id, Kind::mark}.name());
  sync_folders_above(files, version);
  if (asked.is_committed != 0) remove_replaced(files, folder, id);
}

}  // namespace

std::string VersionFile::name() const { return number == 0 ? kAncestryFile : file_name_of(number - 1); }

std::map<VersionFile, Path> files_of(FileSystem& files, const Path& folder, const WriteId& id) {
  std::map<std::string, Path> paths;
  for (const Kind kind : {Kind::written, Kind::discarded, Kind::committed}) {
    const Path version = folder / Entry{id, kind}.name();
    for (const std::string& name : files.list(version)) paths[name] = version / name;
  }
  std::map<VersionFile, Path> found;
  for (VersionFile file{id}; file.number <= id.parts && found.size() < paths.size(); ++file.number) {
    if (const auto path = paths.find(file.name()); path != paths.end()) found.emplace(file, path->second);
  }
  return found;
}

bool is_version_folder(const Entry& entry) {
  return entry.kind == Kind::written || entry.kind == Kind::committed || entry.kind == Kind::discarded;
}

Path probe_in(const Path& folder, std::uint64_t token) { return folder / fmt::format("leaver-{:016x}", token); }

std::vector<Path> checkpoints_in(ReadableFiles& files, const Path& team) {
  std::vector<Path> folders;
  for (const std::string& name : files.list(team)) {
    if (is_checkpoints_folder(name)) folders.push_back(team / name);
  }
  return folders;
}

std::map<std::uint64_t, Path> teams_in(ReadableFiles& files, const Path& named) {
  std::map<std::uint64_t, Path> teams{{0, named}};
  for (const std::string& name : files.list(named)) teams.try_emplace(team_of_folder(name).value_or(0), named / name);
  return teams;
}

Message HeirsFolder::message_of(Question question) const {
  question.named_bytes = named_.native().size();
  question.folder_bytes = folder_.native().size();
  const std::string paths = named_.native() + folder_.native();
  Message message = as_message(question);
  std::ranges::copy(std::as_bytes(std::span(paths)), std::back_inserter(message));
  insist(message.size() < kMostQuestionBytes, std::errc::filename_too_long);
  return message;
}

Message HeirsFolder::ask(const Question& question, std::size_t answer_bytes) {
  Message answer = ask_(std::array{message_of(question)}, answer_bytes);
  insist(answer.size() == answer_bytes);
  return answer;
}

HeirsFolder::Look HeirsFolder::look(std::uint64_t probe_token) {
  return load<Look>(ask({.step = BequestStep::look, .token = probe_token}, sizeof(Look)).data());
}

// One file at a time, so that the heir's other askers get their turns.
VersionFiles HeirsFolder::intact_files(const WriteId& id, const std::function<bool(const VersionFile&)>& wanted) {
  const Message present = ask({BequestStep::present, {id}}, id.parts + 1);
  VersionFiles intact;
  for (VersionFile file{id}; file.number < present.size(); ++file.number) {
    if (present[file.number] != std::byte{0} && wanted(file) && ask({BequestStep::intact, file}, 1)[0] != std::byte{0})
      intact.insert(file);
  }
  return intact;
}

bool HeirsFolder::give(FileSystem& own, const std::map<VersionFile, Path>& files, const WriteId& latest,
                       bool may_cramp) {
  std::map<VersionFile, Path> lacking = files;
  std::set<WriteId> versions;
  for (const auto& [file, path] : files) versions.insert(file.id);
  for (const WriteId& id : versions) {
    for (const VersionFile& file : intact_files(id, [&](const VersionFile& each) { return files.contains(each); }))
      lacking.erase(file);
  }
  if (lacking.empty()) return true;
  const auto opened = [&](const Path& path) {
    std::unique_ptr<OpenFile> file = own.open(path);
    insist(file != nullptr, std::errc::no_such_file_or_directory);
    return file;
  };
  std::uint64_t bytes = 0;
  for (const auto& [file, path] : lacking) bytes += opened(path)->size_bytes();
  const auto room = load<Room>(ask({BequestStep::room}, sizeof(Room)).data());
  insist(bytes <= room.free_bytes, std::errc::no_space_on_device);
  if (room.free_bytes - bytes < room.reserved_bytes && !may_cramp) return false;
  for (const auto& [file, path] : lacking)
    send(*opened(path), {BequestStep::piece, file, unguessable_number(), file.id <= latest});
  return true;
}

void HeirsFolder::send(OpenFile& file, Question question) {
  question.size_bytes = file.size_bytes();
  std::vector<Message> pieces;
  for (std::uint64_t sent = 0, synced = 0; sent < question.size_bytes;) {
    if (pieces.size() == kMostPiecesAtOnce) ask_(std::exchange(pieces, {}), 0);
    if (sent - synced >= kMostUnsyncedBytes) synced = sent;
    question.step = sent != 0 && synced == sent ? BequestStep::synced_piece : BequestStep::piece;
    question.offset = sent;
    Message& piece = pieces.emplace_back(message_of(question));
    const std::size_t count = std::min(question.size_bytes - sent, kMostQuestionBytes - piece.size());
    piece.resize(piece.size() + count);
    file.read(sent, Bytes(piece).last(count));
    sent += count;
  }
  question.step = BequestStep::end;
  question.offset = question.size_bytes;
  pieces.push_back(message_of(question));
  ask_(pieces, 0);
}

Message take_bequest(ConstBytes question) {
  const auto asked = load<HeirsFolder::Question>(take(question, sizeof(HeirsFolder::Question)));
  const Path named = take_path(question, asked.named_bytes), folder = take_path(question, asked.folder_bytes);
  insist(is_checkpoint_below(named, folder));
  KernelFileSystem files(named);
  if (asked.step == BequestStep::room) return as_message(room_for(files, named, folder));
  if (asked.step == BequestStep::look) {
    const std::string probe = probe_in(folder, asked.token).filename();
    return as_message(HeirsFolder::Look{std::ranges::count(files.list(folder), probe) != 0, inherited_bytes});
  }
  const WriteId& id = asked.file.id;
  insist(id.is_possible() && asked.file.number <= id.parts);
  if (asked.step == BequestStep::intact) return {std::byte{has_intact(files, folder, asked.file)}};
  if (asked.step == BequestStep::present) {
    Message present(id.parts + 1, std::byte{0});
    for (const auto& [file, path] : files_of(files, folder, id)) present[file.number] = std::byte{1};
    return present;
  }
  add_piece(files, folder, asked, question);
  return {};
}

}  // namespace sennit::checkpoint
