#pragma once

#include <array>
#include <exception>
#include <functional>
#include <memory>
#include <string>

#include "job/collectives/signature.hpp"
#include "sennit/status.hpp"

namespace sennit::collectives {

/// Why a group's calls fail. It is plain bytes, and is sent to every member.
struct Failure {
  enum class Cause : std::uint8_t {
    peer,            ///< A transfer with `culprit` failed.
    disagreement,    ///< `culprit` and `reporter` made different calls.
    uneven_counts,   ///< In an all-to-all or exchange, some rank expects another size than it is sent.
    local,           ///< `culprit` could not do its part: its arguments were wrong, or its operation threw.
    aborted,         ///< `culprit` aborted the group, or closed its endpoint.
    missed_notices,  ///< `culprit` was silent while more of its groups failed than the others remember.
    gave_up,         ///< What `local` and `aborted` are to the other ranks.
  };

  Sequence sequence = 0;  ///< The sequence number of the first call that fails. Earlier ones may still succeed.
  Signature culprit_call{}, reporter_call{};
  Rank culprit = 0, reporter = 0;
  Errc code = Errc::canceled;
  Cause cause = Cause::aborted;
  std::array<std::uint8_t, 2> padding{};
  /// If the code is `revoked`, the status of the revocation. It names a rank of the job, who need not be a member.
  Status revocation{};

  /// What it is to `member`. Another rank's own trouble must be a `PeerFailed`,
  /// since the program ends on any other error. Wrong arguments are left as they are: a recovery would not mend them.
  Failure as_recoverable_by(Rank member) const;
  /// Whether a rank could have sent this to another, in a group of so many.
  bool is_valid(std::size_t group_size) const;
  /// Explains the failure for people. `number_of` gives the number by which they know a member.
  std::string describe(const std::function<int(Rank)>& number_of) const;
  std::optional<int> failed_rank(const std::function<int(Rank)>& number_of) const {
    return cause == Cause::peer ? number_of(culprit) : revocation.failed_rank();
  }
};

/// Stands in the engine for what a reduction's own operation has thrown, which the engine must not destroy.
struct OperationThrew {
  std::shared_ptr<const std::exception_ptr> exception;
};

/// Whether a transfer that failed with this code has waited for its peer for a whole timeout.
constexpr bool means_silence(Errc code) { return code == Errc::peer_unreachable || code == Errc::path_drops_data; }
/// Whether a peer whose transfer failed with this code may still be alive, and waiting for us.
constexpr bool may_come_back(Errc code) { return means_silence(code) || code == Errc::session_reset; }
/// Whether a peer whose transfer failed with this code is gone, perhaps of its own accord.
constexpr bool means_departure(Errc code) {
  return code == Errc::peer_closed || code == Errc::peer_exited || code == Errc::no_route;
}
/// Whether a call can fail with this code. As the status of a request, `ok` and `timed_out` would say that the call has
/// succeeded, or that it goes on.
constexpr bool is_failure(Errc code) { return code != Errc::ok && code != Errc::timed_out && code <= Errc::data_lost; }

}  // namespace sennit::collectives
