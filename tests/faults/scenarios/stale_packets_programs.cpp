#include "scenario/parts.hpp"

using namespace scenario;

// A worker is paused. The server gives it up, a replacement starts at another port, and the server says so with
// AddressVector::restarted. Then the old worker wakes, sees its operations fail, and simply tries them again.
// usage: replaced_worker PROVIDERS
namespace replaced_worker {
struct Board {
  Address server, worker[2];
  RemoteAddress counter;
  std::atomic<int> server_up, worker_up[2], go_on;
}* board;

// Each life says hello (tag 1). The old one then goes on with a result (tag 2) and an atomic, trying each up to 3
// times.
pid_t start_worker(const char* providers, int life) {
  if (const pid_t child = fork()) return child;
  while (!board->server_up || (life == 1 && board->go_on < 1)) usleep(1000);
  Node node(on_machine(0, providers));
  const Peer server = node.peers.insert(board->server);
  board->worker[life] = node.endpoint.address();
  board->worker_up[life] = 1;
  (void)node.endpoint.async_send(server, 1, bytes_of(life)).wait();
  while (life == 1 || board->go_on < 2) usleep(1000);
  std::uint64_t before = 0;
  for (int i = 0; i < 3 && !node.endpoint.async_fetch_add(server, board->counter, 1, before).wait().status.ok();) ++i;
  for (int i = 0; i < 3 && !node.endpoint.async_send(server, 2, bytes_of(life)).wait().status.ok();) ++i;
  pause();
  _exit(0);
}

SENNIT_PROGRAM(replaced_worker) {
  board = shared_with_children<Board>();
  const pid_t old_life = start_worker(argv[1], 0), new_life = start_worker(argv[1], 1);
  const auto finish = [&](int code) {
    kill(old_life, SIGKILL), kill(new_life, SIGKILL);
    flush_and_exit(code);
  };
  Node node(on_machine(0, argv[1]));
  std::atomic<std::uint64_t> counter = 0;
  MemoryRegion region(node.domain, {&counter, sizeof counter});
  board->server = node.endpoint.address(), board->counter = region.remote(), board->server_up = 1;
  while (!board->worker_up[0]) usleep(1000);
  const Peer worker = node.peers.insert(board->worker[0]);
  int life = -1;
  if (!node.endpoint.async_receive(worker, 1, bytes_of(life)).wait(5s).status.ok()) finish(2);
  usleep(100'000);

  kill(old_life, SIGSTOP);
  if (node.endpoint.async_receive(worker, 2, bytes_of(life)).wait(12s).status != Errc::peer_unreachable) finish(2);
  board->go_on = 1;
  while (!board->worker_up[1]) usleep(1000);
  if (!node.peers.restarted(worker, board->worker[1]).ok()) finish(2);
  if (!node.endpoint.async_receive(worker, 1, bytes_of(life)).wait(5s).status.ok() || life != 1) finish(2);

  // The old life has been given up, `restarted` has returned, and the new life has been met.
  board->go_on = 2;
  kill(old_life, SIGCONT);
  Request result = node.endpoint.async_receive(kAnyPeer, 2, bytes_of(life));
  const bool delivered = result.wait(4s).status.ok() && life == 0;
  printf("%s: after restarted(), the old life's message was %sdelivered, and its atomic was %sapplied\n", argv[1],
         delivered ? "" : "not ", counter != 0 ? "" : "not ");
  finish(delivered || counter != 0);
  return 0;
}
}  // namespace replaced_worker

// A sender forks a worker, which never touches Sennit. Later it posts a large send while the receiver is paused, and
// is killed. The worker's next child gets the sender's process id. The receiver wakes within 5 s.
// Run it as process 1 of a namespace of its own.
namespace forked_twin {
enum Step { listening = 1, posted, paused, sent, killed, reused };
struct Board {
  Address receiver;
  std::atomic<int> step;
}* board;
void await(Step step) {
  while (board->step < step) usleep(1000);
}

int receive() {
  Node node(on_machine(0));
  board->receiver = node.endpoint.address(), board->step = listening;
  std::vector<char> data(200'000);
  if (!node.endpoint.async_receive(kAnyPeer, 1, data).wait(10s).status.ok()) return 2;
  if (node.endpoint.statistics().shm_single_copy_bytes == 0) return puts("no cross-memory attach here"), 2;
  Request second = node.endpoint.async_receive(kAnyPeer, 2, data);
  usleep(100'000), board->step = posted;
  const Completion done = second.wait(20s);
  const auto wrong = std::ranges::count_if(data, [](char byte) { return byte != 'B'; });
  if (!done.status.ok()) return printf("the receive failed: %s\n", name(done.status.code()).data()), 0;
  return printf("the receive succeeded, with %zd of %zu bytes wrong\n", wrong, done.size), wrong != 0;
}

void send() {
  await(listening);
  Node node(on_machine(0));
  const Peer receiver = node.peers.insert(board->receiver);
  std::vector<char> data(200'000, 'A');
  (void)node.endpoint.async_read(receiver, {}, {}).wait();  // Opens the session.
  (void)node.endpoint.async_send(receiver, 1, data).wait();
  if (fork() == 0) {  // The worker, such as a pool that starts a process for each task.
    await(killed);
    if (fork() != 0) board->step = reused;
    pause();
  }
  await(paused);
  std::ranges::fill(data, 'B');
  (void)node.endpoint.send(receiver, 2, data);
  usleep(100'000), board->step = sent;
  pause();
}

SENNIT_PROGRAM(forked_twin) {
  if (getpid() != 1) return 2;
  setvbuf(stdout, nullptr, _IOLBF, 0);
  board = shared_with_children<Board>();
  const pid_t receiver = fork();
  if (receiver == 0) _exit(receive());
  const pid_t sender = fork();
  if (sender == 0) send();
  int status = 0;
  while (board->step < posted) {
    if (waitpid(receiver, &status, WNOHANG) != 0) return 2;
    usleep(1000);
  }
  kill(receiver, SIGSTOP), waitpid(receiver, nullptr, WUNTRACED), board->step = paused;
  await(sent);
  kill(sender, SIGKILL), waitpid(sender, nullptr, 0);
  // This stands for the ids having come full circle.
  if (!(std::ofstream("/proc/sys/kernel/ns_last_pid") << sender - 1 << std::flush)) return 2;
  board->step = killed;
  await(reused);
  kill(receiver, SIGCONT), waitpid(receiver, &status, 0);
  return WIFEXITED(status) ? WEXITSTATUS(status) : 2;
}
}  // namespace forked_twin
