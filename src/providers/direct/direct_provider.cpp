#include "providers/direct/direct_provider.hpp"

#include <algorithm>

#include "providers/direct/adapter.hpp"

namespace sennit::direct {
namespace {

constexpr std::size_t kBufferBytes = 256 << 10;
/// The driver posts one receive buffer for every 8 entries of the ring, within these bounds. That is 2 MiB for a ring
/// of 64, since each buffer takes hundreds of packets.
constexpr std::size_t kRingEntriesPerBuffer = 8, kFewestBuffers = 2, kMostBuffers = 64;

/// Keeps the adapter's receive ring supplied, and presents its rings as a `DatagramProvider`.
class Driver final : public DatagramProvider {
 public:
  explicit Driver(const Settings& settings)
      : depth_(settings.direct_ring),
        buffers_(std::clamp(depth_ / kRingEntriesPerBuffer, kFewestBuffers, kMostBuffers)),
        memory_(std::make_unique_for_overwrite<std::byte[]>(buffers_ * kBufferBytes)),
        adapter_(settings),
        key_(*adapter_.register_memory({memory_.get(), buffers_ * kBufferBytes})) {
    for (std::size_t i = 0; i < buffers_; ++i) post_next_buffer();
  }

  Address address() const override { return adapter_.port().address(); }
  std::optional<std::size_t> path_packet_bytes(const Address& to) override {
    return adapter_.port().path_packet_bytes(to);
  }
  ProviderDrops drops() const override { return {adapter_.port().drops(), adapter_.dropped_packets()}; }

  ProviderLimits limits() const override {
    ProviderLimits limits = adapter_.port().limits();
    limits.send_depth = depth_;
    limits.receive_bytes = std::min(limits.receive_bytes, packets_that_fit(limits.packet_bytes) * limits.packet_bytes);
    limits.needs_registration = true;
    return limits;
  }

  std::size_t send(std::span<const Burst> bursts) override {
    reap_sends();
    std::size_t count = 0;
    while (count < bursts.size() && adapter_.post_send(bursts[count])) ++count;
    unfinished_ += count;
    if (count > 0) adapter_.ring_doorbell();
    return count;
  }

  std::size_t unfinished_sends() override {
    reap_sends();
    return unfinished_;
  }

  std::size_t receive(std::span<Arrival> arrivals) override {
    adapter_.disarm_interrupt();
    take_back_buffer();
    std::size_t count = 0;
    // It stops at a buffer's end, so that the caller never keeps more than one from the device.
    while (count < arrivals.size() && !buffer_lent_) {
      const std::optional<ReceiveCompletion> completion = adapter_.poll_receive();
      if (!completion) break;
      if (completion->status == CompletionStatus::ok) arrivals[count++] = completion->arrival;
      buffer_lent_ = completion->buffer_returned;
    }
    return count;
  }

  int wait_descriptor() const override { return adapter_.interrupt_descriptor(); }

  bool prepare_to_sleep() override {
    take_back_buffer();
    const bool quiet = adapter_.arm_interrupt();
    return !reap_sends() && quiet;
  }

  std::optional<MemoryKey> register_memory(ConstBytes range) override { return adapter_.register_memory(range); }
  void deregister_memory(MemoryKey key) override { adapter_.deregister_memory(key); }

 private:
  /// How many packets of this size the posted buffers can take if they arrive one by one, while the caller holds one
  /// buffer.
  std::size_t packets_that_fit(std::size_t packet_bytes) const {
    const std::size_t strides = (packet_bytes - 1) / ReceiveEngine::kStrideBytes + 1;
    const std::size_t each = (kBufferBytes - udp::kLargestArrival) / (strides * ReceiveEngine::kStrideBytes);
    return std::min((buffers_ - 1) * each, depth_ * ReceiveEngine::kCompletionsPerDescriptor);
  }

  /// Takes the completions of finished sends. A descriptor that the adapter refused counts as a lost burst.
  bool reap_sends() {
    const std::size_t before = unfinished_;
    while (unfinished_ > 0 && adapter_.poll_send()) --unfinished_;
    return unfinished_ < before;
  }

  void take_back_buffer() {
    if (std::exchange(buffer_lent_, false)) post_next_buffer();
  }

  /// Posts the next receive buffer in rotation. They come back in the order in which they were posted.
  void post_next_buffer() {
    adapter_.post_receive({{&memory_[next_buffer_ * kBufferBytes], kBufferBytes}, key_});
    next_buffer_ = (next_buffer_ + 1) % buffers_;
  }

  std::size_t depth_;
  std::size_t buffers_;
  std::unique_ptr<std::byte[]> memory_;  // Outlives the device.
  Adapter adapter_;
  MemoryKey key_;
  std::size_t next_buffer_ = 0;
  bool buffer_lent_ = false;
  std::size_t unfinished_ = 0;
};

}  // namespace

std::unique_ptr<DatagramProvider> make_provider(const Settings& settings) { return std::make_unique<Driver>(settings); }

}  // namespace sennit::direct
