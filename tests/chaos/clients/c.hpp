// The calls of native.hpp, through the C interface. Of the C++ headers it uses only the types of the results.
#pragma once

#include <sennit/sennit.h>

#include <optional>
#include <sennit/completion.hpp>
#include <sennit/limits.hpp>
#include <sennit/time.hpp>
#include <span>
#include <vector>

#include "record.hpp"

#define MUST(call) \
  if ((call) != SENNIT_OK) std::fprintf(stderr, "%s: %s\n", #call, sennit_last_error()), std::abort()

class Wire {
 public:
  static constexpr bool kHasFlush = true, kFollowsMoves = true;

  Wire(Exposed& exposed, Board::Entry& me) {
    MUST(sennit_open(&endpoint_, nullptr, nullptr));
    MUST(sennit_register(endpoint_, &exposed, sizeof exposed, SENNIT_READABLE | SENNIT_WRITABLE, &region_));
    const sennit_address address = sennit_own_address(endpoint_);
    sennit_format_address(&address, me.name);
    me.key = sennit_region_remote(region_).key, me.incarnation = sennit_own_identity(endpoint_).incarnation;
  }

  void insert(const Board::Entry& peer, bool) {
    const sennit_address address = address_of(peer);
    int number;
    MUST(sennit_insert(endpoint_, &address, &number));
  }
  bool restarted(u64 node, const Board::Entry& peer, bool /*in_place*/) {
    const sennit_identity successor{address_of(peer), {}, peer.incarnation};
    int error = getenv("IDENTITIES") ? sennit_restarted_as(endpoint_, node, &successor)
                                     : sennit_restarted(endpoint_, node, &successor.address);
    if (error == SENNIT_AMBIGUOUS_RESTART) {
      if (peer.incarnation == 0) return false;
      error = sennit_restarted_as(endpoint_, node, &successor);
    }
    MUST(error);
    return true;
  }

  sennit::Errc post(Row& row, void* data, u64 key) { return sennit::Errc(call(row, data, {key, row.tag})); }

  std::span<sennit::Completion> take(sennit::Duration timeout) {
    sennit_completion ended[64];
    const int count = sennit_wait(endpoint_, ended, 64, timeout.count() / 1e9);
    for (int i = 0; i < count; ++i) {
      taken_[i] = {.context = ended[i].context, .size = ended[i].size};
      taken_[i].peer = ended[i].peer < 0 ? sennit::kAnyPeer : sennit::Peer(ended[i].peer);
      taken_[i].status = {sennit::Errc(ended[i].error), sennit::Outcome(ended[i].outcome)};
      taken_[i].buffered = ended[i].flags & SENNIT_BUFFERED;
    }
    return {taken_, std::size_t(count)};
  }
  void receive_claimed(sennit::Claim, Row&, void*) {}
  void cancel(Row& row) { sennit_cancel(endpoint_, &row); }
  sennit::Status flush(sennit::Duration = {}) { return sennit::Errc(sennit_flush(endpoint_, 0)); }
  std::optional<sennit::PeerEvent> next_event() {
    sennit_event event;
    if (sennit_next_event(endpoint_, &event, 0) != SENNIT_OK) return {};
    return sennit::PeerEvent{.kind = sennit::PeerEvent::Kind(event.kind),
                             .reason = sennit::Errc(event.reason),
                             .peer = event.peer < 0 ? sennit::kUnlistedPeer : sennit::Peer(event.peer)};
  }
  bool close() { return sennit_close(endpoint_), false; }

 private:
  static sennit_address address_of(const Board::Entry& peer) {
    sennit_address address;
    MUST(sennit_parse_address(peer.name, &address));
    return address;
  }

  int call(Row& row, void* data, sennit_remote remote) {
    static constexpr u64 kOne = 1;
    const int peer = row.peer == kAny ? SENNIT_ANY_PEER : int(row.peer);
    const sennit_options buffered{.context = &row, .flags = SENNIT_BUFFERED};
    switch (row.kind) {
      case kSend:
        return sennit_send(endpoint_, peer, row.tag, data, row.size, &row);
      case kBuffered:
        if (row.size % 2 && row.size <= sennit::Limits::inject_bytes)
          return sennit_inject(endpoint_, peer, row.tag, data, row.size);
        return sennit_send_with(endpoint_, peer, row.tag, data, row.size, &buffered);
      case kReceive:
        return sennit_receive(endpoint_, peer, row.tag, row.ignore, data, row.size, &row);
      case kWrite:
        return sennit_write(endpoint_, peer, remote, data, row.size, &row);
      case kRead:
        return sennit_read(endpoint_, peer, remote, data, row.size, &row);
      case kMark:
        return sennit_atomic(endpoint_, peer, remote, SENNIT_SUM, SENNIT_U8, 1, &kOne, nullptr, nullptr, &row);
      default:
        return sennit_atomic(endpoint_, peer, remote, SENNIT_SUM, SENNIT_U64, 1, &kOne, nullptr, &row.value, &row);
    }
  }

  sennit_endpoint* endpoint_;
  sennit_region* region_;
  sennit::Completion taken_[64];
};
