#include "job/bootstrap/rank_claim.hpp"

#include <fmt/core.h>

#include "sennit/endpoint.hpp"

namespace sennit::bootstrap {
namespace {

constexpr Duration kClaimLinger = std::chrono::seconds(1);

}  // namespace

// It is sent a read with a key that opens nothing, which it refuses without its application's help.
bool answers(Domain& domain, const Address& own, const Address& other, const JoinWait& wait,
             std::uint64_t incarnation) {
  AddressVector peers(domain);
  CompletionQueue queue(domain);
  Endpoint endpoint(domain, peers, queue, {.address = Address{own.ip}, .peers_have_started = true});
  if (endpoint.address() == other || !endpoint.read(peers.insert(Identity(other, incarnation)), {}, {}).ok())
    return false;
  std::optional<Completion> answer;
  try {
    while (!(answer = queue.next(kOnWaitPeriod))) wait.still_waiting("a sign of life from this rank's last process");
  } catch (...) {
    endpoint.abort();
    throw;
  }
  endpoint.close(kClaimLinger);
  return answer->status.ok() || answer->status == Errc::bad_key;
}

// The holder's own incarnation must answer, since its ports may have passed to other processes.
void refuse_if_held(Domain& domain, const Member& claimant, const RankAddress& holder, const JoinWait& wait) {
  const RankAddress& own = claimant.rank_address;
  for (const Address& address : {holder.control(), holder.address}) {
    if (address == own.address || address == own.control()) return;
  }
  if (!answers(domain, own.address, holder.control(), wait, holder.incarnation) ||
      !answers(domain, own.address, holder.address, wait, holder.incarnation))
    return;
  throw Error(
      Errc::invalid_argument,
      fmt::format("cannot join the job: rank {} is taken by a running process at {}; give each process a rank of "
                  "its own, or stop that one first",
                  claimant.rank, holder.address.to_string()));
}

}  // namespace sennit::bootstrap
