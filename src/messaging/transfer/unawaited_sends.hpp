#pragma once

#include <cstdint>
#include <vector>

#include "base/try_allocating.hpp"
#include "messaging/memory/slab.hpp"
#include "messaging/transfer/request.hpp"

namespace sennit::messaging {

/// The sends whose delivery ACKs may be deferred, because nobody can see when they complete: injects, and quiet sends
/// without a counter. Each says so in its header, much as an unsignaled RDMA send leaves AckReq clear. The receiver
/// then piggybacks the ACK on its next record, which halves the packets of an exchange of injects.
///
/// Somebody may begin to wait later, in a flush, a fence or a close. So this remembers the sends, for those occasions
/// to tell their receivers. Invariant: every pending request whose `awaited` is false is listed here.
class UnawaitedSends {
 public:
  explicit UnawaitedSends(const Slab<Request>& requests) : requests_(requests) {}

  /// Marks the send as not awaited, and lists it. If there is no memory for that, it stays awaited.
  void add(Request& request) {
    if (ids_.size() == ids_.capacity() && !make_room()) return;
    ids_.push_back(request.id);
    request.awaited = false;
  }

  /// Marks every listed send as awaited. Calls `visit(request)` for each whose receiver may have been told that it was
  /// not.
  template <class Visit>
  void await_all(Visit visit) {
    for (const std::uint32_t id : ids_) {
      Request* request = requests_.find(id);
      if (request && !std::exchange(request->awaited, true) && request->handed && !request->answered) visit(*request);
    }
    ids_.clear();
  }

 private:
  static constexpr std::size_t kLeastCapacity = 64;

  /// Drops completed sends and duplicates from the full list, and grows it if need be. False if memory has run out.
  [[gnu::noinline]] bool make_room() {
    std::erase_if(ids_, [this](std::uint32_t id) {
      Request* request = requests_.find(id);
      return request == nullptr || std::exchange(request->awaited, true);
    });
    for (const std::uint32_t id : ids_) requests_.find(id)->awaited = false;
    return try_allocating([this] { ids_.reserve(std::max(kLeastCapacity, 2 * ids_.size())); });
  }

  const Slab<Request>& requests_;
  std::vector<std::uint32_t> ids_;
};

}  // namespace sennit::messaging
