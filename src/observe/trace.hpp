#pragma once

#include <array>
#include <functional>
#include <string>
#include <vector>

#include "base/file_descriptor.hpp"
#include "sennit/time.hpp"
#include "transport/observer.hpp"

namespace sennit::observe {

/// One endpoint's latest operations and events, in a ring, and in the end in a file that Perfetto opens. Many
/// endpoints and processes may share the file: each adds its part under a lock, and leaves valid JSON.
class Trace final : public TraceEventObserver, public OperationObserver {
 public:
  static constexpr std::size_t kMostEntries = 1 << 16;

  /// Throws `Error` if the file cannot be written, or holds something else than a trace.
  explicit Trace(const std::string& path);

  void noticed(TraceEvent event, PeerIndex peer, std::uint64_t detail) noexcept override;
  void began(OperationSlot operation) noexcept override;
  void ended(OperationSlot operation, const Completion& completion, PeerIndex peer) noexcept override;

  /// Adds the ring to the file. A failure is reported on standard error: nobody else is left to tell.
  void write(const Address& self, const std::function<std::string(PeerIndex)>& name_peer) const noexcept;

 private:
  struct Entry {
    Time begin{}, end{};
    Tag tag = 0;
    std::uint64_t amount = 0;  ///< An operation's bytes, or an event's detail.
    PeerIndex peer{};
    bool is_event = false;
    TraceEvent event{};
    Operation operation{};
    Errc status{};
  };

  void add(const Entry& entry);
  std::string events_of(const Entry& entry, std::uint64_t id, const std::string& place, const std::string& peer) const;
  std::string timestamp(Time time) const;

  FileDescriptor file_;
  Duration to_wall_clock_;  ///< So that the traces of several machines line up.
  std::vector<Entry> ring_;
  std::uint64_t added_ = 0;
  std::array<std::vector<Time>, 2> began_;  ///< By `OperationSlot`.
};

}  // namespace sennit::observe
