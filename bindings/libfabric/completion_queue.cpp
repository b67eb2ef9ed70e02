#include "bindings/libfabric/completion_queue.hpp"

#include <algorithm>

#include "bindings/libfabric/address_vector.hpp"
#include "bindings/libfabric/entry.hpp"
#include "bindings/libfabric/mpi/announcements.hpp"
#include "bindings/libfabric/mpi/client.hpp"
#include "bindings/libfabric/mpi/probed_peers.hpp"
#include "bindings/libfabric/mpi/ranks.hpp"
#include "bindings/libfabric/open_endpoints.hpp"
#include "bindings/libfabric/open_mpi/library.hpp"
#include "bindings/libfabric/provider.hpp"
#include "bindings/libfabric/waiting.hpp"

namespace sennit::plugin {
namespace {

/// Set in `prov_errno`, beside the `Errc`, when `err_data` holds the failure's description.
constexpr int kDescribed = 1 << 8;

/// Room for one poll. It is left uninitialized, since most polls find nothing.
class Batch {
 public:
  Batch() {}
  std::span<Completion> room(std::size_t wanted = kSize) { return {completions_, std::min(wanted, kSize)}; }
  std::span<const Completion> first(std::size_t count) const { return {completions_, count}; }

 private:
  static constexpr std::size_t kSize = CompletionQueue::kBatchSize;
  union {
    Completion completions_[kSize];
  };
};

bool is_inject(const Completion& completion) {
  return (completion.label & label::kInjected) != 0 || completion.buffered;
}

/// Whether the client cannot tell which of its operations this is. Open MPI answers a synchronous send with such a one.
bool is_anonymous(const Completion& completion, bool of_mpi) {
  return is_inject(completion) || (of_mpi && completion.context == nullptr);
}

/// Whether a send failed by what its receiver chose to do. An inject claims nothing, so it need not report that. No
/// other provider can, and clients written for them crash on an error entry without a context.
bool is_receivers_affair(const Completion& completion) {
  return completion.operation == Operation::send &&
         (completion.status == Errc::truncated || completion.status == Errc::peer_closed);
}

/// An answer that the client asked for. It needs no description, and a probing loop should not pay for one.
bool is_routine(const Completion& failure) {
  return failure.status == Errc::no_message || failure.status == Errc::canceled;
}

/// Whether MPI might go on as if the operation had succeeded. It drops the status of sends that it has called complete,
/// of the requests behind its one-sided, persistent and non-blocking calls, and of some barriers. Only MPI_Recv is sure
/// to return it.
bool mpi_may_ignore(const Completion& failure) {
  if (failure.operation == Operation::receive && is_of_blocking_call(failure.context) && is_called_by({"MPI_Recv"}))
    return false;
  return failure.operation == Operation::send || is_peer_failure(failure.status.code());
}

template <class Entry>
void deliver_one(const Completion& completion, Entry* entries, fi_addr_t* sources, std::size_t index) {
  fill(entries[index], completion);
  if (sources != nullptr) sources[index] = to_fi_addr(completion.peer);
}

}  // namespace

template <class Entry>
fi_ops_cq CompletionQueue::table = {
    .size = sizeof(fi_ops_cq),
    .read = Call<&CompletionQueue::read<Entry>>::from_c,
    .readfrom = Call<&CompletionQueue::read_from<Entry>>::from_c,
    .readerr = Call<&CompletionQueue::read_error>::from_c,
    .sread = Call<&CompletionQueue::wait_and_read<Entry>>::from_c,
    .sreadfrom = Call<&CompletionQueue::wait_and_read_from<Entry>>::from_c,
    .signal = Call<&CompletionQueue::signal>::from_c,
    .strerror = Call<&CompletionQueue::explain_error>::from_c,
};

fi_ops_cq* CompletionQueue::table_for(fi_cq_format format) {
  switch (format) {
    case FI_CQ_FORMAT_UNSPEC:
    case FI_CQ_FORMAT_CONTEXT:
      return &table<fi_cq_entry>;
    case FI_CQ_FORMAT_MSG:
      return &table<fi_cq_msg_entry>;
    case FI_CQ_FORMAT_DATA:
      return &table<fi_cq_data_entry>;
    case FI_CQ_FORMAT_TAGGED:
      return &table<fi_cq_tagged_entry>;
  }
  refuse(FI_EINVAL, "no such completion format");
}

CompletionQueue::CompletionQueue(Domain& domain, const fi_cq_attr& attributes, void* context)
    : Object(context), domain_(domain), native_(domain.native()) {
  ops = table_for(attributes.format);
  check_wait_object(attributes.wait_obj);
  require((attributes.flags & FI_PEER) == 0, FI_EBADFLAGS, "Sennit cannot serve as another provider's peer");
}

int CompletionQueue::control(int command, void* argument) { return describe_wait_object(*this, command, argument); }

int CompletionQueue::descriptor() {
  const std::lock_guard lock(mutex_);
  if (!wait_object_) wait_object_.emplace(native_.descriptor());
  wait_object_->set_holding(holding_);
  return wait_object_->descriptor();
}

bool CompletionQueue::has_entries() {
  if (holding_) {
    domain_->native().progress();
  } else {
    hold_a_batch();
  }
  return holding_;
}

bool CompletionQueue::prepare_to_sleep() { return !holding_ && native_.prepare_to_sleep(); }

void CompletionQueue::forget_canceled(std::uint32_t endpoint_label) {
  while (hold_a_batch() > 0) continue;
  const std::lock_guard lock(mutex_);
  std::erase_if(held_, [&](const Completion& completion) {
    return completion.status == Errc::canceled && label::same_endpoint(completion.label, endpoint_label);
  });
  held_changed();
}

// A peer's write has no label, so it may be any endpoint's.
void CompletionQueue::forget_source(std::uint32_t endpoint_label, Peer source) {
  const std::lock_guard lock(mutex_);
  for (Completion& each : held_) {
    const bool is_own = each.operation == Operation::remote_write || label::same_endpoint(each.label, endpoint_label);
    if (is_own && each.peer == source) each.peer = kUnlistedPeer;
  }
}

template <class Entry>
ssize_t CompletionQueue::read(void* entries, std::size_t count) {
  return read_from<Entry>(entries, count, nullptr);
}

template <class Entry>
ssize_t CompletionQueue::read_from(void* entries, std::size_t count, fi_addr_t* sources) {
  if (count == 0 && !has_entries()) return -FI_EAGAIN;  // Clients drive progress this way.
  auto* const out = static_cast<Entry*>(entries);
  if (holding_.load(std::memory_order_relaxed)) return deliver_held<Entry>({out, count}, sources);
  Batch batch;
  const std::size_t polled = native_.poll(batch.room(count));
  if (polled == 0) return -FI_EAGAIN;
  return deliver(batch.first(polled), out, sources);
}

template <class Entry>
ssize_t CompletionQueue::wait_and_read(void* entries, std::size_t count, const void* threshold, int timeout_ms) {
  return wait_and_read_from<Entry>(entries, count, nullptr, threshold, timeout_ms);
}

// The threshold is a hint, which libfabric lets a provider ignore.
template <class Entry>
ssize_t CompletionQueue::wait_and_read_from(void* entries, std::size_t count, fi_addr_t* sources,
                                            const void* /*threshold*/, int timeout_ms) {
  const Time start = timeout_ms > 0 ? std::chrono::steady_clock::now() : Time();
  const std::uint64_t heeded = heeded_signals_;
  // The library's wait also ends for entries that another thread holds back, and for some that nobody is told about.
  for (Duration left = to_timeout(timeout_ms); count > 0 && left > Duration::zero();) {
    if (signals_ != heeded) {
      heeded_signals_ = signals_.load();
      break;
    }
    Batch batch;
    auto* const out = static_cast<Entry*>(entries);
    const ssize_t result = holding_ ? deliver_held<Entry>({out, count}, sources)
                                    : deliver(batch.first(native_.wait(batch.room(count), left)), out, sources);
    if (result != -FI_EAGAIN) {
      if (holding_) native_.interrupt();  // This reader may have used up the wake-up for entries that it leaves behind.
      return result;
    }
    if (timeout_ms > 0) left = start + to_timeout(timeout_ms) - std::chrono::steady_clock::now();
  }
  return read_from<Entry>(entries, count, sources);
}

template <class Entry>
ssize_t CompletionQueue::deliver(std::span<const Completion> polled, Entry* entries, fi_addr_t* sources) {
  std::size_t count = 0;
  for (; count < polled.size() && polled[count].status.ok(); ++count) {
    deliver_one(polled[count], entries, sources, count);
  }
  if (count < polled.size()) [[unlikely]] {
    hold(polled.subspan(count));
    if (count == 0) return deliver_held<Entry>({entries, polled.size()}, sources);
  }
  return count > 0 ? static_cast<ssize_t>(count) : -FI_EAGAIN;
}

template <class Entry>
ssize_t CompletionQueue::deliver_held(std::span<Entry> entries, fi_addr_t* sources) {
  const std::lock_guard lock(mutex_);
  if (held_.empty()) return -FI_EAGAIN;
  if (!held_.front().status.ok()) return -FI_EAVAIL;
  std::size_t count = 0;
  for (; count < entries.size() && !held_.empty() && held_.front().status.ok(); ++count) {
    deliver_one(held_.front(), entries.data(), sources, count);
    held_.pop_front();
  }
  if (count > 0) held_changed();
  return static_cast<ssize_t>(count);
}

void CompletionQueue::hold(std::span<const Completion> polled) {
  const std::lock_guard lock(mutex_);
  for (Completion completion : polled) {
    if (!completion.status.ok() && screen_ != nullptr && !screen_(completion)) continue;
    if (!completion.status.ok() && !is_routine(completion)) tell_of(completion);
    if (is_receivers_affair(completion) && is_anonymous(completion, domain_->serves_mpi())) continue;
    held_.push_back(completion);
  }
  held_changed();
}

void CompletionQueue::tell_of(const Completion& failure) const {
  log(FI_LOG_WARN, failure.describe());
  if (is_receivers_affair(failure) || failure.status == Errc::truncated) return;
  if (domain_->serves_mpi() && mpi_may_ignore(failure))
    end_mpi_job(failure.describe(), failure.status.code(), failure.address);
  if (domain_->serves_mpi() && is_outage(failure.status.code())) {
    announce_outage();
    open_mpi::skip_launchers_barrier();
  }
  // Few clients expect an inject to fail, or look for that as they close. MPI shows no more than a number.
  if (domain_->serves_mpi()) show_once(explain_to_mpi_user(failure.describe(), failure.status.code(), failure.address));
  if (is_inject(failure)) show_once(failure.describe());
}

void CompletionQueue::set_peers(std::uint32_t endpoint_label, sennit::AddressVector* peers) {
  const std::lock_guard lock(mutex_);
  peers_.erase(endpoint_label >> label::kEndpointShift);
  if (peers != nullptr) peers_.emplace(endpoint_label >> label::kEndpointShift, peers);
}

std::size_t CompletionQueue::hold_a_batch() {
  Batch batch;
  const std::size_t count = native_.poll(batch.room());
  if (count > 0) hold(batch.first(count));
  return count;
}

void CompletionQueue::held_changed() {
  holding_ = !held_.empty();
  if (wait_object_) wait_object_->set_holding(holding_);
  if (holding_) native_.interrupt();  // A reader that sleeps in the library cannot see these.
}

ssize_t CompletionQueue::read_error(fi_cq_err_entry* entry, std::uint64_t /*flags*/) {
  if (!holding_) hold_a_batch();  // A client that learns of failures from a counter comes here first.
  std::unique_lock lock(mutex_);
  if (held_.empty() || held_.front().status.ok()) return -FI_EAGAIN;
  const Completion failure = held_.front();
  held_.pop_front();
  held_changed();
  // This entry is libfabric's only way to tell a client that a peer's keys are void.
  const auto peers = peers_.find(failure.label >> label::kEndpointShift);
  if (is_peer_failure(failure.status.code()) && peers != peers_.end())
    std::ignore = peers->second->forget_keys(failure.peer);
  fill(*entry, failure);
  entry->olen = failure.status == Errc::truncated ? std::max(failure.message_size, failure.size) - failure.size : 0;
  entry->err = to_fi_errno(failure.status.code());
  entry->prov_errno = static_cast<int>(failure.status.code());
  attach_description(*entry, failure);
  if (domain_->api_version() >= FI_VERSION(1, 20)) {  // Then `src_addr` follows, whether or not our headers have it.
    const fi_addr_t source = to_fi_addr(failure.peer);
    std::memcpy(reinterpret_cast<std::byte*>(entry) + offsetof(fi_cq_err_entry, err_data_size) + sizeof(std::size_t),
                &source, sizeof source);
  }
  lock.unlock();
  if (failure.operation != Operation::peek) OpenEndpoints::of_process().note_error_entry(failure);  // No peek counts.
  return 1;
}

// Since API 1.5 the entry ends in `err_data_size`, by which a client may provide a buffer of its own.
void CompletionQueue::attach_description(fi_cq_err_entry& entry, const Completion& failure) {
  const bool has_size = domain_->api_version() >= FI_VERSION(1, 5);
  // An entry that is reused still points at our buffer, with the size of the last text.
  const bool client_buffer =
      has_size && entry.err_data_size > 0 && entry.err_data && entry.err_data != error_text_.data();
  std::size_t size = 0;
  if (!client_buffer) entry.err_data = error_text_.data();
  if (!is_routine(failure)) {
    size = copy_text(failure.describe(), entry.err_data, client_buffer ? entry.err_data_size : error_text_.size());
    entry.prov_errno |= kDescribed;
  }
  if (has_size) entry.err_data_size = size;
}

int CompletionQueue::signal() {
  ++signals_;
  native_.interrupt();
  return 0;
}

const char* CompletionQueue::explain_error(int code, const void* data, char* text, std::size_t room) {
  const bool described = (code & kDescribed) != 0 && data != nullptr;
  const char* const whole =
      described ? static_cast<const char*>(data) : explain(static_cast<Errc>(code & ~kDescribed)).data();
  return copy_text(whole, text, room) > 0 ? text : whole;
}

}  // namespace sennit::plugin
