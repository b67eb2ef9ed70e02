// A question is followed by the named folder, a zero and the path, and for a mark by the team's sign and its
// latest ancestors. An answer ends with an `errno`, or 0.
#include "job/checkpoint/disk/borrowed_disk.hpp"

#include <algorithm>
#include <sstream>

#include "base/byte_order.hpp"
#include "job/checkpoint/disk/roll.hpp"

namespace sennit::checkpoint {
namespace {

using bootstrap::Message;
using Question = BorrowedDisk::Question;

constexpr std::size_t kMostAnswerBytes = 8 << 20, kMostListingBytes = 256 << 10;
// They fit beside three paths. The marks of earlier ones stay until a job writes to that disk.
constexpr std::size_t kMostToldAncestors = 64;

void require(bool holds, std::errc otherwise) {
  if (!holds) throw std::system_error(std::make_error_code(otherwise));
}

void append(Message& message, ConstBytes bytes) { std::ranges::copy(bytes, std::back_inserter(message)); }

void append_name(Message& message, const std::string& name) {
  append(message, std::as_bytes(std::span(name.c_str(), name.size() + 1)));
}

std::vector<std::string> names_in(ConstBytes bytes) {
  std::istringstream text(std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size()));
  std::vector<std::string> names;
  for (std::string name; std::getline(text, name, '\0');) names.push_back(name);
  return names;
}

Message message_of(const Question& question, const Path& named, const Path& path) {
  Message message;
  append(message, bytes_of(question));
  append_name(message, named);
  append_name(message, path);
  return message;
}

void leave_mark(FileSystem& files, const Path& named, const Path& path, const Path& sign, const Ancestry& ancestry) {
  const std::optional<Entry> mark = Entry::parse(path.filename());
  const Path folder = path.parent_path();
  require(mark && mark->kind == Entry::Kind::mark && is_checkpoints_folder(folder.filename().string()),
          std::errc::protocol_error);
  require(sign.empty() || team_of_sign(sign.filename().string()), std::errc::protocol_error);
  const Listing listing(files, folder);
  if (listing.latest_committed() >= mark.value().id) return;
  make_folders(files, folder);
  files.make_file(path);
  leave_sign(files, sign);
  files.sync(folder);
  sync_folders_above(files, folder);
  leave_sign(files, sign_of_checkpoint(named, folder));
  remove_earlier_rolls(files, folder, listing, mark.value().id);
  for (const Entry& entry : listing.entries) {
    if (entry.kind == Entry::Kind::mark && (entry.id.job == mark.value().id.job || ancestry.covers(entry.id)) &&
        std::ranges::count(listing.entries, entry.id, &Entry::id) == 1)
      files.remove(folder / entry.name());
  }
}

void leave_file(FileSystem& files, const Path& named, const Path& path) {
  const Path name = path.filename(), folder = path.parent_path();
  require(is_checkpoint_below(named, folder)
              ? Entry::parse(name) || RollFile::parse(name)
              : named.is_absolute() && path == named / name && format_in(name.native()) != 0,
          std::errc::protocol_error);
  make_folders(files, folder);
  files.make_file(path);
  files.sync(folder);
  sync_folders_above(files, folder);
}

Message look_up(ConstBytes bytes) {
  require(bytes.size() > sizeof(Question), std::errc::protocol_error);
  const auto question = load<Question>(bytes.data());
  const bool is_mark = question.kind == Question::Kind::mark;
  bytes = bytes.subspan(sizeof question);
  Ancestry ancestry;
  for (std::uint64_t left = is_mark ? question.offset : 0; left != 0; --left) {
    require(bytes.size() > sizeof(Ancestor), std::errc::protocol_error);
    ancestry.add(load<Ancestor>(bytes.last(sizeof(Ancestor)).data()));
    bytes = bytes.first(bytes.size() - sizeof(Ancestor));
  }
  const std::vector<std::string> paths = names_in(bytes);
  require(paths.size() == (is_mark ? 3 : 2) && question.size_bytes <= kMostAnswerBytes, std::errc::protocol_error);
  KernelFileSystem files(paths[0]);
  const Path path = paths[1];
  Message answer;
  if (is_mark) return leave_mark(files, paths[0], path, paths[2], ancestry), answer;
  if (question.kind == Question::Kind::empty_file) return leave_file(files, paths[0], path), answer;
  if (question.kind == Question::Kind::names) {
    for (const std::string& name : files.list(path)) {
      if (format_in(name) != 0 || is_checkpoints_folder(name) || team_of_folder(name)) append_name(answer, name);
    }
    require(answer.size() <= question.size_bytes, std::errc::value_too_large);
    return answer;
  }
  require(Entry::parse(path.parent_path().filename()) || team_of_sign(path.filename().string()),
          std::errc::protocol_error);
  const std::unique_ptr<OpenFile> file = files.open(path);
  require(file != nullptr, std::errc::no_such_file_or_directory);
  if (question.kind == Question::Kind::size) {
    const std::uint64_t size_bytes = file->size_bytes();
    append(answer, bytes_of(size_bytes));
  } else {
    answer.reserve(question.size_bytes + sizeof(int));
    answer.resize(question.size_bytes);
    file->read(question.offset, answer);
  }
  return answer;
}

}  // namespace

