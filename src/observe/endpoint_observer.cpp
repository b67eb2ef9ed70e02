#include "observe/endpoint_observer.hpp"

#include <atomic>
#include <limits>

namespace sennit::observe {
namespace {

template <class Count>
void count_up(Count& count) {
  if (count != std::numeric_limits<Count>::max()) ++count;
}

}  // namespace

// A bad setting shows at a job's start. What befalls the file later must not fail the endpoints of a recovery.
EndpointObserver::EndpointObserver(const Settings& settings, const Address& self, Trace::PeerNamer name_peer) {
  if (settings.trace.empty()) return;
  static std::atomic<std::size_t> hash_of_opened_path;
  const std::size_t hash = std::hash<std::string>{}(settings.trace);
  try {
    trace_.emplace(settings.trace, self, std::move(name_peer));
    hash_of_opened_path = hash;
  } catch (const Error& error) {
    if (hash_of_opened_path != hash) throw;
    report_incomplete_trace(error);
  }
}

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
