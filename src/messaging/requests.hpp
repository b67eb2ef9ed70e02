#pragma once

#include <cstdint>
#include <span>

#include "messaging/budget.hpp"
#include "messaging/commons.hpp"
#include "messaging/inject_ledger.hpp"
#include "messaging/request.hpp"

namespace sennit::messaging {

/// The life of our sends, reads, writes and atomics, apart from what they say on the wire: admission, fences, loans of
/// their buffers, and completion. A request completes when it has its answer and every loan is back.
class Requests {
 public:
  /// What all kinds of request are posted with.
  struct Draft {
    Operation operation;
    PeerIndex peer;
    std::span<const ConstBytes> pieces;
    const SendOptions& options;
    bool copy = false;
    bool injected = false;
  };

  Requests(Commons& commons, const Settings& settings);

  /// Admits a request, has `describe(request)` fill in what is special to its kind, and starts it.
  template <class Describe>
  Status post(const Draft& draft, Describe describe) {
    Link* link = commons_.links.get(draft.peer);
    if (link == nullptr) return Errc::out_of_resources;
    Request* request = nullptr;
    if (const Errc refusal = admit(*link, draft, request); refusal != Errc::ok) {
      commons_.links.tidy(*link);
      return refusal;
    }
    describe(*request);
    start_or_fence(*link, *request);
    return {};
  }

  /// The request that a peer names, if it is that peer's, has been sent to it, and has no answer yet.
  Request* find(const Link& link, std::uint32_t id) const {
    Request* request = slab_.find(id);
    return request && request->peer == link.peer && request->handed && !request->answered ? request : nullptr;
  }

  Request& get(std::uint32_t id) const { return slab_.in_slot(slot_of(id)); }

  static void move(Link& link, Request& request, Stage stage) {
    link.requests[request.stage].remove(request);
    link.requests[stage].push_back(request);
    request.stage = stage;
  }

  /// How many of the request's next bytes, short of `end`, can go into one record.
  static std::size_t next_size(const Request& request, std::uint64_t end, std::size_t room) {
    const std::uint64_t left = end - request.moved;
    return left <= kInlineBytes ? left : std::min({left, room, kChunkBytes, request.buffer.at(request.moved).size()});
  }
  /// Makes that many the payload of a record whose fields are written: inline if they are few, else as a loan.
  [[gnu::always_inline]] static void attach(Request& request, std::size_t size, OutRecord& record) {
    if (size <= kInlineBytes) {
      request.buffer.read(request.moved, {record.header + record.header_size, size});
      record.header_size += size;
    } else {
      record.payload = request.buffer.at(request.moved).first(size);
      record.loan = make_loan(Lender::request, request.id);
      ++request.loans;
    }
    request.moved += size;
    request.handed = true;
  }

  void released(std::uint32_t id);
  void answer(Link& link, Request& request, Status status);
  /// Fails all that have no answer yet, and cuts the rest loose from the link.
  void fail_all(Link& link, Errc reason);
  /// Completes those that wait for loans which will never come back.
  void abandon();

  const Slab<Request>& all() const { return slab_; }
  InjectLedger& injects() { return injects_; }

 private:
  Errc admit(Link& link, const Draft& draft, Request*& admitted);
  void start_or_fence(Link& link, Request& request);
  void start(Link& link, Request& request);
  void leave(Link& link, Request& request);
  void lift_fence(Link& link);
  void complete(Request& request);

  Commons& commons_;
  Slab<Request> slab_;
  Quota places_;
  Quota copies_;
  InjectLedger injects_;
};

}  // namespace sennit::messaging
