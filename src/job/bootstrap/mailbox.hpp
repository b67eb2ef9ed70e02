#pragma once

#include <list>
#include <map>
#include <memory>

#include "base/clock.hpp"
#include "base/library_epoch.hpp"
#include "job/bootstrap/messages.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::bootstrap {

inline constexpr Tag kRequestTag = 0;
inline constexpr Tag kAnswerTag = 1;
/// No message has this tag, so a receive for it ends only when its sender fails.
inline constexpr Tag kWatchTag = 3;

/// A live peer takes a message, and the library gives up on a dead one, within this time.
inline constexpr Duration kPeerTimeout = std::chrono::seconds(10);

/// How one send or receive ended.
struct TransferResult {
  Operation operation = Operation::send;
  Tag tag = 0;
  std::optional<Address> peer;  ///< The peer that the transfer was posted for. Empty for a receive from anyone.
  Status status;
  std::shared_ptr<Message> message;
  bool is_answer = false;  ///< Whether `Mailbox::answer` sent it.
  Address sender{};        ///< Whose message a receive has got.

  bool received(Tag with) const { return operation == Operation::receive && tag == with; }
  bool sent(Tag with) const { return operation == Operation::send && tag == with; }
};

/// An endpoint that names peers by address and owns the buffers of its operations, so that its user may walk away
/// from them, as by an exception.
class Mailbox {
 public:
  /// By default it is in the library's own epoch, so that nothing it sends can reach an application's endpoint.
  Mailbox(Domain& domain, const Address& address, std::uint64_t incarnation = 0, std::uint32_t epoch = kLibraryEpoch,
          bool peers_have_started = true);
  /// Makes the mailbox of a new epoch, which takes over the predecessor's sockets as `Endpoint::successor` does.
  Mailbox(Domain& domain, Mailbox& predecessor, std::uint32_t epoch);
  ~Mailbox();

  Address address() const { return endpoint_.address(); }
  void send(const Address& to, Tag tag, std::shared_ptr<Message> message);
  void send(const Address& to, Tag tag, Message message) {
    send(to, tag, std::make_shared<Message>(std::move(message)));
  }
  /// Sends an answer to an address that a peer has named. It is dropped if several earlier ones to that address have
  /// yet to be received, and nothing is kept for the address once they have.
  void answer(const Address& to, const Answer& answer);
  /// Whether so many answers have yet to be received that no more requests should be taken.
  bool owes_too_much() const;
  /// Posts a receive. If it names a sender, it fails when that sender does. Like a send, it either throws, or ends in
  /// one result.
  void expect(std::optional<Address> from, Tag tag, std::size_t max_bytes);
  /// Waits for the next send or receive to end. Returns nothing at the deadline, or after `interrupt`.
  std::optional<TransferResult> next(Time deadline);
  /// Waits until every send has ended or the deadline has passed, and discards the results meanwhile.
  void finish_sending(Time deadline);
  /// The same for the answers alone.
  void finish_answering(Time deadline);
  /// Makes a waiting `next` return. It may be called from any thread.
  void interrupt() { queue_.interrupt(); }

  /// Lends the endpoint to another user, who must then read the queue and pass the mailbox's completions to `complete`.
  Endpoint& endpoint() { return endpoint_; }
  AddressVector& peers() { return peers_; }
  CompletionQueue& queue() { return queue_; }
  void complete(const Completion& completion);
  /// The next result among the completions that were passed to `complete`, if any. It neither waits nor reads the
  /// queue.
  std::optional<TransferResult> next_ended();

 private:
  void add(TransferResult transfer);
  void post_waiting();
  Status post(TransferResult& transfer, std::uint32_t label);
  bool sending() const;

  /// The transfers that have yet to be posted, because the endpoint's queue was full.
  std::list<TransferResult> waiting_;
  /// A transfer moves from list to list, which cannot fail for lack of memory.
  std::map<std::uint32_t, std::list<TransferResult>> posted_;
  std::list<TransferResult> ended_;
  std::map<Address, int> answers_owed_;  ///< How many answers each address has yet to receive.
  std::size_t bytes_owed_ = 0;
  std::uint32_t next_label_ = 0;
  AddressVector peers_;
  CompletionQueue queue_;
  Endpoint endpoint_;
};

}  // namespace sennit::bootstrap
