#include "observe/endpoint_observer.hpp"

#include <limits>

namespace sennit::observe {
namespace {

template <class Count>
void count_up(Count& count) {
  if (count != std::numeric_limits<Count>::max()) ++count;
}

}  // namespace

void EndpointObserver::noticed(TraceEvent event, PeerIndex peer, std::uint64_t detail) noexcept try {
  if (trace_) trace_->noticed(event, peer, detail);
  const auto reason = Errc(detail);
  if (event == TraceEvent::retransmission) {
    count_up(histories_[peer].retransmissions);
  } else if (event == TraceEvent::probe) {
    count_up(histories_[peer].probes);
  } else if (event == TraceEvent::session_ended && is_failure(reason)) {
    count_up(histories_[peer].sessions_failed);
    histories_[peer].last_failure = reason;
  } else if (History* history = histories_.find(peer); history != nullptr && event == TraceEvent::session_opened) {
    history->last_failure = Errc::ok;
  }
} catch (const std::bad_alloc&) {
  // It goes uncounted.
}

}  // namespace sennit::observe
