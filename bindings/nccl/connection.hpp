// NCCL's connections. Each is one direction between two endpoints, and is a tag that the receiver chose.
#pragma once

#include <atomic>
#include <list>
#include <memory>
#include <mutex>
#include <optional>

#include "base/at_exit.hpp"
#include "sennit/sennit.hpp"

namespace sennit::nccl {

/// What the connections of one communicator share.
struct Network {
  Fabric fabric;
  Domain domain{fabric};
  AddressVector peers{domain};
  CompletionQueue queue{domain};
  Counter introductions{domain};  ///< Counts the ends of what `Connection::introduce` has sent.
  Endpoint endpoint{domain,
                    peers,
                    queue,
                    {.peers_have_started = true,
                     .deepest_queues = true,
                     .halts_at_lost_message = true,
                     .only_named_incarnations = true}};
  std::atomic<Tag> next_tag = 0;
  /// Programs often exit without destroying their communicators, and peers still need the last acknowledgements.
  AtExit at_exit{{.close = [this] { endpoint.close(); }}};
};

/// Where to connect.
struct Handle {
  Identity listener;
  Tag tag = 0;
};

/// NCCL's threads may use it at the same time. Once one transfer has failed, every call throws that `Error`.
class Connection {
 public:
  struct Transfer {
    Connection& connection;
    const void* region;
    /// If the GPU watches a receive's buffer, the bytes land in `staged`, and then go to `watched`.
    std::unique_ptr<std::uint64_t[]> staged{};
    void* watched = nullptr;
    Request request{};
  };

  Connection(std::shared_ptr<Network> network, const Identity& peer, Tag tag);
  Connection(const Connection&) = delete;
  Connection& operator=(const Connection&) = delete;
  ~Connection() { abandon(nullptr); }

  /// Tells the listener who has connected. Its receives can then name us, and so fail if we do.
  void introduce();
  Transfer& send(ConstBytes data, const void* region);
  Transfer& receive(Bytes buffer, const void* region, bool is_watched);
  /// If the transfer has ended, destroys it and returns its size.
  std::optional<std::size_t> test(Transfer& transfer);
  /// Ends the transfers that use this region, or all if it is null. Their memory is not touched again.
  void abandon(const void* region);

 private:
  std::shared_ptr<Network> network_;
  Peer peer_;
  Tag tag_;
  std::mutex mutex_;
  std::list<Transfer> transfers_;
  Completion first_failure_{};
};

class Listener {
 public:
  explicit Listener(std::shared_ptr<Network> network);
  Listener(const Listener&) = delete;
  Listener& operator=(const Listener&) = delete;

  Handle handle() const { return {network_->endpoint.identity(), tag_}; }
  /// Returns null until the sender has connected. NCCL does not say who that is, so this throws once any rank to which
  /// the communicator was connecting is lost.
  std::unique_ptr<Connection> accept();

 private:
  std::shared_ptr<Network> network_;
  Tag tag_ = network_->next_tag++;
  Identity sender_;
  Request introduction_;
};

}  // namespace sennit::nccl
