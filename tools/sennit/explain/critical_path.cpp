#include "critical_path.hpp"

#include <algorithm>
#include <unordered_set>

namespace sennit::tool {
namespace {

using Kind = TracedEvent::Kind;

/// Cuts the time of one operation into pieces.
class Cutter {
 public:
  Cutter(const JobTrace& trace, const TracedOperation& operation) : trace_(trace), operation_(operation) {}

  std::vector<Piece> cut(Micros begin) {
    const EndpointId self = operation_.self, peer = operation_.peer;
    const bool incoming = operation_.operation == Operation::receive || operation_.operation == Operation::read;
    collect(self, peer, begin);
    collect(peer, self, begin);
    std::ranges::sort(milestones_, {}, &Stretch::end);
    std::ranges::sort(unread_, {}, &Stretch::begin);
    // Within a machine nothing takes long but for the other process to run.
    const bool local = trace_.endpoints[self].machine == trace_.endpoints[peer].machine && unread_.empty();
    milestones_.push_back({0, operation_.end, local ? Wait::core : Wait::transfer, incoming != local ? peer : self});
    for (const Stretch& milestone : milestones_) {
      for (const Stretch& unread : unread_) {
        add(milestone, begin, std::min(unread.begin, milestone.end));
        add(unread, begin, std::min(unread.end, milestone.end));
      }
      add(milestone, begin, milestone.end);
    }
    return std::move(pieces_);
  }

 private:
  struct Stretch {
    Micros begin, end;
    Wait wait;
    EndpointId whose;
  };

  void collect(EndpointId at, EndpointId about, Micros begin) {
    const std::vector<TracedEvent>& events = trace_.endpoints[at].events;
    for (auto event = std::ranges::lower_bound(events, begin, {}, &TracedEvent::at);
         event != events.end() && event->at <= operation_.end; ++event) {
      if (event->peer != about) continue;
      if (event->kind == Kind::read_late) unread_.push_back({event->at - event->late_by, event->at, Wait::core, at});
      if (event->kind == Kind::session_opened) milestones_.push_back({0, event->at, Wait::handshake, at});
      if (event->kind == Kind::grant) milestones_.push_back({0, event->at, Wait::grant, at});
      if (event->kind == Kind::retransmission) milestones_.push_back({0, event->at, Wait::retransmission, at});
    }
  }

  /// Puts the time from `begin` to `end` down to `cause`, and moves `begin` on.
  void add(const Stretch& cause, Micros& begin, Micros end) {
    if (end <= begin) return;
    pieces_.push_back({cause.wait, trace_.endpoints[cause.whose].process, end - begin});
    begin = end;
  }

  const JobTrace& trace_;
  const TracedOperation& operation_;
  std::vector<Stretch> milestones_, unread_;
  std::vector<Piece> pieces_;
};

const TracedOperation* last_ended(const TracedProcess& process, Micros by) {
  const auto later = std::ranges::upper_bound(process.operations, by, {}, &TracedOperation::end);
  return later == process.operations.begin() ? nullptr : &*std::prev(later);
}

}  // namespace

std::vector<Hop> find_critical_path(const JobTrace& trace) {
  // It ends in a rank, if there are any, and not in a launcher that reports their end.
  const auto lateness = [](const TracedProcess& process) {
    return std::pair(!process.numbers.empty(), process.operations.back().end);
  };
  const TracedProcess* last = nullptr;
  for (const TracedProcess& process : trace.processes) {
    if (!process.operations.empty() && (last == nullptr || lateness(process) > lateness(*last))) last = &process;
  }
  const TracedOperation* operation = last != nullptr ? &last->operations.back() : nullptr;
  std::vector<Hop> path;
  // What is left of the clocks' errors could lead the path round in a circle.
  for (std::unordered_set<const TracedOperation*> visited; operation != nullptr;) {
    visited.insert(operation);
    const TracedOperation* match = operation->match;
    const TracedOperation& later = match != nullptr && match->begin > operation->begin ? *match : *operation;
    const TracedProcess& poster = trace.process_of(later.self);
    const TracedOperation* before = last_ended(poster, later.begin);
    while (before != nullptr && visited.contains(before)) before = last_ended(poster, before->end - 1);

    Hop hop{operation, before != nullptr ? before->end : later.begin, Cutter(trace, *operation).cut(later.begin)};
    hop.pieces.push_back({Wait::application, trace.endpoints[later.self].process, later.begin - hop.begin});
    path.push_back(std::move(hop));
    operation = before;
  }
  std::ranges::reverse(path);
  return path;
}

}  // namespace sennit::tool
