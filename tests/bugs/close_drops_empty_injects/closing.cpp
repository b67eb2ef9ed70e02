// closing close|exit. A process injects more empty messages than its peer has room for, and ends so. The peer receives
// them 13 s later.
#include <rdma/fabric.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_tagged.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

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

int main(int, char** arguments) {
  constexpr int kCount = 100;
  int line[2];
  MUST(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, line));
  if (fork() == 0) {
    const Node sender = meet(line[0]);
    for (int tag = 0; tag < kCount; ++tag) MUST(fi_tinject(sender.endpoint, nullptr, 0, sender.peer, tag));
    return std::strcmp(arguments[1], "close") == 0 ? fi_close(&sender.endpoint->fid) : 0;
  }

  const Node receiver = meet(line[1]);
  sleep(13);
  int arrived = 0;
  for (fi_cq_entry entry; arrived < kCount; ++arrived) {
    MUST(fi_trecv(receiver.endpoint, nullptr, 0, nullptr, FI_ADDR_UNSPEC, arrived, 0, nullptr));
    if (fi_cq_sread(receiver.queue, &entry, 1, nullptr, 5000) != 1) break;
  }
  int status;
  wait(&status);
  std::printf("%d of %d arrived, and the sender ended with %d\n", arrived, kCount, status);
}