bool is_checkpoint_below(const Path& named, const Path& folder) {
  const Path name = folder.filename(), team = folder.parent_path().filename();
  return named.is_absolute() && is_checkpoints_folder(name.native()) &&
         (folder == named / name || (team_of_folder(team.native()) && folder == named / team / name));
}

Path moved(const Path& path, const Path& from, const Path& to) {
  const Path below = path.lexically_relative(from);
  return below == "." ? to : to / below;
}

Message answer_from_disk(ConstBytes question) {
  return answer_with([&] { return look_up(question); });
}

Path named_in_loan(ConstBytes question) {
  return question.size() > sizeof(Question) ? Path(names_in(question.subspan(sizeof(Question))).front()) : Path();
}

int take_failure(Message& answer) {
  if (answer.size() < sizeof(int)) return EPROTO;
  const int failure = load<int>(answer.data() + answer.size() - sizeof(int));
  answer.resize(answer.size() - sizeof failure);
  return failure;
}

Message answer_with(const std::function<Message()>& work) {
  Message answer;
  int failure = 0;
  try {
    answer = work();
  } catch (const std::system_error& error) {
    failure = error.code().value();
  } catch (const std::bad_alloc&) {
    failure = ENOMEM;
  }
  append(answer, bytes_of(failure));
  return answer;
}

Message request_to_mark(const Path& named, const Folder& folder, const WriteId& id, const Ancestry& ancestry) {
  const std::size_t count = std::min(ancestry.ancestors.size(), kMostToldAncestors);
  Message message =
      message_of({Question::Kind::mark, 0, count}, named, folder.path / Entry{id, Entry::Kind::mark}.name());
  append_name(message, folder.sign());
  append(message, ancestry.bytes().last(count * sizeof(Ancestor)));
  return message;
}

class BorrowedDisk::File final : public OpenFile {
 public:
  File(BorrowedDisk& disk, Path path, std::uint64_t size_bytes)
      : disk_(disk), path_(std::move(path)), size_bytes_(size_bytes) {}

  std::uint64_t size_bytes() override { return size_bytes_; }
  void read(std::uint64_t offset, Bytes into) override {
    for (std::size_t done = 0; done < into.size(); done += kMostAnswerBytes) {
      const std::size_t count = std::min(into.size() - done, kMostAnswerBytes);
      const Message piece = disk_.ask({Question::Kind::bytes, count, offset + done}, path_).value_or(Message());
      require(piece.size() == count, std::errc::no_such_device_or_address);
      std::copy_n(piece.data(), count, into.data() + done);
    }
  }

 private:
  BorrowedDisk& disk_;
  const Path path_;
  const std::uint64_t size_bytes_;
};

std::optional<Message> BorrowedDisk::ask(const Question& question, const Path& path) {
  const Message message =
      there_.empty() ? message_of(question, named_, path) : message_of(question, there_, moved(path, named_, there_));
  require(message.size() <= kMostQuestionBytes, std::errc::filename_too_long);
  std::optional<Message> answer;
  if (!is_lost_) answer = lenders_.ask(lender_, message, question.size_bytes + sizeof(int), on_wait_);
  is_lost_ = !answer;
  if (!answer) return std::nullopt;
  const int failure = take_failure(*answer);
  if (failure == ENOENT) return std::nullopt;
  if (failure != 0) throw std::system_error(failure, std::generic_category());
  return answer;
}

void BorrowedDisk::leave(const Path& file) {
  require(ask({Question::Kind::empty_file, 0}, file) || is_lost_, std::errc::no_such_file_or_directory);
}

std::vector<std::string> BorrowedDisk::list(const Path& folder) {
  const std::optional<Message> answer = ask({Question::Kind::names, kMostListingBytes}, folder);
  return answer && !answer->empty() ? names_in(*answer) : std::vector<std::string>();
}

std::unique_ptr<OpenFile> BorrowedDisk::open(const Path& path) {
  const std::optional<Message> answer = ask({Question::Kind::size, sizeof(std::uint64_t)}, path);
  if (!answer) return nullptr;
  require(answer->size() == sizeof(std::uint64_t), std::errc::protocol_error);
  return std::make_unique<File>(*this, path, load<std::uint64_t>(answer->data()));
}

}  // namespace sennit::checkpoint
