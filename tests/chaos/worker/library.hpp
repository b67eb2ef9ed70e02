#pragma once

#include <functional>
#include <memory>
#include <span>

#include "sennit/endpoint.hpp"

namespace sennit::chaos {

/// What a library offers beyond messages, peeks, reads, writes, and 64-bit sums and swaps.
struct Features {
  bool multi_receive = false;
  bool fences = false;
  bool every_atomic = false;
  bool annex = false;
  bool inject = false;
  bool completions_in_order = false;
  bool overlapping_receives = false;  ///< Several receives that match the same message keep the order of their posting.
  bool events = false;
  bool hears_of_restarts = false;
  bool watches_polled_peers = false;  ///< A peer that fails between two polls fails the second.
};

/// How many operations have ended, other than injects.
struct Counts {
  std::uint64_t successes = 0, errors = 0;
};

/// The library on trial: Sennit through one of its bindings, a baseline, or a wrapper that adds a bug. Each call means
/// what `Endpoint`'s does. Those with a body here are for `Features` that not all have.
class Library {
 public:
  virtual ~Library() = default;

  virtual Features features() const = 0;
  virtual RegionKey key() const = 0;
  virtual Status send(Peer to, Tag tag, ConstIoVec data, const SendOptions& options) = 0;
  virtual Status inject(Peer, Tag, ConstIoVec, std::optional<std::uint64_t> /*immediate*/) { return Errc::unsupported; }
  /// Does not wait.
  virtual Status flush() { return {}; }
  virtual Status receive(Peer from, Tag tag, IoVec buffer, const ReceiveOptions& options) = 0;
  /// A peek that claims.
  virtual Status peek(Peer from, Tag tag, const ReceiveOptions& options) = 0;
  virtual Status receive_claimed(Claim claim, IoVec buffer, const ReceiveOptions& options) = 0;
  virtual Status discard(Claim claim, const ReceiveOptions& options) = 0;
  virtual void cancel(void* /*context*/) {}
  virtual Status read(Peer from, RemoteAddress source, IoVec buffer, const SendOptions& options) = 0;
  virtual Status write(Peer to, RemoteAddress target, ConstIoVec data, const SendOptions& options) = 0;
  virtual Status atomic(Peer to, RemoteAddress target, const Atomic& atomic, const SendOptions& options) = 0;
  /// Registers a second region, until `close_annex`.
  virtual void open_annex(Bytes, RegionKey) {}
  virtual void close_annex() {}
  virtual std::size_t wait(std::span<Completion> out, Duration timeout) = 0;
  /// Called by a second thread. Returns whether the library took the news.
  virtual bool restarted(Peer) { return false; }
  virtual std::optional<PeerEvent> next_event() { return std::nullopt; }
  /// What its counter says, if it has one.
  virtual std::optional<Counts> counts() { return std::nullopt; }
  /// Ends whatever the worker itself must end before `close`, whose time is also judged by itself.
  virtual void wind_down() {}
  /// Returns whether the library says that everything injected was delivered.
  virtual bool close() = 0;
};

/// A library opens an endpoint at `roster[self]`, for which `Peer(r)` is `roster[r]`, and registers the region.
struct Seat {
  std::span<const Address> roster;
  std::size_t self = 0;
  Bytes region;
  /// The trial is of Sennit's bindings, which talk to each other. So every message has a tag, and each binding also
  /// uses what it has of counters, events, buffered sends and the news of restarts.
  bool among_bindings = false;
};
using OpenLibrary = std::function<std::unique_ptr<Library>(const Seat&)>;

std::unique_ptr<Library> open_sennit(const Seat& seat);

/// The worker's pieces lie end to end, so a library without lists may take them as one.
template <class Byte>
std::byte* start_of(const BufferList<Byte>& buffer) {
  return const_cast<std::byte*>(buffer.pieces()[0].data());
}

}  // namespace sennit::chaos
