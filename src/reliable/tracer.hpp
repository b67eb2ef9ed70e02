#pragma once

#include "transport/observer.hpp"

namespace sennit::reliable {

/// Tells the endpoint's observer of unusual events, if it has one.
class Tracer {
 public:
  explicit Tracer(TraceEventObserver* observer = nullptr) : observer_(observer) {}

  void trace(TraceEvent event, PeerIndex peer, std::uint64_t detail = 0) const {
    if (observer_ != nullptr) observer_->noticed(event, peer, detail);
  }

 private:
  TraceEventObserver* observer_;
};

}  // namespace sennit::reliable
