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

/// The named folder follows, then the checkpoint's, and then the bytes of a piece.
struct Question {
  enum class Step : std::uint64_t {
    offer,  ///< The answer has a byte for each of the version's files, which is 1 if the heir wants it.
    piece,  ///< Adds to a file, under a name of its own.
    end,    ///< Syncs that file, and puts it into its place.
  } step;
  WriteId id;
  std::uint64_t file = 0;        ///< 0 for the ancestry, or a part's number plus one.
  std::uint64_t token = 0;       ///< A number that no other process uses.
  std::uint64_t size_bytes = 0;  ///< That of the whole file.
  std::uint32_t named_bytes = 0, folder_bytes = 0;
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

// The team may never write to this disk, and so never tidy it.
void remove_replaced(FileSystem& files, const Path& folder, const WriteId& id) {
  const std::optional<Ancestry> ancestry = Ancestry::read(files, folder, id);
  if (!ancestry) return;
  const Listing listing(files, folder);
  for (const Entry& entry : listing.entries) {
    if (entry.commits() && entry.id < id && !ancestry->leaves_behind(entry.id, id.job, id))
      files.remove(folder / entry.name());
  }
}

void send_file(OpenFile& file, Question question, const Path& named, const Path& folder, const AskHeir& ask) {
  question.size_bytes = file.size_bytes();
  std::vector<Message> pieces;
  for (std::uint64_t sent = 0; sent < question.size_bytes;) {
    if (pieces.size() == kMostPiecesAtOnce) ask(std::exchange(pieces, {}), 0);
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

bool bequeath(const Path& named, const Path& folder, const AskHeir& ask) {
  KernelFileSystem files(named);
  const WriteId id = Listing(files, folder).latest_committed();
  const std::map<std::string, Path> own = files_of(files, folder, id);
  if (own.empty()) return false;
  const Message wanted = ask(std::array{message_of({Question::Step::offer, id}, named, folder)}, id.parts + 1);
  require(wanted.size() == id.parts + 1);
  for (std::size_t number = 0; number < wanted.size(); ++number) {
    if (wanted[number] == std::byte{0} || !own.contains(name_of(number))) continue;
    if (const std::unique_ptr<OpenFile> file = files.open(own.at(name_of(number))))
      send_file(*file, {Question::Step::piece, id, number, unguessable_number()}, named, folder, ask);
  }
  return true;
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
  require(id.is_possible() && asked.file <= id.parts && is_checkpoints_folder(folder.filename().string()));
  KernelFileSystem files(named);
  if (asked.step == Question::Step::offer) return wanted_files(files, folder, id);

  const Path version = folder_to_add_to(files, folder, id), file = version / name_of(asked.file);
  const Path unfinished = fmt::format("{}.{:016x}", file.string(), asked.token);
  try {
    make_folders(files, version);
    files.append(unfinished, question);
    if (asked.step == Question::Step::piece) return {};
    const std::unique_ptr<OpenFile> whole = files.open(unfinished);
    require(whole && whole->size_bytes() == asked.size_bytes, std::errc::io_error);
    files.write(unfinished, {}, {});
    files.rename(unfinished, file);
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
