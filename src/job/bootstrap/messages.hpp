// What ranks and the bootstrap server say to each other. These travel as ordinary Sennit messages, so only holders of
// the job's key can send one. Decoding trusts nothing all the same, and does no I/O.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "sennit/address.hpp"
#include "sennit/buffers.hpp"
#include "sennit/status.hpp"

namespace sennit::bootstrap {

using Rank = std::uint32_t;
using Message = std::vector<std::byte>;

/// Where a rank's two endpoints are: the application's, and beside it the one for the bootstrap server and collectives.
struct RankAddress {
  Address address;
  std::uint16_t control_port = 0;
  /// The port of the rank's membership endpoint, or 0 unless the job survives failures.
  std::uint16_t monitor_port = 0;
  std::uint16_t padding = 0;
  std::uint64_t incarnation = 0;  ///< The incarnation that all of the rank's endpoints have, in every epoch.

  Address control() const { return {address.ip, control_port}; }
  bool operator==(const RankAddress&) const = default;
};

struct Member {
  Rank rank = 0;
  std::uint32_t job_size = 0;  ///< The number of ranks in the job, as this rank's launcher gave it.
  RankAddress rank_address;

  bool operator==(const Member&) const = default;
};

/// A request to the bootstrap server, or to the machine's relay. Answers go straight to each member's control endpoint.
struct Request {
  enum class Kind : std::uint8_t {
    /// These members are joining. They get the address table, through the tree of ranks, once all have arrived.
    arrive,
    rejoin,   ///< A restarted rank takes its place with these addresses.
    give_up,  ///< The member has waited long enough, and asks who is missing.
    refresh,  ///< Who has rejoined since `epoch`?
    /// A job that survives failures is running, and these are some of its members. With no members, it has finished.
    announce,
    /// A replacement asks for the job. It is answered with the members that were last announced, if any were.
    inquire,
  };
  static constexpr std::size_t kMaxMembers = 64;
  static constexpr std::size_t kMaxBytes = 3072;

  Kind kind = Kind::arrive;
  std::uint32_t epoch = 0;
  std::vector<Member> members;

  bool operator==(const Request&) const = default;
};

/// Every rank's addresses. Neighbouring ranks on one machine share its IP address, so a rank costs 12 bytes.
struct AddressTable {
  std::uint32_t epoch = 0;  ///< How many times a rank has rejoined the job so far.
  bool pass_on = false;     ///< Whether the receiver should send the table on, down the tree of ranks.
  std::vector<RankAddress> rank_addresses;

  bool operator==(const AddressTable&) const = default;
};

/// The answer to `refresh`, and to `inquire`.
struct Rejoined {
  std::uint32_t epoch = 0;
  std::vector<Member> members;

  bool operator==(const Rejoined&) const = default;
};

struct Refusal {
  static constexpr std::size_t kMaxText = 1000;
  /// The code with which an arrival is refused by a server at which a running job has been announced, and that it did
  /// not start from.
  static constexpr Errc kAlreadyRunning = Errc::revoked;

  Errc code = Errc::invalid_argument;
  std::string text;

  bool operator==(const Refusal&) const = default;
};

using Answer = std::variant<AddressTable, Rejoined, Refusal>;

Message encode(const Request& request);
Message encode(const Answer& answer);
std::optional<Request> decode_request(ConstBytes bytes);
std::optional<Answer> decode_answer(ConstBytes bytes);

/// The most bytes that an answer can have, in a job of this size.
constexpr std::size_t max_answer_bytes(std::size_t job_size) {
  return 2 * Refusal::kMaxText + sizeof(Member) * job_size;
}

}  // namespace sennit::bootstrap
