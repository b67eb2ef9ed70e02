// An emulated direct-access adapter, as unforgiving as the hardware. The host posts descriptors to small rings and
// rings a doorbell; the device, a thread of its own, owns each buffer until it posts the completion. It checks every
// buffer against its key when it comes to use it, drops packets that find no buffer, and retransmits nothing. Its port
// is a kernel socket, so the wire carries ordinary UDP.
#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "providers/direct/receive_engine.hpp"
#include "providers/direct/send_engine.hpp"
#include "providers/direct/signal_line.hpp"

namespace sennit::direct {

/// The host's calls must not overlap.
class Adapter {
 public:
  static constexpr std::size_t kSmallestRing = 8;
  static constexpr std::size_t kMostRegistrations = 1024;

  explicit Adapter(const Settings& settings);
  /// Sends what is posted, as far as the port takes it at once, and stops the device.
  ~Adapter();

  const udp::Socket& port() const { return port_; }

  /// Takes as long as pinning the pages would. Returns nothing at the limit.
  std::optional<MemoryKey> register_memory(ConstBytes range);
  /// Once it returns, the device does not touch the memory; descriptors that still name it are refused.
  void deregister_memory(MemoryKey key);

  /// Returns false if the ring is full. A sleeping device notices only at the doorbell.
  bool post_send(const Burst& burst) { return sends_.post(burst); }
  void ring_doorbell() { doorbell_.raise(); }
  /// One completion for each send, in order.
  std::optional<CompletionStatus> poll_send() { return sends_.poll(); }

  /// Returns false if the ring is full. The device looks at it when a packet comes, so it needs no doorbell.
  bool post_receive(const ReceiveDescriptor& descriptor) { return receives_.post(descriptor); }
  std::optional<ReceiveCompletion> poll_receive() { return receives_.poll(); }
  std::uint64_t dropped_packets() const { return receives_.dropped(); }

  /// Asks that the next completion of either kind make `interrupt_descriptor` readable. Returns false if one waits.
  bool arm_interrupt();
  void disarm_interrupt() { interrupt_.disarm(); }
  int interrupt_descriptor() const { return interrupt_.descriptor(); }

 private:
  void run_device();
  bool work();
  bool spin_for_work();
  void sleep();

  udp::Socket port_;
  std::mutex keys_lock_;  ///< The device holds it while it touches the host's memory.
  KeyTable keys_{kMostRegistrations};
  SendEngine sends_;
  ReceiveEngine receives_;
  SignalLine doorbell_, interrupt_;
  std::atomic<bool> host_wants_keys_ = false;
  std::atomic<bool> stopping_ = false;
  std::jthread device_;  ///< Last, so that it is joined first.
};

}  // namespace sennit::direct
