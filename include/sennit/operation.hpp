// The options of an operation, and the types that name its target.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

namespace sennit {

class Counter;
class Strides;

using Tag = std::uint64_t;

/// Opens one memory region of one incarnation to remote access.
enum class RegionKey : std::uint64_t {};

/// A place in a peer's registered memory. Plain bytes: send it to whoever should have access.
struct RemoteAddress {
  RegionKey key{};
  std::uint64_t offset = 0;

  RemoteAddress operator+(std::uint64_t bytes) const { return {key, offset + bytes}; }
};

/// A message that a peek has reserved.
enum class Claim : std::uint64_t {};

/// Which of the pending sends `Endpoint::hand_over` waits for.
enum class Sends : std::uint8_t {
  copied,  ///< Injects, buffered sends, and those with both `copy` and `quiet`: their caller counts them as sent.
  all,
};

/// The options of sends, reads, writes and atomics. Write `SendOptions`, or just the fields: `{.context = &x}`.
template <class CopyFlag>
struct BasicSendOptions {
  void* context = nullptr;              ///< A pointer of yours, which comes back in the completion.
  std::optional<std::uint64_t> data{};  ///< Immediate data for the peer's completion (sends and writes).
  Counter* counter = nullptr;           ///< Counts the operation when it ends.
  std::uint32_t label = 0;              ///< A number of yours, which comes back in the completion.
  bool untagged = false;                ///< Sends to the peer's untagged receives. The tag is ignored.
  bool quiet = false;                   ///< Puts no completion in the queue on success. A failure always gets one.
  CopyFlag copy{};     ///< Copy the buffer now (at most `Limits::inject_bytes`), yet complete as usual.
  bool fence = false;  ///< This and later operations to the peer start once all earlier ones to it have completed.
  /// More posts follow at once: this one may wait for them, to share a packet.
  /// It took a stream of 8-byte messages from 1.94 to 3.71 million a second. It is off because only the caller knows
  /// what follows, and a last post that says it is held up. Turn it on for all but the last post of a run. See
  /// journal/first-version.md and journal/two-hosts.md.
  bool more = false;
  /// Lets a send of at most `Limits::buffered_bytes` succeed as soon as it is copied, as MPI's ordinary send may.
  /// **This gives up the promise that success means delivery.** If it fails later, it gets a second completion, without
  /// its context; `flush` waits for it as for an inject. If it is longer, has `fence`, or finds no room for the copy,
  /// it is an ordinary send. `counter` counts it once; see `Endpoint::count_late_failures`.
  /// It took an iteration of an MPI solver from 163 to 146 µs, and from 273 to 220 under loss
  /// (journal/costs-of-0.4.md). It is off for the promise. Turn it on where a later failure will do. See
  /// journal/ack-policy.md.
  bool buffered = false;
  /// Treats this one send as `EndpointOptions::unlimited_copies` treats all: its copy neither needs room nor takes any.
  /// It keeps one thread's send from waiting behind another's; no gain in speed was measured. It is off because nothing
  /// then holds its sender back. Turn it on for a send that must not wait. See
  /// journal/bugs/mpi_sender_grows_with_threads.md.
  bool unlimited_copy = false;
  /// For a read, write or accumulate: how the remote bytes lie, from the remote address on. They must be as many as the
  /// buffer's, in a region of one piece that is not sparse. The call copies it.
  const Strides* remote_strides = nullptr;
};

using SendOptions = BasicSendOptions<bool>;

/// A flag that compiles only as the constant `true`.
struct MustCopyATemporary {
  consteval MustCopyATemporary(bool copy) : value(copy) {
    if (!copy) throw "a temporary buffer needs .copy = true";
  }
  bool value;
};

/// The options for sending a temporary, which must spell out `.copy = true`.
using CopyingOptions = BasicSendOptions<MustCopyATemporary>;

struct ReceiveOptions {
  void* context = nullptr;
  Tag ignore = 0;  ///< Tag bits that need not match.
  Counter* counter = nullptr;
  std::uint32_t label = 0;
  bool untagged = false;  ///< Matches untagged sends only. The tag and `ignore` are not looked at.
  bool quiet = false;
  /// Whether it stays posted when the peer that it names closes in good order, as one of MPI's must.
  /// The receive can then still be cancelled; no gain in speed was measured. It is off because one that is not
  /// cancelled waits for ever. Turn it on only where MPI's rules demand it. See
  /// journal/bugs/mpi_finalize_aborts_listening_rank.md.
  bool outlasts_closing = false;
  /// Makes an untagged receive a multi-receive: its one buffer takes message after message, each with a completion,
  /// until fewer than this many bytes are left. The last completion has `buffer_released` set.
  std::optional<std::size_t> multi_min_free{};
};

enum class PeekAction : std::uint8_t {
  look,     ///< Leave the message where it is, for a later receive.
  claim,    ///< Reserve the message for `receive_claimed` or `discard`.
  discard,  ///< Drop the message. Its send succeeds.
};

}  // namespace sennit
