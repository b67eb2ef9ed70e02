// Rank 1 has a region of its job in a static vector, and an endpoint of libfabric. It exits with an inject pending to
// an endpoint that has stopped, so the plug-in lingers. Five seconds later rank 0 reads the region.
#include <rdma/fabric.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_tagged.h>
#include <sys/wait.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <sennit/sennit.hpp>

#define MUST(call) ((call) < 0 ? (std::printf("cannot set up: %s\n", #call), std::fflush(stdout), _exit(2)) : void())

using namespace sennit;

static std::vector<std::uint64_t> table(8, 42);
static fid_ep* endpoint;
static fid_av* peers;
static std::array<char, 64> address;

static void open_endpoint() {
  fi_info *hints = fi_allocinfo(), *info;
  hints->caps = FI_TAGGED;
  hints->ep_attr->type = FI_EP_RDM;
  hints->fabric_attr->prov_name = strdup("sennit");
  fid_fabric* fabric;
  fid_domain* domain;
  fid_cq* queue;
  fi_av_attr av_attributes{};
  fi_cq_attr cq_attributes{.format = FI_CQ_FORMAT_CONTEXT};
  MUST(fi_getinfo(FI_VERSION(1, 17), nullptr, nullptr, 0, hints, &info));
  MUST(fi_fabric(info->fabric_attr, &fabric, nullptr));
  MUST(fi_domain(fabric, info, &domain, nullptr));
  MUST(fi_av_open(domain, &av_attributes, &peers, nullptr));
  MUST(fi_cq_open(domain, &cq_attributes, &queue, nullptr));
  MUST(fi_endpoint(domain, info, &endpoint, nullptr));
  MUST(fi_ep_bind(endpoint, &peers->fid, 0));
  MUST(fi_ep_bind(endpoint, &queue->fid, FI_SEND | FI_RECV));
  MUST(fi_enable(endpoint));
  std::size_t length = address.size();
  MUST(fi_getname(&endpoint->fid, address.data(), &length));
}

int main() {
  int line[2];
  MUST(pipe(line));
  const pid_t stopped = fork();
  if (stopped == 0) {
    open_endpoint();
    MUST(write(line[1], address.data(), address.size()));
    raise(SIGSTOP);
    _exit(0);
  }
  waitpid(stopped, nullptr, WUNTRACED);
  Job job = Job::join();
  const MemoryRegion region(job.domain(), table);
  const RemoteAddress remote = job.all_gather(region.remote())[1];
  const std::vector<pid_t> all_stopped = job.all_gather(stopped);

  if (job.rank() == 1) {
    open_endpoint();
    fi_addr_t peer;
    MUST(read(line[0], address.data(), address.size()));
    MUST(fi_av_insert(peers, address.data(), 1, &peer, 0, nullptr));
    MUST(fi_tinject(endpoint, "goodbye", 8, peer, 1));
    job.barrier();
    std::exit(0);
  }
  job.barrier();
  sleep(5);
  std::uint64_t value = 0;
  const bool read = job.endpoint().async_read(Peer(1), remote, bytes_of(value)).wait().status.ok();
  for (const pid_t each : all_stopped) kill(each, SIGKILL);
  std::printf("%s: a read %s with %#lx (the table held 0x2a)\n", read && value != 42 ? "WRONG" : "right",
              read ? "succeeded" : "failed", value);
}
