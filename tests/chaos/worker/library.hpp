#pragma once

#include <functional>
#include <memory>
#include <span>

#include "sennit/endpoint.hpp"

namespace sennit::chaos {

/// The library on trial: Sennit, a baseline, or a wrapper that adds a bug. Each call means what `Endpoint`'s does.
class Library {
 public:
  virtual ~Library() = default;

  virtual bool has_multi_receive() const { return true; }
  virtual bool has_fences() const { return true; }
  virtual bool has_every_atomic() const { return true; }
  virtual bool has_annex() const { return true; }
  virtual RegionKey key() const = 0;
  virtual Status send(Peer to, Tag tag, ConstIoVec data, const SendOptions& options) = 0;
  virtual Status inject(Peer to, Tag tag, ConstIoVec data, std::optional<std::uint64_t> immediate) = 0;
  /// Does not wait.
  virtual Status flush() = 0;
  virtual Status receive(Peer from, Tag tag, IoVec buffer, const ReceiveOptions& options) = 0;
  /// A peek that claims.
  virtual Status peek(Peer from, Tag tag, const ReceiveOptions& options) = 0;
  virtual Status receive_claimed(Claim claim, IoVec buffer, const ReceiveOptions& options) = 0;
  virtual Status discard(Claim claim, const ReceiveOptions& options) = 0;
  virtual void cancel(void* context) = 0;
  virtual Status read(Peer from, RemoteAddress source, IoVec buffer, const SendOptions& options) = 0;
  virtual Status write(Peer to, RemoteAddress target, ConstIoVec data, const SendOptions& options) = 0;
  virtual Status atomic(Peer to, RemoteAddress target, const Atomic& atomic, const SendOptions& options) = 0;
  /// Registers a second region, until `close_annex`.
  virtual void open_annex(Bytes memory, RegionKey key) = 0;
  virtual void close_annex() = 0;
  virtual std::size_t wait(std::span<Completion> out, Duration timeout) = 0;
  virtual void close(Duration linger) = 0;
};

/// Opens an endpoint at `roster[self]`, for which `Peer(s)` is `roster[s]`, and registers the region.
using OpenLibrary =
    std::function<std::unique_ptr<Library>(std::span<const Address> roster, std::size_t self, Bytes region)>;

std::unique_ptr<Library> open_sennit(std::span<const Address> roster, std::size_t self, Bytes region);

}  // namespace sennit::chaos
