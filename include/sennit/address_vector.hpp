#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sennit/address.hpp"
#include "sennit/fabric.hpp"
#include "sennit/status.hpp"

namespace sennit {

namespace fabric {
class AddressVectorState;
}

/// Numbers the peers of one or more endpoints. Inserting sends nothing: sessions open on first use.
class SENNIT_API AddressVector {
 public:
  explicit AddressVector(Domain& domain);
  AddressVector(AddressVector&&) noexcept;
  AddressVector& operator=(AddressVector&&) noexcept;
  ~AddressVector();

  /// Gives the address the lowest free number. An address that is listed already keeps the number it has.
  Peer insert(const Address& address);
  /// Inserts the address, and names the incarnation that is there, from `Endpoint::incarnation` of an endpoint that is
  /// enabled. The first operation then needs no round trip to open a session. It is meant for that incarnation: if the
  /// peer has restarted since, and `restarted` was not called, it may fail with `peer_restarted`, as in an open
  /// session. A read, write or atomic that finds the successor always does, and there is a `restarted` event.
  Peer insert(const Address& address, std::uint64_t incarnation);
  /// Points a number at another address. What is pending stays with the old one.
  /// Refused if the address is listed under another number.
  Status replace(Peer peer, const Address& address);
  /// Says that the peer has restarted at this address, which may be its old one. Once this returns, nothing from its
  /// old incarnation is delivered, and what is posted reaches the new one. What was pending with the old one fails. If
  /// there is a session with the address, this waits until whoever is there answers: a round trip, or up to the peer
  /// timeout if nobody does. Nothing fails if the peer has not restarted after all.
  ///
  /// The new incarnation's messages stay even if it has closed since. Unless it is named, the last one that was met at
  /// the address is taken for it, if that is not known to be old. At the old address the one that was named, or else
  /// met first, is old. So is a later one, unless it answers or the address is found vacant, for which this waits.
  ///
  /// The old incarnation may still be running. If this process has met it or was given it by `insert`, all of its
  /// endpoints refuse it for good, and its operations fail with `written_off`. So use `replace` for a peer that has
  /// only moved. If yet another incarnation has been met at the old address, that may be a later life or a stranger. It
  /// is refused too, but only until that address is given a number again. If the address is the old one and nobody
  /// answers there, all this begins when another incarnation is met there.
  Status restarted(Peer peer, const Address& address);
  /// The same, and names the new incarnation, as `insert` does. 0 names none.
  Status restarted(Peer peer, const Address& address, std::uint64_t incarnation);
  /// As `restarted` at the peer's present address, for a caller that cannot tell. Messages that were adopted when the
  /// peer closed stay, and so does the incarnation that was named.
  Status may_have_restarted(Peer peer);
  /// Frees the peer's number. Operations that are pending go on, and complete with `kUnlistedPeer` as their peer.
  Status remove(Peer peer);
  /// Replaces the list of endpoints that have no number here, but may relay for us, and we for them, as those with one
  /// may. It is for a member of a large job that inserts only the few peers that it talks to. See docs/paths.md.
  void set_relays(std::vector<Address> addresses);

  std::optional<Address> address_of(Peer peer) const;
  /// The incarnation that was given when the peer was inserted, or 0 if none was.
  std::uint64_t incarnation_of(Peer peer) const;
  std::optional<Peer> find(const Address& address) const;
  std::size_t size() const;

 private:
  friend fabric::Access;
  std::shared_ptr<fabric::AddressVectorState> state_;
};

}  // namespace sennit
