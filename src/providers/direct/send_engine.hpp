#pragma once

#include "providers/direct/key_table.hpp"
#include "providers/direct/ring.hpp"
#include "providers/udp/burst_sender.hpp"

namespace sennit::direct {

/// The adapter's sending half: its two rings, and what the device's thread does between them.
class SendEngine {
 public:
  SendEngine(const udp::Socket& port, const KeyTable& keys, std::size_t depth);

  // For the host.
  bool post(const Burst& burst);
  std::optional<CompletionStatus> poll();
  bool has_completion() const { return completions_.peek() != nullptr; }

  // For the device.
  bool has_work() const { return descriptors_.peek() != nullptr; }
  /// Executes some descriptors, in order. Returns false if there were none, or the port is busy.
  bool run();

 private:
  CompletionStatus check(const SendDescriptor& descriptor) const;
  void complete(CompletionStatus status);

  const KeyTable& keys_;
  ProviderLimits limits_;
  Ring<SendDescriptor> descriptors_;
  Ring<CompletionStatus> completions_;
  /// How many more descriptors the host may post. A place is free again only once the host has polled its completion.
  std::size_t credits_;
  udp::BurstSender sender_;
  std::vector<Burst> batch_;
};

}  // namespace sennit::direct
