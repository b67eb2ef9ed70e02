// A client that lets the provider draw its keys writes to a peer that chooses its own, and has restarted.
#include <netinet/in.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_rma.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define MUST(call) ((call) >= 0 ? (void)0 : (puts(#call " failed"), exit(2)))

struct node {
  struct fid_domain* domain;
  struct fid_av* peers;
  struct fid_cq* queue;
  struct fid_ep* ep;
  struct sockaddr_in name;
};

static struct node start(const char* port, int mr_mode) {
  struct fi_info *hints = fi_allocinfo(), *info;
  hints->caps = FI_MSG | FI_RMA;
  hints->addr_format = FI_SOCKADDR_IN;
  hints->domain_attr->mr_mode = mr_mode;
  hints->fabric_attr->prov_name = strdup("sennit");
  MUST(fi_getinfo(FI_VERSION(1, 9), "127.0.0.1", port, FI_SOURCE, hints, &info));
  struct fid_fabric* fabric;
  struct node node;
  size_t size = sizeof node.name;
  MUST(fi_fabric(info->fabric_attr, &fabric, NULL));
  MUST(fi_domain(fabric, info, &node.domain, NULL));
  MUST(fi_av_open(node.domain, &(struct fi_av_attr){0}, &node.peers, NULL));
  MUST(fi_cq_open(node.domain, &(struct fi_cq_attr){.format = FI_CQ_FORMAT_CONTEXT, .wait_obj = FI_WAIT_UNSPEC},
                  &node.queue, NULL));
  MUST(fi_endpoint(node.domain, info, &node.ep, NULL));
  MUST(fi_ep_bind(node.ep, &node.peers->fid, 0));
  MUST(fi_ep_bind(node.ep, &node.queue->fid, FI_TRANSMIT | FI_RECV));
  MUST(fi_enable(node.ep));
  MUST(fi_getname(&node.ep->fid, &node.name, &size));
  return node;
}

int main(int argc, char** argv) {
  const uint64_t key = strtoull(argv[argc - 1], NULL, 0);
  struct node writer = start("7001", FI_MR_PROV_KEY), first = start("7002", 0);
  fi_addr_t target, back;
  MUST(fi_av_insert(writer.peers, &first.name, 1, &target, 0, NULL));
  MUST(fi_close(&first.ep->fid));

  struct node second = start("7002", 0);
  char memory = 0;
  struct fid_mr* region;
  struct fi_cq_entry done;
  MUST(fi_mr_reg(second.domain, &memory, 1, FI_REMOTE_WRITE, 0, key, 0, &region, NULL));
  MUST(fi_av_insert(second.peers, &writer.name, 1, &back, 0, NULL));
  MUST(fi_recv(writer.ep, NULL, 0, NULL, FI_ADDR_UNSPEC, NULL));
  MUST(fi_send(second.ep, NULL, 0, NULL, back, NULL));
  MUST(fi_cq_sread(writer.queue, &done, 1, NULL, 20000));

  const int landed = fi_write(writer.ep, "x", 1, NULL, target, 0, key, NULL) == 0 &&
                     fi_cq_sread(writer.queue, &done, 1, NULL, 20000) == 1;
  printf("key %s: a write for the first life %s\n", argv[argc - 1], landed ? "landed in the second" : "failed");
  fi_close(&region->fid);
  return landed;
}
