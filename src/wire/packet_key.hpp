// Authenticated encryption of session packets. The header stays readable and is authenticated; the body is encrypted,
// and a trailer carries the packet number, which is the nonce, and the tag.
//
// Invariant, which the caller keeps: no number is sealed twice under one `KeyName`.
#pragma once

#include <cstdint>
#include <cstring>
#include <memory>
#include <span>

#include "base/secret.hpp"
#include "wire/aegis/aegis.hpp"
#include "wire/aes_gcm/aes_gcm.hpp"
#include "wire/packet_run.hpp"

namespace sennit::wire {

enum class Suite : std::uint8_t { aes_256_gcm, aegis_128l };

/// The bit of a nonce by which its owner offers AEGIS. A session is its two nonces, which the hellos sign and each key
/// is derived from. So its sides cannot disagree about the suite, and nobody else can change it.
inline constexpr std::uint64_t kOffersAegis = std::uint64_t{1} << 63;

/// Names one direction of one session.
struct KeyName {
  std::uint64_t sender_nonce = 0;
  std::uint64_t receiver_nonce = 0;
  std::uint64_t sender_incarnation = 0;
  std::uint64_t receiver_incarnation = 0;

  Suite suite() const {
    return (sender_nonce & receiver_nonce & kOffersAegis) != 0 ? Suite::aegis_128l : Suite::aes_256_gcm;
  }
  bool operator==(const KeyName&) const = default;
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
  /// Derives the key for the name's suite, which this processor must be able to run.
  PacketKey(const Secret& job_key, const KeyName& name);

  explicit operator bool() const { return aegis_ != nullptr || gcm_ != nullptr; }

  /// Encrypts packets whose headers are written, and writes their trailers, with the numbers from `first_number` on.
  /// `bodies` says for each packet where its plaintext is: in its own body, or outside all of the packets. If it is
  /// empty, all are encrypted in place. Each byte is read once, so the tags are right even if a source is changing.
  void seal(PacketRun run, std::uint64_t first_number, std::span<const std::byte* const> bodies = {}) const;
  /// Decrypts each packet in place, says in `authentic` whether it is so, and returns how many are. The body of one
  /// that is not becomes zeros. The packets may have any size and any numbers.
  std::size_t open(PacketRun run, std::span<bool> authentic) const;

  void seal(Bytes packet, std::uint64_t number, const std::byte* body = nullptr) const {
    seal(PacketRun{packet.data(), packet.size()}, number, {&body, body != nullptr ? 1U : 0U});
  }
  bool open(Bytes packet) const {
    bool authentic = false;
    return open({packet.data(), packet.size()}, {&authentic, 1}) == 1;
  }

 private:
  /// An `Aegis::Key` that is wiped when it goes.
  struct WipedKey : Aegis::Key {
    WipedKey() : Aegis::Key{} {}
    WipedKey(const WipedKey&) = default;
    WipedKey& operator=(const WipedKey&) = default;
    ~WipedKey() { explicit_bzero(data(), size()); }
  };

  const Aegis* aegis_ = nullptr;  ///< Either this is set, with its key, or `gcm_` is.
  WipedKey aegis_key_;
  std::shared_ptr<const AesGcm> gcm_;
};

}  // namespace sennit::wire
