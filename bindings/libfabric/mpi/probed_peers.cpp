#include "bindings/libfabric/mpi/probed_peers.hpp"

#include <fmt/core.h>

#include "bindings/libfabric/label.hpp"
#include "bindings/libfabric/mpi/client.hpp"
#include "bindings/libfabric/mpi/ranks.hpp"

namespace sennit::plugin {

void ProbedPeers::note_peek(sennit::Endpoint& endpoint, Peer peer, std::uint32_t label) {
  thread_local Time next_look;
  const Time now = std::chrono::steady_clock::now();
  if (now < next_look) return;
  next_look = now + kLookPeriod;
  const std::lock_guard lock(mutex_);
  for (auto& [number, each] : watches_) end_if_lapsed(endpoint, each, now);
  if (!is_called_by({"MPI_Probe", "MPI_Mprobe"})) return;
  const auto number = static_cast<std::uint32_t>(peer);
  Watch& watch = watches_[number];
  watch.probed_at = now;
  if (watch.lapsed) return;
  if (const Errc failure = watch.failure; failure != Errc::ok)
    end_mpi_job(fmt::format("a probe for a message from peer {} failed: {}", number, explain(failure)), failure,
                watch.address);
  if (watch.posted) return;
  const ReceiveOptions options{.context = &watch, .label = label | label::kWatching, .outlasts_closing = true};
  watch.posted = endpoint.watch(peer, options).ok();
}

void ProbedPeers::note_failure(const Completion& failure) {
  if (!is_peer_failure(failure.status.code())) return;
  Watch& watch = *static_cast<Watch*>(failure.context);
  watch.address = failure.address;
  watch.failure = failure.status.code();
}

// One that can be neither withdrawn nor seen to have failed has its completion still in the queue.
void ProbedPeers::end_if_lapsed(sennit::Endpoint& endpoint, Watch& watch, Time now) {
  if (!watch.posted || (!watch.lapsed && now - watch.probed_at < kInterest)) return;
  watch.lapsed = watch.posted = watch.failure.exchange(Errc::ok) == Errc::ok && !endpoint.withdraw(&watch);
}

}  // namespace sennit::plugin
