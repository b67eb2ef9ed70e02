// One libfabric endpoint on the provider in FI_PROVIDER, and a socket pair between a parent and its child.
#define _GNU_SOURCE
#include <rdma/fabric.h>
#include <rdma/fi_atomic.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_errno.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/prctl.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

#define MUST(call)                                                    \
  do {                                                                \
    long r_ = (call);                                                 \
    if (r_ < 0) printf("%s: %s\n", #call, fi_strerror(-r_)), exit(2); \
  } while (0)
#define POST(call)                                               \
  do {                                                           \
    long p_;                                                     \
    while ((p_ = (call)) == -FI_EAGAIN) fi_cq_read(cq, NULL, 0); \
    MUST(p_);                                                    \
  } while (0)

static struct fi_info* info;
static struct fid_fabric* fabric;
static struct fid_domain* domain;
static struct fid_av* av;
static struct fid_cq* cq;
static struct fid_ep* ep;
static fi_addr_t peer;
static int channel;

static inline double now(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  return t.tv_sec + t.tv_nsec / 1e9;
}

static inline pid_t split(void) {
  int ends[2];
  MUST(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends));
  pid_t child = fork();
  if (child == 0) prctl(PR_SET_PDEATHSIG, SIGKILL);
  channel = ends[child == 0];
  close(ends[child != 0]);
  return child;
}

static inline void open_side(uint64_t caps, uint64_t order) {
  struct fi_info* hints = fi_allocinfo();
  hints->caps = caps;
  hints->ep_attr->type = FI_EP_RDM;
  hints->tx_attr->msg_order = hints->rx_attr->msg_order = order;
  MUST(fi_getinfo(FI_VERSION(1, 17), "127.0.0.1", NULL, FI_SOURCE, hints, &info));
  MUST(fi_fabric(info->fabric_attr, &fabric, NULL));
  MUST(fi_domain(fabric, info, &domain, NULL));
  MUST(fi_av_open(domain, &(struct fi_av_attr){.type = FI_AV_TABLE}, &av, NULL));
  MUST(fi_cq_open(domain, &(struct fi_cq_attr){.format = FI_CQ_FORMAT_TAGGED, .wait_obj = FI_WAIT_UNSPEC}, &cq, NULL));
  MUST(fi_endpoint(domain, info, &ep, NULL));
  MUST(fi_ep_bind(ep, &av->fid, 0));
  MUST(fi_ep_bind(ep, &cq->fid, FI_TRANSMIT | FI_RECV));
}

static inline void meet(void) {
  char name[64] = {0};
  size_t size = sizeof name;
  MUST(fi_enable(ep));
  MUST(fi_getname(&ep->fid, name, &size));
  if (write(channel, name, sizeof name) < 0 || read(channel, name, sizeof name) <= 0) exit(2);
  MUST(fi_av_insert(av, name, 1, &peer, 0, NULL) - 1);
}
