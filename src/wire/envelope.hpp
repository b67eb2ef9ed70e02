// The header of the paths layer. It goes in front of an ordinary packet, which it covers only on the way to a relay, or
// in front of a few bytes of its own. Every envelope says how an answer can take the same path back, so neither a relay
// nor the receiver needs to remember anything. docs/internals/protocol.md draws the layout.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/secret.hpp"
#include "base/sip_hash.hpp"
#include "sennit/address.hpp"
#include "wire/packet.hpp"

namespace sennit::wire {

struct Envelope {
  static constexpr std::size_t kBytes = 65;
  /// The most bytes of the paths layer's own that may follow an envelope, so that both fit the smallest packet.
  static constexpr std::size_t kMostBodyBytes = 512 - kBytes;
  using Sealed = std::array<std::byte, kBytes>;

  enum class Purpose : std::uint8_t {
    deliver,       ///< What follows, if anything, is a packet for the receiver. It came directly.
    forward,       ///< What follows is for `via`. The receiver is asked to relay it.
    relayed,       ///< As `deliver`, but by way of the relay `via`.
    adapter_list,  ///< The source's nonce in the session follows, and the addresses of its adapters.
  };
  /// The steps of path validation, after PATH_CHALLENGE and PATH_RESPONSE in RFC 9000, section 8.2.
  enum class Step : std::uint8_t {
    none,
    challenge,
    response,  ///< It echoes the challenge's timestamp, and is itself a challenge to the other side.
    confirm,   ///< It echoes the response's timestamp, and says that its sender has moved to this path.
    ping,      ///< It asks for a `pong`. The two only measure a path, and move nobody to it.
    pong,
    search,      ///< A challenge on a path that is only a guess. Relays pass on few of them.
    burst_ping,  ///< A ping in every packet of a burst, which draws one pong.
  };

  Purpose purpose = Purpose::deliver;
  Step step = Step::none;
  std::uint8_t flow = 0;        ///< The flow that the source sent the envelope on, which is below 16.
  std::uint8_t reply_flow = 0;  ///< The flow on which the receiver is to answer, which is below 16.
  Address source{};             ///< The address of the endpoint that first sent it, however it was relayed.
  /// The destination if it is to be forwarded, the relay if it was relayed, and else the source's adapter that sent it.
  Address via{};
  /// The sender's clock when it sealed the envelope. It and `echo` are read as their low 40 bits, and not widened.
  Timestamp timestamp = 0;
  Timestamp echo = 0;

  /// Whether padding of `kMostBodyBytes` follows in place of a packet, so that the step shows that data can pass.
  static bool is_padded(Step step) {
    return step == Step::challenge || step == Step::search || step == Step::response || step == Step::burst_ping;
  }

  bool operator==(const Envelope&) const = default;
  bool carries_packet() const { return purpose <= Purpose::relayed; }
};

/// The bytes after the envelope, or all of them if they do not begin with one. Nothing is verified.
inline ConstBytes without_envelope(ConstBytes bytes) {
  const bool has_one = bytes.size() >= Envelope::kBytes && kind_of(bytes) == Kind::envelope;
  return has_one ? bytes.subspan(Envelope::kBytes) : bytes;
}

/// Whether the envelope that the bytes begin with claims to be a step of path validation with no packet behind it.
bool is_path_trial(ConstBytes bytes);

/// The source that the envelope names, if the bytes begin with one. Nothing is checked.
std::optional<Address> claimed_source(ConstBytes bytes);
/// Likewise the relay that it has come by, if any.
std::optional<Address> claimed_relay(ConstBytes bytes);

/// Signs and checks envelopes with a key derived from the job's. The tag also covers the address of the one endpoint
/// that may accept it, so an envelope that was sent to one is worthless at any other.
class EnvelopeKey {
 public:
  explicit EnvelopeKey(const Secret& job_key);

  /// Encodes and signs an envelope for one receiver. `body` is what will follow it, unless that is a packet.
  Envelope::Sealed seal(const Envelope& envelope, const Address& receiver, ConstBytes body = {}) const;
  /// Finishes a `forward` envelope, which no relay takes without this. Its tag becomes an HMAC that covers the whole
  /// packet too, and the packet's checksum and id are masked. Whoever takes the port of a relay that has exited is sent
  /// packets of sessions that live on, and must neither learn their ids nor get altered copies relayed later.
  void bind_packet(Bytes envelope_and_packet) const;
  /// Decodes the envelope that the bytes begin with. Returns nothing unless it was sealed for this receiver. The packet
  /// behind a `forward` envelope is checked too, and unmasked in place.
  std::optional<Envelope> open(Bytes bytes, const Address& receiver) const;

 private:
  std::uint64_t tag_of(ConstBytes sealed, const Address& receiver, ConstBytes body) const;
  std::uint64_t tag_with_packet(std::uint64_t envelope_tag, ConstBytes packet) const;
  void toggle_mask(Bytes envelope_and_packet) const;

  SipHash hash_, mask_hash_;
  Secret relay_key_;
};

}  // namespace sennit::wire
