// A node's way to the library: the C++ interface. plugin.hpp has the same calls through libfabric.
#pragma once

#include <optional>
#include <sennit/sennit.hpp>
#include <vector>

#include "shapes.hpp"

class Wire {
 public:
  static constexpr bool kHasFlush = true, kFollowsMoves = true;

  Wire(Exposed& exposed, Board::Entry& me) : region_(domain_, {&exposed, sizeof exposed}) {
    me.key = u64(region_.key()), me.incarnation = endpoint_.incarnation();
    std::strcpy(me.name, endpoint_.address().to_string().c_str());
  }

  /// Nodes are inserted in order, so `Peer(n)` is node n.
  void insert(const Board::Entry& peer, bool named) {
    const auto address = *sennit::Address::parse(peer.name);
    named&& peer.incarnation ? peers_.insert(address, peer.incarnation) : peers_.insert(address);
  }
  /// Returns false if the library asks which incarnation is meant, and the peer has not published its own.
  bool restarted(u64 node, const Board::Entry& peer, bool /*in_place*/) {
    const sennit::Identity successor(*sennit::Address::parse(peer.name), peer.incarnation);
    sennit::Status status = getenv("IDENTITIES") ? peers_.restarted(sennit::Peer(node), successor)
                                                 : peers_.restarted(sennit::Peer(node), successor.address);
    if (status == sennit::Errc::ambiguous_restart) {
      if (peer.incarnation == 0) return false;
      status = peers_.restarted(sennit::Peer(node), successor);
    }
    status.check();
    return true;
  }

  /// For remote memory, `row.tag` is the offset.
  sennit::Errc post(Row& row, void* data, u64 key) {
    static constexpr u64 kOne = 1;
    const auto peer = row.peer == kAny ? sennit::kAnyPeer : sennit::Peer(row.peer);
    const sennit::RemoteAddress remote{sennit::RegionKey(key), row.tag};
    const sennit::SendOptions options{.context = &row};
    if (shapes_ && (row.kind == kSend || row.kind == kRead || row.kind == kWrite))
      return shapes_->post(endpoint_, row, static_cast<std::byte*>(data), key).code();
    switch (row.kind) {
      case kSend:
      case kOversized:
        return endpoint_.send(peer, row.tag, {data, row.size}, options).code();
      case kBuffered:
        if (row.size % 2 && row.size <= sennit::Limits::inject_bytes)
          return endpoint_.inject(peer, row.tag, {data, row.size}).code();
        return endpoint_.send(peer, row.tag, {data, row.size}, {.context = &row, .buffered = true}).code();
      case kInject:
        return endpoint_.inject(peer, row.tag, {data, row.size}).code();
      case kReceive:
      case kCramped:
        if (row.outcome == kClaims)
          return endpoint_.peek(peer, row.tag, sennit::PeekAction::claim, {.context = &row, .ignore = row.ignore})
              .code();
        return endpoint_.receive(peer, row.tag, {data, row.size}, {.context = &row, .ignore = row.ignore}).code();
      case kWrite:
        return endpoint_.write(peer, remote, {data, row.size}, options).code();
      case kRead:
        return endpoint_.read(peer, remote, {data, row.size}, options).code();
      case kGlance:
        return endpoint_.read(peer, remote, sennit::bytes_of(row.value), options).code();
      case kMark:
        return endpoint_.atomic(peer, remote, {.type = sennit::AtomicType::u8, .operand = &kOne}, options).code();
      default:
        return endpoint_.fetch_add<u64>(peer, remote, 1, row.value, options).code();
    }
  }

  std::span<sennit::Completion> take(sennit::Duration timeout) {
    const std::span<sennit::Completion> taken(taken_, queue_.wait(taken_, timeout));
    for (const sennit::Completion& done : shapes_ ? taken : taken.first(0)) shapes_->end(done);
    return taken;
  }
  void receive_claimed(sennit::Claim claim, Row& row, void* data) {
    endpoint_.receive_claimed(claim, {data, row.size}, {.context = &row}).check();
  }
  void cancel(Row& row) { endpoint_.cancel(&row); }
  sennit::Status flush(sennit::Duration timeout = {}) { return endpoint_.flush(timeout); }
  std::optional<sennit::PeerEvent> next_event() { return endpoint_.next_event(); }
  /// Returns whether what was pending has had its completion.
  bool close() { return endpoint_.close(), true; }

 private:
  sennit::Fabric fabric_;
  sennit::Domain domain_{fabric_};
  sennit::AddressVector peers_{domain_};
  sennit::CompletionQueue queue_{domain_};
  sennit::Endpoint endpoint_{domain_, peers_, queue_};
  sennit::MemoryRegion region_;
  sennit::Completion taken_[64];
  const std::unique_ptr<Shapes> shapes_ = getenv("SHAPES") ? std::make_unique<Shapes>() : nullptr;
};
