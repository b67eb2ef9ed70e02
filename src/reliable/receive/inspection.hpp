// What a lane finds out about an arrival without any state of its session: which packets are intact, and which form
// trains. The caller still judges each train's age and place before a byte of it lands.
#pragma once

#include <bit>
#include <span>

#include "sennit/datagram_provider.hpp"
#include "wire/cipher.hpp"

namespace sennit::reliable {

struct SessionKey {
  std::uint64_t session_id = 0;
  wire::KeyName name{};
};

class Inspection {
 public:
  Inspection() = default;
  /// Verifies the arrival's packets, as far as they belong to the session of the first. With a `cipher` it decrypts
  /// them in place, provided that their session is among `keys`.
  Inspection(const Arrival& arrival, wire::Cipher* cipher, std::span<const SessionKey> keys);

  /// Whether the packet of the arrival that begins here has been verified.
  bool has_verified(ConstBytes packet) const { return (bits_from(verified_, packet) & 1) != 0; }
  /// How many packets from here on are verified and full, and each continue the train of the one before.
  std::size_t train_at(ConstBytes packets) const { return std::countr_one(bits_from(continuing_, packets)); }
  /// Whether all of the arrival's packets have been verified.
  bool is_complete() const { return complete_; }
  /// The key with which the packets were decrypted, if they were.
  const wire::KeyName& key() const { return key_; }

 private:
  static constexpr std::size_t kMostPackets = 64;

  std::uint64_t bits_from(std::uint64_t mask, ConstBytes packet) const {
    const auto at = static_cast<std::size_t>(packet.data() - start_);
    return mask != 0 && at % packet_bytes_ == 0 && at / packet_bytes_ < kMostPackets ? mask >> at / packet_bytes_ : 0;
  }

  const std::byte* start_ = nullptr;
  std::size_t packet_bytes_ = 0;
  std::uint64_t verified_ = 0, continuing_ = 0;  ///< One bit for each packet, from the lowest.
  bool complete_ = false;
  wire::KeyName key_;
};

}  // namespace sennit::reliable
