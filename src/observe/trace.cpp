#include "observe/trace.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>

#include "base/clock.hpp"
#include "base/naming.hpp"

namespace sennit::observe {
namespace {

constexpr std::string_view kOpening = R"({"traceEvents":[)";
constexpr std::string_view kClosing = "\n],\"otherData\":{\"writer\":\"sennit\"}}\n";
constexpr std::size_t kWriteBytes = 64 << 10;

constexpr const char* kEventNames[] = {"gap",           "retransmission", "probe",         "cwnd reduction",
                                       "MTU reduction", "session opened", "session ended", "rerouted"};

/// Holds the file's lock, and adds to its list of events.
class Appender {
 public:
  explicit Appender(int file) : file_(file) {
    while (flock(file_, LOCK_EX) != 0 && errno == EINTR) continue;
    const off_t size = lseek(file_, 0, SEEK_END);
    at_ = size > 0 ? size - std::ssize(kClosing) : 0;
  }
  Appender(const Appender&) = delete;
  ~Appender() { flock(file_, LOCK_UN); }

  bool holds_trace() const { return at_ == 0 || (has(kOpening, 0) && has(kClosing, at_)); }

  /// Call it once. The file is then whole again.
  void add(std::string_view events) const {
    const std::string text = fmt::format("{}\n{}{}", at_ == 0 ? kOpening : ",", events, kClosing);
    if (pwrite(file_, text.data(), text.size(), at_) != std::ssize(text)) throw_system_error("write the trace");
  }

 private:
  bool has(std::string_view text, off_t at) const {
    std::string found(text.size(), ' ');
    return pread(file_, found.data(), found.size(), at) == std::ssize(text) && found == text;
  }

  int file_;
  off_t at_;
};

// Whoever can open the file can hold its lock, and so keep an endpoint from closing.
FileDescriptor open_private(const std::string& path) {
  FileDescriptor file = own_or_throw(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, S_IRUSR | S_IWUSR),
                                     "open SENNIT_TRACE=" + path);
  struct stat facts{};
  if (fstat(file.get(), &facts) != 0 || (facts.st_uid != geteuid() && facts.st_uid != 0)) {
    throw Error(Errc::bad_setting, fmt::format("SENNIT_TRACE={}: the file is another user's; name another", path));
  }
  return file;
}

}  // namespace

Trace::Trace(const std::string& path)
    : file_(open_private(path)),
      to_wall_clock_(std::chrono::system_clock::now().time_since_epoch() - now().time_since_epoch()) {
  if (!Appender(file_.get()).holds_trace()) {
    throw Error(Errc::bad_setting, fmt::format("SENNIT_TRACE={}: the file is not a trace; name another", path));
  }
  ring_.reserve(kMostEntries);
}

void Trace::add(const Entry& entry) {
  (ring_.size() < kMostEntries ? ring_.emplace_back() : ring_[added_ % kMostEntries]) = entry;
  ++added_;
}

void Trace::noticed(TraceEvent event, PeerIndex peer, std::uint64_t detail) noexcept {
  add({.begin = now(), .amount = detail, .peer = peer, .is_event = true, .event = event});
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

std::string Trace::events_of(const Entry& entry, std::uint64_t id, const std::string& place,
                             const std::string& peer) const {
  if (entry.is_event) {
    const std::string detail = entry.event == TraceEvent::session_ended
                                   ? fmt::format(R"(,"reason":"{}")", name(Errc(entry.amount)))
                               : entry.amount != 0 ? fmt::format(R"(,"bytes":{})", entry.amount)
                                                   : "";
    return fmt::format(R"({{"ph":"i","s":"t","cat":"event","name":"{}",{},"ts":{},"args":{{"peer":"{}"{}}}}})",
                       kEventNames[int(entry.event)], place, timestamp(entry.begin), peer, detail);
  }
  // Operations overlap without nesting, which only the format's asynchronous slices may do.
  const std::string_view phrase = phrase_of(entry.operation);
  const std::string slice = fmt::format(R"("cat":"operation","name":"{}","id2":{{"local":"{:#x}"}},{})",
                                        phrase.substr(0, phrase.find(' ')), id, place);
  return fmt::format(R"({{"ph":"b",{0},"ts":{1},"args":{{"peer":"{3}","tag":"{4:#x}","bytes":{5},"status":"{6}"}}}},)"
                     "\n"
                     R"({{"ph":"e",{0},"ts":{2}}})",
                     slice, timestamp(entry.begin), timestamp(entry.end), peer, entry.tag, entry.amount,
                     name(entry.status));
}

void Trace::write(const Address& self, const std::function<std::string(PeerIndex)>& name_peer) const noexcept try {
  // To the viewer each endpoint is a process. Real ids would not do: they repeat across machines.
  const std::string title = fmt::format("{} (process {})", self.to_string(), getpid());
  const std::string place = fmt::format(R"("pid":{0},"tid":{0})", 1 + std::hash<std::string>{}(title) % 0x7ffffffe);
  const std::uint64_t first = added_ - ring_.size();
  std::string events = fmt::format(
      R"({{"ph":"M","name":"process_name",{},"args":{{"name":"{}","entries_left_out":{}}}}})", place, title, first);
  for (std::uint64_t id = first; id < added_; ++id) {
    if (events.size() >= kWriteBytes) Appender(file_.get()).add(std::exchange(events, {}));
    const Entry& entry = ring_[id % kMostEntries];
    events += (events.empty() ? "" : ",\n") + events_of(entry, id, place, name_peer(entry.peer));
  }
  Appender(file_.get()).add(events);
} catch (const std::exception& error) {
  std::fprintf(stderr, "sennit: the trace is incomplete: %s\n", error.what());
}

}  // namespace sennit::observe
