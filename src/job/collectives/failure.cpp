#include "job/collectives/failure.hpp"

#include <fmt/core.h>

namespace sennit::collectives {

Failure Failure::as_recoverable_by(Rank member) const {
  const bool is_anothers_trouble = culprit != member && (cause == Cause::local || cause == Cause::aborted);
  if (!is_anothers_trouble || is_peer_failure(code) || code == Errc::invalid_argument) return *this;
  return {.sequence = sequence, .culprit = culprit, .reporter = member, .code = Errc::revoked, .cause = Cause::gave_up};
}

// A rank whose epoch is revoked can send nothing.
bool Failure::is_valid(std::size_t group_size) const {
  return is_failure(code) && cause <= Cause::gave_up && culprit < group_size && reporter < group_size &&
         !revocation.failed_rank();
}

std::string Failure::describe(const std::function<int(Rank)>& number_of) const {
  const int blamed = number_of(culprit);
  switch (cause) {
    case Cause::peer:
      return fmt::format("rank {} failed in a collective: {}", blamed, explain(code));
    case Cause::disagreement:
      return fmt::format(
          "ranks {0} and {1} {2}: in call {3} of their group, rank {0} called {4} and rank {1} called {5}", blamed,
          number_of(reporter), culprit_call.difference_from(reporter_call), sequence + 1, culprit_call.describe(),
          reporter_call.describe());
    case Cause::uneven_counts:
      return fmt::format(
          "the ranks gave different numbers of bytes to a collective: in call {} of their group, some "
          "rank's receive count is not what its peer sends",
          sequence + 1);
    case Cause::local:
      return fmt::format("rank {} could not do its part in call {} of the group ({}); its own error says why", blamed,
                         sequence + 1, name(code));
    case Cause::missed_notices:
      return fmt::format("rank {} was out of reach while very many of its groups failed, so all its groups fail",
                         blamed);
    case Cause::gave_up:
      return fmt::format("rank {} aborted the group, or could not go on in it: call `recover`", blamed);
    case Cause::aborted:
      break;
  }
  if (code == Errc::revoked) return Status(code).caused_by(revocation.failed_rank()).describe();
  return fmt::format("rank {} {}, so the group's collectives fail", blamed,
                     code == Errc::closed ? "closed its endpoint" : "aborted the group");
}

}  // namespace sennit::collectives
