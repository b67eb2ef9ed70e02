#pragma once

#include <memory>
#include <vector>

#include "bench/payloads.hpp"
#include "bench/peer_group.hpp"

namespace sennit::tool::bench {

/// One rank's part in one round of an incast: messages of one size, from or to each of its partners.
struct Part {
  bool receives = false;
  std::vector<int> partners;
  std::size_t messages = 0;
  std::size_t size = 0;
  std::uint64_t round = 0;
  Bytes space;  ///< For a receiver: room for all of them.

  /// Decides a message's contents.
  Tag tag(int sender, std::size_t number) const { return round << 48 | Tag(sender) << 24 | number; }
  Bytes buffer(std::size_t partner, std::size_t number) const {
    return space.subspan((partner * messages + number) * size, size);
  }
};

/// What moves an incast's messages: Sennit, or the kernel's TCP to compare with. Every rank calls each in turn.
class Carrier {
 public:
  virtual ~Carrier() = default;
  /// Before the clock starts.
  virtual void prepare(const Part& part) = 0;
  /// Returns when this rank's messages are all sent or received.
  virtual void move(const Part& part) = 0;
  /// What has happened since the last call.
  virtual Tally take_tally() = 0;
};

/// With `first_contact`, senders use a new endpoint or connection for each round.
std::unique_ptr<Carrier> make_sennit_carrier(PeerGroup& group, const Payloads& payloads, bool first_contact);
std::unique_ptr<Carrier> make_tcp_carrier(PeerGroup& group, const Payloads& payloads, bool first_contact);

}  // namespace sennit::tool::bench
