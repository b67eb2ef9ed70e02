// A rank's side of the bootstrap server.
#pragma once

#include "job/bootstrap/join_wait.hpp"
#include "job/bootstrap/mailbox.hpp"
#include "job/bootstrap/relay.hpp"

namespace sennit::bootstrap {

/// One request for the address table, repeated until the bootstrap server is there to take it.
class Registration {
 public:
  Registration(Mailbox& mailbox, const Address& root, const Member& self, Request::Kind kind);

  /// Reports through this machine's relay, and becomes that if there is none.
  void use_relay(Domain& domain);
  /// Waits for the address table and passes it down the tree. Throws `Error`, naming who is missing, after the
  /// deadline.
  AddressTable run(const JoinWait& wait);

 private:
  std::optional<AddressTable> work_until(Time deadline, const JoinWait& wait);
  void still_waiting(const JoinWait& wait) const;
  void report();
  void report_ended(Status status);
  AddressTable accept(const TransferResult& transfer);
  void pass_on(const AddressTable& address_table, const std::shared_ptr<Message>& encoded);
  [[noreturn]] void throw_unanswered() const;

  Mailbox& mailbox_;
  Address root_;
  Member self_;
  Request::Kind kind_;
  std::unique_ptr<Relay> relay_;
  std::vector<Member> unreported_;
  /// How many members at the front of `unreported_` are in the request that is on its way.
  std::size_t in_flight_ = 0;
  Time retry_at_{};
};

/// Asks the bootstrap server who has rejoined since `epoch`. Throws `Error` if it is gone.
Rejoined ask_who_rejoined(Mailbox& mailbox, const Address& root, const Member& self, std::uint32_t epoch,
                          const OnWait& on_wait);

}  // namespace sennit::bootstrap
