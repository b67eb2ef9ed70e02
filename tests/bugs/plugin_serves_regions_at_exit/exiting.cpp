// Two libfabric processes. The owner has a table in a static vector, and returns from main with its endpoint open.
// The reader accesses the table a second later. That may fail, but must not touch freed memory. And the last inject
// of the owner must still arrive.
//
//   exiting close   the control: the owner closes its region first
//   exiting read    the reader reads a small table, whose memory stays in the heap
//   exiting write   the reader writes to a large one, whose memory is unmapped
#include <rdma/fabric.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstdio>
#include <cstring>
#include <string>
#include <vector>

#define MUST(call) ((call) < 0 ? (std::printf("cannot set up: %s\n", #call), std::fflush(stdout), _exit(2)) : void())

static std::vector<std::uint64_t> table;

int main(int, char** arguments) {
  const std::string mode = arguments[1];
  int pair[2];
  MUST(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, pair));
  const pid_t owner = fork();
  const int line = pair[owner == 0];

  fi_info *hints = fi_allocinfo(), *info;
  hints->caps = FI_TAGGED | FI_RMA;
  hints->ep_attr->type = FI_EP_RDM;
  hints->fabric_attr->prov_name = strdup("sennit");
  fid_fabric* fabric;
  fid_domain* domain;
  fid_ep* endpoint;
  fid_av* peers;
  fid_cq* queue;
  fi_av_attr av_attributes{};
  fi_cq_attr cq_attributes{.format = FI_CQ_FORMAT_CONTEXT, .wait_obj = FI_WAIT_UNSPEC};
  MUST(fi_getinfo(FI_VERSION(1, 17), nullptr, nullptr, 0, hints, &info));
  MUST(fi_fabric(info->fabric_attr, &fabric, nullptr));
  MUST(fi_domain(fabric, info, &domain, nullptr));
  MUST(fi_av_open(domain, &av_attributes, &peers, nullptr));
  MUST(fi_cq_open(domain, &cq_attributes, &queue, nullptr));
  MUST(fi_endpoint(domain, info, &endpoint, nullptr));
  MUST(fi_ep_bind(endpoint, &peers->fid, 0));
  MUST(fi_ep_bind(endpoint, &queue->fid, FI_SEND | FI_RECV));
  MUST(fi_enable(endpoint));
  char mine[64], theirs[64];
  std::size_t length = sizeof mine;
  fi_addr_t peer;
  MUST(fi_getname(&endpoint->fid, mine, &length));
  MUST(write(line, mine, length));
  MUST(read(line, theirs, sizeof theirs));
  MUST(fi_av_insert(peers, theirs, 1, &peer, 0, nullptr));

  if (owner == 0) {
    table.assign(mode == "write" ? 1 << 20 : 8, 42);
    fid_mr* region;
    MUST(
        fi_mr_reg(domain, table.data(), 8 * table.size(), FI_REMOTE_READ | FI_REMOTE_WRITE, 0, 7, 0, &region, nullptr));
    MUST(fi_tinject(endpoint, "goodbye", 8, peer, 1));  // It is not received yet, so the exit lingers.
    MUST(write(line, "r", 1));
    MUST(read(line, theirs, 1));
    if (mode == "close") MUST(fi_close(&region->fid));
    return 0;
  }

  const auto completes = [&] {
    fi_cq_entry entry;
    fi_cq_err_entry error{};
    if (fi_cq_sread(queue, &entry, 1, nullptr, 15000) == 1) return true;
    return fi_cq_readerr(queue, &error, 0), false;
  };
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
  std::fflush(stdout);
  _exit(status != 0 || !said_goodbye || (succeeded && (mode == "write" || value != 42)));
}
