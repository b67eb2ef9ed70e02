// A libfabric client for the tests: it sees the plug-in only through libfabric, as any program would.
#pragma once

#include <gtest/gtest.h>
#include <netinet/in.h>
#include <rdma/fi_atomic.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_tagged.h>

#include <cstdlib>
#include <cstring>
#include <functional>
#include <memory>
#include <stdexcept>
#include <string>
#include <vector>

#include "support/node.hpp"

namespace sennit::test {

inline constexpr int kPatienceMs = 30'000;

struct Close {
  void operator()(fi_info* info) const { fi_freeinfo(info); }
  void operator()(auto* object) const { EXPECT_EQ(fi_close(&object->fid), 0); }
};

template <class T>
using Owned = std::unique_ptr<T, Close>;

inline void must(ssize_t result) {
  if (result != 0) throw std::runtime_error(fi_strerror(static_cast<int>(-result)));
}

/// Calls `open(T**)` and owns what it opened.
template <class T>
Owned<T> opened(auto open) {
  T* object = nullptr;
  must(open(&object));
  return Owned<T>(object);
}

/// Hints that name Sennit and ask for nothing else.
inline Owned<fi_info> sennit_hints() {
  setenv("FI_PROVIDER_PATH", SENNIT_BUILD_DIR "/lib", 1);
  setenv("FI_PROVIDER", "sennit", 1);
  Owned<fi_info> hints(fi_allocinfo());
  hints->fabric_attr->prov_name = strdup("sennit");
  return hints;
}

/// Tests that run side by side never meet, not even on a port that one of them has given up.
inline const std::string& own_loopback() {
  static const std::string address = private_settings("udp").interface;
  return address;
}

struct ClientOptions {
  std::uint32_t api_version = FI_VERSION(1, 17);
  std::uint64_t caps = 0;  ///< 0: all.
  int mr_mode = 0;
  fi_cq_format format = FI_CQ_FORMAT_TAGGED;
  std::uint64_t queue_flags = 0;
  std::uint64_t counter_flags = 0;  ///< What `counter` counts.
  std::uint16_t port = 0;
  const char* host = own_loopback().c_str();
};

/// A failed operation, with the provider's words for it.
struct Failure : fi_cq_err_entry {
  std::string text;
};

/// One enabled endpoint on loopback, with everything that it needs.
struct Client {
  explicit Client(const ClientOptions& options = {}) {
    const Owned<fi_info> hints = sennit_hints();
    hints->caps = options.caps;
    const std::string port = std::to_string(options.port);
    info = opened<fi_info>([&](auto out) {
      return fi_getinfo(options.api_version, options.host, port.c_str(), FI_SOURCE, hints.get(), out);
    });
    info->domain_attr->mr_mode = options.mr_mode;
    fabric = opened<fid_fabric>([&](auto out) { return fi_fabric(info->fabric_attr, out, nullptr); });
    domain = opened<fid_domain>([&](auto out) { return fi_domain(fabric.get(), info.get(), out, nullptr); });
    fi_av_attr peers_attributes{.type = FI_AV_TABLE};
    peers = opened<fid_av>([&](auto out) { return fi_av_open(domain.get(), &peers_attributes, out, nullptr); });
    fi_cq_attr queue_attributes{.size = 4, .format = options.format, .wait_obj = FI_WAIT_FD};
    queue = opened<fid_cq>([&](auto out) { return fi_cq_open(domain.get(), &queue_attributes, out, &queue); });
    fi_cntr_attr counter_attributes{.wait_obj = FI_WAIT_FD};
    counter =
        opened<fid_cntr>([&](auto out) { return fi_cntr_open(domain.get(), &counter_attributes, out, &counter); });
    endpoint = open_endpoint(options);
  }

