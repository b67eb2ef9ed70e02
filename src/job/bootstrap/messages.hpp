// What ranks and the bootstrap server say to each other. These travel as ordinary Sennit messages, so only holders of
// the job's key can send one. Decoding trusts nothing all the same, and does no I/O.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/machine_adapters.hpp"
#include "job/membership/view.hpp"
#include "sennit/address.hpp"
#include "sennit/buffers.hpp"
#include "sennit/status.hpp"
#include "sennit/time.hpp"

namespace sennit::bootstrap {

using Rank = std::uint32_t;

/// Leaves new elements as they are, so that a buffer for the longest answer takes only the memory of the one that
/// comes.
template <class T>
struct Uninitialised : std::allocator<T> {
  static void construct(T* /*element*/) {}
};
using Message = std::vector<std::byte, Uninitialised<std::byte>>;

/// A number that tells a job from all others, from when it has started: see `job_of`. 0 stands for none.
using JobId = std::uint64_t;

/// How often a process that waits for an answer repeats its request.
inline constexpr Duration kRepeatPeriod = std::chrono::seconds(2);
/// How long the address table is given to come down the tree, before the server sends it to those who still ask. Every
/// rank works through the whole table, and the server can send only a few large ones at a time.
constexpr Duration time_for_table(std::size_t ranks) {
  return std::max<Duration>(kRepeatPeriod, std::chrono::microseconds(250) * ranks);
}
/// For how long an inquiry that is not repeated is still answered.
inline constexpr Duration kInquiryLifetime = 2 * kRepeatPeriod;
/// How soon an inquiry is first repeated, or again after a failure. The gap doubles for as long as they are delivered.
inline constexpr Duration kShortestInquiryGap = std::chrono::milliseconds(100);
constexpr Duration next_inquiry_gap(Duration last) { return std::clamp(2 * last, kShortestInquiryGap, kRepeatPeriod); }

/// A hash of the job's name. Processes join the same job only if theirs are equal.
using JobName = std::uint64_t;

/// Where a rank's endpoints are: the application's, and beside it the library's own.
struct RankAddress {
  Address address;
  std::uint16_t control_port = 0;  ///< The port of the endpoint for collectives.
  /// The port of the rank's membership endpoint, or 0 unless the job survives failures.
  std::uint16_t monitor_port = 0;
  std::uint16_t joining_port = 0;  ///< The port at which the rank awaits the address table.
  std::uint64_t incarnation = 0;   ///< That of the application's and the control endpoint, in every epoch.
  std::uint16_t wide_port = 0;     ///< The port of the endpoint that reaches other teams, or 0 without teams.
  std::uint16_t padding = 0;
  std::uint32_t machine = 0;  ///< The rank's `MachineId`.

  Address control() const { return {address.ip, control_port}; }
  Address joining() const { return {address.ip, joining_port}; }
  bool operator==(const RankAddress&) const = default;
};

struct Member {
  Rank rank = 0;
  std::uint32_t job_size = 0;  ///< The number of ranks in the job, as this rank's launcher gave it.
  RankAddress rank_address;

  bool fits(std::size_t size) const { return job_size == size && rank < size; }
  bool operator==(const Member&) const = default;
};

membership::Member to_member(Rank slot, const RankAddress& rank_address);
/// The identity of the job that starts with these ranks.
JobId job_of(const std::vector<RankAddress>& rank_addresses);

/// A request to the bootstrap server, or to the machine's relay. Tables and refusals go straight to each member.
struct Request {
  enum class Kind : std::uint8_t {
    /// These members are joining. They get the address table, through the tree of ranks, once all have arrived.
    arrive,
    rejoin,   ///< A restarted rank takes its place with these addresses, unless another has since `epoch`.
    give_up,  ///< The member has waited long enough, and asks who is missing.
    /// Who has rejoined since `epoch`? A member says by this that it is in `recover`.
    refresh,
    /// A job that survives failures is running, and these are some of its members. With no members, it has ended.
    announce,
    /// A replacement asks for the job. It is answered with the members that were last announced. If none were,
    /// it is answered at the next announcement, unless that is of a view before `epoch`. A spare first gets a `Notice`.
    inquire,
    repeat,  ///< These members were admitted, and are still waiting. Unlike `arrive`, it displaces nobody.
    /// These ranks will not be restarted: they have ended their part in `job` in order or, if that is 0, never had one.
    ended,
    failed,  ///< The processes with these incarnations have failed, and their launcher has no restart left.
  };
  static constexpr std::size_t kMaxMembers = 64;
  static constexpr std::size_t kMaxBytes = 3584;

