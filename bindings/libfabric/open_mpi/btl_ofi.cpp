#include "bindings/libfabric/open_mpi/btl_ofi.hpp"

#include <rdma/fi_atomic.h>

#include <algorithm>
#include <iterator>
#include <unordered_map>

#include "bindings/libfabric/atomics.hpp"
#include "bindings/libfabric/messages.hpp"
#include "bindings/libfabric/mpi/announcements.hpp"
#include "bindings/libfabric/mpi/failure_detector.hpp"
#include "bindings/libfabric/mpi/imports.hpp"
#include "bindings/libfabric/mpi/ranks.hpp"
#include "bindings/libfabric/open_mpi/repairs.hpp"
#include "bindings/libfabric/provider.hpp"
#include "bindings/libfabric/remote_memory.hpp"

namespace sennit::plugin::open_mpi {
namespace {

using Process = struct OpenMpiProcess*;

constexpr char kReportCall[] = "ompi_errhandler_proc_failed_internal";
constexpr int kEndedWithoutFinalizing = -200;  ///< PMIX_ERR_PROC_TERM_WO_SYNC.
/// How often a rank that polls looks at its watches. A verdict takes three looks, for which the 10 s have room.
constexpr Duration kLookPeriod = std::chrono::milliseconds(10);

/// Whether Open MPI takes the process for alive. The flag follows the base class, whose description has its size.
bool is_active(Process process) {
  static const std::size_t offset = size_of_class("opal_proc_t_class");
  return reinterpret_cast<const volatile bool*>(process)[offset];
}

/// The state of btl/ofi's one endpoint. A failed operation is reported only after its peer's failure, since Open MPI
/// would take the first for the second, without waiting for the verdict.
class Reporter {
 public:
  explicit Reporter(Endpoint& endpoint)
      : endpoint_(endpoint),
        detector_(endpoint.native(), endpoint.peers().native(), endpoint.settings().peer_timeout) {}

  /// `number` is where btl/ofi keeps it: in its record of the peer, between our endpoint and the peer's process.
  void add_peer(const fi_addr_t* number) {
    const auto* const record = reinterpret_cast<void* const*>(number);
    if (record[-1] != static_cast<fid_ep*>(&endpoint_))
      end_rank("this Open MPI's btl/ofi is not one that ULFM was tried with");
    const std::lock_guard lock(mutex_);
    processes_[to_peer(*number)] = static_cast<Process>(record[1]);
    detector_.watch(to_peer(*number));
  }

  /// Open MPI may free the peer's process after this.
  void remove_peer(fi_addr_t number) {
    const std::lock_guard lock(mutex_);
    processes_.erase(to_peer(number));
    detector_.note_failure(to_peer(number), Errc::peer_closed);
  }

  void note_receive(void* context, std::span<std::byte> buffer) {
    const std::lock_guard lock(mutex_);
    receives_[context] = buffer;
  }

  void take(const Completion& failure) {
    const std::lock_guard lock(mutex_);
    undecided_.push_back(failure);
  }

  /// Fails an operation at once, if its peer has failed.
  bool intercept(fi_addr_t to, void* context, bool is_access) {
    const std::lock_guard lock(mutex_);
    if (!detector_.has_failed(to_peer(to))) return false;
    fail(to_peer(to), context, is_access);
    return true;
  }

  /// Returns whether there is a failed operation to read.
  bool poll() {
    const Time now = std::chrono::steady_clock::now();
    std::unique_lock lock(mutex_);
    if (now < next_look_) return !failed_.empty();
    next_look_ = now + kLookPeriod;
    look(nullptr);
    std::vector<Process> failed;
    for (const Peer peer : std::exchange(unreported_, {})) {
      if (processes_.contains(peer)) failed.push_back(processes_.at(peer));
    }
    lock.unlock();  // Open MPI may send as it takes the news.
    for (const Process process : failed)
      function_of_mpi<int(Process, int, bool)>(kReportCall)(process, kEndedWithoutFinalizing, false);
    lock.lock();
    std::erase_if(undecided_, [this](const Completion& failure) { return settle(failure); });
    return !failed_.empty();
  }

  /// Call before Open MPI takes the process for failed. It may go on without it at once, and never poll again.
  void precede_news(Process process) {
    const std::lock_guard lock(mutex_);
    look(process);
    next_look_ = {};
  }

