#include "side.hpp"

using namespace scenario;

// empty_injects close|exit. A process injects more empty messages than its peer has room for, and ends so. The peer
// receives them 13 s later.
SENNIT_PROGRAM(empty_injects) {
  constexpr int kCount = 100;
  const Line line;
  if (fork() == 0) {
    const Side sender = Side().meet(line.ends[0]);
    for (int tag = 0; tag < kCount; ++tag) MUST(fi_tinject(sender.endpoint, nullptr, 0, sender.peer, tag));
    return std::strcmp(argv[1], "close") == 0 ? fi_close(&sender.endpoint->fid) : 0;
  }

  const Side receiver = Side().meet(line.ends[1]);
  sleep(13);
  int arrived = 0;
  for (; arrived < kCount; ++arrived) {
    MUST(fi_trecv(receiver.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, arrived, 0, nullptr));
    if (!receiver.completes(5000)) break;
  }
  int status;
  wait(&status);
  std::printf("%d of %d arrived, and the sender ended with %d\n", arrived, kCount, status);
  return 0;
}

// A process returns from main with two libfabric endpoints open. The first has an inject for a peer that is stopped.
// The second has an inject for a live peer, which must arrive, and a send that this peer never matches.
SENNIT_PROGRAM(two_endpoints) {
  const Line to_silent, to_live;
  const pid_t silent = fork();
  if (silent == 0) Side().meet(to_silent.ends[1]), raise(SIGSTOP), _exit(0);
  char word[8];
  const pid_t exiting = fork();
  if (exiting == 0) {
    const Side first = Side().meet(to_silent.ends[0]), second = Side().meet(to_live.ends[0]);
    MUST(read(to_live.ends[0], word, 1));
    MUST(fi_tinject(first.endpoint, "goodbye", 8, first.peer, 1));
    MUST(fi_tinject(second.endpoint, "goodbye", 8, second.peer, 1));
    MUST(fi_tsend(second.endpoint, nullptr, 0, nullptr, second.peer, 2, nullptr));
    usleep(200'000);
    MUST(write(to_live.ends[0], "x", 1));
    return 0;
  }

  const Side live = Side().meet(to_live.ends[1]);
  waitpid(silent, nullptr, WUNTRACED);
  MUST(write(to_live.ends[1], "g", 1));
  MUST(read(to_live.ends[1], word, 1));
  const auto began = Clock::now();
  int status;
  waitpid(exiting, &status, 0);
  const std::chrono::duration<double> took = Clock::now() - began;
  kill(silent, SIGKILL);
  MUST(fi_trecv(live.endpoint, word, sizeof word, nullptr, FI_ADDR_UNSPEC, 1, 0, nullptr));
  const bool arrived = live.completes(5000) && std::strcmp(word, "goodbye") == 0;
  std::printf("the exit took %.1f s, and the inject %s\n", took.count(), arrived ? "arrived" : "was lost");
  flush_and_exit(status == 0 && arrived && took.count() < 12 ? 0
                                                             : 1);  // Apart from each other, the endpoints take 17 s.
}

// Two libfabric processes. The owner has a table in a static vector, and returns from main with its endpoint open.
// The reader accesses the table a second later. That may fail, but must not touch freed memory. And the last inject
// of the owner must still arrive.
//
//   close   the control: the owner closes its region first
//   read    the reader reads a small table, whose memory stays in the heap
//   write   the reader writes to a large one, whose memory is unmapped
namespace static_table {
static std::vector<std::uint64_t> table;

SENNIT_PROGRAM(static_table) {
  const std::string mode = argv[1];
  const Line pair;
  const pid_t owner = fork();
  const int line = pair.ends[owner == 0];

  const Side side = Side({.caps = FI_TAGGED | FI_RMA}).meet(line);
  fid_ep* endpoint = side.endpoint;
  const fi_addr_t peer = side.peer;
  char theirs[8];

  if (owner == 0) {
    table.assign(mode == "write" ? 1 << 20 : 8, 42);
    fid_mr* region;
    MUST(fi_mr_reg(side.domain, table.data(), 8 * table.size(), FI_REMOTE_READ | FI_REMOTE_WRITE, 0, 7, 0, &region,
                   nullptr));
    MUST(fi_tinject(endpoint, "goodbye", 8, peer, 1));  // It is not received yet, so the exit lingers.
    MUST(write(line, "r", 1));
    MUST(read(line, theirs, 1));
    if (mode == "close") MUST(fi_close(&region->fid));
    return 0;
  }

  const auto completes = [&] { return side.completes(15000) || (side.take_error(), false); };
  std::uint64_t value = 0;
  MUST(read(line, theirs, 1));
  MUST(fi_read(endpoint, &value, 8, nullptr, peer, 0, 7, nullptr));
  MUST(completes() && value == 42 ? 0 : -1);
  MUST(write(line, "x", 1));
  sleep(1);
  MUST(mode == "write" ? fi_write(endpoint, &value, 8, nullptr, peer, 0, 7, nullptr)
                       : fi_read(endpoint, &value, 8, nullptr, peer, 0, 7, nullptr));
  const bool succeeded = completes();
  MUST(fi_trecv(endpoint, theirs, 8, nullptr, peer, 1, 0, nullptr));
  const bool said_goodbye = completes();
  int status;
  waitpid(owner, &status, 0);
  std::printf("%s: the access %s with the value %#lx (the table held 0x2a); the last inject %s; the owner %s %d\n",
              mode.c_str(), succeeded ? "succeeded" : "failed", value, said_goodbye ? "arrived" : "was lost",
              WIFSIGNALED(status) ? "died of signal" : "exited with", WIFSIGNALED(status) ? WTERMSIG(status) : status);
  flush_and_exit(status != 0 || !said_goodbye || (succeeded && (mode == "write" || value != 42)));
}
}  // namespace static_table

// buffered_send SECONDS. A buffered send succeeds, the sender closes, and the receiver posts so much later.
SENNIT_PROGRAM(buffered_send) {
  const Line line;
  const pid_t sender = fork();
  const Side side = Side({.host = "127.0.0.1"}).meet(line.ends[sender == 0]);
  int value = sender ? 0 : 42, status = 0;
  if (sender == 0) {
    side.post(fi_tsend, &value, sizeof value, nullptr, side.peer, 7, &value);
    return !side.completes(30000) || fi_close(&side.endpoint->fid) != 0 || side.take_error();
  }
  sleep(atoi(argv[1]));
  side.post(fi_trecv, &value, sizeof value, nullptr, FI_ADDR_UNSPEC, 7, 0, &value);
  puts(side.completes(3000) && value == 42 ? "receiver: got 42" : "receiver: nothing came");
  waitpid(sender, &status, 0);
  return status != 0;
}
