// The one packet of the handshake, signed with the job's key. reliable/session/sessions.hpp says how it is used.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/secret.hpp"
#include "sennit/address.hpp"
#include "wire/packet.hpp"

namespace sennit::wire {

struct Hello {
  static constexpr std::size_t kBytes = 103;

  std::uint64_t nonce = 0;       ///< The sender's half of the session.
  std::uint64_t echo = 0;        ///< The receiver's half, or 0 in a first greeting.
  std::uint64_t next_nonce = 0;  ///< Not 0 if the sender holds this session open: its half of the one after.
  std::uint64_t incarnation = 0;
  Timestamp timestamp = 0;
  Timestamp echo_timestamp = 0;  ///< The timestamp that came with `echo`.
  Address from;
  Address to;
  std::uint16_t packet_bytes = 0;   ///< The largest that the sender can take.
  std::chrono::milliseconds age{};  ///< Of the sender's incarnation, up to about a minute.
  bool encrypted = false;
  bool first_session = false;  ///< The sender has held no other session with the incarnation that it is answering.
  bool crowd = false;          ///< The sender knows so many peers that thousands may be waiting for it at once.

  bool holds_open() const { return next_nonce != 0; }
};

std::array<std::byte, Hello::kBytes> sign(const Hello& hello, const Secret& job_key);
/// Nothing, unless the packet is a hello of this version signed with this key. Its timestamps stay short.
std::optional<Hello> verify(ConstBytes packet, const Secret& job_key);

}  // namespace sennit::wire
