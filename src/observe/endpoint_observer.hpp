#pragma once

#include <optional>

#include "observe/trace.hpp"
#include "sennit/settings.hpp"

namespace sennit::observe {

/// What has gone wrong with one peer so far.
struct History {
  std::uint32_t retransmissions = 0;
  std::uint16_t probes = 0;
  std::uint8_t sessions_failed = 0;
  /// The error with which the peer's last session failed. It is `ok` again once a new session has opened.
  Errc last_failure = Errc::ok;
};

/// An endpoint's observer. It keeps each peer's history, at no cost in memory while all is well, and the trace if the
/// settings ask for one.
class EndpointObserver final : public TraceEventObserver {
 public:
  /// Throws `Error` if the trace cannot be opened, unless this process has opened it before.
  EndpointObserver(const Settings& settings, const Address& self, Trace::PeerNamer name_peer);

  void noticed(TraceEvent event, PeerIndex peer, std::uint64_t detail) noexcept override;

  History history_of(PeerIndex peer) const;
  Trace* trace() { return trace_ ? &*trace_ : nullptr; }

 private:
  struct Failures {
    std::uint8_t count = 0;
    Errc last = Errc::ok;
  };

  // Each has its own table, so that the probes which any busy machine draws take no room for the others.
  PerPeer<decltype(History::retransmissions)> retransmissions_;
  PerPeer<decltype(History::probes)> probes_;
  PerPeer<Failures> failures_;
  std::optional<Trace> trace_;
};

}  // namespace sennit::observe
