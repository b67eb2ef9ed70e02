// One libfabric endpoint, and a socket pair over which two processes exchange their addresses.
#pragma once

#include <rdma/fi_atomic.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_rma.h>
#include <rdma/fi_tagged.h>
#include <sys/socket.h>

#include "scenario/parts.hpp"

#define MUST(call) ((call) < 0 ? (std::printf("failed: %s\n", #call), scenario::flush_and_exit(2)) : void())

struct Line {
  Line() { MUST(socketpair(AF_UNIX, SOCK_SEQPACKET, 0, ends)); }
  int ends[2];
};

struct Hints {
  std::uint64_t caps = FI_TAGGED, order = 0;
  const char *host = nullptr, *port = nullptr;
  std::uint32_t address_format = FI_FORMAT_UNSPEC;
  int mr_mode = 0;
};

struct Side {
  explicit Side(const Hints& wish = {}) {
    fi_info *hints = fi_allocinfo(), *info;
    hints->caps = wish.caps;
    hints->addr_format = wish.address_format;
    hints->ep_attr->type = FI_EP_RDM;
    hints->domain_attr->mr_mode = wish.mr_mode;
    hints->tx_attr->msg_order = hints->rx_attr->msg_order = wish.order;
    hints->fabric_attr->prov_name = strdup("sennit");
    fi_av_attr av_attributes{};
    fi_cq_attr cq_attributes{.format = FI_CQ_FORMAT_TAGGED, .wait_obj = FI_WAIT_UNSPEC};
    MUST(fi_getinfo(FI_VERSION(1, 17), wish.host, wish.port, wish.host ? FI_SOURCE : 0, hints, &info));
    MUST(fi_fabric(info->fabric_attr, &fabric, nullptr));
    MUST(fi_domain(fabric, info, &domain, nullptr));
    MUST(fi_av_open(domain, &av_attributes, &peers, nullptr));
    MUST(fi_cq_open(domain, &cq_attributes, &queue, nullptr));
    MUST(fi_endpoint(domain, info, &endpoint, nullptr));
    MUST(fi_ep_bind(endpoint, &peers->fid, 0));
    MUST(fi_ep_bind(endpoint, &queue->fid, FI_TRANSMIT | FI_RECV));
  }

  Side& enable() {
    std::size_t length = name.size();
    MUST(fi_enable(endpoint));
    MUST(fi_getname(&endpoint->fid, name.data(), &length));
    return *this;
  }

  void insert(const std::array<char, 64>& other) { MUST(fi_av_insert(peers, other.data(), 1, &peer, 0, nullptr) - 1); }

  /// Enables the endpoint. Its peer is the one that does the same at the other end of the line.
  Side& meet(int end) {
    std::array<char, 64> other = enable().name;
    MUST(write(end, name.data(), name.size()));
    MUST(read(end, other.data(), other.size()));
    insert(other);
    return *this;
  }

  /// Makes a call that posts something, again and again while that says -FI_EAGAIN.
  void post(auto call, auto... arguments) const {
    ssize_t result = 0;
    while ((result = call(endpoint, arguments...)) == -FI_EAGAIN) fi_cq_read(queue, nullptr, 0);
    MUST(result);
  }

  bool completes(int milliseconds) const {
    fi_cq_tagged_entry entry;
    return fi_cq_sread(queue, &entry, 1, nullptr, milliseconds) == 1;
  }

  bool take_error() const {
    fi_cq_err_entry error{};
    return fi_cq_readerr(queue, &error, 0) > 0;
  }

  fid_fabric* fabric;
  fid_domain* domain;
  fid_av* peers;
  fid_cq* queue;
  fid_ep* endpoint;
  std::array<char, 64> name{};
  fi_addr_t peer = FI_ADDR_UNSPEC;
};
