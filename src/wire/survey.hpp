// What `sennit top` asks a machine, and what that answers. docs/internals/survey.md describes the exchange.
#pragma once

#include <optional>
#include <vector>

#include "base/secret.hpp"
#include "sennit/address.hpp"
#include "wire/packet.hpp"

namespace sennit::wire {

/// One rank, at the moment when it was asked. Its bytes travel as they are.
struct RankSample {
  static constexpr std::int32_t kUnknownRank = -1;

  // Totals since the rank's endpoints were opened.
  std::uint64_t bytes_sent = 0, bytes_received = 0, shm_bytes_sent = 0, packets_sent = 0, retransmissions = 0;
  std::uint32_t rtt_us = 0;
  std::int32_t rank = kUnknownRank;  ///< The one that its launcher gave it.
  std::uint16_t round = 0;           ///< That of the question which it was taken for.
  std::uint16_t port = 0;            ///< That of the application's endpoint.
  /// Those of the library's own endpoints beside it, or 0.
  std::array<std::uint16_t, 4> other_ports{};
  std::uint8_t is_waiting = 0;  ///< 1 if the program was in a wait or a poll, and had a core.
  /// 1 if no pending operation names a peer, or if a receive from any peer is younger than all that do.
  std::uint8_t may_wait_for_anybody = 0;
  /// 1 if an operation with `waits_for` needs nothing more of either program, and only the network holds it up.
  std::uint8_t is_transferring = 0;
  std::uint8_t is_starved = 0;  ///< 1 if it got a core so late that it may have caught up since the others' samples.
  /// The peer of such an operation, or else of its latest pending one. It has port 0 if there is none.
  Address waits_for;
  std::array<Address, 3> also_waits_for{};  ///< The peers of further pending operations, the latest first.

  bool operator==(const RankSample&) const = default;
};
static_assert(std::has_unique_object_representations_v<RankSample>);

struct Survey {
  /// What QUIC takes any path to carry (RFC 9000, section 14).
  static constexpr std::size_t kMostBytes = 1200;
  // An answer or a question with so many fits into that.
  static constexpr std::size_t kMostSamples = 7, kMostContacts = 8, kMostPorts = 512;

  enum class Purpose : std::uint8_t {
    question,
    exploration,  ///< A question that also asks for ranks and machines of which the asker may not know.
    call,         ///< From the rank that was asked to its neighbours: take a sample.
    answer,
  };

  /// A question and its answers may go by way of a third rank, whose paths reach what the asker's socket does not.
  enum class Hop : std::uint8_t {
    direct,
    forward,             ///< Pass this on to `third`.
    forward_and_search,  ///< The same, where nothing has come back lately, so another path is worth a search.
    forwarded,           ///< `third` has passed this on.
  };

  Purpose purpose = Purpose::question;
  Hop hop = Hop::direct;
  Address third{};  ///< It is not sent if the hop is direct.
  std::uint16_t round = 0;
  Address from{};                      ///< The asker, or in an answer the rank that was asked.
  std::vector<std::uint16_t> ports{};  ///< The ranks that the asker knows on that machine.
  std::vector<RankSample> samples{};
  std::vector<Address> contacts{};  ///< Ranks on other machines.

  bool operator==(const Survey&) const = default;
};

inline bool is_survey(ConstBytes packet) { return packet.size() >= kPrefixBytes && kind_of(packet) == Kind::survey; }

/// The key that signs and encrypts surveys. It is the same in every epoch, and lets its holder do nothing else.
Secret survey_key_of(const Secret& job_key);
/// Encodes a survey that only the endpoint at `to` accepts.
std::vector<std::byte> sign(const Survey& survey, const Address& to, const Secret& survey_key);
/// The last step of `sign`, which signs and encrypts bytes that begin with a prefix.
std::vector<std::byte> seal_survey(std::vector<std::byte> packet, const Address& to, const Secret& survey_key);
/// Returns nothing unless the packet is a survey of this version, and was signed for `to` with this key.
std::optional<Survey> verify_survey(ConstBytes packet, const Address& to, const Secret& survey_key);

}  // namespace sennit::wire
