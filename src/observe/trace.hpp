#pragma once

#include <array>
#include <functional>
#include <string>
#include <vector>

#include "base/file_descriptor.hpp"
#include "sennit/time.hpp"
#include "transport/observer.hpp"

namespace sennit::observe {

/// Whether a session that ends for this reason has failed, and was not closed by either side.
inline bool is_failure(Errc reason) { return reason != Errc::closed && reason != Errc::peer_closed; }

/// Says on standard error why, since nobody else is left to tell.
void report_incomplete_trace(const std::exception& error) noexcept;

/// One endpoint's latest operations and events, in a ring, and in the end in a file that Perfetto opens. Many
/// endpoints and processes may share the file: each adds its part under a lock, and leaves valid JSON.
class Trace final : public TraceEventObserver, public OperationObserver {
 public:
  static constexpr std::size_t kMostEntries = 1 << 16;

  using PeerNamer = std::function<std::string(PeerIndex)>;

  /// Opens the trace file. Throws `Error` if it cannot be written, or holds something other than a trace.
  Trace(const std::string& path, const Address& self, PeerNamer name_peer);

  void noticed(TraceEvent event, PeerIndex peer, std::uint64_t detail) noexcept override;
  void began(OperationSlot operation) noexcept override;
  void ended(OperationSlot operation, const Completion& completion, PeerIndex peer) noexcept override;

  /// Adds the ring to the file. A failure goes to `report_incomplete_trace`.
  void write() const noexcept;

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
  /// Whether the last entry already reports this peer's packets as read late, and so covers one that came at `arrived`.
  bool continues_backlog(PeerIndex peer, Time arrived) const;
  /// Appends one entry to the file without waiting. Returns false if another process is writing.
  bool write_at_once(const Entry& entry) const noexcept;
  std::string heading() const;
  std::string events_of(const Entry& entry, std::uint64_t id) const;
  std::string timestamp(Time time) const;

  FileDescriptor file_;
  std::string title_;
  /// The JSON fields, the same in each event, that tell the viewer which process and endpoint it belongs to.
  std::string place_;
  PeerNamer name_peer_;
  /// The offset from the monotonic clock to the wall clock, which lines up the traces of several machines.
  Duration to_wall_clock_;
  std::vector<Entry> ring_;
  std::uint64_t added_ = 0;
  /// When each pending operation was posted, indexed by its `OperationSlot`: first by `receive`, then by `slot`.
  std::array<std::vector<Time>, 2> began_;
};

}  // namespace sennit::observe
