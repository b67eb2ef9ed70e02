// The receiver is stopped for longer than the peer timeout, and finds afterwards that its monotonic clock has stood
// still, as on a machine that was suspended. The kernel stamps the sender's packet `before` that or, as if it had
// waited in the adapter or the hypervisor, `after` the clock has stopped. A second argument stops the wall clock too,
// and the old packet may then be taken, but only once.
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>

#include "scenario/parts.hpp"

using namespace scenario;

constexpr int kSecondsAsleep = 10;

struct Shared {
  Address receiver;
  std::atomic<int> listening, go, posted, confirmed, received, seconds_lost;
};
Shared* shared;
bool is_receiver = false, stops_all_clocks = false;

int seconds_lost() { return is_receiver ? shared->seconds_lost.load() : 0; }

extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int before = seconds_lost();
  const int result = syscall(SYS_clock_gettime, clock, time);
  if (stops_all_clocks && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) time->tv_sec -= before;
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_MONOTONIC_COARSE) time->tv_sec -= before;
  return before == seconds_lost() ? result : clock_gettime(clock, time);
}

extern "C" int timerfd_settime(int timer, int flags, const itimerspec* setting, itimerspec* old) noexcept {
  itimerspec real = *setting;
  if ((flags & TFD_TIMER_ABSTIME) != 0 && real.it_value.tv_sec != 0) real.it_value.tv_sec += seconds_lost();
  return syscall(SYS_timerfd_settime, timer, flags, &real, old);
}

bool reaches(const std::atomic<int>& count, int goal, int seconds = 20) {
  for (int i = 0; i < 100 * seconds && count < goal; ++i) std::this_thread::sleep_for(10ms);
  return count >= goal;
}

pid_t start(auto body) {
  if (const pid_t child = fork()) return child;
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  Node node;
  body(node.peers, node.queue, node.endpoint);
  while (true) pause();
}

void stop(pid_t child) {
  kill(child, SIGSTOP);
  waitpid(child, nullptr, WUNTRACED);
}

int main(int, char** argv) {
  stops_all_clocks = argv[2] != nullptr;
  shared = shared_with_children<Shared>();
  const pid_t receiver = start([](AddressVector&, CompletionQueue& queue, Endpoint& endpoint) {
    is_receiver = true;
    shared->receiver = endpoint.address();
    for (int i = 0; i < 4; ++i) endpoint.receive(kAnyPeer, 0, {}).check();
    shared->listening = 1;
    while (true) {
      if (const auto done = queue.next(1h); done && done->status.ok()) ++shared->received;
    }
  });
  if (!reaches(shared->listening, 1)) return 2;
  const pid_t sender = start([](AddressVector& peers, CompletionQueue& queue, Endpoint& endpoint) {
    const Peer peer = peers.insert(shared->receiver);
    endpoint.send(peer, 0, {}).check();
    queue.next(20s);
    reaches(shared->go, 1);
    do {
      endpoint.send(peer, 0, {}).check();
      queue.next(100ms);
      ++shared->posted;
    } while (!queue.next(20s).value().status.ok());
    shared->confirmed = 1;
  });
  if (!reaches(shared->received, 1)) return 2;
  std::this_thread::sleep_for(500ms);

  stop(receiver);
  const auto stopped = Clock::now();
  const bool stamped_before = argv[1] == std::string_view("before");
  if (!stamped_before) std::this_thread::sleep_for(500ms);
  shared->go = 1;
  if (!reaches(shared->posted, 1)) return 2;
  stop(sender);
  const auto sent = Clock::now();
  std::this_thread::sleep_until((stamped_before ? sent : stopped) + std::chrono::seconds(kSecondsAsleep));
  if (Clock::now() - sent < 8600ms) std::this_thread::sleep_until(sent + 8600ms);
  shared->seconds_lost = kSecondsAsleep;
  kill(receiver, SIGCONT);
  if (reaches(shared->received, 2, 2) && !stops_all_clocks) return puts("an old packet was taken"), 1;
  kill(sender, SIGCONT);
  if (!reaches(shared->confirmed, 1) || !reaches(shared->received, 2)) return puts("the sender was shut out"), 1;
  if (reaches(shared->received, shared->posted + 2, 1)) return puts("a message was taken twice"), 1;
}
