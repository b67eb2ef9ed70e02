#include "observe/trace.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <array>
#include <cstdio>
#include <thread>

#include "base/clock.hpp"
#include "base/log.hpp"
#include "base/naming.hpp"
#include "base/without_write_signals.hpp"

namespace sennit::observe {
namespace {

constexpr std::string_view kOpening = R"({"traceEvents":[)";
constexpr std::string_view kClosing = "\n],\"otherData\":{\"writer\":\"sennit\"}}\n";
constexpr std::string_view kHeading = R"({"ph":"M","name":"process_name",)";
constexpr std::size_t kWriteBytes = 64 << 10;
constexpr off_t kMostLineBytes = 4096;
constexpr Duration kLongestHold = std::chrono::milliseconds(500), kLockPeriod = std::chrono::milliseconds(5);

constexpr const char* kEventNames[] = {"gap",           "retransmission", "probe",         "cwnd reduction",
                                       "MTU reduction", "session opened", "session ended", "rerouted",
                                       "grant",         "read late"};

std::string read_at(int file, off_t at, off_t most_bytes) {
  std::string text(std::max<off_t>(most_bytes, 0), ' ');
  text.resize(std::max<ssize_t>(pread(file, text.data(), text.size(), at), 0));
  return text;
}

/// It needs no lock, since writers only add to the beginning that it compares.
bool holds_trace(int file) {
  const std::string beginning = fmt::format("{}\n{}", kOpening, kHeading);
  return beginning.starts_with(read_at(file, 0, std::ssize(beginning)));
}

/// Waits for as long as others add to the file. A holder that adds nothing is paused, and must not hold this rank up.
void lock(int file) {
  const Uncancelable uncancelable;
  off_t size = -1;
  for (Time grew; flock(file, LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;) {
    if (const off_t new_size = lseek(file, 0, SEEK_END); std::exchange(size, new_size) != new_size) grew = now();
    if (now() - grew > kLongestHold) throw Error(Errc::timed_out, "another process holds its lock");
    std::this_thread::sleep_for(kLockPeriod);
  }
}

/// Holds the file's lock, and adds to its list of events.
class Appender {
 public:
  explicit Appender(int file) : file_(file) { lock(file_); }
  Appender(const Appender&) = delete;
  ~Appender() { flock(file_, LOCK_UN); }

  /// Appends the events, and closes the list so that the file is valid JSON again, even if they do not fit.
  void add(std::string_view events) const {
    const WithoutWriteSignals without_signals;
    const off_t at = end_of_events();
    if (write_last(fmt::format("{}\n{}{}", at == 0 ? kOpening : ",", events, kClosing), at)) return;
    const int error = errno;
    write_last(at == 0 ? "" : kClosing, at);
    errno = error;
    throw_system_error("write the trace");
  }

 private:
  /// A writer that was killed has left part of an event in place of the closing text. Each event is a line.
  off_t end_of_events() const {
    const off_t size = lseek(file_, 0, SEEK_END), from = std::max<off_t>(size - kMostLineBytes, 0);
    const std::string tail = read_at(file_, from, size - from);
    if (tail.ends_with(kClosing)) return size - std::ssize(kClosing);
    const std::size_t last_comma = tail.rfind(",\n");
    return last_comma != std::string::npos ? from + static_cast<off_t>(last_comma) : from;
  }

  /// Makes this text the end of the file. Sets `errno` if it cannot.
  bool write_last(std::string_view text, off_t at) const {
    while (!text.empty()) {
      const ssize_t written = pwrite(file_, text.data(), text.size(), at);
      if (written <= 0) return false;
      text.remove_prefix(written);
      at += written;
    }
    return ftruncate(file_, at) == 0 || errno == EINVAL;  // Such as /dev/null.
  }

  int file_;
};

// Whoever can open the file can hold its lock, and so keep traces out of it. Its owner can hold a lease,
// for which a blocking `open` would wait.
FileDescriptor open_private(const std::string& path) {
  constexpr int kFlags = O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW | O_NONBLOCK;
  FileDescriptor file = own_or_throw(open(path.c_str(), kFlags, S_IRUSR | S_IWUSR), "open SENNIT_TRACE=" + path);
  struct stat facts{};
  if (fstat(file.get(), &facts) != 0 || (facts.st_uid != geteuid() && facts.st_uid != 0)) {
    throw Error(Errc::bad_setting, fmt::format("SENNIT_TRACE={}: the file is another user's; name another", path));
  }
  return file;
}

std::string detail_of(TraceEvent event, std::uint64_t detail) {
  if (event == TraceEvent::session_ended) return fmt::format(R"(,"reason":"{}")", name(Errc(detail)));
  if (event == TraceEvent::read_late) return fmt::format(R"(,"us":{})", detail / 1000);
  return detail != 0 ? fmt::format(R"(,"bytes":{})", detail) : "";
}

}  // namespace

void report_incomplete_trace(const std::exception& error) noexcept {
  std::array<char, 256> line{};  // It may be memory that was lacking.
  std::snprintf(line.data(), line.size(), "sennit: the trace is incomplete: %.200s\n", error.what());
  write_to_stderr(line.data());
}

Trace::Trace(const std::string& path, const Address& self, PeerNamer name_peer)
    : file_(open_private(path)),
      title_(fmt::format("{} (process {})", self.to_string(), getpid())),
      // To the viewer each endpoint is a process. Real ids would not do: they repeat across machines.
      place_(fmt::format(R"("pid":{0},"tid":{0})", 1 + std::hash<std::string>{}(title_) % 0x7ffffffe)),
      name_peer_(std::move(name_peer)),
      to_wall_clock_(std::chrono::system_clock::now().time_since_epoch() - now().time_since_epoch()) {
  if (!holds_trace(file_.get())) {
    throw Error(Errc::bad_setting, fmt::format("SENNIT_TRACE={}: the file is not a trace; name another", path));
  }
  ring_.reserve(kMostEntries);
}

void Trace::add(const Entry& entry) {
  (ring_.size() < kMostEntries ? ring_.emplace_back() : ring_[added_ % kMostEntries]) = entry;
  ++added_;
}

void Trace::noticed(TraceEvent event, PeerIndex peer, std::uint64_t detail) noexcept {
  const Entry entry{.begin = now(), .amount = detail, .peer = peer, .is_event = true, .event = event};
  if (event == TraceEvent::read_late && continues_backlog(peer, entry.begin - Duration(detail))) return;
  // A launcher often kills the job soon after its first failure, and then nothing else is written.
  if (event == TraceEvent::session_ended && is_failure(Errc(detail)) && write_at_once(entry)) return;
  add(entry);
}

bool Trace::continues_backlog(PeerIndex peer, Time arrived) const {
  if (added_ == 0) return false;
  const Entry& last = ring_[(added_ - 1) % kMostEntries];
  return last.event == TraceEvent::read_late && last.peer == peer && arrived <= last.begin;
}

bool Trace::write_at_once(const Entry& entry) const noexcept try {
  const std::string events = heading() + ",\n" + events_of(entry, 0);
  if (flock(file_.get(), LOCK_EX | LOCK_NB) != 0) return false;
  Appender(file_.get()).add(events);
  return true;
} catch (const std::exception&) {
  return false;
}

void Trace::began(OperationSlot operation) noexcept try {
  std::vector<Time>& times = began_[operation.receive];
  if (operation.slot >= times.size()) times.resize(operation.slot + 1);
  times[operation.slot] = now();
} catch (const std::bad_alloc&) {
  // It is left out.
}

void Trace::ended(OperationSlot operation, const Completion& completion, PeerIndex peer) noexcept {
  std::vector<Time>& times = began_[operation.receive];
  if (operation.slot >= times.size()) return;
  const Time end = now();
  add({.begin = std::exchange(times[operation.slot], end),
       .end = end,
       .tag = completion.tag,
       .amount = completion.size,
       .peer = peer,
       .operation = completion.operation,
       .status = completion.status.code()});
}

std::string Trace::timestamp(Time time) const {
  const std::int64_t nanoseconds = (time.time_since_epoch() + to_wall_clock_).count();
  return fmt::format("{}.{:03}", nanoseconds / 1000, nanoseconds % 1000);
}

std::string Trace::heading() const {
  return fmt::format(R"({}{},"args":{{"name":"{}","entries_left_out":{}}}}})", kHeading, place_, title_,
                     added_ - ring_.size());
}

std::string Trace::events_of(const Entry& entry, std::uint64_t id) const {
  const std::string peer = name_peer_(entry.peer);
  if (entry.is_event) {
    const std::string detail = detail_of(entry.event, entry.amount);
    return fmt::format(R"({{"ph":"i","s":"t","cat":"event","name":"{}",{},"ts":{},"args":{{"peer":"{}"{}}}}})",
                       kEventNames[int(entry.event)], place_, timestamp(entry.begin), peer, detail);
  }
  // Operations overlap without nesting, which only the format's asynchronous slices may do.
  const std::string_view phrase = phrase_of(entry.operation);
  const std::string slice = fmt::format(R"("cat":"operation","name":"{}","id2":{{"local":"{:#x}"}},{})",
                                        phrase.substr(0, phrase.find(' ')), id, place_);
  return fmt::format(R"({{"ph":"b",{0},"ts":{1},"args":{{"peer":"{3}","tag":"{4:#x}","bytes":{5},"status":"{6}"}}}},)"
                     "\n"
                     R"({{"ph":"e",{0},"ts":{2}}})",
                     slice, timestamp(entry.begin), timestamp(entry.end), peer, entry.tag, entry.amount,
                     name(entry.status));
}

void Trace::write() const noexcept try {
  std::string events = heading();
  for (std::uint64_t id = added_ - ring_.size(); id < added_; ++id) {
    if (events.size() >= kWriteBytes) Appender(file_.get()).add(std::exchange(events, {}));
    events += (events.empty() ? "" : ",\n") + events_of(ring_[id % kMostEntries], id);
  }
  Appender(file_.get()).add(events);
} catch (const std::exception& error) {
  report_incomplete_trace(error);
}

}  // namespace sennit::observe
