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
  /// It names no incarnation, so an access to a region whose key was chosen fails with `ambiguous_restart`.
  Peer insert(const Address& address);
  /// Inserts the address, and names the incarnation that is there, from `Endpoint::identity` of an endpoint that is
  /// enabled. The first operation then needs no round trip to open a session. It is meant for that incarnation: if the
  /// peer has restarted since, and `restarted` was not called, it may fail with `peer_restarted`, as in an open
  /// session. The first read, write or atomic that finds the successor always does, and there is a `restarted` event.
  /// So does every access to a region of the successor's whose key was chosen, until the successor is named.
  Peer insert(const Identity& identity) {
    return identity.incarnation != 0 ? insert(identity.address, identity.incarnation) : insert(identity.address);
  }
  Peer insert(const Address& address, std::uint64_t incarnation);
  /// Points a number at another address. What is pending stays with the old one, and so does the incarnation that was
  /// named. Refused if the address is listed under another number.
  Status replace(Peer peer, const Address& address);
  /// Says that the peer is now this incarnation, at its old address or a new one. Once this returns, nothing from an
  /// earlier one matches, and what was pending with one has failed. A message that had matched already is the
  /// program's: if Python has put it back, the next receive still gets it. The successor's messages stay, even if it
  /// has closed. If there is a session with the address, this waits for an answer: a round trip, or the peer timeout.
  /// Nothing fails if the peer was this incarnation already.
  ///
  /// The incarnation that the number stood for may still be running. Every endpoint of the process refuses it for good,
  /// and its operations fail with `written_off`. Any other that was met at the old address is refused until you give
  /// its identity to this vector. If none was met or named, this vector's endpoints ignore whoever has the old address
  /// at the time of the call, until you list that again. Use `replace` for a peer that has only moved. If an earlier
  /// call has replaced the `successor` itself, this one is out of date: it changes nothing, and fails with
  /// `peer_restarted`.
  Status restarted(Peer peer, const Identity& successor) {
    return restarted(peer, successor.address, successor.incarnation);
  }
  Status restarted(Peer peer, const Address& address, std::uint64_t incarnation);
  /// The same, where the successor is whoever is at the address. If nobody answers, and messages from there are waiting
  /// that may be an earlier holder's, this keeps them and fails with `ambiguous_restart`. Call it again with the
  /// identity.
  Status restarted(Peer peer, const Address& address);
  /// As `restarted` at the peer's present address, for a caller that cannot tell. Messages that were adopted when the
  /// peer closed stay, and so does the incarnation that was named.
  Status may_have_restarted(Peer peer);
  /// Says that you hold no chosen key of an incarnation of the peer that has gone. If the one that was meant has, the
  /// accesses that you post from now on may reach such regions of the next. It neither waits nor drops a message. It is
  /// for a caller that cannot learn identities, or whose peers never choose a key twice.
  Status forget_keys(Peer peer);
  /// Frees the peer's number. Operations that are pending go on, and complete with `kUnlistedPeer` as their peer.
  /// Completions and events that you have yet to read lose the number too, here as in `replace`.
  Status remove(Peer peer);
  /// Replaces the list of endpoints that have no number here, but may relay for us, and we for them, as those with one
  /// may. It is for a member of a large job that inserts only the few peers that it talks to. See docs/paths.md.
  void set_relays(std::vector<Address> addresses);

  std::optional<Address> address_of(Peer peer) const;
  /// The incarnation that was last given to `insert` or `restarted` for the peer, or 0 if none was.
  std::uint64_t incarnation_of(Peer peer) const;
  /// The peer's address, with that incarnation.
  std::optional<Identity> identity_of(Peer peer) const;
  std::optional<Peer> find(const Address& address) const;
  std::size_t size() const;

 private:
  friend fabric::Access;
  std::shared_ptr<fabric::AddressVectorState> state_;
};

}  // namespace sennit
