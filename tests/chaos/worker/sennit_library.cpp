#include <algorithm>
#include <cstdio>
#include <future>
#include <thread>
#include <utility>

#include "chaos/worker/library.hpp"
#include "sennit/counter.hpp"
#include "sennit/memory_region.hpp"

namespace sennit::chaos {
namespace {

/// One rank in so many has a second thread that waits in the library, and so takes its turns at the work.
constexpr std::size_t kRanksToAWatcher = 5;
constexpr auto kWatch = std::chrono::milliseconds(20);
constexpr auto kShortLinger = std::chrono::seconds(1);

class SennitLibrary final : public Library {
 public:
  explicit SennitLibrary(const Seat& seat)
      : among_bindings_(seat.among_bindings),
        region_(domain_, seat.region),
        endpoint_(domain_, {.address = seat.roster[seat.self]}) {
    for (const Address& address : seat.roster) peers_.insert(address, Identity::kFirst);
    endpoint_.enable(peers_, {.send_queue = &queue_, .receive_queue = &queue_});
    if (among_bindings_ || seat.self % kRanksToAWatcher != kRanksToAWatcher - 1) return;
    watcher_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) endpoint_.next_event(kWatch);
    });
  }

  Features features() const override {
    return {.multi_receive = !among_bindings_,
            .fences = true,
            .every_atomic = true,
            .annex = true,
            .inject = true,
            .completions_in_order = true,
            .overlapping_receives = true,
            .events = among_bindings_,
            .hears_of_restarts = among_bindings_};
  }
  RegionKey key() const override { return region_.key(); }
  Status send(Peer to, Tag tag, ConstIoVec data, const SendOptions& options) override {
    return endpoint_.send(to, tag, data, counted(options));
  }
  Status inject(Peer to, Tag tag, ConstIoVec data, std::optional<std::uint64_t> immediate) override {
    if (!among_bindings_ || ++injects_ % 2 == 0) return endpoint_.inject(to, tag, data, {.data = immediate});
    // A buffered send promises what an inject does. With `copy`, its buffer is free even if it finds no room.
    const Status status =
        endpoint_.send(to, tag, data, {.context = this, .data = immediate, .copy = true, .buffered = true});
    buffered_ += status.ok();
    return status;
  }
  Status flush() override {
    if (!among_bindings_) return endpoint_.flush(Duration::zero());
    if (buffered_ != 0) return Errc::timed_out;
    if (!flusher_.valid()) flusher_ = std::async(std::launch::async, [this] { return endpoint_.flush(kWatch); });
    if (flusher_.wait_for(Duration::zero()) != std::future_status::ready) return Errc::timed_out;
    const Status status = flusher_.get();
    return status.ok() ? std::exchange(buffered_failure_, {}) : status;
  }
  Status receive(Peer from, Tag tag, IoVec buffer, const ReceiveOptions& options) override {
    return endpoint_.receive(from, tag, buffer, counted(options));
  }
  Status peek(Peer from, Tag tag, const ReceiveOptions& options) override {
    return endpoint_.peek(from, tag, PeekAction::claim, counted(options));
  }
  Status receive_claimed(Claim claim, IoVec buffer, const ReceiveOptions& options) override {
    return endpoint_.receive_claimed(claim, buffer, counted(options));
  }
  Status discard(Claim claim, const ReceiveOptions& options) override {
    return endpoint_.discard(claim, counted(options));
  }
  void cancel(void* context) override { endpoint_.cancel(context); }
  Status read(Peer from, RemoteAddress source, IoVec buffer, const SendOptions& options) override {
    return endpoint_.read(with_unique_keys(from), source, buffer, counted(options));
  }
  Status write(Peer to, RemoteAddress target, ConstIoVec data, const SendOptions& options) override {
    return endpoint_.write(with_unique_keys(to), target, data, counted(options));
  }
  Status atomic(Peer to, RemoteAddress target, const Atomic& atomic, const SendOptions& options) override {
    return endpoint_.atomic(with_unique_keys(to), target, atomic, counted(options));
  }
  void open_annex(Bytes memory, RegionKey key) override { annex_.emplace(domain_, memory, RegionOptions{.key = key}); }
  void close_annex() override { annex_.reset(); }
  std::size_t wait(std::span<Completion> out, Duration timeout) override {
    const std::span taken = out.first(queue_.wait(out, timeout));
    const auto is_of_buffered_send = [this](const Completion& done) {
      if (done.context != this) return done.buffered;  // A failure after the success, which `flush` reports too.
      if (!done.status.ok()) buffered_failure_ = done.status;
      return --buffered_, true;
    };
    return std::remove_if(taken.begin(), taken.end(), is_of_buffered_send) - taken.begin();
  }
  bool restarted(Peer peer) override {
    return peers_.restarted(peer, peers_.address_of(peer).value_or(Address{})).ok();
  }
  std::optional<PeerEvent> next_event() override { return endpoint_.next_event(); }
  std::optional<Counts> counts() override {
    return among_bindings_ ? std::optional(Counts{counter_.value(), counter_.errors()}) : std::nullopt;
  }

  bool close() override {
    const Status flushed = flusher_.valid() ? flusher_.get() : Status();
    const bool none_failed = (flushed.ok() || flushed == Errc::timed_out) && buffered_ == 0 && buffered_failure_.ok();
    const CloseReport report = among_bindings_ ? endpoint_.close() : endpoint_.close(kShortLinger);
    watcher_ = {};
    endpoint_.statistics().for_each([](const char* counter, const char*, std::uint64_t value) {
      if (value != 0) std::printf("%s=%lu ", counter, value);
    });
    std::puts("");
    return none_failed && report.undelivered_injects == 0;
  }

 private:
  /// Each incarnation chooses another key for its annex, so none that we hold can reach the wrong one.
  Peer with_unique_keys(Peer peer) {
    peers_.forget_keys(peer).check();
    return peer;
  }

  template <class Options>
  Options counted(Options options) {
    if (among_bindings_) options.counter = &counter_;
    return options;
  }

  bool among_bindings_;
  Fabric fabric_;
  Domain domain_{fabric_};
  AddressVector peers_{domain_};
  CompletionQueue queue_{domain_};
  Counter counter_{domain_};
  MemoryRegion region_;
  std::optional<MemoryRegion> annex_;
  Endpoint endpoint_;
  std::jthread watcher_;
  std::future<Status> flusher_;  ///< Among bindings, a second thread waits in `flush`.
  std::uint64_t injects_ = 0;
  int buffered_ = 0;         ///< Buffered sends whose completion has not been taken.
  Status buffered_failure_;  ///< Of one that failed before it was buffered, since the last flush.
};

}  // namespace

std::unique_ptr<Library> open_sennit(const Seat& seat) { return std::make_unique<SennitLibrary>(seat); }

}  // namespace sennit::chaos
