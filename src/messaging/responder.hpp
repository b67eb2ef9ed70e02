#pragma once

#include <cstdint>
#include <optional>

#include "messaging/commons.hpp"
#include "messaging/region_table.hpp"
#include "messaging/replies.hpp"

namespace sennit::messaging {

/// A peer's write or atomic whose bytes are coming.
struct IncomingAccess {
  AccessFields access{};
  std::uint64_t size = 0;
  std::uint64_t arrived = 0;
  std::uint64_t serial = 0;  ///< Of a write's region.
  std::optional<std::uint64_t> data;
  std::optional<AtomicFields> atomic;
  Buffer operands;  ///< An atomic's, kept until all have come.
  Status status;    ///< If not ok, the bytes are skipped.
  std::uint32_t id = 0;
  bool lent = false;
};

/// Serves peers' reads, writes and atomics, each as it arrives. Nothing that a peer says is trusted, and since a region
/// may close at any time, it is looked up afresh whenever it is touched.
///
/// Methods that take a record return false if it is nonsense. A bad key, range or right is not: it gets an error.
class Responder {
 public:
  Responder(Commons& commons, const RegionTable& regions)
      : commons_(commons), regions_(regions), replies_(commons, regions) {}

  bool read_arrived(Link& link, const AccessFields& access, std::uint64_t size);
  bool write_arrived(Link& link, const AccessFields& access, std::uint64_t size, std::optional<std::uint64_t> data);
  bool atomic_arrived(Link& link, const AccessFields& access, const AtomicFields& atomic);

  /// How many bytes the write or atomic that is coming still lacks.
  static std::uint64_t expected(const Link& link) {
    return link.incoming ? link.incoming->size - link.incoming->arrived : 0;
  }
  /// Empty if the bytes are not wanted.
  Bytes landing(const Link& link);
  void landed(Link& link, std::size_t size);

  Replies& replies() { return replies_; }
  void session_ended(Link& link);

 private:
  static bool admits(const Link& link, std::uint32_t cost) {
    return !link.incoming && link.notices.answers + link.reply_cost + cost <= kAccessWindow;
  }
  IncomingAccess* begin(Link& link, const AccessFields& access, std::uint64_t size);
  void finish_write(Link& link, const IncomingAccess& write);
  void finish_atomic(Link& link, const IncomingAccess& incoming);
  void refuse(Link& link, std::uint32_t id, Status status);
  void end(Link& link);

  Commons& commons_;
  const RegionTable& regions_;
  Slab<IncomingAccess> incoming_;
  Replies replies_;
};

}  // namespace sennit::messaging
