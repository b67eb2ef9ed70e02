#include "mpirun/relay.hpp"

#include <poll.h>
#include <unistd.h>

#include <array>
#include <chrono>

#include "announcement_filter.hpp"

namespace sennit::tool {
namespace {

/// After so long a silence, an unfinished line is passed on and the roster is consulted.
constexpr int kTickMs = 100;
/// How long mpirun gets, once the job is over, to write the ranks' last output and to end by itself. Time in which it
/// may be waiting for a slow reader does not count.
constexpr std::chrono::seconds kTimeToEnd(2);
/// Open MPI then kills ranks that have finalized too, which their witnesses cannot tell from an `_exit`.
constexpr char kLostDaemon[] = "PRTE has lost communication with a remote daemon.\n";

/// If it is not, mpirun may be holding output for a slow reader.
bool is_output_drained() {
  pollfd output{STDOUT_FILENO, POLLOUT, 0};
  return poll(&output, 1, 0) != 0;
}

}  // namespace

bool relay(const FileDescriptor& errors, Roster& roster, KeySender& keys, MachineWatch& machines) {
  using Clock = std::chrono::steady_clock;
  AnnouncementFilter filter(
      kAnnouncement,
      [&](std::string_view news) {
        roster.take(news);
        keys.take(news);
        machines.take(news);
      },
      [&](std::string_view line) {
        if (line.ends_with(kLostDaemon)) roster.note_lost_daemon();
      });
  Clock::duration since_look{}, since_over{};  // Both count only the time spent waiting for mpirun.
  for (std::array<char, 4096> chunk{}; since_over < kTimeToEnd;) {
    keys.send_ready();
    pollfd readable{errors.get(), POLLIN, 0};
    const Clock::time_point began = Clock::now();
    const int ready = poll(&readable, 1, kTickMs);
    since_look += Clock::now() - began;
    if (constexpr std::chrono::milliseconds kTick(kTickMs); since_look >= kTick) {
      since_look = {};
      machines.look(roster);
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
