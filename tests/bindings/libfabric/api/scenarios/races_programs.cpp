#include <poll.h>

#include "side.hpp"

using namespace scenario;

// Waits for a counter of receives through its descriptor, the way fi_poll(3) describes.
// With the argument "errors" it also looks at the error count in each round, as a careful program must.
SENNIT_PROGRAM(counter_sleeper) {
  const bool looks_at_errors = argv[1] == std::string("errors");
  const Line line;
  const pid_t child = fork();
  Side side({.host = "127.0.0.1"});
  fid_cntr* received;
  fi_cntr_attr attributes{.wait_obj = FI_WAIT_FD};
  fi_cq_tagged_entry entries[8];
  pollfd readable{.events = POLLIN};
  int value = 0;
  MUST(fi_cntr_open(side.domain, &attributes, &received, nullptr));
  fid* counter = &received->fid;
  MUST(fi_ep_bind(side.endpoint, counter, FI_RECV));
  MUST(fi_control(counter, FI_GETWAIT, &readable.fd));
  side.meet(line.ends[child == 0]);
  if (child == 0) {  // Echoes.
    while (true) {
      side.post(fi_trecv, &value, sizeof value, nullptr, FI_ADDR_UNSPEC, 0, 0, nullptr);
      while (fi_cq_read(side.queue, entries, 1) != 1) continue;
      side.post(fi_tinject, &value, sizeof value, side.peer, 0);
    }
  }
  const auto end = Clock::now() + 20s;
  for (unsigned round = 1; round <= 20000 && Clock::now() < end; round++) {
    side.post(fi_trecv, &value, sizeof value, nullptr, FI_ADDR_UNSPEC, 0, 0, nullptr);
    side.post(fi_tinject, &round, sizeof round, side.peer, 0);
    while (fi_cntr_read(received) < round) {
      if (looks_at_errors && fi_cntr_readerr(received) != 0) return 2;
      if (fi_trywait(side.fabric, &counter, 1) != FI_SUCCESS || poll(&readable, 1, 5000) != 0) continue;
      printf("round %u: fi_trywait allowed sleep, and the descriptor stayed silent for 5 s\n", round);
      flush_and_exit(1);
    }
    fi_cq_read(side.queue, entries, 8);
  }
  flush_and_exit(0);
}

// A sequence lock, read remotely over an endpoint that was granted FI_ORDER_RAR.
// The owner makes the version odd, fills the record with one number, and makes the version even again.
// The reader posts three reads at once: version, record, version. If the versions are equal and even, the record
// must be that version's. argv[1]: "read" or "atomic" is how the version is read; "fence" adds FI_FENCE, as a control.
namespace seqlock {
constexpr int kWords = 512, kKey = 1;
static struct {
  std::atomic<std::uint64_t> version, record[kWords];
} shared;

static void read_version(const Side& side, std::string_view how, std::uint64_t* into) {
  if (how == "atomic") {
    return side.post(fi_fetch_atomic, nullptr, 1, nullptr, into, nullptr, side.peer, 0, kKey, FI_UINT64, FI_ATOMIC_READ,
                     nullptr);
  }
  const iovec local{into, 8};
  const fi_rma_iov remote{0, 8, kKey};
  const fi_msg_rma message{&local, nullptr, 1, side.peer, &remote, 1};
  side.post(fi_readmsg, &message, FI_COMPLETION | (how == "fence" ? FI_FENCE : 0));
}

SENNIT_PROGRAM(seqlock) {
  const Line line;
  const pid_t owner = fork();
  Side side({.caps = FI_RMA | FI_ATOMIC, .order = FI_ORDER_RAR, .host = "127.0.0.1"});
  fid_mr* region;
  MUST(fi_mr_reg(side.domain, &shared, sizeof shared, FI_REMOTE_READ, 0, kKey, 0, &region, nullptr));
  side.meet(line.ends[owner == 0]);
  if (owner == 0) {
    while (true) {
      const std::uint64_t next = ++shared.version + 1;
      for (auto& word : shared.record) word = next;
      ++shared.version;
      usleep(100);
    }
  }
  long accepted = 0, wrong = 0;
  for (const auto end = Clock::now() + 5s; Clock::now() < end;) {
    std::uint64_t before, after, record[kWords];
    read_version(side, argv[1], &before);
    side.post(fi_read, record, sizeof record, nullptr, side.peer, 8, kKey, nullptr);
    read_version(side, argv[1], &after);
    for (int i = 0; i < 3; i++) MUST(side.completes(15000) - 1);
    if (before == after && before % 2 == 0) accepted++, wrong += std::ranges::count(record, before) != kWords;
  }
  printf("%ld records passed the version check, and %ld of them were of a later version\n", accepted, wrong);
  flush_and_exit(accepted < std::stoi(argv[2]) ? 2 : wrong != 0);
}
}  // namespace seqlock

// A client that lets the provider draw its keys writes to a peer that chooses its own, and has restarted.
SENNIT_PROGRAM(chosen_key) {
  const auto start = [](const char* port, int mr_mode) -> Side {
    return Side({.caps = FI_MSG | FI_RMA,
                 .host = "127.0.0.1",
                 .port = port,
                 .address_format = FI_SOCKADDR_IN,
                 .mr_mode = mr_mode})
        .enable();
  };
  const std::uint64_t key = std::stoull(argv[1], nullptr, 0);
  Side writer = start("7001", FI_MR_PROV_KEY), first = start("7002", 0);
  writer.insert(first.name);
  MUST(fi_close(&first.endpoint->fid));
  Side second = start("7002", 0);
  char memory = 0;
  fid_mr* region;
  MUST(fi_mr_reg(second.domain, &memory, 1, FI_REMOTE_WRITE, 0, key, 0, &region, nullptr));
  second.insert(writer.name);
  MUST(fi_recv(writer.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, nullptr));
  MUST(fi_send(second.endpoint, nullptr, 0, nullptr, second.peer, nullptr));
  MUST(writer.completes(20000) - 1);
  const bool landed =
      fi_write(writer.endpoint, "x", 1, nullptr, writer.peer, 0, key, nullptr) == 0 && writer.completes(20000);
  printf("a write for the first life %s\n", landed ? "landed in the second" : "failed");
  fi_close(&region->fid);
  return landed;
}
