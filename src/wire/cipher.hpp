// AES-256-GCM for session packets. The header stays readable and is authenticated; the rest is encrypted,
// and a trailer carries the packet number, which is the nonce, and the tag. Each direction of each session has a key
// of its own.
//
// Invariant: no nonce is used twice under one key. A session's packets are numbered consecutively, as its replay window
// needs, yet an idle session keeps no counter: it resumes at `first_unused_number()`, which no session has reached.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <memory>
#include <optional>

#include "base/secret.hpp"
#include "wire/packet_key.hpp"

namespace sennit::wire {

class Cipher {
 public:
  static constexpr std::size_t kTrailerBytes = 24;

  explicit Cipher(const Secret& job_key);

  std::uint64_t first_unused_number() const { return first_unused_number_; }
  /// Call with the end of a run of numbers that another cipher will use under the same keys.
  void reserve_up_to(std::uint64_t end) { first_unused_number_ = std::max(first_unused_number_, end); }
  /// The number of a packet that `decrypt` has accepted.
  static std::uint64_t number_of(ConstBytes packet) { return load<std::uint64_t>(packet.last(kTrailerBytes).data()); }
  /// Encrypts a packet that ends with room for the trailer. Its body is encrypted in place or, if `body` is given, as
  /// it is copied from there.
  void encrypt(const KeyName& name, std::uint64_t number, Bytes packet, const std::byte* body = nullptr);
  /// Decrypts a packet in place, and returns its number. If it is not authentic, returns nothing and leaves garbage.
  std::optional<std::uint64_t> decrypt(const KeyName& name, Bytes packet);

 private:
  /// Expanded keys for 8,000 peers would take megabytes, so they are cached, and derived again after a miss.
  struct CachedKey {
    std::optional<KeyName> name;
    PacketKey key;
  };

  const PacketKey& keyed(const KeyName& name);

  Secret job_key_;
  std::array<CachedKey, 64> cache_;
  std::uint64_t first_unused_number_ = 0;
};

}  // namespace sennit::wire
