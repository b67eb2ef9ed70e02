#pragma once

#include <atomic>
#include <memory>

#include "providers/direct/key_table.hpp"
#include "providers/direct/ring.hpp"
#include "providers/udp/arrival_reader.hpp"

namespace sennit::direct {

/// The adapter's receiving half: its two rings, and what the device's thread does between them.
class ReceiveEngine {
 public:
  static constexpr std::size_t kStrideBytes = 512;
  static constexpr std::size_t kSmallestBuffer = udp::kLargestArrival;
  /// The completion ring has this many entries for each descriptor, since one buffer takes many packets.
  static constexpr std::size_t kCompletionsPerDescriptor = 48;

  ReceiveEngine(const udp::Socket& port, const KeyTable& keys, std::size_t depth);

  // For the host.
  bool post(const ReceiveDescriptor& descriptor) { return descriptors_.push(descriptor); }
  std::optional<ReceiveCompletion> poll();
  bool has_completion() const { return completions_.peek() != nullptr; }
  /// How many packets have been dropped because no buffer was posted, or there was no room for their completion.
  std::uint64_t dropped() const { return dropped_; }

  // For the device.
  enum class Outcome { idle, dropped, completed };
  /// Does one step of the device's work: receives or drops one arrival, or refuses one bad descriptor.
  Outcome run();

 private:
  bool has_room() { return descriptors_.peek() != nullptr && completions_.vacancy() != nullptr; }
  Outcome fill(const ReceiveDescriptor& descriptor);
  Outcome drop();
  void complete(const ReceiveCompletion& completion);

  int port_;
  udp::Bounces& bounces_;
  const KeyTable& keys_;
  Ring<ReceiveDescriptor> descriptors_;
  Ring<ReceiveCompletion> completions_;
  udp::ArrivalReader reader_;
  std::size_t used_bytes_ = 0;  ///< The bytes of the oldest posted buffer that arrivals have filled so far.
  std::unique_ptr<std::byte[]> discard_buffer_ = std::make_unique_for_overwrite<std::byte[]>(udp::kLargestArrival);
  std::atomic<std::uint64_t> dropped_ = 0;
};

}  // namespace sennit::direct
