// Authenticated encryption of session packets. The header stays readable and is authenticated; the body is encrypted,
// and a trailer carries the packet number, which is the nonce, and the tag.
//
// Invariant, which the caller keeps: no number is sealed twice under one `KeyName`.
#pragma once

#include <cstdint>
#include <memory>
#include <span>

#include "base/secret.hpp"
#include "wire/aes_gcm/aes_gcm.hpp"

namespace sennit::wire {

/// Names one direction of one session.
struct KeyName {
  std::uint64_t sender_nonce = 0;
  std::uint64_t receiver_nonce = 0;
  std::uint64_t sender_incarnation = 0;
  std::uint64_t receiver_incarnation = 0;

  bool operator==(const KeyName&) const = default;
};

/// Packets of one size, at equal distances.
struct PacketRun {
  std::byte* first = nullptr;
  std::size_t packet_bytes = 0;  ///< The size of each, with its header and trailer.
  std::size_t count = 1;
  std::size_t stride = packet_bytes;

  Bytes operator[](std::size_t index) const { return {first + index * stride, packet_bytes}; }
};

/// The key of one direction of one session. It never changes, so any threads may use it at once. A lane keeps a copy,
/// which is cheap and outlives the session.
class PacketKey {
 public:
  static constexpr std::size_t kTrailerBytes = 24;

  /// The number in a packet's trailer. It can be believed once `open` has accepted the packet.
  static std::uint64_t number_of(ConstBytes packet) { return load<std::uint64_t>(packet.last(kTrailerBytes).data()); }

  /// Makes an empty key, which must not be used.
  PacketKey() = default;
  PacketKey(const Secret& job_key, const KeyName& name);

  explicit operator bool() const { return gcm_ != nullptr; }

  /// Encrypts packets whose headers are written, and writes their trailers, with the numbers from `first_number` on.
  /// Each body is encrypted in place or, if `bodies` is given, as it is copied from there. Each byte of `bodies` is
  /// read once, so the tags are right even if it is changing. It must not overlap the packets.
  void seal(PacketRun run, std::uint64_t first_number, const std::byte* bodies = nullptr,
            std::size_t body_stride = 0) const;
  /// Decrypts each packet in place, says in `authentic` whether it is so, and returns how many are. The body of one
  /// that is not becomes zeros. The packets may have any size and any numbers.
  std::size_t open(PacketRun run, std::span<bool> authentic) const;

  void seal(Bytes packet, std::uint64_t number, const std::byte* body = nullptr) const {
    seal(PacketRun{packet.data(), packet.size()}, number, body);
  }
  bool open(Bytes packet) const {
    bool authentic = false;
    return open({packet.data(), packet.size()}, {&authentic, 1}) == 1;
  }

 private:
  std::shared_ptr<const AesGcm> gcm_;
};

}  // namespace sennit::wire
