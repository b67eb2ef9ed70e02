#pragma once

#include <vector>

#include "job/collectives/channel.hpp"
#include "job/collectives/slot_memory.hpp"
#include "sennit/counter.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::collectives {

/// The channel of a real job. Background transfers are counted by `background`, whose descriptor wakes the driver.
class EndpointChannel final : public Channel {
 public:
  EndpointChannel(Endpoint& endpoint, AddressVector& peers, Counter& background)
      : endpoint_(&endpoint), peers_(peers), background_(background) {}

  Status post(const Transfer& transfer) override;
  bool cancel(Listener& listener) override { return endpoint_ != nullptr && endpoint_->cancel(&listener); }
  void give_up(const Address& peer) override;
  std::optional<Address> sender_of(const Completion& received) override;
  void leave_last_words(std::uint64_t words) override {
    if (endpoint_ != nullptr) endpoint_->leave_last_words(words);
  }
  std::optional<std::uint64_t> last_words_of(const Address& peer) override;
  std::optional<std::uint64_t> words_left_at(const Address& address) override;
  Duration silence_of(const Address& peer) override;
  Duration press_machine_of(const Address& peer) override;
  Time last_local_proof_of(const Address& peer) override;
  bool can_bundle() const override;
  std::uint64_t draw_memory_name() override;
  std::shared_ptr<void> attach_memory(std::uint64_t name, std::size_t size_bytes, const Address& neighbour) override;
  bool is_open() const override;
  bool keep_spinning(Spin& spin) override;
  /// Whether a buffered send may still fail. No counter sees that, so the driver has to look now and then.
  bool has_buffered() const { return has_buffered_; }
  bool recheck_buffered();
  /// Whether a send that nobody waits for has been posted to the network since the queue was last read. The endpoint
  /// may be holding it back, to share a packet with the next.
  bool may_hold_sends() const { return may_hold_sends_; }
  void reading_queue() { may_hold_sends_ = false; }
  /// Lets go of the endpoint, which is never touched again. Later posts get `closed`.
  void detach() { endpoint_ = nullptr; }
  bool detached() const { return endpoint_ == nullptr; }

 private:
  bool shares_memory_with(Peer peer);

  Endpoint* endpoint_;
  AddressVector& peers_;
  Counter& background_;
  bool has_buffered_ = false, may_hold_sends_ = false;
  std::size_t strangers_ = 0;  ///< How many senders `sender_of` has added to the peers.
  /// For each peer's number, whether its route was shared memory when it was first sent something.
  std::vector<std::optional<bool>> shares_memory_;
  SlotMemory slot_memory_;
};

}  // namespace sennit::collectives
