// `sennit bench latency|rate|bandwidth` over MPI and over libfabric's shm provider, for bench/run one-host.
//
//   mpirun -n 2 pair-baselines mpi|libfabric BYTES BUFFERS     BUFFERS 0: ping-pong; else a stream through so many
//
// It prints one number: microseconds for half a round trip, or messages a second. MPI also starts the libfabric run.
#include <mpi.h>
#include <rdma/fi_tagged.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <vector>

#include "fabric_endpoint.hpp"

namespace {

using namespace sennit::bench;

constexpr int kWindow = 64;
constexpr double kSeconds = 0.5;

/// A driver posts operations, and `finish(n)` waits until all but the last n have ended.
class Mpi {
 public:
  explicit Mpi(int other) : other_(other) {}

  void send(char* data, int size) { MPI_Isend(data, size, MPI_BYTE, other_, 0, MPI_COMM_WORLD, next()); }
  void send_now(char* data, int size) { MPI_Send(data, size, MPI_BYTE, other_, 0, MPI_COMM_WORLD); }
  void receive(char* data, int size) { MPI_Irecv(data, size, MPI_BYTE, other_, 0, MPI_COMM_WORLD, next()); }
  void finish(long left) {
    while (posted_ - ended_ > left) MPI_Wait(&requests_[ended_++ % requests_.size()], MPI_STATUS_IGNORE);
  }

 private:
  MPI_Request* next() { return &requests_[posted_++ % requests_.size()]; }

  int other_;
  std::array<MPI_Request, 4 * kWindow> requests_{};
  long posted_ = 0, ended_ = 0;
};

class Libfabric {
 public:
  explicit Libfabric(int other) : endpoint_(*hints(), {.format = FI_CQ_FORMAT_CONTEXT}, 1) {
    FabricEndpoint::Name name = endpoint_.name();
    MPI_Sendrecv_replace(name.data(), name.size(), MPI_BYTE, other, 0, other, 0, MPI_COMM_WORLD, MPI_STATUS_IGNORE);
    endpoint_.insert(name.data());
  }

  void send(char* data, std::size_t size) {
    if (size <= endpoint_.info().tx_attr->inject_size) {
      return post([&] { return fi_tinject(endpoint_.get(), data, size, kOther, 0); });
    }
    ++pending_;
    post([&] { return fi_tsend(endpoint_.get(), data, size, nullptr, kOther, 0, nullptr); });
  }
  void send_now(char* data, std::size_t size) { send(data, size); }
  void receive(char* data, std::size_t size) {
    ++pending_;
    post([&] { return fi_trecv(endpoint_.get(), data, size, nullptr, FI_ADDR_UNSPEC, 0, 0, nullptr); });
  }
  void finish(long left) {
    while (pending_ > left) poll();
  }

 private:
  static constexpr fi_addr_t kOther = 0;

  static Owned<fi_info> hints() {
    Owned<fi_info> hints = hints_for(FI_TAGGED, "shm");
    hints->domain_attr->threading = FI_THREAD_DOMAIN;
    hints->domain_attr->mr_mode = FI_MR_VIRT_ADDR | FI_MR_ALLOCATED | FI_MR_PROV_KEY;
    return hints;
  }
  void post(auto call) {
    long result = 0;
    while ((result = call()) == -FI_EAGAIN) poll();
    must(result, "posting");
  }
  void poll() {
    std::array<fi_cq_entry, kWindow> entries;
    if (const long count = fi_cq_read(endpoint_.queue(), entries.data(), entries.size()); count != -FI_EAGAIN) {
      pending_ -= must(count, "fi_cq_read");
    }
  }

  FabricEndpoint endpoint_;
  long pending_ = 0;
};

struct Test {
  bool leads;
  int size;
  long buffers;
  long stride = (size + 63L) / 64 * 64;
  std::vector<char> memory = std::vector<char>(stride * std::max(buffers, 2L), 1);

  void ping_pong(auto& driver, long count) {
    for (long round = 0; round < count; ++round) {
      if (leads) driver.send_now(memory.data(), size);
      driver.receive(memory.data() + stride, size);
      driver.finish(0);
      if (!leads) driver.send_now(memory.data() + stride, size);
    }
    driver.finish(0);
  }

  // The receiver keeps two windows of receives posted and answers each window, and the sender stays within those two.
  // Sends that complete at once would otherwise run far ahead, and measure the queue of unexpected messages.
  void stream(auto& driver, long count) {
    char answer = 0;
    for (long window = 0, buffer = 0; window < count / kWindow + 1; ++window) {
      for (int i = 0; i < kWindow && window < count / kWindow; ++i) {
        char* data = memory.data() + buffer * stride;
        leads ? driver.send(data, size) : driver.receive(data, size);
        if (++buffer == buffers) buffer = 0;
      }
      if (window == 0) continue;
      if (leads) driver.receive(&answer, 1);
      driver.finish(leads || window == count / kWindow ? 0 : kWindow);
      if (!leads) driver.send_now(&answer, 1);
    }
  }

  void measure(auto&& driver) {
    for (long count = kWindow;;) {
      const double start = MPI_Wtime();
      buffers == 0 ? ping_pong(driver, count) : stream(driver, count);
      double seconds = MPI_Wtime() - start;
      MPI_Bcast(&seconds, 1, MPI_DOUBLE, 0, MPI_COMM_WORLD);
      if (seconds > kSeconds / 2) {
        if (leads) std::printf("%f\n", buffers == 0 ? seconds / count / 2 * 1e6 : count / seconds);
        return;
      }
      count = seconds < kSeconds / 10 ? 4 * count : static_cast<long>(count * kSeconds / seconds) / kWindow * kWindow;
    }
  }
};

}  // namespace

int main(int argc, char** argv) {
  if (argc != 4) return std::fputs("usage: mpirun -n 2 pair-baselines mpi|libfabric BYTES BUFFERS\n", stderr), 2;
  MPI_Init(&argc, &argv);
  int rank = 0;
  MPI_Comm_rank(MPI_COMM_WORLD, &rank);
  Test test{rank == 0, std::atoi(argv[2]), std::atol(argv[3])};
  std::string(argv[1]) == "mpi" ? test.measure(Mpi(1 - rank)) : test.measure(Libfabric(1 - rank));
  MPI_Finalize();
}
