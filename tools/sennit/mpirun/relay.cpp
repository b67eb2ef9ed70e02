#include "mpirun/relay.hpp"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <chrono>
#include <cstdio>
#include <string>

namespace sennit::tool {
namespace {

/// After so long a silence, an unfinished line is passed on and the roster is consulted.
constexpr int kTickMs = 100;
/// How long mpirun gets, once the job is over, to write the ranks' last output and to end by itself. Time in which it
/// may be waiting for a slow reader does not count.
constexpr std::chrono::seconds kTimeToEnd(2);
/// Open MPI then kills ranks that have finalized too, which their witnesses cannot tell from an `_exit`.
constexpr char kLostDaemon[] = "PRTE has lost communication with a remote daemon.\n";

class AnnouncementFilter {
 public:
  AnnouncementFilter(Roster& roster, KeySender& keys) : roster_(roster), keys_(keys) {}

  void add(std::string_view text) {
    pending_ += text;
    for (std::size_t end = 0; (end = pending_.find('\n')) != std::string::npos;) pass(end + 1);
  }
  void flush() { pass(pending_.size()); }

 private:
  void pass(std::size_t size) {
    std::string_view line(pending_.data(), size);
    if (line.ends_with(kLostDaemon)) roster_.note_lost_daemon();
    if (const std::size_t at = line.find(kAnnouncement); at != std::string_view::npos) {
      take(line.substr(line.rfind(kAnnouncement) + std::string_view(kAnnouncement).size()));
      // What stands before it is the label of --tag-output or -prepend-rank, or else another rank's unfinished line.
      line = line.substr(0, at);
      if (line.ends_with("<stderr>:") || line.ends_with("<stderr>: ") ||
          (line.starts_with('[') && line.find("] ") + 2 == at))
        line = "";
    }
    std::fwrite(line.data(), 1, line.size(), stderr);
    pending_.erase(0, size);
  }

  void take(std::string_view news) {
    const std::size_t end = news.rfind(" .");
    if (end == std::string_view::npos) return;
    roster_.take(news.substr(0, end));
    keys_.take(news.substr(0, end));
  }

  std::string pending_;
  Roster& roster_;
  KeySender& keys_;
};

/// If it is not, mpirun may be holding output for a slow reader.
bool is_output_drained() {
  pollfd output{STDOUT_FILENO, POLLOUT, 0};
  return poll(&output, 1, 0) != 0;
}

}  // namespace

bool relay(const FileDescriptor& errors, Roster& roster, KeySender& keys) {
  using Clock = std::chrono::steady_clock;
  AnnouncementFilter filter(roster, keys);
  Clock::duration since_look{}, since_over{};  // Both count only the time spent waiting for mpirun.
  for (std::array<char, 4096> chunk{}; since_over < kTimeToEnd;) {
    keys.send_ready();
    pollfd readable{errors.get(), POLLIN, 0};
    const Clock::time_point began = Clock::now();
    const int ready = poll(&readable, 1, kTickMs);
    since_look += Clock::now() - began;
    if (constexpr std::chrono::milliseconds kTick(kTickMs); since_look >= kTick) {
      since_look = {};
      const bool is_drained = is_output_drained();
      if (is_drained) roster.pass(kTick);
      since_over = is_drained && roster.is_over() ? since_over + kTick : Clock::duration{};
    }
    if (ready == 0) filter.flush();
    if (ready <= 0) continue;
    const ssize_t size = read(errors.get(), chunk.data(), chunk.size());
    if (size <= 0) break;
    filter.add({chunk.data(), static_cast<std::size_t>(size)});
  }
  filter.flush();
  return since_over < kTimeToEnd;
}

}  // namespace sennit::tool
