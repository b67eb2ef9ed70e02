// How things fail. Set-up throws `Error`; the data path returns and completes with `Status`, and never throws,
// except in a forked child (docs/api.md).
#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "sennit/export.hpp"

namespace sennit {

enum class Errc : std::uint8_t {
  ok,
  try_again,         ///< The endpoint's queue is full. Poll for completions, then repeat the call.
  invalid_argument,  ///< The call makes no sense as given.
  unknown_peer,      ///< The peer is not in the address vector.
  too_large,         ///< The operation is larger than one of `Limits` allows.
  truncated,         ///< The receive buffer was smaller than the message. Both sides get this.
  no_message,        ///< A peek found nothing.
  canceled,          ///< The operation was ended by `cancel`, or by closing the endpoint.
  bad_key,           ///< The target has no region with this key.
  out_of_bounds,     ///< The access does not lie within the region.
  access_denied,     ///< The region was registered without this right.
  misaligned,        ///< An atomic's target is not aligned to its type.
  unsupported,       ///< The operation does not exist for this type, as with a bitwise atomic on floating point.
  // From here to `revoked`, `is_peer_failure` holds.
  no_route,          ///< No allowed provider reaches the peer.
  peer_unreachable,  ///< The peer stayed silent for the deadline: it is paused or cut off, or its machine is down.
  peer_restarted,    ///< The peer's address now belongs to a new incarnation.
  peer_closed,       ///< The peer closed its endpoint.
  peer_exited,       ///< The peer's own machine has proved that it is gone: it crashed, was killed or has exited.
  peer_refused,      ///< The peer holds another job key, or disagrees about encryption.
  version_mismatch,  ///< The peer runs a release of Sennit with another wire version.
  session_reset,     ///< The peer is alive but had given us up, as after a long pause or partition.
  path_drops_data,   ///< The peer answers small packets, but data never arrives: a black-holed MTU.
  protocol_error,    ///< The peer violated the protocol.
  revoked,           ///< A rank has failed, or has called `Job::revoke`. `Job::recover` begins the next epoch.
  written_off,       ///< The job has gone on without this process, or has put another in its place.
  timed_out,         ///< A wait ran out of time. The operations it waited for go on.
  closed,            ///< This endpoint is closed, or was inherited through `fork`.
  out_of_resources,  ///< Memory, descriptors or registrations ran out.
  bad_setting,       ///< A setting is mistyped or out of range.
  system,            ///< The operating system refused; the message says what.
  data_lost,         ///< A checkpoint cannot be restored: every copy of some rank's part is gone or corrupt.

  ambiguous_restart,  ///< `restarted`, or an access under a chosen key, needs the peer's `Identity`.
  device_memory,      ///< A buffer is in a GPU's memory, which the CPU cannot touch.
  values_differ,      ///< An accumulate might finish what other values began. See `Accumulation::digest`.
  overtaken,          ///< In Python, a receive has a message that was given up after a later one had been shown.
};

/// What a failed operation did at its peer.
enum class Outcome : std::uint8_t { happened, did_not_happen, may_have_happened };

/// The enumerator's name, such as "peer_unreachable".
SENNIT_API std::string_view name(Errc code);
/// The cause in a few words and, where there is one, the remedy.
SENNIT_API std::string_view explain(Errc code);
/// The outcome in words: "happened", "did not happen" or "may have happened".
SENNIT_API std::string_view explain(Outcome outcome);

/// Whether the code blames a peer or the path to it, and not the caller. These are what `Job::recover` can mend.
SENNIT_API bool is_peer_failure(Errc code);

class SENNIT_API Error : public std::runtime_error {
 public:
  Error(Errc code, const std::string& message) : std::runtime_error(message), code_(code) {}
  Errc code() const { return code_; }

 private:
  Errc code_;
};

/// What an operation or a collective throws if `is_peer_failure(code())`. Catch this, and not `Error`, before
/// `Job::recover`: any other error is the caller's own, and would come again in every epoch.
class SENNIT_API PeerFailed : public Error {
 public:
  PeerFailed(Errc code, const std::string& message, std::optional<int> rank) : Error(code, message), rank_(rank) {}
  /// The peer that failed, which in a job is a rank. There is none if it has no number, or if the epoch was revoked by
  /// a rank that knew of no failure. Several may have failed: `Recovery::lost` is what the survivors agree on.
  std::optional<int> rank() const { return rank_; }

 private:
  std::optional<int> rank_;
};

/// Throws `PeerFailed` if the code is a peer's failure, and otherwise `Error`.
[[noreturn]] SENNIT_API void throw_error(Errc code, const std::string& message, std::optional<int> failed_rank);

class [[nodiscard]] SENNIT_API Status {
 public:
  constexpr Status() = default;
  /// Makes the status of a call that was refused, so that the operation did not happen; or, for `ok`, a success.
  constexpr Status(Errc code) : Status(code, code == Errc::ok ? Outcome::happened : Outcome::did_not_happen) {}
  constexpr Status(Errc code, Outcome outcome) : code_(code), outcome_(static_cast<unsigned>(outcome) & 3) {}

  /// The same status, naming the rank whose failure is its cause.
  constexpr Status caused_by(std::optional<int> rank) const {
    Status named = *this;
    named.failed_rank_plus_one_ = static_cast<unsigned>(rank.value_or(-1) + 1) & 0x3fffff;
    return named;
  }

  constexpr bool ok() const { return code_ == Errc::ok; }
  constexpr Errc code() const { return code_; }
  constexpr Outcome outcome() const { return static_cast<Outcome>(outcome_); }
  /// For `Errc::revoked`, the rank whose failure ended the epoch, if one is known.
  constexpr std::optional<int> failed_rank() const {
    return failed_rank_plus_one_ == 0 ? std::nullopt : std::optional<int>(failed_rank_plus_one_ - 1);
  }
  constexpr bool operator==(Errc code) const { return code_ == code; }

  /// The cause and the remedy in words, as `explain(code())` gives them, with the failed rank.
  std::string describe() const;
  /// Throws `Error` unless ok.
  void check() const {
    if (!ok()) throw_error(code_, describe(), failed_rank());
  }

 private:
  Errc code_ = Errc::ok;
  std::uint32_t outcome_ : 2 = 0;
  /// The failed rank plus one, or 0 if none is known. It is packed so that a `Completion` does not grow.
  std::uint32_t failed_rank_plus_one_ : 22 = 0;
};

}  // namespace sennit
