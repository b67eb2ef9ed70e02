// All that the collectives need of the layers below: tagged messages between addresses. A real job supplies an
// endpoint, and the simulator supplies a simulated process.
#pragma once

#include <memory>
#include <optional>

#include "sennit/address.hpp"
#include "sennit/buffers.hpp"
#include "sennit/completion.hpp"
#include "sennit/time.hpp"

namespace sennit::collectives {

/// Whoever posted a transfer. It is the `context` of the transfer's completion.
class Listener {
 public:
  virtual void completed(const Completion& completion) = 0;

 protected:
  ~Listener() = default;
};

struct Transfer {
  enum class Kind : std::uint8_t {
    send,
    inject,  ///< A send that is copied at once, and has no completion.
    /// A send that may be copied and succeed at once. If it then fails, it gets a second completion with no listener.
    buffered,
    receive,
    watch,  ///< It ends when the peer fails or closes.
  };

  Kind kind = Kind::send;
  const Address* peer = nullptr;  ///< The peer to send to or receive from. Null for a receive from anyone.
  Tag tag = 0;
  Tag ignore = 0;
  Bytes bytes{};           ///< The bytes to send, which are only read, or the buffer to receive into.
  std::uint64_t data = 0;  ///< A send's immediate data.
  Listener* listener = nullptr;
  std::uint32_t label = 0;
  bool background = false;  ///< Whether no caller is waiting for the completion, so that it must wake the driver.

  Operation operation() const {
    return kind == Kind::receive ? Operation::receive : kind == Kind::watch ? Operation::watch : Operation::send;
  }
};

/// Sends and receives messages for the collectives. Its calls mean what they mean on `Endpoint`, and none delivers a
/// completion before it returns.
class Channel {
 public:
  virtual Status post(const Transfer& transfer) = 0;
  virtual bool cancel(Listener& listener) = 0;
  virtual void give_up(const Address& peer) = 0;
  /// Who sent the message that a receive from anyone has got. Nothing if the sender is to be ignored.
  virtual std::optional<Address> sender_of(const Completion& received) = 0;
  virtual void leave_last_words(std::uint64_t /*words*/) {}
  virtual std::optional<std::uint64_t> last_words_of(const Address& /*peer*/) { return std::nullopt; }
  /// The last words of some endpoint that has had this address, and is gone. Only they can tell which that was.
  virtual std::optional<std::uint64_t> words_left_at(const Address& /*address*/) { return std::nullopt; }
  virtual Duration silence_of(const Address& /*peer*/) { return {}; }
  /// See `Transport::press_machine_of`.
  virtual Duration press_machine_of(const Address& /*peer*/) { return {}; }
  /// When a peer in shared memory was last known to be alive. For any other it is the clock's origin.
  virtual Time last_local_proof_of(const Address& /*peer*/) { return {}; }
  /// Whether small messages for the ranks of another machine can share one send. All members give the same answer.
  virtual bool can_bundle() const { return true; }

  // For calls that are made in shared memory. A channel that has none needs none of these.

  /// The state of one busy wait.
  struct Spin {
    std::uint32_t turns = 0;
    Time until = kNever;
  };

  /// A name that no memory has had.
  virtual std::uint64_t draw_memory_name() { return 0; }
  /// Memory that is shared with all on this machine who give the same name and size, and is zero at first. Null if
  /// there is none, or if our messages to `neighbour` do not go through shared memory.
  virtual std::shared_ptr<void> attach_memory(std::uint64_t /*name*/, std::size_t /*size_bytes*/,
                                              const Address& /*neighbour*/) {
    return nullptr;
  }
  /// Whether the endpoint would still take a post.
  virtual bool is_open() const { return false; }
  /// Call in each turn of a busy wait. Returns whether it is worth another.
  virtual bool keep_spinning(Spin& /*spin*/) { return false; }

 protected:
  ~Channel() = default;
};

/// Casts const away, so that bytes to send fit in `Transfer::bytes`.
inline Bytes to_send(ConstBytes bytes) { return {const_cast<std::byte*>(bytes.data()), bytes.size()}; }

}  // namespace sennit::collectives
