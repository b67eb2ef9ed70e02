#include "bootstrap/rank_claim.hpp"

#include <fmt/core.h>

#include "sennit/endpoint.hpp"

namespace sennit::bootstrap {
namespace {

/// Long enough for several retransmissions, and short enough to add to a restart on another machine.
constexpr Duration kAnswerTime = std::chrono::seconds(1);

/// Any live endpoint refuses a read with a key that opens nothing, without its application's help.
bool answers(Domain& domain, const Address& own, const Address& other) {
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  Endpoint endpoint(domain, peers, queue, {.address = Address{own.ip}});
  if (endpoint.address() == other || !endpoint.read(peers.insert(other), {}, {}).ok()) return false;
  const std::optional<Completion> answer = queue.next(kAnswerTime);
  endpoint.close(answer ? kAnswerTime : Duration::zero());
  return answer && (answer->status.ok() || answer->status == Errc::bad_key);
}

}  // namespace

// Both endpoints must answer, since either port alone may have passed to another process of the job.
void refuse_if_held(Domain& domain, const Member& claimant, const RankAddress& holder) {
  const RankAddress& own = claimant.rank_address;
  for (const Address& address : {holder.control(), holder.address}) {
    if (address == own.address || address == own.control()) return;
  }
  if (!answers(domain, own.address, holder.control()) || !answers(domain, own.address, holder.address)) return;
  throw Error(
      Errc::invalid_argument,
      fmt::format("cannot join the job: rank {} is taken by a running process at {}; give each process a rank of "
                  "its own, or stop that one first",
                  claimant.rank, holder.address.to_string()));
}

}  // namespace sennit::bootstrap