  Owned<fid_ep> open_endpoint(const ClientOptions& options = {}) const {
    Owned<fid_ep> ep = opened<fid_ep>([&](auto out) { return fi_endpoint(domain.get(), info.get(), out, nullptr); });
    must(fi_ep_bind(ep.get(), &peers->fid, 0));
    must(fi_ep_bind(ep.get(), &queue->fid, FI_TRANSMIT | FI_RECV | options.queue_flags));
    must(fi_ep_bind(ep.get(), &counter->fid, options.counter_flags));
    must(fi_enable(ep.get()));
    return ep;
  }

  fid_ep* ep() const { return endpoint.get(); }

  static sockaddr_in name_of(fid_ep* ep) {
    sockaddr_in name{};
    std::size_t size = sizeof(name);
    must(fi_getname(&ep->fid, &name, &size));
    return name;
  }
  sockaddr_in name() const { return name_of(ep()); }

  fi_addr_t insert(const sockaddr_in& name) const {
    fi_addr_t number = FI_ADDR_NOTAVAIL;
    must(fi_av_insert(peers.get(), &name, 1, &number, 0, nullptr) - 1);
    return number;
  }

  Owned<fid_mr> expose(void* start, std::size_t size, std::uint64_t key,
                       std::uint64_t access = FI_REMOTE_READ | FI_REMOTE_WRITE) const {
    return opened<fid_mr>(
        [&](auto out) { return fi_mr_reg(domain.get(), start, size, access, 0, key, 0, out, nullptr); });
  }

  /// The next entry, which must be a success.
  fi_cq_tagged_entry next(fi_addr_t* source = nullptr) const {
    fi_cq_tagged_entry entry{};
    must(fi_cq_sreadfrom(queue.get(), &entry, 1, source, nullptr, kPatienceMs) - 1);
    return entry;
  }

  /// The next entry, which must be a failure.
  Failure next_failure() const {
    Failure failure{};
    fi_cq_tagged_entry entry{};
    must(fi_cq_sread(queue.get(), &entry, 1, nullptr, kPatienceMs) + FI_EAVAIL);
    must(fi_cq_readerr(queue.get(), &failure, 0) - 1);
    failure.text = fi_cq_strerror(queue.get(), failure.prov_errno, failure.err_data, nullptr, 0);
    return failure;
  }

  /// For memory that this client's progress thread may have written. ThreadSanitizer cannot follow ordering through
  /// shared memory that one process maps twice, so this takes the domain's lock, without making progress.
  template <class T>
  const T& settled(const T& memory) const {
    std::size_t size = 0;
    must(fi_av_lookup(peers.get(), 0, nullptr, &size));
    return memory;
  }

  bool stays_quiet(int milliseconds = 50) const {
    fi_cq_tagged_entry entry{};
    return fi_cq_sread(queue.get(), &entry, 1, nullptr, milliseconds) == -FI_EAGAIN;
  }

  Owned<fi_info> info;
  Owned<fid_fabric> fabric;
  Owned<fid_domain> domain;
  Owned<fid_av> peers;
  Owned<fid_cq> queue;
  Owned<fid_cntr> counter;
  Owned<fid_ep> endpoint;
};

/// Two clients, each the other's address 0.
struct Pair {
  explicit Pair(const ClientOptions& options = {}) : a(options), b(options) {
    a.insert(b.name());
    b.insert(a.name());
  }
  Client a, b;
};

/// Runs a test over each route that two processes of one machine can take.
class OverEachRoute : public testing::TestWithParam<const char*> {
 protected:
  OverEachRoute() {
    setenv("SENNIT_PROVIDERS", GetParam(), 1);
    own_loopback();  // Chosen before any fork.
  }
  ~OverEachRoute() override { unsetenv("SENNIT_PROVIDERS"); }
};

#define SENNIT_OVER_EACH_ROUTE(Suite)                                        \
  using Suite = OverEachRoute;                                               \
  INSTANTIATE_TEST_SUITE_P(, Suite, testing::Values("shm", "udp", "direct"), \
                           [](const auto& info) { return std::string(info.param); })

}  // namespace sennit::test
