// Each program has its trigger only if it is given an argument.
#include "scenario/parts.hpp"

using namespace scenario;

// A client has a host, a port and a chosen key from an earlier life. Without the trigger it has that life's identity.
SENNIT_PROGRAM(write_for_unmet_life) {
  Node client, first;
  const Identity meant = first.endpoint.identity();
  const Peer peer = argv[1] ? client.peers.insert(meant.address) : client.peers.insert(meant);
  first.endpoint.close();
  Node second(Settings::from_environment(), {meant.address});
  std::uint64_t cell = 0, value = 1;
  const MemoryRegion region(second.domain, bytes_of(cell), {.key = RegionKey{7}});
  return client.endpoint.async_write(peer, {RegionKey{7}, 0}, bytes_of(value)).wait().status.ok();
}

// A stranger leaves a message. The peer's successor takes its address, and ends without a word.
SENNIT_PROGRAM(restart_at_strangers_address) {
  Node told, first, stranger;
  const Peer peer = told.peers.insert(first.endpoint.identity());
  const Address address = stranger.endpoint.address();
  stranger.endpoint.inject(stranger.peers.insert(told.endpoint.address()), 1, {}).check();
  if (!stranger.endpoint.hand_over(Sends::copied)) return 2;
  stranger.endpoint.close();
  const Identity successor = Node(Settings::from_environment(), {address}).endpoint.identity();
  if (argv[1] && told.peers.restarted(peer, address) != Errc::ambiguous_restart) return 1;
  told.peers.restarted(peer, successor).check();
  return told.endpoint.async_peek(peer, 1).wait().status.ok();
}

// An accumulate has reached half of its elements. Another tries to finish it, with values that differ in their last
// bit.
SENNIT_PROGRAM(accumulate_twice) {
  Node sender, owner;
  std::array<float, 2> sums{};
  std::array<std::uint64_t, 2> words{};
  const MemoryRegion target(owner.domain, sums), tally(owner.domain, words);
  const Peer peer = sender.peers.insert(owner.endpoint.identity());
  const Accumulation how{.type = AtomicType::f32, .once = tally.remote(), .digest = tally.remote() + 8};
  const auto add = [&](float value) {
    const std::array values{value, value};
    return sender.endpoint.async_accumulate(peer, target.remote(), values, how).wait().status;
  };
  add(1).check();
  words[0] = 1, sums[1] = 0;
  if (argv[1] && add(1 + 0x1p-23F) != Errc::values_differ) return 1;
  add(1).check();
  return sums != std::array{1.0F, 1.0F};
}
