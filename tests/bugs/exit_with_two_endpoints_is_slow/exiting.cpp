// A process returns from main with two libfabric endpoints open. The first has an inject for a peer that is stopped.
// The second has an inject for a live peer, which must arrive, and a send that this peer never matches.
#include <rdma/fabric.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_tagged.h>
#include <signal.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <cstring>

#define MUST(call) ((call) < 0 ? (std::printf("cannot set up: %s\n", #call), std::fflush(stdout), _exit(2)) : void())

struct Node {
  fid_ep* endpoint;
  fid_cq* queue;
  fi_addr_t peer;
};

/// Opens an endpoint, whose peer is the one that is opened at the other end of `line`.
static Node meet(int line) {
  fi_info *hints = fi_allocinfo(), *info;
  hints->caps = FI_TAGGED;
  hints->ep_attr->type = FI_EP_RDM;
  hints->fabric_attr->prov_name = strdup("sennit");
  Node node;
  fid_fabric* fabric;
  fid_domain* domain;
  fid_av* peers;
  fi_av_attr av_attributes{};
  fi_cq_attr cq_attributes{.format = FI_CQ_FORMAT_CONTEXT, .wait_obj = FI_WAIT_UNSPEC};
  MUST(fi_getinfo(FI_VERSION(1, 17), nullptr, nullptr, 0, hints, &info));
  MUST(fi_fabric(info->fabric_attr, &fabric, nullptr));
  MUST(fi_domain(fabric, info, &domain, nullptr));
  MUST(fi_av_open(domain, &av_attributes, &peers, nullptr));
  MUST(fi_cq_open(domain, &cq_attributes, &node.queue, nullptr));
  MUST(fi_endpoint(domain, info, &node.endpoint, nullptr));
  MUST(fi_ep_bind(node.endpoint, &peers->fid, 0));
  MUST(fi_ep_bind(node.endpoint, &node.queue->fid, FI_SEND | FI_RECV));
  MUST(fi_enable(node.endpoint));
  char mine[64], theirs[64];
  std::size_t length = sizeof mine;
  MUST(fi_getname(&node.endpoint->fid, mine, &length));
  MUST(write(line, mine, length));
  MUST(read(line, theirs, sizeof theirs));
  MUST(fi_av_insert(peers, theirs, 1, &node.peer, 0, nullptr));
  return node;
}

int main() {
  int to_silent[2], to_live[2];
  MUST(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, to_silent));
  MUST(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, to_live));
  const pid_t silent = fork();
  if (silent == 0) meet(to_silent[1]), raise(SIGSTOP), _exit(0);
  char word[8];
  const pid_t exiting = fork();
  if (exiting == 0) {
    const Node first = meet(to_silent[0]), second = meet(to_live[0]);
    MUST(read(to_live[0], word, 1));
    MUST(fi_tinject(first.endpoint, "goodbye", 8, first.peer, 1));
    MUST(fi_tinject(second.endpoint, "goodbye", 8, second.peer, 1));
    MUST(fi_tsend(second.endpoint, nullptr, 0, nullptr, second.peer, 2, nullptr));
    usleep(200'000);
    MUST(write(to_live[0], "x", 1));
    return 0;
  }

  const Node live = meet(to_live[1]);
  waitpid(silent, nullptr, WUNTRACED);
  MUST(write(to_live[1], "g", 1));
  MUST(read(to_live[1], word, 1));
  const auto began = std::chrono::steady_clock::now();
  int status;
  waitpid(exiting, &status, 0);
  const std::chrono::duration<double> took = std::chrono::steady_clock::now() - began;
  kill(silent, SIGKILL);
  MUST(fi_trecv(live.endpoint, word, sizeof word, nullptr, FI_ADDR_UNSPEC, 1, 0, nullptr));
  fi_cq_entry entry;
  const bool arrived = fi_cq_sread(live.queue, &entry, 1, nullptr, 5000) == 1 && std::strcmp(word, "goodbye") == 0;
  std::printf("the exit took %.1f s, and the inject %s\n", took.count(), arrived ? "arrived" : "was lost");
  std::fflush(stdout);
  _exit(status == 0 && arrived && took.count() < 12 ? 0 : 1);  // Apart from each other, the endpoints take 17 s.
}