  void* next_failed() {
    const std::lock_guard lock(mutex_);
    if (failed_.empty()) return nullptr;
    void* const context = failed_.front();
    failed_.pop_front();
    return context;
  }

 private:
  void look(Process in_the_news) {
    for (const Completion& failure : undecided_) detector_.note_failure(failure.peer, failure.status.code());
    std::vector<Peer> exited;
    for (const auto& [peer, process] : processes_) {
      if (process == in_the_news || !is_active(process)) exited.push_back(peer);
    }
    std::ranges::copy(detector_.poll(exited), std::back_inserter(unreported_));
  }

  void fail(Peer peer, void* context, bool is_access) {
    if (is_access) note_lost_access(detector_.rank_of(peer));
    if (context != nullptr) failed_.push_back(context);
  }

  /// Returns false while the failure must wait for the verdict on its peer.
  bool settle(const Completion& failure) {
    if (failure.operation == Operation::receive) {  // btl/ofi would end the job. Any peer's message will do for it.
      const std::span<std::byte> buffer = receives_.at(failure.context);
      return message_table.recv(&endpoint_, buffer.data(), buffer.size(), nullptr, FI_ADDR_UNSPEC, failure.context) ==
             0;
    }
    if (failure.peer != kUnlistedPeer && !detector_.has_failed(failure.peer)) return false;
    fail(failure.peer, failure.context, failure.operation != Operation::send);
    return true;
  }

