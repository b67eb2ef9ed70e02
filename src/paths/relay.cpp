#include "paths/relay.hpp"

#include <algorithm>

namespace sennit::paths {
namespace {

using namespace std::chrono_literals;

// What a receive buffer holds, so that a relay that has just got its core back drops nothing.
constexpr int kBudgetBurst = 2048;
// The ranks of a job end within moments of each other, and the last messages between two may come after our own.
constexpr Duration kNeededAfterForwarding = 250ms;

}  // namespace

Relay::Relay(SharedState& shared)
    : shared_(shared), budget_(Duration(1s) / std::max<std::int64_t>(shared.options.relay_rate, 1), kBudgetBurst) {}

bool Relay::may_send_to(const Address& address, Time now) {
  const Options& options = shared_.options;
  const bool may = options.directory != nullptr && options.relay_rate != 0 && address != shared_.own() &&
                   options.directory->contains(address) && budget_.allows(now);
  if (!may) ++shared_.statistics.relay_refusals;
  return may;
}

void Relay::forward(const wire::Envelope& envelope, ConstBytes bytes, Time now) {
  const Address& destination = envelope.via;
  if (!may_send_to(destination, now)) return;
  const ConstBytes sealed = bytes.first(wire::Envelope::kBytes);
  if (!std::ranges::equal(sealed, last_in_)) {
    wire::Envelope onward = envelope;
    onward.purpose = wire::Envelope::Purpose::relayed;
    onward.via = shared_.own();
    std::ranges::copy(sealed, last_in_.begin());
    last_out_ = shared_.key.seal(onward, destination);
  }
  Path path = shared_.direct_path_to(destination, now);
  // We may have learnt the destination's other adapters from an earlier incarnation than this packet is for.
  if (path.next_hop != destination) path = {.next_hop = destination};
  shared_.client.send({path.next_hop, path.adapter, path.flow, last_out_}, bytes.subspan(sealed.size()));
  ++shared_.statistics.packets_relayed;
  needed_until_ = now + kNeededAfterForwarding;
}

void Relay::answer_query(const Address& from, Time now) {
  if (!may_send_to(from, now)) return;
  shared_.send_message(from, wire::Envelope::Purpose::relay_report, now, shared_.reachability.filter(now));
}

}  // namespace sennit::paths
