#include "job/checkpoint/disk/bequest.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/byte_order.hpp"
#include "base/secret.hpp"
#include "job/checkpoint/disk/borrowed_disk.hpp"

namespace sennit::checkpoint {
namespace {

using bootstrap::Message;
using Kind = Entry::Kind;

constexpr std::size_t kMostPiecesAtOnce = 64;
// No answer waits for more than this to reach the disk, so a large file does not make its heir seem stalled.
constexpr std::uint64_t kMostUnsyncedBytes = 64 << 20;

/// The named folder follows, then the checkpoint's, and then the bytes of a piece.
struct Question {
  enum class Step : std::uint64_t {
    offer,  ///< The answer has a byte for each of the version's files, which is 1 if the heir wants it.
    room,   ///< The answer is a `Room`.
    piece,  ///< Adds to a file, under a name of its own.
    synced_piece,
    end,  ///< Syncs that file, and puts it into its place.
  } step;
  WriteId id;
  std::uint64_t file = 0;        ///< 0 for the ancestry, or a part's number plus one.
  std::uint64_t token = 0;       ///< A number that no other process uses.
  std::uint64_t size_bytes = 0;  ///< That of the whole file.
  std::uint32_t named_bytes = 0, folder_bytes = 0;
};

struct Room {
  std::uint64_t free_bytes = UINT64_MAX;
  std::uint64_t reserved_bytes = 0;  ///< What the teams that write to that disk need for their next versions.
};

void require(bool holds, std::errc otherwise = std::errc::protocol_error) {
  if (!holds) throw std::system_error(std::make_error_code(otherwise));
}

const std::byte* take(ConstBytes& bytes, std::size_t count) {
  require(count <= bytes.size());
  return std::exchange(bytes, bytes.subspan(count)).data();
}

Path take_path(ConstBytes& bytes, std::size_t count) {
  const std::string_view text(reinterpret_cast<const char*>(take(bytes, count)), count);
  require(text.find('\0') == std::string_view::npos);
  return text;
}

std::string name_of(std::uint64_t file) { return file == 0 ? kAncestryFile : file_name_of(file - 1); }

Message message_of(Question question, const Path& named, const Path& folder) {
  question.named_bytes = named.native().size();
  question.folder_bytes = folder.native().size();
  const std::string paths = named.native() + folder.native();
  Message message(sizeof question + paths.size());
  require(message.size() < kMostQuestionBytes, std::errc::filename_too_long);
  store(message.data(), question);
  std::ranges::copy(std::as_bytes(std::span(paths)), message.begin() + sizeof question);
  return message;
}

bool has_files(const Entry& entry) {
  return entry.kind == Kind::partial || entry.kind == Kind::written || entry.kind == Kind::committed ||
         entry.kind == Kind::discarded;
}

/// By their names, the paths of the version's files on this disk.
std::map<std::string, Path> files_of(FileSystem& files, const Path& folder, const WriteId& id) {
  std::map<std::string, Path> found;
  for (const Kind kind : {Kind::written, Kind::discarded, Kind::committed}) {
    const Path version = folder / Entry{id, kind}.name();
    for (const std::string& name : files.list(version)) found[name] = version / name;
  }
  return found;
}

Message wanted_files(FileSystem& files, const Path& folder, const WriteId& id) {
  // The files come first, since a running team removes them once it has committed a later version.
  const std::map<std::string, Path> present = files_of(files, folder, id);
  Message wanted(id.parts + 1, std::byte{0});
  if (Listing(files, folder).latest_committed() > id) return wanted;
  for (std::size_t file = 0; file < wanted.size(); ++file) wanted[file] = std::byte{!present.contains(name_of(file))};
  return wanted;
}

/// Only a team that writes to a disk leaves a claim there. It needs room for two versions.
std::uint64_t reserve_of(FileSystem& files, const Path& folder) {
  const Listing listing(files, folder);
  if (std::ranges::count(listing.entries, Kind::claim, &Entry::kind) == 0) return 0;
  std::uint64_t largest = 0, all = 0;
  for (const Entry& entry : listing.entries) {
    if (!has_files(entry)) continue;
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

void send_file(OpenFile& file, Question question, const Path& named, const Path& folder, const AskHeir& ask) {
  question.size_bytes = file.size_bytes();
  std::vector<Message> pieces;
  for (std::uint64_t sent = 0, synced = 0; sent < question.size_bytes;) {
    if (pieces.size() == kMostPiecesAtOnce) ask(std::exchange(pieces, {}), 0);
    if (sent - synced >= kMostUnsyncedBytes) synced = sent;
    question.step = sent != 0 && synced == sent ? Question::Step::synced_piece : Question::Step::piece;
    Message& piece = pieces.emplace_back(message_of(question, named, folder));
    const std::size_t count = std::min(question.size_bytes - sent, kMostQuestionBytes - piece.size());
    piece.resize(piece.size() + count);
    file.read(sent, Bytes(piece).last(count));
    sent += count;
  }
  question.step = Question::Step::end;
  pieces.push_back(message_of(question, named, folder));
  ask(pieces, 0);
}

}  // namespace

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

Bequest bequeath(const Path& named, const Path& folder, bool may_cramp, const AskHeir& ask) {
  KernelFileSystem files(named);
  const WriteId id = Listing(files, folder).latest_committed();
  const std::map<std::string, Path> own = files_of(files, folder, id);
  if (own.empty()) return Bequest::needless;
  const auto answer_to = [&](Question::Step step, std::size_t answer_bytes) {
    Message answer = ask(std::array{message_of({step, id}, named, folder)}, answer_bytes);
    require(answer.size() == answer_bytes);
    return answer;
  };
  const Message wanted = answer_to(Question::Step::offer, id.parts + 1);
  const auto for_each_wanted = [&](const auto& use) {
    for (std::size_t number = 0; number < wanted.size(); ++number) {
      if (wanted[number] == std::byte{0} || !own.contains(name_of(number))) continue;
      if (const std::unique_ptr<OpenFile> file = files.open(own.at(name_of(number)))) use(number, *file);
    }
  };
  std::uint64_t bytes = 0;
  for_each_wanted([&](std::size_t /*number*/, OpenFile& file) { bytes += file.size_bytes(); });
  if (bytes == 0) return Bequest::taken;
  const auto room = load<Room>(answer_to(Question::Step::room, sizeof(Room)).data());
  require(bytes <= room.free_bytes, std::errc::no_space_on_device);
  if (room.free_bytes - bytes < room.reserved_bytes && !may_cramp) return Bequest::cramped;
  for_each_wanted([&](std::size_t number, OpenFile& file) {
    send_file(file, {Question::Step::piece, id, number, unguessable_number()}, named, folder, ask);
  });
  return Bequest::taken;
}

Path named_in_bequest(ConstBytes question) try {
  const auto asked = load<Question>(take(question, sizeof(Question)));
  return take_path(question, asked.named_bytes);
} catch (const std::system_error&) {
  return {};
}

Message take_bequest(ConstBytes question) {
  const auto asked = load<Question>(take(question, sizeof(Question)));
  const Path named = take_path(question, asked.named_bytes), folder = take_path(question, asked.folder_bytes);
  const WriteId& id = asked.id;
  require(id.is_possible() && asked.file <= id.parts && is_checkpoint_below(named, folder));
  KernelFileSystem files(named);
  if (asked.step == Question::Step::offer) return wanted_files(files, folder, id);
  if (asked.step == Question::Step::room) {
    Message answer(sizeof(Room));
    store(answer.data(), room_for(files, named, folder));
    return answer;
  }

  const Path version = folder_to_add_to(files, folder, id), file = version / name_of(asked.file);
  const Path unfinished = fmt::format("{}.{:016x}", file.string(), asked.token);
  try {
    make_folders(files, version);
    files.append(unfinished, question);
    if (asked.step == Question::Step::piece) return {};
    files.write(unfinished, {}, {});
    if (asked.step == Question::Step::synced_piece) return {};
    const std::unique_ptr<OpenFile> whole = files.open(unfinished);
    require(whole && whole->size_bytes() == asked.size_bytes, std::errc::io_error);
    // Another leaver may have been quicker.
    if (files_of(files, folder, id).contains(name_of(asked.file))) {
      files.remove(unfinished);
    } else {
      files.rename(unfinished, file);
    }
  } catch (const std::system_error&) {
    files.remove(unfinished);
    throw;
  }
  files.sync(version);
  files.make_file(folder / Entry{id, Kind::mark}.name());
  sync_folders_above(files, version);
  remove_replaced(files, folder, id);
  return {};
}

}  // namespace sennit::checkpoint
