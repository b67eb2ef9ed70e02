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

/// The emulated adapter. The host must not call it from two threads at once.
class Adapter {
 public:
  static constexpr std::size_t kSmallestRing = 8;
  static constexpr std::size_t kMostRegistrations = 1024;

  explicit Adapter(const Settings& settings);
  /// Sends what is posted, as far as the port takes it at once, and stops the device.
  ~Adapter();

  const udp::Socket& port() const { return port_; }

  /// Registers memory and returns its key, or nothing at the limit. It takes as long as pinning the pages would.
  std::optional<MemoryKey> register_memory(ConstBytes range);
  /// Deregisters memory. Once it returns the device does not touch it, and descriptors that still name it are refused.
  void deregister_memory(MemoryKey key);

  /// Queues a burst, or returns false if the ring is full. A sleeping device notices it only after `ring_doorbell`.
  bool post_send(const Burst& burst) { return sends_.post(burst); }
  void ring_doorbell() { doorbell_.raise(); }
  /// Takes the completion of the oldest send, if that has finished. Each send has exactly one.
  std::optional<CompletionStatus> poll_send() { return sends_.poll(); }

  /// Queues a receive buffer, or returns false if the ring is full. It needs no doorbell.
  bool post_receive(const ReceiveDescriptor& descriptor) { return receives_.post(descriptor); }
  std::optional<ReceiveCompletion> poll_receive() { return receives_.poll(); }
  std::uint64_t dropped_packets() const { return receives_.dropped(); }

  /// Makes the next completion of either kind raise `interrupt_descriptor`. Returns false if a completion is waiting
  /// already.
  bool arm_interrupt();
  void disarm_interrupt() { interrupt_.disarm(); }
  int interrupt_descriptor() const { return interrupt_.descriptor(); }

 private:
  std::unique_lock<std::mutex> lock_keys_for_host();
  void run_device();
  bool work();
  bool spin_for_work();
  void sleep();

  udp::Socket port_;
  std::mutex keys_lock_;  ///< The lock on `keys_`. The device's thread holds it while it touches the host's memory.
  KeyTable keys_{kMostRegistrations};
  SendEngine sends_;
  ReceiveEngine receives_;
  SignalLine doorbell_, interrupt_;
  std::atomic<bool> host_wants_keys_ = false;
  std::mutex gate_;  ///< Held by the host while `host_wants_keys_` is set.
  std::atomic<bool> stopping_ = false;
  /// The thread that plays the device. It is the last member, so that it is joined before the others are destroyed.
  std::jthread device_;
};

}  // namespace sennit::direct
