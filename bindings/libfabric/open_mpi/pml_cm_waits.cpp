// Lets a wait for a message fail once its sender has finalized.
#include <atomic>
#include <optional>
#include <utility>

#include "bindings/libfabric/open_endpoints.hpp"
#include "bindings/libfabric/open_mpi/awaited_ranks.hpp"
#include "bindings/libfabric/open_mpi/mtl_ofi.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"

namespace sennit::plugin::open_mpi {
namespace {

/// MPI_Irecv. Each of its requests holds the context of its receive at the same offset, which this finds out.
struct StartReceive {
  static int repaired(void* buffer, std::size_t count, Datatype type, int from, int tag, void* group, char** request) {
    void*& last_receive_context = LastReceiveContext::value() = nullptr;
    const int error = original(buffer, count, type, from, tag, group, request);
    if (error == 0 && last_receive_context != nullptr)
      context_offset.store(static_cast<char*>(last_receive_context) - *request, std::memory_order_relaxed);
    return error;
  }
  static inline decltype(&repaired) original;
  static inline std::atomic<Offset> context_offset;
};

/// A wait that ends only when all of its requests have, as in MPI_Wait, MPI_Waitall and the blocking collectives.
/// Unless other threads may call MPI, nobody can cancel those any more, so they need not outlast a rank that finalizes.
class Waiting {
 public:
  explicit Waiting(std::span<char*> requests) : requests_(requests), outer_(std::exchange(Innermost::value(), this)) {}
  Waiting(const Waiting&) = delete;
  Waiting& operator=(const Waiting&) = delete;
  ~Waiting() { Innermost::value() = outer_; }

  /// For Open MPI to call now and then while it polls. A request of another kind has no context at that offset.
  static int look() {
    Waiting* const innermost = Innermost::value();
    if (innermost == nullptr || *mpi().thread_multiple) return 0;
    const Time now = std::chrono::steady_clock::now();
    if (!innermost->since_) innermost->since_ = now;
    if (now - *innermost->since_ < kLongWait) return 0;
    for (char* const request : std::exchange(innermost->requests_, {}))
      OpenEndpoints::of_process().cease_outlasting(request + StartReceive::context_offset);
    return 0;
  }

 private:
  /// Finding a receive by its context takes a search, which only a wait this long can spare the time for.
  static constexpr Duration kLongWait = std::chrono::milliseconds(250);
  using Innermost = PerThread<Waiting*, Waiting>;

  std::span<char*> requests_;
  Waiting* outer_;
  std::optional<Time> since_;
};

struct Wait {
  static int repaired(char** request, void* status) {
    Waiting waiting({request, 1});
    return original(request, status);
  }
  static inline decltype(&repaired) original;
};

struct WaitForAll {
  static int repaired(std::size_t count, char** requests, void* statuses) {
    Waiting waiting({requests, count});
    return original(count, requests, statuses);
  }
  static inline decltype(&repaired) original;
};

}  // namespace

void watch_waits(void** table) {
  constexpr std::size_t kWaitSlots = 8;  // `ompi_request_fns_t`.
  auto** const waits = static_cast<void**>(find_in_mpi("ompi_request_functions"));
  auto* const add_poller = function_of_mpi<int(int (*)())>("opal_progress_register_lp");
  if (waits == nullptr || add_poller == nullptr || mpi().thread_multiple == nullptr) return;
  install<StartReceive>(table[kIrecvSlot]);
  install_for<Wait>("ompi_request_default_wait", {waits, kWaitSlots});
  install_for<WaitForAll>("ompi_request_default_wait_all", {waits, kWaitSlots});
  add_poller(&Waiting::look);
  add_poller(&AwaitedRanks::look);
}

}  // namespace sennit::plugin::open_mpi
