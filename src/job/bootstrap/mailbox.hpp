#pragma once

#include <deque>
#include <map>
#include <memory>

#include "base/clock.hpp"
#include "job/bootstrap/messages.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::bootstrap {

inline constexpr Tag kRequestTag = 0;
inline constexpr Tag kAnswerTag = 1;
inline constexpr Tag kConfirmationTag = 2;

/// How one send or receive ended.
struct TransferResult {
  Operation operation = Operation::send;
  Tag tag = 0;
  std::optional<Address> peer;  ///< As it was posted.
  Status status;
  std::shared_ptr<Message> message;

  bool received(Tag with) const { return operation == Operation::receive && tag == with; }
  bool sent(Tag with) const { return operation == Operation::send && tag == with; }
};

/// An endpoint that names peers by address and owns the buffers of its operations, so that its user may walk away
/// from them, as by an exception.
class Mailbox {
 public:
  Mailbox(Domain& domain, const Address& address, std::uint64_t incarnation = 0);
  /// Takes the other's sockets over, as `Endpoint::successor` does.
  Mailbox(Domain& domain, Mailbox& predecessor, std::uint32_t epoch);
  ~Mailbox();

  Address address() const { return endpoint_.address(); }
  void send(const Address& to, Tag tag, std::shared_ptr<Message> message);
  void send(const Address& to, Tag tag, Message message) {
    send(to, tag, std::make_shared<Message>(std::move(message)));
  }
  /// Posts a receive. If it names a sender, it fails when that one does.
  void expect(std::optional<Address> from, Tag tag, std::size_t max_bytes);
  /// Nothing at the deadline, or after `interrupt`.
  std::optional<TransferResult> next(Time deadline);
  /// Drops results until every send has ended.
  void finish_sending(Time deadline);
  /// May be called from any thread.
  void interrupt() { queue_.interrupt(); }

  /// For another user of the endpoint, who then reads the queue and hands the mailbox's completions to `complete`.
  Endpoint& endpoint() { return endpoint_; }
  AddressVector& peers() { return peers_; }
  CompletionQueue& queue() { return queue_; }
  void complete(const Completion& completion);
  /// As `next`, but only from what has been handed over.
  std::optional<TransferResult> next_ended();

 private:
  void post_waiting();
  Status post(TransferResult& transfer, std::uint32_t label);
  bool sending() const;

  std::deque<TransferResult> waiting_;  ///< For room in the endpoint's queue.
  std::map<std::uint32_t, TransferResult> posted_;
  std::deque<TransferResult> ended_;
  std::uint32_t next_label_ = 0;
  AddressVector peers_;
  CompletionQueue queue_;
  Endpoint endpoint_;
};

}  // namespace sennit::bootstrap
