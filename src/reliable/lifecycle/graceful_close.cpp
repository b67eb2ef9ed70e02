#include "reliable/lifecycle/graceful_close.hpp"

#include <utility>

#include "base/assert.hpp"

namespace sennit::reliable {
namespace {

// At 30% loss, the peer misses all of them 4 times in a thousand million.
constexpr std::uint8_t kFins = 16;
constexpr Duration kFinGap = std::chrono::milliseconds(1);

}  // namespace

void GracefulClose::begin() {
  if (std::exchange(begun_, true)) return;
  sessions_.all().for_each([&](PeerIndex peer, const Session& session) {
    if (session.state != Session::State::closed) to_close_.push_back(peer);
  });
}

std::size_t GracefulClose::lingering_peers() const {
  return std::max<std::size_t>(sessions_.live(), packet_builder_.idle() ? 0 : 1);
}

void GracefulClose::run(Time now) {
  if (!begun_ || now < next_drain_) return;
  next_drain_ = now + kFinGap;
  int fins_in_slice = kPeersInSlice;
  std::erase_if(to_close_, [&](PeerIndex peer) {
    const Session& session = sessions_[peer];
    if (session.state == Session::State::closed || session.close_reason != Errc::ok) return true;
    if (client_.backlog(peer).bytes != 0 || fins_in_slice == 0) return false;
    if (session.state == Session::State::connecting) {
      sessions_.abort(peer, Errc::closed);
      return true;
    }
    // A session that has been quiet is owed nothing, and gets one FIN that is not retransmitted.
    const bool quiet = session.active == nullptr;
    ActiveSession& active = active_sessions_.of(peer, now);
    if (!active.out.idle()) {
      if (active.fins.request_final_ack()) keepalive_.probe(peer, now);
      return false;
    }
    active.fins.begin(quiet ? 1 : kFins);
    send_fin(active, now);
    --fins_in_slice;
    return true;
  });
}

void GracefulClose::cut_short(Time now) {
  for (const PeerIndex peer : std::exchange(to_close_, {})) {
    if (!sessions_[peer].usable()) continue;
    transmitter_.send_last(active_sessions_.of(peer, now), wire::AckRequest::fin, now);
    packet_builder_.flush();
  }
}

void GracefulClose::send_fin(ActiveSession& active, Time now) {
  SENNIT_ASSERT(begun_ && active.fins.begun());
  transmitter_.send_last(active, wire::AckRequest::fin, now);
  if (active.fins.sent()) {
    sessions_.abort(active.peer, Errc::closed);
    return;
  }
  active.handshake_timer.answered();
  active.handshake_timer.start(now, active.out.rtt().pto() + kFinGap, {}, jitter_);
  active_sessions_.arm(active, now);
}

}  // namespace sennit::reliable
