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

History EndpointObserver::history_of(PeerIndex peer) const {
  const auto value = []<class T>(const T* kept) { return kept != nullptr ? *kept : T{}; };
  const Failures failures = value(failures_.find(peer));
  return {value(retransmissions_.find(peer)), value(probes_.find(peer)), failures.count, failures.last};
}

void EndpointObserver::noticed(TraceEvent event, PeerIndex peer, std::uint64_t detail) noexcept try {
  if (trace_) trace_->noticed(event, peer, detail);
  const auto reason = Errc(detail);
  if (event == TraceEvent::retransmission) {
    count_up(retransmissions_[peer]);
  } else if (event == TraceEvent::probe) {
    count_up(probes_[peer]);
  } else if (event == TraceEvent::session_ended && is_failure(reason)) {
    count_up(failures_[peer].count);
    failures_[peer].last = reason;
  } else if (Failures* failures = failures_.find(peer); failures != nullptr && event == TraceEvent::session_opened) {
    failures->last = Errc::ok;
  }
} catch (const std::bad_alloc&) {
  // It goes uncounted.
}

}  // namespace sennit::observe
