#include "job/bootstrap/rank_record.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/auxv.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

namespace sennit::bootstrap {
namespace {

constexpr int kFirstFreeDescriptor = 3;  // The launcher may have been started without a standard error.
constexpr std::uint8_t kEnded = 1, kSuspended = 2, kFinished = 3;  // For `Page::end`, which is 0 until then.

// A launcher and its ranks may be of different builds, so no field may move. New ones come off the end of `referral`.
struct Page {
  std::uint64_t incarnation = 0;
  std::uint32_t knows_names = 0, names = 0;  ///< Of the checkpoints. The names' hashes follow the referral.
  Address root;
  Ip own_ip{};
  std::uint16_t size = 0;
  std::array<std::byte, 4034> referral{};
  std::array<std::byte, sizeof(std::uint32_t)> needed_ranks{};
  std::uint8_t was_told = 0, pulse = 0, standing = 0, is_leaving = 0, end = 0;
  std::uint8_t was_admitted = 0;
};
static_assert(sizeof(Page) == 4096);

/// Tells the file from any other that may have its descriptor's number in a rank.
std::string identity_of(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 ? fmt::format("{}:{}", status.st_dev, status.st_ino) : "";
}

/// Whether this is a file without a name that is the real user's own, as a launcher's is.
bool may_hold_records(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 && S_ISREG(status.st_mode) && status.st_nlink == 0 &&
         status.st_uid == getuid();
}

/// In another PID namespace the path may lead to anything, such as a device. And a program with privileges must not
/// write to whatever its caller can read.
FileDescriptor open_at_launcher(pid_t launcher, int descriptor, const std::string& identity) {
  const FileDescriptor found(open(fmt::format("/proc/{}/fd/{}", launcher, descriptor).c_str(), O_PATH | O_CLOEXEC));
  if (identity_of(found.get()) != identity || !may_hold_records(found.get())) return {};
  const std::string path = fmt::format("/proc/thread-self/fd/{}", found.get());
  return FileDescriptor(open(path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
}

}  // namespace

FileDescriptor RankRecord::make_file() {
  const FileDescriptor file = own_or_throw(memfd_create("sennit-ranks", MFD_CLOEXEC), "make the ranks' records");
  return own_or_throw(fcntl(file.get(), F_DUPFD, kFirstFreeDescriptor), "make the ranks' records");
}

std::string RankRecord::location(const FileDescriptor& file, int index) {
  return fmt::format("{} {} {} {}", file.get(), identity_of(file.get()), index, getpid());
}

RankRecord::RankRecord(const std::string& location) {
  int descriptor = -1;
  std::string identity;
  unsigned index = 0;
  pid_t launcher = 0;
  if (!(std::istringstream(location) >> descriptor >> identity >> index >> launcher)) return;
  FileDescriptor reopened;
  if (identity != identity_of(descriptor)) {
    reopened = open_at_launcher(launcher, descriptor, identity);
    descriptor = reopened.get();
  }
  if (identity != identity_of(descriptor)) return;
  // The caller of a program with privileges may have named a file that the program itself has opened.
  if (getauxval(AT_SECURE) != 0 && !may_hold_records(descriptor)) return;
  offset_ = static_cast<off_t>(index * sizeof(Page));
  rlimit limit{};  // Writing beyond it would raise a signal.
  if (getrlimit(RLIMIT_FSIZE, &limit) != 0 || limit.rlim_cur < offset_ + sizeof(Page)) return;
  file_ = FileDescriptor(fcntl(descriptor, F_DUPFD_CLOEXEC, kFirstFreeDescriptor));
}

std::optional<RankRecord::Contents> RankRecord::read() const {
  Page page;
  if (pread(file_.get(), &page, sizeof page, offset_) != sizeof page || page.size > page.referral.size())
    return std::nullopt;
  const std::optional<Answer> answer = decode_answer({page.referral.data(), page.size});
  const auto* referral = answer ? std::get_if<Rejoined>(&*answer) : nullptr;
  if (referral == nullptr) return std::nullopt;
  const ConstBytes rest = std::span(page.referral).subspan(page.size);
  if (page.names > rest.size() / sizeof(std::uint64_t)) return std::nullopt;
  membership::SavedNames names{page.knows_names != 0, std::vector<std::uint64_t>(page.names)};
  const Bytes hashes = std::as_writable_bytes(std::span(names.hashes));
  std::ranges::copy(rest.first(hashes.size()), hashes.begin());
  if (!names.is_valid()) return std::nullopt;
  return Contents{page.root, page.own_ip, *referral, page.incarnation, std::move(names)};
}

void RankRecord::write(const Contents& contents) {
  const Message referral = encode(contents.referral);
  const ConstBytes hashes = std::as_bytes(std::span(contents.checkpoints.hashes));
  Page page{contents.incarnation,
            contents.checkpoints.is_known,
            static_cast<std::uint32_t>(contents.checkpoints.hashes.size()),
            contents.root,
            contents.own_ip,
            static_cast<std::uint16_t>(referral.size())};
  if (!file_ || referral.size() + hashes.size() > page.referral.size()) return;
  std::ranges::copy(hashes, std::ranges::copy(referral, page.referral.begin()).out);
  note_admission();
  // If this fails, a restart asks the contact points.
  if (pwrite(file_.get(), &page, offsetof(Page, referral) + sizeof page.referral, offset_) < 0) return;
}

void RankRecord::note_admission() { write_byte(offsetof(Page, was_admitted), 1); }
bool RankRecord::was_admitted() const { return read_byte(offsetof(Page, was_admitted)) != 0; }
void RankRecord::note_end(bool is_suspended) { write_byte(offsetof(Page, end), is_suspended ? kSuspended : kEnded); }
bool RankRecord::has_ended() const { return read_byte(offsetof(Page, end)) != 0; }
bool RankRecord::is_suspended() const { return read_byte(offsetof(Page, end)) == kSuspended; }
void RankRecord::note_finish() { write_byte(offsetof(Page, end), kFinished); }
bool RankRecord::has_finished() const { return read_byte(offsetof(Page, end)) == kFinished; }
void RankRecord::note_leaving() { write_byte(offsetof(Page, is_leaving), 1); }
bool RankRecord::is_leaving() const { return read_byte(offsetof(Page, is_leaving)) != 0; }
void RankRecord::note_told(bool was_told) { write_byte(offsetof(Page, was_told), was_told); }
bool RankRecord::was_told() const { return read_byte(offsetof(Page, was_told)) != 0; }
void RankRecord::note(Standing standing) { write_byte(offsetof(Page, standing), static_cast<std::uint8_t>(standing)); }
RankRecord::Standing RankRecord::standing() const { return Standing{read_byte(offsetof(Page, standing))}; }

void RankRecord::note_pulse(std::uint8_t pulse) { write_byte(offsetof(Page, pulse), pulse); }
std::uint8_t RankRecord::pulse() const { return read_byte(offsetof(Page, pulse)); }

void RankRecord::note_needed_ranks(std::uint32_t count) {
  if (!file_ || pwrite(file_.get(), &count, sizeof count, offset_ + off_t{offsetof(Page, needed_ranks)}) < 0) return;
}

std::uint32_t RankRecord::needed_ranks() const {
  std::uint32_t count = 0;
  return pread(file_.get(), &count, sizeof count, offset_ + off_t{offsetof(Page, needed_ranks)}) > 0 ? count : 0;
}

void RankRecord::forget_process() {
  note_needed_ranks(0);
  note_pulse(0);
  note_told(false);
  write_byte(offsetof(Page, is_leaving), 0);
  note(Standing::unknown);
}

void RankRecord::write_byte(off_t at, std::uint8_t value) {
  if (!file_ || pwrite(file_.get(), &value, 1, offset_ + at) < 0) return;  // Other launchers keep no records.
}

std::uint8_t RankRecord::read_byte(off_t at) const {
  std::uint8_t value = 0;
  return pread(file_.get(), &value, 1, offset_ + at) == 1 ? value : 0;
}

}  // namespace sennit::bootstrap
