// Stands for a program with MPICH linked in. It injects a message that nobody takes, and closes.
#include <netinet/in.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_tagged.h>
#include <stdlib.h>
#include <string.h>

int main(void) {
  struct fi_info *hints = fi_allocinfo(), *info;
  struct fid_fabric* fabric;
  struct fid_domain* domain;
  struct fid_av* peers;
  struct fid_cq* queue;
  struct fid_ep* endpoint;
  struct sockaddr_in nobody = {AF_INET, htons(9), {htonl(INADDR_LOOPBACK)}};
  fi_addr_t peer;
  hints->fabric_attr->prov_name = strdup("sennit");
  hints->caps = getenv("MPIR_CVAR_CH4_OFI_ENABLE_TAGGED") ? FI_MSG : FI_TAGGED;
  hints->addr_format = FI_SOCKADDR_IN;
  if (fi_getinfo(FI_VERSION(1, 5), NULL, NULL, 0, hints, &info) || fi_fabric(info->fabric_attr, &fabric, NULL) ||
      fi_domain(fabric, info, &domain, NULL) || fi_av_open(domain, &(struct fi_av_attr){0}, &peers, NULL) ||
      fi_cq_open(domain, &(struct fi_cq_attr){0}, &queue, NULL) || fi_endpoint(domain, info, &endpoint, NULL) ||
      fi_ep_bind(endpoint, &peers->fid, 0) || fi_ep_bind(endpoint, &queue->fid, FI_TRANSMIT | FI_RECV) ||
      fi_enable(endpoint) || fi_av_insert(peers, &nobody, 1, &peer, 0, NULL) != 1 ||
      fi_tinject(endpoint, "x", 1, peer, 1))
    return 2;
  fi_close(&endpoint->fid);
  return 0;
}
