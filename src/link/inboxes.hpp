// The inboxes of the endpoints that share one `MachineState`. They lie in shared memory of their own, which starts as
// zeros, and of which only the pages that are used take memory.
#pragma once

#include <span>

#include "link/inbox.hpp"
#include "link/shared_words.hpp"
#include "link/trays.hpp"

namespace sennit::link {

class Inboxes {
 public:
  static constexpr std::size_t kSlots = Trays::kSlots;

  /// The endpoint that reads an inbox. A free slot has port 0.
  struct alignas(4) Owner {
    std::uint16_t port = 0;
    std::uint16_t incarnation = 0;  ///< Its low bits.

    bool operator==(const Owner&) const = default;
  };

  static constexpr std::size_t words() { return (sizeof(Inboxes) + alignof(Inboxes)) / sizeof(std::uint64_t); }
  /// The inboxes in these words, or null if they are too few.
  static Inboxes* in(std::span<std::uint64_t> shared);

  /// A number that tells these inboxes from others at the same IP address. The first caller's `proposal` becomes it.
  std::uint32_t identity(std::uint32_t proposal);
  /// Takes the slot that the port had before, or a free one, or one whose port is not among the `live_ports`.
  std::optional<std::uint8_t> claim(Owner owner, std::span<const std::uint16_t> live_ports);
  void release(std::uint8_t slot, Owner owner) { owners_[slot].compare_exchange_strong(owner, {}); }
  Owner owner_of(std::uint8_t slot) const { return owners_[slot].load(std::memory_order_relaxed); }
  Inbox& operator[](std::uint8_t slot) { return inboxes_[slot]; }
  /// An endpoint's tray has the same slot as its inbox.
  Trays& trays() { return trays_; }
  /// Until when these endpoints do without bundles, because one of them has found that they do not pay.
  SharedTime& suspended_until() { return suspended_until_; }

 private:
  SharedTime suspended_until_;
  std::atomic<std::uint32_t> identity_;
  std::array<std::atomic<Owner>, kSlots> owners_;
  Trays trays_;
  std::array<Inbox, kSlots> inboxes_;
};

}  // namespace sennit::link
