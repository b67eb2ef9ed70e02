#include "reliable/session/graceful_close.hpp"

#include <utility>

#include "reliable/send/transmission.hpp"

namespace sennit::reliable {
namespace {

// At 30% loss, the peer misses all of them 4 times in a thousand million.
constexpr std::uint8_t kFins = 16;
constexpr Duration kFinGap = std::chrono::milliseconds(1);

}  // namespace

void GracefulClose::begin() {
  if (std::exchange(begun_, true)) return;
  shared_.sessions.all().for_each([&](PeerIndex peer, const Session& session) {
    if (session.state != Session::State::closed) to_close_.push_back(peer);
  });
}

std::size_t GracefulClose::lingering_peers() const {
  return std::max<std::size_t>(shared_.sessions.live(), shared_.packet_builder.idle() ? 0 : 1);
}

void GracefulClose::run(Time now) {
  if (!begun_ || now < next_drain_) return;
  next_drain_ = now + kFinGap;
  int fins_in_slice = kPeersInSlice;
  std::erase_if(to_close_, [&](PeerIndex peer) {
    const Session& session = shared_.sessions[peer];
    if (session.state == Session::State::closed || session.close_reason != Errc::ok) return true;
    if (shared_.client.backlog(peer).bytes != 0 || fins_in_slice == 0) return false;
    if (session.state == Session::State::connecting) {
      active_sessions_.abort(peer, Errc::closed);
      return true;
    }
    // A session that has been quiet is owed nothing, and gets one FIN that is not retransmitted.
    const bool quiet = session.active == nullptr;
    ActiveSession& active = active_sessions_.of(peer, now);
    if (!active.out.idle()) {
      if (!std::exchange(active.final_ack_requested, true)) keepalive_.probe(peer, now);
      return false;
    }
    active.fins_left = quiet ? 1 : kFins;
    send_fin(active, now);
    --fins_in_slice;
    return true;
  });
}

void GracefulClose::cut_short(Time now) {
  for (const PeerIndex peer : std::exchange(to_close_, {})) {
    if (!shared_.sessions[peer].usable()) continue;
    Transmission(shared_, active_sessions_.of(peer, now), now).send_last(wire::AckRequest::fin);
    shared_.packet_builder.flush();
  }
}

void GracefulClose::send_fin(ActiveSession& active, Time now) {
  Transmission(shared_, active, now).send_last(wire::AckRequest::fin);
  if (--active.fins_left == 0) {
    active_sessions_.abort(active.peer, Errc::closed);
    return;
  }
  active.handshake_timer.answered();
  active.handshake_timer.start(now, active.out.rtt().pto() + kFinGap, {}, shared_.network.random);
  active_sessions_.arm(active, now);
}

}  // namespace sennit::reliable