  Kind kind = Kind::arrive;
  std::uint32_t epoch = 0;
  std::vector<Member> members;
  JobId job = 0;  ///< The job that the sender is in, or that its rank's last process was in.
  JobName name = 0;
  Address reply_to{};  ///< Where the sender takes a `Notice`, or the answer to `refresh` or `inquire`.
  /// The addresses of the adapters on the members' machine, if they use several: at most `kMostAdapters`.
  std::vector<Ip> adapters{};
  std::uint64_t question = 0;   ///< A number that the answer to `refresh` repeats.
  membership::Shape shape{};    ///< How the members that arrive want the job to begin.
  membership::Ending ending{};  ///< In an `announce` without members, how the job has ended.
  Address root{};  ///< In an `inquire`, the server that a contact point is to ask in turn: see `RootProxy`.

  bool operator==(const Request&) const = default;
};

/// Every rank's addresses. Neighbouring ranks on one machine share its IP address, so a rank costs 14 bytes.
struct AddressTable {
  std::uint32_t epoch = 0;  ///< How many times a rank has rejoined, or all have recovered.
  bool pass_on = false;     ///< Whether the receiver should send the table on, down the tree of ranks.
  std::vector<RankAddress> rank_addresses;
  JobId job = 0;
  /// The incarnations whose places others have taken, oldest first: at most `most_replaced`. They may still be running.
  std::vector<std::uint64_t> replaced{};
  MachineAdapters adapters{};
  std::uint32_t recoveries = 0;  ///< How often all ranks have called `recover`. It is the epoch of their endpoints.

  bool operator==(const AddressTable&) const = default;
};

/// The answer to `refresh`, and to `inquire`.
struct Rejoined {
  std::uint32_t epoch = 0;
  std::vector<Member> members;
  JobId job = 0;
  std::vector<std::uint64_t> replaced{};  ///< As in `AddressTable`, but the first since the question's epoch.
  MachineAdapters adapters{};             ///< Those of the members' machines, in the answer to `refresh`.
  std::uint64_t question = 0;             ///< That of the request, likewise.
  std::uint32_t recoveries = 0;           ///< As in `AddressTable`.

  bool operator==(const Rejoined&) const = default;
};

/// Tells members that their request was heard, and why they must go on waiting. A relay passes it on to each.
struct Notice {
  enum class Reason : std::uint8_t {
    admitted,   ///< They will get the address table.
    running,    ///< A job that survives failures is running, and they can only be its replacements.
    other_job,  ///< The server belongs to another job, or to one in which their ranks have ended.
    no_root,    ///< A `RootProxy` is asking the job's own server for them, which does not answer.
    abandoned,  ///< For spares: the start of their job has failed. Its first ranks may be launched again.
  };

  Reason reason = Reason::admitted;
  std::vector<Member> members;

  bool operator==(const Notice&) const = default;
};

struct Refusal {
  static constexpr std::size_t kMaxText = 1000;

  Errc code = Errc::invalid_argument;
  std::string text;
  membership::Ending ending{};  ///< If the reason is that the job has ended, how it has.

  bool operator==(const Refusal&) const = default;
};

using Answer = std::variant<AddressTable, Rejoined, Refusal, Notice>;

Message encode(const Request& request);
Message encode(const Answer& answer);
std::optional<Request> decode_request(ConstBytes bytes);
std::optional<Answer> decode_answer(ConstBytes bytes);

using membership::most_replaced;

/// The most bytes that an answer can have, in a job of this size.
constexpr std::size_t max_answer_bytes(std::size_t job_size) {
  constexpr std::size_t kBytesPerRank = sizeof(Member) + sizeof(Ip) * (1 + kMostAdapters) + 1;
  return Request::kMaxBytes + kBytesPerRank * job_size + sizeof(std::uint64_t) * most_replaced(job_size);
}

}  // namespace sennit::bootstrap
