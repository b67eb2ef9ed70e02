#pragma once

#include <array>
#include <deque>

#include "bench/payloads.hpp"
#include "bench/tally.hpp"
#include "sennit/endpoint.hpp"

namespace sennit::tool::bench {

/// Endpoints in a domain of their own, which count what goes wrong rather than throw. A message's contents follow
/// from its tag.
class Station {
 public:
  /// `host` is this machine on the job's network.
  Station(const Payloads& payloads, const Address& host, std::size_t endpoints = 1);

  Endpoint& endpoint(std::size_t number = 0) { return endpoints_[number]; }
  std::vector<Address> addresses() const;
  Peer insert(const Address& address) { return peers_.insert(address); }
  Address address_of(Peer peer) const { return peers_.address_of(peer).value(); }

  /// How many receives can be posted without a wait.
  std::size_t most_receives() const { return fabric_.settings().receive_queue; }
  /// These two wait for completions for as long as they are told to try again.
  void send(Peer to, Tag tag, std::size_t size, std::size_t endpoint = 0);
  void receive(Peer from, Tag tag, Bytes buffer, const ReceiveOptions& options = {}, std::size_t endpoint = 0);
  /// Waits for some completions. Throws if none comes for minutes.
  std::span<const Completion> completions();
  void complete_all();
  /// Waits in the library, while nothing is pending.
  void rest(Duration time) { queue_.next(time); }
  /// Counts a received message as wrong unless it has this tag's contents.
  void check(Tag tag, ConstBytes message) { tally_.wrong += !payloads_.matches(tag, message); }

  /// What has happened since the last call.
  Tally take_tally();

 private:
  template <class Post>
  void post(Post attempt);

  const Payloads& payloads_;
  Fabric fabric_;
  Domain domain_{fabric_};
  AddressVector peers_{domain_};
  CompletionQueue queue_{domain_};
  std::deque<Endpoint> endpoints_;
  std::array<Completion, 128> completions_;
  std::size_t pending_ = 0;
  Tally tally_;
  Statistics reported_;
};

}  // namespace sennit::tool::bench
