#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/chunked_array.hpp"
#include "sennit/address.hpp"

namespace sennit {

/// The library's own number for an address: dense, and never reused. Every layer indexes its state by it.
enum class PeerIndex : std::uint32_t {};

constexpr std::uint32_t number(PeerIndex peer) { return static_cast<std::uint32_t>(peer); }

/// Each layer's small record for every peer.
template <class T>
using PerPeer = ChunkedArray<T, PeerIndex>;

/// Every address that the application has named or that has proved to hold the job's key.
class PeerTable {
 public:
  /// A packet names its session by this many bits of index.
  static constexpr std::uint32_t kMaxPeers = 1 << 24;

  /// The address's index, new if need be. Throws `Error` when the table is full.
  PeerIndex intern(const Address& address);
  /// As `intern`, for an address that a peer claims: nothing if it is new, and `most` have come in this way before.
  std::optional<PeerIndex> admit(const Address& address, std::size_t most);
  std::optional<PeerIndex> find(const Address& address) const;
  const Address& address_of(PeerIndex peer) const { return *addresses_.find(peer); }
  std::uint32_t size() const { return size_; }

 private:
  static constexpr std::uint32_t kEmpty = ~0U;

  std::size_t slot_of(const Address& address) const;
  void grow();

  PerPeer<Address> addresses_;
  std::vector<std::uint32_t> slots_ = std::vector<std::uint32_t>(16, kEmpty);  ///< Open addressing; holds indexes.
  std::uint32_t size_ = 0;
  std::uint32_t admitted_ = 0;
};

}  // namespace sennit
