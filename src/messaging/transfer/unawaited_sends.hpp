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

  /// Without memory to list it, the send stays awaited.
  void add(Request& request) {
    if (ids_.size() == ids_.capacity() && !make_room()) return;
    ids_.push_back(request.id);
    request.awaited = false;
  }

  /// Makes all of them awaited. Calls `visit(request)` for each that its receiver may have been told otherwise about.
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

  /// Sends that have completed stay listed until the list is full. An id can come round again before that, and is then
  /// listed twice; but each pending send is kept only once here.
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
