// libfabric reads successes and failures through different calls, where Sennit has one queue. Successes go straight
// from the library to the client. A failure, with whatever was polled behind it, is held back until the client has
// asked for it; only then is a lock taken.
#pragma once

#include <array>
#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <optional>
#include <span>

#include "bindings/libfabric/domain.hpp"
#include "bindings/libfabric/queue_wait_object.hpp"
#include "sennit/address_vector.hpp"
#include "sennit/completion_queue.hpp"

namespace sennit::plugin {

/// `fid_cq`.
class CompletionQueue : public Object<CompletionQueue, fid_cq, FI_CLASS_CQ> {
 public:
  /// The most entries that one poll of the library's queue takes.
  static constexpr std::size_t kBatchSize = 32;
  /// May change a failure, or take it out of the queue by returning false. It must not use the queue.
  using Screen = bool (*)(Completion& failure);

  CompletionQueue(Domain& domain, const fi_cq_attr& attributes, void* context);

  int control(int command, void* argument);
  sennit::CompletionQueue& native() { return native_; }

  /// Makes progress, and says whether there is anything to read.
  bool has_entries();
  bool prepare_to_sleep();
  /// Readable while there is anything to read.
  int descriptor();
  /// Drops the completions of what closing an endpoint canceled: libfabric promises that there are none.
  void forget_canceled(std::uint32_t endpoint_label);
  /// Takes a number that has been freed out of the entries that are held back for an endpoint.
  void forget_source(std::uint32_t endpoint_label, Peer source);
  /// Gives the address vector of an endpoint whose failures this queue reports, or null when the endpoint closes.
  void set_peers(std::uint32_t endpoint_label, sennit::AddressVector* peers);
  /// Takes in new entries for later reads, and returns their number.
  std::size_t hold_a_batch();
  /// Lets a layer above see each failure first. Call it before an endpoint uses the queue.
  void screen_failures(Screen screen) { screen_ = screen; }

 private:
  template <class Entry>
  static fi_ops_cq table;
  static fi_ops_cq* table_for(fi_cq_format format);

  template <class Entry>
  ssize_t read(void* entries, std::size_t count);
  template <class Entry>
  ssize_t read_from(void* entries, std::size_t count, fi_addr_t* sources);
  template <class Entry>
  ssize_t wait_and_read(void* entries, std::size_t count, const void* threshold, int timeout_ms);
  template <class Entry>
  ssize_t wait_and_read_from(void* entries, std::size_t count, fi_addr_t* sources, const void* threshold,
                             int timeout_ms);
  ssize_t read_error(fi_cq_err_entry* entry, std::uint64_t flags);
  int signal();
  const char* explain_error(int code, const void* data, char* text, std::size_t room);

  template <class Entry>
  ssize_t deliver(std::span<const Completion> polled, Entry* entries, fi_addr_t* sources);
  template <class Entry>
  ssize_t deliver_held(std::span<Entry> entries, fi_addr_t* sources);
  void hold(std::span<const Completion> polled);
  /// Logs a failure, and prints it or ends the job where the client would pass it over.
  void tell_of(const Completion& failure) const;
  /// Tells every kind of reader whether entries are held now. Call it with the lock, after changing `held_`.
  void held_changed();
  void attach_description(fi_cq_err_entry& entry, const Completion& failure);

  Use<Domain> domain_;
  sennit::CompletionQueue native_;
  Screen screen_ = nullptr;
  std::atomic<bool> holding_ = false;  ///< Whether `held_` has anything, for reading without the lock.
  std::atomic<std::uint64_t> signals_ = 0;
  std::atomic<std::uint64_t> heeded_signals_ = 0;  ///< `signals_`, as of the last wait that one of them ended.
  std::mutex mutex_;
  std::deque<Completion> held_;
  std::map<std::uint32_t, sennit::AddressVector*> peers_;  ///< By the endpoint's number in its labels.
  std::optional<QueueWaitObject> wait_object_;             ///< Made when the client first asks for the descriptor.
  std::array<char, kErrorTextBytes> error_text_{};
};

}  // namespace sennit::plugin
