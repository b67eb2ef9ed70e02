#pragma once

#include <cstdint>

#include "messaging/requests.hpp"
#include "sennit/atomic.hpp"

namespace sennit::messaging {

/// Our reads, writes and atomics. Those to one peer go out strictly in order, which is all that it takes for them to
/// take effect in order, and within a window, which bounds what that peer has to keep for us.
///
/// Methods that take a peer's word return false, or null, if it is nonsense.
class Initiator {
 public:
  Initiator(Commons& commons, Requests& requests) : commons_(commons), requests_(requests) {}

  Status read(PeerIndex from, RemoteAddress source, const Scatter& buffer, const SendOptions& options);
  Status write(PeerIndex to, RemoteAddress target, const Gather& data, const SendOptions& options, bool injected);
  Status atomic(PeerIndex to, RemoteAddress target, const Atomic& atomic, const SendOptions& options, bool injected);

  /// The size of the next access to be sent, if that is a read.
  static std::uint32_t next_read_bytes(const Link& link);
  static std::uint64_t backlog(const Link& link) { return sendable(link) ? link.requests.access_bytes : 0; }
  /// With no room, gives only a record that needs none.
  static bool next_record(Link& link, std::size_t room, OutRecord& record);

  bool answer(Link& link, Request& request, Status status);
  bool fetched(Link& link, std::uint32_t id, ConstBytes result);

  /// The request that a `reply` record names, if it lacks at least `size` bytes.
  Request* find_replied(const Link& link, std::uint32_t id, std::size_t size) const;
  static Bytes landing(const Request& request);
  void landed(Link& link, Request& request, std::size_t size);

 private:
  static Request* sendable(const Link& link);
  static void write_fields(const Request& request, OutRecord& record);
  void finish(Link& link, Request& request, Status status);

  Commons& commons_;
  Requests& requests_;
};

}  // namespace sennit::messaging
