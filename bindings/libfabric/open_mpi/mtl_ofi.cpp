#include "bindings/libfabric/open_mpi/mtl_ofi.hpp"

#include "bindings/libfabric/endpoint.hpp"
#include "bindings/libfabric/entry.hpp"
#include "bindings/libfabric/messages.hpp"
#include "bindings/libfabric/open_mpi/polls.hpp"
#include "bindings/libfabric/open_mpi/request_lock.hpp"
#include "bindings/libfabric/open_mpi/tables.hpp"

namespace sennit::plugin::open_mpi {
namespace {

fi_ops_cq provided;  ///< The provider's calls for a queue of tagged entries.

/// Open MPI answers a synchronous send only from a receive that has succeeded. It finds out by itself that the message
/// was longer than the buffer, except in MPI_Mrecv.
bool pass_truncation_as_success(Completion& failure) {
  if (failure.operation == Operation::receive && failure.status == Errc::truncated &&
      (failure.label & (FI_TAGGED | label::kClaiming)) == FI_TAGGED && failure.message_size > failure.size) {
    failure.status = Errc::ok;
    failure.size = failure.message_size;
  }
  return true;
}

using Callback = int (*)(void* entry, void* request);
std::atomic<Callback> end_of_receive;  ///< Open MPI 5's callback for a receive that has succeeded.

/// Open MPI 5 exits if a callback returns that it has found a truncation, though it has told the program.
int end_truncated_receive(void* entry, void* request) {
  const int error = end_of_receive.load()(entry, request);
  return error == kTruncated ? 0 : error;
}

bool screen_for_version_5(Completion& failure) {
  // In `ompi_mtl_ofi_request_t`, in words from its context.
  constexpr std::size_t kCallback = 9, kLength = 18, kMatchBits = 21;
  auto* const request = static_cast<std::uint64_t*>(failure.context);
  if (failure.operation != Operation::receive || failure.status != Errc::truncated || request == nullptr ||
      request[kLength] != failure.size)
    return true;
  request[kMatchBits] = failure.tag;  // A failed receive reports the tag that it was posted with.
  pass_truncation_as_success(failure);
  if (failure.status.ok())
    end_of_receive = std::exchange(static_cast<Callback*>(failure.context)[kCallback], &end_truncated_receive);
  return true;
}

/// Open MPI 4 follows each read that finds something with another, before it lets the program reply. If the first has
/// emptied the queue, the second is answered at once.
ssize_t read_for_version_4(fid_cq* queue, void* entries, std::size_t count) {
  bool& just_emptied = PerThread<bool, struct JustEmptied>::value();
  RequestLock::note_read();
  Polls::note();
  if (std::exchange(just_emptied, false)) return -FI_EAGAIN;
  const ssize_t result = provided.read(queue, entries, count);
  if (result == -FI_EAGAIN) return result;
  just_emptied = result > 0 && std::cmp_less(result, std::min(count, CompletionQueue::kBatchSize));
  RequestLock::hold_until_next_read();
  return result;
}

/// Open MPI 4 would crash on an entry without a context, and ends the job in good order if the read fails.
ssize_t read_error_for_version_4(fid_cq* queue, fi_cq_err_entry* entry, std::uint64_t flags) {
  const ssize_t result = provided.readerr(queue, entry, flags);
  return result > 0 && entry->op_context == nullptr ? -entry->err : result;
}

/// With threads, this holds the lock until Open MPI has run the entries' callbacks: a last entry releases it.
ssize_t read_for_version_5(CompletionQueue& queue, void* entries, std::size_t count) {
  RequestLock::note_read();
  Polls::note();
  if (!RequestLock::is_enabled() || count <= 1) return provided.read(&queue, entries, count);
  if (!queue.has_entries() || !RequestLock::try_hold_for_read()) return -FI_EAGAIN;
  const ssize_t result = provided.read(&queue, entries, count - 1);
  if (result < 0) {
    RequestLock::note_read();
    return result;
  }
  static_cast<fi_cq_tagged_entry*>(entries)[result] = {.op_context = RequestLock::context_that_releases()};
  return result + 1;
}

ssize_t note_send(Endpoint& endpoint, ssize_t result) {
  if (result != -FI_EAGAIN) {
    RequestLock::note_send();
  } else if (RequestLock::is_held()) {
    // After a lost message sends are refused until its failure is read, and the reader may be waiting for the lock.
    endpoint.transmit_queue().hold_a_batch();
  }
  return result;
}

template <auto kCall, class... Arguments>
ssize_t send(fid_ep* endpoint, Arguments... arguments) {
  return note_send(object_of<Endpoint>(endpoint), (tagged_table.*kCall)(endpoint, arguments...));
}

/// `Data` is empty, or the type of the immediate data.
template <class... Data>
struct Inject {
  static ssize_t post(Endpoint& endpoint, const void* start, std::size_t size, Data... data, fi_addr_t to, Tag tag) {
    SendOptions options = endpoint.inject_options(FI_TAGGED | FI_SEND, sizeof...(data) * FI_REMOTE_CQ_DATA, data...);
    options.unlimited_copy = RequestLock::forbids_waiting();
    return note_send(endpoint, endpoint.post_send(to, tag, {start, size}, options));
  }
};

ssize_t receive(fid_ep* endpoint, void* start, std::size_t size, void* descriptor, fi_addr_t from, Tag tag, Tag ignore,
                void* context) {
  LastReceiveContext::value() = context;
  return tagged_table.recv(endpoint, start, size, descriptor, from, tag, ignore, context);
}

/// Open MPI 4 forgets to answer a synchronous send that MPI_Mrecv or MPI_Imrecv receives.
ssize_t receive_described(Endpoint& endpoint, const fi_msg_tagged* message, std::uint64_t flags) {
  if ((flags & (FI_CLAIM | FI_PEEK)) != FI_CLAIM) return tagged_table.recvmsg(&endpoint, message, flags);
  const Claimed claimed = stored_claim(message->context);  // Another thread may end the receive, and free its context.
  const ssize_t result = tagged_table.recvmsg(&endpoint, message, flags);
  // The bits of the default `mtl_ofi_tag_mode`, which alone sends immediate data.
  constexpr Tag kSynchronous = Tag{1} << 32, kAnswer = Tag{1} << 33;
  if (result != 0 || !claimed.has_data || (claimed.tag & kSynchronous) == 0) return result;
  SendOptions options = endpoint.inject_options(FI_TAGGED | FI_SEND);
  options.unlimited_copy = true;
  // Only an endpoint that has lost a message refuses it. The receive must not be posted again then.
  const ssize_t answered =
      endpoint.post_send(to_fi_addr(claimed.sender), claimed.tag ^ kSynchronous ^ kAnswer, {}, options);
  return answered == -FI_EAGAIN ? 0 : answered;
}

}  // namespace

void wrap_queue_of_mtl(CompletionQueue& queue, const Version& version) {
  static fi_ops_cq table;
  table = provided = *queue.ops;
  if (version[0] == 4) {
    table.read = read_for_version_4;
    table.readerr = read_error_for_version_4;
    queue.screen_failures(pass_truncation_as_success);
  } else {
    table.read = Call<&read_for_version_5>::from_c;
    queue.screen_failures(screen_for_version_5);
  }
  queue.ops = &table;
}

void wrap_endpoint_of_mtl(fid_ep& endpoint, const Version& version) {
  static fi_ops_tagged table;
  table = tagged_table;
  if (version[0] == 4) {
    table.recv = receive;
    table.recvmsg = Call<&receive_described>::from_c;
  }
  if (RequestLock::is_enabled()) {
    table.send = send<&fi_ops_tagged::send>;
    table.senddata = send<&fi_ops_tagged::senddata>;
    table.sendmsg = send<&fi_ops_tagged::sendmsg>;
    table.inject = Call<&Inject<>::post>::from_c;
    table.injectdata = Call<&Inject<std::uint64_t>::post>::from_c;
  }
  endpoint.tagged = &table;
}

}  // namespace sennit::plugin::open_mpi
