// The traces of a job's endpoints, read into memory and grouped by process.
#pragma once

#include <cstdint>
#include <istream>
#include <map>
#include <string>
#include <unordered_map>
#include <vector>

#include "sennit/address.hpp"
#include "sennit/completion.hpp"

namespace sennit::tool {

/// A time on the wall clock, or a duration, in microseconds.
using Micros = std::int64_t;
/// An index into `JobTrace::endpoints`.
using EndpointId = std::uint32_t;

struct TracedOperation {
  Micros begin = 0, end = 0;
  Tag tag = 0;
  std::uint64_t bytes = 0;
  EndpointId self = 0, peer = 0;
  Operation operation{};
  const TracedOperation* match = nullptr;  ///< A send's receive or a receive's send, if that was traced too.
};

struct TracedEvent {
  enum class Kind : std::uint8_t { session_opened, grant, retransmission, read_late };

  Micros at = 0;
  Micros late_by = 0;  ///< For `read_late`: how long before `at` the packet had arrived.
  EndpointId peer = 0;
  Kind kind{};
};

struct TracedFailure {
  Micros at = 0;
  EndpointId self = 0, peer = 0;
  std::string reason;
};

struct TracedEndpoint {
  Address address;
  std::size_t machine = 0;  ///< Numbered from 0.
  std::size_t process = 0;  ///< An index into `JobTrace::processes`.
  std::vector<TracedEvent> events;
};

struct TracedProcess {
  /// How often other endpoints have called it by each number. In a job the commonest is its rank.
  std::map<int, std::uint64_t> numbers;
  Address address;                          ///< Of one of its endpoints.
  std::vector<TracedOperation> operations;  ///< Those that succeeded, in the order in which they ended.

  std::string name() const;
};

class JobTrace {
 public:
  /// Adds a file that `SENNIT_TRACE` has written, or several such files one after another.
  void read(std::istream& file);
  /// After the last file: groups operations by process, and pairs each send with its receive.
  void link();

  const TracedProcess& process_of(EndpointId id) const { return processes[endpoints[id].process]; }
  std::size_t machines() const { return machine_by_host_.size(); }

  std::vector<TracedEndpoint> endpoints;
  /// One for each process, and an empty one for each endpoint that was named and left no trace.
  std::vector<TracedProcess> processes;
  std::vector<TracedFailure> failures;

 private:
  EndpointId endpoint_at(std::string_view address);
  /// From a name such as "peer 17 at 10.0.0.3:4000".
  EndpointId peer_named(std::string_view name);
  void take_heading(std::string_view line);
  void take_event(std::string_view line, EndpointId self);

  std::unordered_map<std::string, EndpointId> endpoint_by_address_;
  std::unordered_map<std::uint64_t, EndpointId> endpoint_by_viewer_id_;
  std::map<std::string, std::size_t> machine_by_host_;
  std::map<std::pair<std::size_t, std::uint64_t>, std::size_t> process_by_machine_and_id_;
  /// By endpoint, until `link`.
  std::vector<TracedProcess> of_endpoint_;
  std::vector<std::uint64_t> process_ids_;
};

}  // namespace sennit::tool
