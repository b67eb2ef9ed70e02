#include "bindings/libfabric/mpi/probed_peers.hpp"

#include <fmt/core.h>

#include "bindings/libfabric/mpi/client.hpp"
#include "bindings/libfabric/mpi/ranks.hpp"

namespace sennit::plugin {

void ProbedPeers::note_peek(sennit::Endpoint& endpoint, Peer peer) {
  thread_local Time next_look;
  const Time now = std::chrono::steady_clock::now();
  if (now < next_look) return;
  next_look = now + kLookPeriod;
  const std::lock_guard lock(mutex_);
  std::erase_if(watches_, [&](const auto& each) { return now - each.second.probed_at >= kInterest; });
  if (!is_called_by({"MPI_Probe", "MPI_Mprobe"})) return;
  Watch& watch = watches_[peer];
  watch.probed_at = now;
  if (!watch.request.test()) return;
  const Completion end = watch.request.wait();
  if (const Errc failure = end.status.code(); is_peer_failure(failure)) {
    end_mpi_job(fmt::format("a probe for a message from peer {} failed: {}", static_cast<std::uint32_t>(peer),
                            explain(failure)),
                failure, end.address);
  }
  watch.request = endpoint.async_watch(peer, {.outlasts_closing = true});
}

}  // namespace sennit::plugin