  Endpoint& endpoint_;
  std::mutex mutex_;
  FailureDetector detector_;
  std::unordered_map<Peer, Process> processes_;
  std::unordered_map<void*, std::span<std::byte>> receives_;  ///< The buffer that each context was last posted with.
  std::vector<Completion> undecided_;
  std::vector<Peer> unreported_;  ///< Declared failed, of which Open MPI is yet to be told.
  std::deque<void*> failed_;      ///< The contexts of the error entries that Open MPI has yet to read.
  Time next_look_;
};

Reporter* reporter = nullptr;  ///< Null unless the endpoint is open.
fi_ops provided_endpoint;
fi_ops_cq provided_queue;
fi_ops_av provided_peers;

bool screen(Completion& failure) {
  if (!is_survivable(failure.status.code())) return true;
  const bool is_unread_inject = failure.status == Errc::peer_closed && failure.context == nullptr;
  if (reporter != nullptr && !is_unread_inject) reporter->take(failure);
  return false;
}

ssize_t read(CompletionQueue& queue, void* entries, std::size_t count) {
  return reporter != nullptr && reporter->poll() ? -FI_EAVAIL : provided_queue.read(&queue, entries, count);
}

ssize_t read_error(fid_cq* queue, fi_cq_err_entry* entry, std::uint64_t flags) {
  entry->op_context = reporter != nullptr ? reporter->next_failed() : nullptr;
  if (entry->op_context == nullptr) return provided_queue.readerr(queue, entry, flags);
  entry->err = FI_EHOSTUNREACH;
  return 1;
}

int insert(AddressVector& peers, const void* name, std::size_t count, fi_addr_t* number, std::uint64_t flags,
           void* context) {
  const int inserted = provided_peers.insert(&peers, name, count, number, flags, context);
  if (inserted == 1) reporter->add_peer(number);
  return inserted;
}

int remove(AddressVector& peers, fi_addr_t* numbers, std::size_t count, std::uint64_t flags) {
  for (std::size_t i = 0; reporter != nullptr && i < count; ++i) reporter->remove_peer(numbers[i]);
  return provided_peers.remove(&peers, numbers, count, flags);
}

ssize_t receive(Endpoint& endpoint, void* start, std::size_t size, void* descriptor, fi_addr_t from, void* context) {
  reporter->note_receive(context, {static_cast<std::byte*>(start), size});
  return message_table.recv(&endpoint, start, size, descriptor, from, context);
}

ssize_t inject(fid_ep* endpoint, const void* start, std::size_t size, fi_addr_t to) {
  return reporter->intercept(to, nullptr, false) ? 0 : message_table.inject(endpoint, start, size, to);
}

/// A call whose last argument is its context, and whose peer is at `kPeerAt` among those after the endpoint.
template <auto& kTable, auto kCall, std::size_t kPeerAt, class... Arguments>
ssize_t transmit(fid_ep* endpoint, Arguments... arguments) {
  constexpr bool kIsAccess = !std::is_same_v<std::decay_t<decltype(kTable)>, fi_ops_msg>;
  const std::tuple all(arguments...);
  return reporter->intercept(std::get<kPeerAt>(all), std::get<sizeof...(Arguments) - 1>(all), kIsAccess)
             ? 0
             : (kTable.*kCall)(endpoint, arguments...);
}

void wrap_posting_calls(fid_ep& endpoint) {
  static fi_ops_msg messages = message_table;
  messages.recv = Call<&receive>::from_c;
  messages.inject = inject;
  messages.send = transmit<message_table, &fi_ops_msg::send, 3>;
  endpoint.msg = &messages;
  static fi_ops_rma memory = remote_memory_table;
  memory.read = transmit<remote_memory_table, &fi_ops_rma::read, 3>;
  memory.write = transmit<remote_memory_table, &fi_ops_rma::write, 3>;
  endpoint.rma = &memory;
  static fi_ops_atomic atomics = atomic_table;
  atomics.write = transmit<atomic_table, &fi_ops_atomic::write, 3>;
  atomics.readwrite = transmit<atomic_table, &fi_ops_atomic::readwrite, 5>;
  atomics.compwrite = transmit<atomic_table, &fi_ops_atomic::compwrite, 7>;
  endpoint.atomic = &atomics;
}

void start_reporting(Endpoint& endpoint) {
  reporter = new Reporter(endpoint);
  wrap_posting_calls(endpoint);
  static fi_ops_cq queue = provided_queue = *endpoint.transmit_queue().ops;
  queue.read = Call<&read>::from_c;
  queue.readerr = read_error;
  endpoint.transmit_queue().ops = &queue;
  endpoint.transmit_queue().screen_failures(screen);
  static fi_ops_av peers = provided_peers = *endpoint.peers().ops;
  peers.insert = Call<&insert>::from_c;
  peers.remove = Call<&remove>::from_c;
  endpoint.peers().ops = &peers;
}

int control(Endpoint& endpoint, int command, void* argument) {
  const int error = endpoint.control(command, argument);
  if (error == 0 && command == FI_ENABLE && reporter == nullptr) start_reporting(endpoint);
  return error;
}

int close(fid* endpoint) {
  delete std::exchange(reporter, nullptr);
  return provided_endpoint.close(endpoint);
}

int take_news_of_failure(Process process, int status, bool passes_it_on) {
  if (reporter != nullptr && is_active(process)) reporter->precede_news(process);
  return function_of_mpi<decltype(take_news_of_failure)>(kReportCall)(process, status, passes_it_on);
}

int abort_job(int status, const char* message, void* processes, std::size_t count) {
  if (processes == nullptr) announce_abort(status);
  return function_of_mpi<decltype(abort_job)>("PMIx_Abort")(status, message, processes, count);
}

}  // namespace

void skip_sleep_at_close(Component& btl) {
  if (auto* const rest = function_of_mpi<int()>("opal_common_ofi_close")) btl.close = rest;
}

bool prepare_fault_tolerance(const Version& version) {
  const auto* const is_enabled = static_cast<const bool*>(find_in_mpi("ompi_ftmpi_enabled"));
  if (is_enabled == nullptr || !*is_enabled) return false;
  auto* const most_added_at_start = find_parameter<unsigned>("mpi_add_procs_cutoff");
  if (version < Version{5, 0, 10} || most_added_at_start == nullptr || find_in_mpi(kReportCall) == nullptr)
    end_rank("ULFM needs Open MPI 5.0.10 or later, since an earlier btl/ofi exits when an operation fails");
  redirect_import(find_in_mpi(kReportCall), "PMIx_Abort", reinterpret_cast<void*>(&abort_job));
  if (!redirect_import(find_in_mpi(kReportCall), kReportCall, reinterpret_cast<void*>(&take_news_of_failure)))
    end_rank(
        "under ULFM this Open MPI could let a rank that was cut off go on alone, since it calls its own functions "
        "directly. Use one that was linked without -Bsymbolic-functions, such as conda-forge's");
  repair_exchanges();
  skip_launchers_barrier();  // Under ULFM, MPI_Finalize has one of its own.
  return true;
}

void report_failed_ranks(Endpoint& endpoint) {
  static fi_ops table = provided_endpoint = *endpoint.fid.ops;
  table.control = Call<&control>::from_c;
  table.close = close;
  endpoint.fid.ops = &table;
}

}  // namespace sennit::plugin::open_mpi
