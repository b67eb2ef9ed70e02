// Messages that the application has put back, because their receives matched just as it gave up on them.
//
// Their senders have been told of success, so each is kept whole, outside every budget. They match before all others,
// in the order in which they first matched: the application sees what it would have seen had it never given up. One
// outlives its sender's closing, but not the failure of its session (P5). Its sender was told of success, so the loss
// must not be silent: the receive that would have had it fails, as with a half-received message. Nothing at all is left
// of it once its sender is known to have restarted.
#pragma once

#include <map>
#include <vector>

#include "messaging/matching/receives.hpp"

namespace sennit::messaging {

class ReturnedMessages {
 public:
  ReturnedMessages(SharedState& shared, Receives& receives) : shared_(shared), receives_(receives) {}

  /// As `Endpoint::put_back`.
  Status put_back(PeerIndex from, const Completion& received, ConstBytes bytes);
  /// Ends a new receive or peek with the earliest message that it matches. Returns false if there is none.
  bool satisfy(Receive& receive) { return !messages_.empty() && give_earliest(receive); }

  bool is_claimed(Claim claim) const;
  /// Ends a receive or discard with the message for which `is_claimed` holds.
  void give_claimed(Receive& receive, Claim claim);

  /// The peer has restarted. All that has matched from it so far is dropped, and is refused if it is put back later.
  void fence(PeerIndex peer);
  /// All that has matched from the peer so far is lost, also if it is put back later.
  void session_failed(PeerIndex peer, Errc reason);

 private:
  struct Message {
    MessageHeader header;
    std::vector<std::byte> bytes;
    bool claimed = false;
  };
  using Messages = std::map<Claim, Message>;

  struct Failure {
    Claim first_after{};
    Errc reason = Errc::ok;
  };

  /// Why a message is lost, or `ok`.
  Errc loss_of(PeerIndex peer, Claim claim) const;
  bool is_fenced(PeerIndex peer, Claim claim) const;
  [[gnu::noinline]] bool give_earliest(Receive& receive);
  /// Returns whether the message was taken, which a peek that only looks does not do.
  bool give(Receive& receive, Messages::iterator entry);

  SharedState& shared_;
  Receives& receives_;
  Messages messages_;
  std::map<PeerIndex, Claim>
      fences_;             ///< For each peer that has restarted, the first claim that is not of an old life.
  Claim fence_for_all_{};  ///< Takes the place of an entry in `fences_` for which there was no memory.
  std::map<PeerIndex, Failure> failures_;  ///< The latest of each peer.
  Failure failure_of_all_;                 ///< Likewise for `failures_`.
};

}  // namespace sennit::messaging
