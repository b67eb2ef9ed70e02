// Posts transfers on a channel without ever refusing one. What the channel has no room for waits here, in order for
// each peer and direction, and what the channel rejects ends in a completion like any other failure.
#pragma once

#include <vector>

#include "job/collectives/channel.hpp"

namespace sennit::collectives {

class PostQueue {
 public:
  explicit PostQueue(Channel& channel) : channel_(channel) {}

  Channel& channel() const { return channel_; }
  /// Posts or queues a transfer, and returns whether a completion will follow. For an inject one does only if it could
  /// not be posted at once.
  bool post(Transfer transfer);
  /// Cancels the listener's unmatched receives, and all that it has waiting here.
  void cancel(Listener& listener);
  /// Ends all transfers that have been posted with the peer, as if its timeout had passed.
  void give_up(const Address& peer) { channel_.give_up(peer); }
  /// Drops all that waits here, without completions.
  void clear() {
    waiting_.clear();
    ended_.clear();
  }
  /// Posts what there is room for now, and delivers the completions of what was rejected or canceled here.
  void advance() {
    if (!waiting_.empty() || !ended_.empty()) [[unlikely]] {
      catch_up();
    }
  }

 private:
  void catch_up();
  void retry_waiting();
  void end(const Transfer& transfer, Status status);

  Channel& channel_;
  std::vector<Transfer> waiting_;
  std::vector<Completion> ended_;
};

}  // namespace sennit::collectives
