// What one machine tells another over the machine link (link/machine_link.hpp), signed with the job's key.
#pragma once

#include <optional>
#include <vector>

#include "base/secret.hpp"
#include "sennit/address.hpp"
#include "wire/packet.hpp"

namespace sennit::wire {

struct Heartbeat {
  static constexpr std::size_t kFixedBytes = 67, kBytesPerProcess = 5;
  static constexpr std::size_t kMostProcesses = 255;
  static constexpr int kStampBytes = 5;

  enum class Purpose : std::uint8_t {
    question,  ///< The sender's machine waits for the receiver's.
    reminder,  ///< It does not, but the receiver's had been asking, and has fallen silent.
    answer,    ///< To either of those.
    ping,      ///< The sender checks its own port.
    pong,
    wake,  ///< To an idle neighbour: the process at `from` waits for our machine.
  };

  struct Process {
    static constexpr std::uint8_t kUnknownAge = 127;

    std::uint16_t port = 0;
    std::uint16_t incarnation = 0;  ///< Its low bits.
    /// How long ago it last ran with a port that worked, in units of `age_unit_ms`, rounded up.
    std::uint8_t age = 0;
    /// Whether it is leaving packets unread or unanswered for want of time.
    bool behind = false;

    bool operator==(const Process&) const = default;
  };

  Purpose purpose = Purpose::question;
  std::uint64_t machine = 0;  ///< A number that is the same for all processes that share the sender's state.
  Address from{};
  std::uint64_t stamp = 0;     ///< The sender's clock, in a form that only its own machine reads.
  std::uint64_t echo = 0;      ///< A stamp of the receiver's machine, or 0.
  std::uint32_t held_ms = 0;   ///< How long ago that stamp arrived.
  std::uint16_t machines = 0;  ///< How many machines the sender's has met.
  std::uint32_t age_unit_ms = 0;
  std::vector<Process> processes{};

  bool operator==(const Heartbeat&) const = default;
};

inline bool is_heartbeat(ConstBytes packet) {
  return packet.size() >= kPrefixBytes && kind_of(packet) == Kind::heartbeat;
}

/// Encodes a heartbeat that only the endpoint at `to` accepts, padded with zeros to `least_bytes`.
std::vector<std::byte> sign(const Heartbeat& heartbeat, const Address& to, const Secret& job_key,
                            std::size_t least_bytes);
/// Decodes a heartbeat. Returns nothing unless it is of this version, and was signed for `to` with this key.
std::optional<Heartbeat> verify_heartbeat(ConstBytes packet, const Address& to, const Secret& job_key);

}  // namespace sennit::wire
