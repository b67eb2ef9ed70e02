#pragma once

#include <cstdint>

#include "messaging/held_sends.hpp"
#include "messaging/requests.hpp"

namespace sennit::messaging {

/// Sends messages. Each is announced in order, with its eager part unless the peer has advised against that; the rest
/// follows when the peer pulls it; and the peer's receipt ends it.
///
/// Methods that take a notice return false if it is nonsense. Those that make a record return false if there is none.
class Outbox {
 public:
  Outbox(Commons& commons, Requests& requests) : commons_(commons), requests_(requests), held_(commons, requests) {}

  Status send(PeerIndex to, Tag tag, const Gather& data, const SendOptions& options, bool injected);

  /// Without `Link::owed_bytes`.
  static std::uint64_t backlog(const Link& link);
  bool next_offer(Link& link, OutRecord& record);
  bool next_message(Link& link, std::size_t room, OutRecord& record);
  static bool next_pulled(Link& link, Stage lane, std::size_t room, OutRecord& record);

  bool answer(Link& link, Request& request, Status status);
  bool take(Link& link, const Pull& notice);
  bool take(Link& link, const Hold& notice);
  static bool take(Link& link, const Advice& notice);
  template <class Notice>
  bool take(Link& link, const Notice& notice) {
    return held_.take(link, notice);
  }

  void session_ended(Link& link);

 private:
  std::uint64_t eager_size(const Request& request) const {
    return request.buffer.size <= kInlineBytes ? request.buffer.size
                                               : std::min(request.buffer.size, commons_.eager_bytes);
  }
  [[gnu::noinline]] bool next_any_message(Link& link, std::size_t room, OutRecord& record);
  static void announce(Request& request, std::uint8_t flags, std::size_t room, OutRecord& record);
  static void cut_eager_part(Link& link);

  Commons& commons_;
  Requests& requests_;
  HeldSends held_;
};

}  // namespace sennit::messaging
