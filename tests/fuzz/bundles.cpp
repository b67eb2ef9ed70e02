// Bundles that are altered, cut, repeated, lost or made up, carriers that pause or sleep, and scribbles in an inbox.
// Each stream must still arrive whole, and no session may fail.
#include "harness/target.hpp"
#include "support/dense_machine.hpp"

namespace sennit::fuzz {
namespace {

using namespace std::chrono_literals;
using test::DenseMachine;
using test::Flight;

constexpr unsigned kReceivers = 3;

/// Returns whether the segment is still to be sent.
bool tamper(DenseMachine& network, Flight& segment, Input& input) {
  Data& bytes = segment.bytes;
  switch (input.below(7)) {
    case 1:
      bytes[input.get<std::uint16_t>() % bytes.size()] = input.get<std::byte>();
      break;
    case 2:
      bytes.resize(1 + input.get<std::uint16_t>() % bytes.size());
      break;
    case 3: {
      const ConstBytes noise = input.bytes(input.get());
      bytes.insert(bytes.begin() + wire::kPrefixBytes, noise.begin(), noise.end());
      break;
    }
    case 4:
      network.inject(segment);
      break;
    case 5:
      segment.to = 1 + input.below(kReceivers);
      break;
    case 6:
      return false;
    default:
      break;
  }
  return true;
}

/// As a writer would that had been paused for a whole lap of the ring, or a neighbour that has gone mad.
void scribble(link::Inbox& inbox, Input& input) {
  const link::Inbox::Room room{input.get<std::uint16_t>(), input.get<std::uint16_t>()};
  const ConstBytes noise = input.bytes(input.get());
  const link::Inbox::Postmark postmark{.at = Time(Duration(input.number())),
                                       .handed_on = Time(Duration(input.number())),
                                       .packet_bytes = input.get<std::uint16_t>(),
                                       .ecn_marked = input.get()};
  std::ranges::copy(noise, inbox.stamp(room, postmark));
  if (room.bytes != 0) inbox.publish(room);
  inbox.report_delay(Duration(input.number()));
}

}  // namespace

void attack(Input input) {
  DenseMachine network(kReceivers, {.encrypt = input.flag()});
  require(network.scatter(100) && network.settle(), "sessions open");
  network.passes = [&](Flight& flight) { return !wire::is_segment(flight.bytes) || tamper(network, flight, input); };
  while (!input.empty()) {
    DenseMachine::Member& member = network[1 + input.below(kReceivers)];
    const unsigned action = input.below(4);
    if (action == 1) member.away_until = network.now + 50us * input.get();
    if (action == 2) member.sleeps = !member.sleeps;
    if (action == 3) scribble(network.inboxes()[input.below(kReceivers)], input);
    const std::size_t bytes = 1 + 16 * input.get();
    network.scatter(bytes, 10us * input.get());
  }
  require(network.scatter(1, 5s), "every byte arrives as it was sent");
  require(network.total(&Statistics::sessions_failed) == 0, "no session fails");
}

}  // namespace sennit::fuzz
