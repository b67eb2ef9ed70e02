#include <cstdio>
#include <thread>

#include "chaos/worker/library.hpp"
#include "sennit/memory_region.hpp"

namespace sennit::chaos {
namespace {

/// One rank in so many has a second thread that waits in the library, and so takes its turns at the work.
constexpr std::size_t kRanksToAWatcher = 5;
constexpr auto kWatch = std::chrono::milliseconds(20);

class SennitLibrary final : public Library {
 public:
  SennitLibrary(std::span<const Address> roster, std::size_t self, Bytes region)
      : region_(domain_, region), endpoint_(domain_, {.address = roster[self]}) {
    for (const Address& address : roster) peers_.insert(address);
    endpoint_.enable(peers_, {.send_queue = &queue_, .receive_queue = &queue_});
    if (self % kRanksToAWatcher != kRanksToAWatcher - 1) return;
    watcher_ = std::jthread([this](const std::stop_token& stop) {
      while (!stop.stop_requested()) endpoint_.next_event(kWatch);
    });
  }

  RegionKey key() const override { return region_.key(); }
  Status send(Peer to, Tag tag, ConstIoVec data, const SendOptions& options) override {
    return endpoint_.send(to, tag, data, options);
  }
  Status inject(Peer to, Tag tag, ConstIoVec data, std::optional<std::uint64_t> immediate) override {
    return endpoint_.inject(to, tag, data, {.data = immediate});
  }
  Status flush() override { return endpoint_.flush(Duration::zero()); }
  Status receive(Peer from, Tag tag, IoVec buffer, const ReceiveOptions& options) override {
    return endpoint_.receive(from, tag, buffer, options);
  }
  Status peek(Peer from, Tag tag, const ReceiveOptions& options) override {
    return endpoint_.peek(from, tag, PeekAction::claim, options);
  }
  Status receive_claimed(Claim claim, IoVec buffer, const ReceiveOptions& options) override {
    return endpoint_.receive_claimed(claim, buffer, options);
  }
  Status discard(Claim claim, const ReceiveOptions& options) override { return endpoint_.discard(claim, options); }
  void cancel(void* context) override { endpoint_.cancel(context); }
  Status read(Peer from, RemoteAddress source, IoVec buffer, const SendOptions& options) override {
    return endpoint_.read(from, source, buffer, options);
  }
  Status write(Peer to, RemoteAddress target, ConstIoVec data, const SendOptions& options) override {
    return endpoint_.write(to, target, data, options);
  }
  Status atomic(Peer to, RemoteAddress target, const Atomic& atomic, const SendOptions& options) override {
    return endpoint_.atomic(to, target, atomic, options);
  }
  void open_annex(Bytes memory, RegionKey key) override { annex_.emplace(domain_, memory, RegionOptions{.key = key}); }
  void close_annex() override { annex_.reset(); }
  std::size_t wait(std::span<Completion> out, Duration timeout) override { return queue_.wait(out, timeout); }

  void close(Duration linger) override {
    endpoint_.close(linger);
    watcher_ = {};
    endpoint_.statistics().for_each([](const char* counter, const char*, std::uint64_t value) {
      if (value != 0) std::printf("%s=%lu ", counter, value);
    });
    std::puts("");
  }

 private:
  Fabric fabric_;
  Domain domain_{fabric_};
  AddressVector peers_{domain_};
  CompletionQueue queue_{domain_};
  MemoryRegion region_;
  std::optional<MemoryRegion> annex_;
  Endpoint endpoint_;
  std::jthread watcher_;
};

}  // namespace

std::unique_ptr<Library> open_sennit(std::span<const Address> roster, std::size_t self, Bytes region) {
  return std::make_unique<SennitLibrary>(roster, self, region);
}

}  // namespace sennit::chaos
