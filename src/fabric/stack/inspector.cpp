#include "fabric/stack/inspector.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "base/naming.hpp"
#include "fabric/stack/stack.hpp"

namespace sennit::fabric {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kWorstPeers = 8;
constexpr std::size_t kOldestOfAKind = 16;
/// How long data must be unacknowledged before a peer is shown as stalled. No retransmission takes this long on a path
/// that works.
constexpr Duration kStalled = 500ms;

/// Both what the transport knows of a peer now, and what has happened with it.
struct Standing {
  PeerIndex peer;
  PathState path;
  observe::History history;

  bool stuck() const { return path.connecting || path.stuck_for >= kStalled; }
  auto badness() const {
    return std::tuple(stuck(), history.last_failure != Errc::ok, path.reduced_mtu != 0,
                      path.path.kind > PeerPath::Kind::other_flow, path.adapter_pairs_up < path.adapter_pairs,
                      history.retransmissions, history.probes, path.min_rtt);
  }
};

Standing standing_of(Stack& stack, PeerIndex peer, Time now) {
  const Transport* network = stack.datagrams();
  return {peer, network != nullptr ? network->path_to(peer, now) : PathState{}, stack.observer().history_of(peer)};
}

std::string trouble_of(const Standing& standing) {
  const PathState& path = standing.path;
  std::string text;
  const auto add = [&](const std::string& more) { text += (text.empty() ? "" : "; ") + more; };
  if (path.connecting) add("it has not answered our handshake: check that it runs and that UDP passes both ways");
  if (path.stuck_for >= kStalled) {
    add(fmt::format("it has acknowledged no data for {:.1f} s", to_seconds(path.stuck_for)));
  }
  if (path.reduced_mtu != 0) {
    add(fmt::format(
        "large packets are dropped, so ours are cut to {} bytes: set SENNIT_MTU to what `sennit doctor HOST` finds",
        path.reduced_mtu));
  }
  if (const Errc failure = standing.history.last_failure; failure != Errc::ok) {
    add(fmt::format("its last session failed: {} ({})", name(failure), explain(failure)));
  }
  return text;
}

std::string path_of(const PathState& state) {
  const bool plain = state.path.kind == PeerPath::Kind::direct && state.adapter_pairs == 1 && !state.searching;
  if (plain) return "";
  std::string text = state.path.describe();
  if (state.searching) text += "; it is silent, so other paths are being tried";
  if (state.adapter_pairs > 1) {
    text += fmt::format("; bulk goes by {} of {} pairs of adapters", state.adapter_pairs_up, state.adapter_pairs);
  }
  return text;
}

std::vector<InspectedPeer> worst_peers(Stack& stack, Time now) {
  std::vector<Standing> worst;
  const auto is_worse = [](const Standing& a, const Standing& b) { return a.badness() > b.badness(); };
  for (std::uint32_t index = 0; index < stack.peers().table().size(); ++index) {
    const Standing standing = standing_of(stack, PeerIndex{index}, now);
    if (!is_worse(standing, {})) continue;
    worst.insert(std::ranges::upper_bound(worst, standing, is_worse), standing);
    if (worst.size() > kWorstPeers) worst.pop_back();
  }
  std::vector<InspectedPeer> peers;
  peers.reserve(worst.size());
  for (const Standing& standing : worst) {
    peers.push_back({.peer = stack.peers().number_of(standing.peer),
                     .address = stack.peers().table().address_of(standing.peer),
                     .trouble = trouble_of(standing),
                     .path = path_of(standing.path),
                     .retransmissions = standing.history.retransmissions,
                     .probes = standing.history.probes,
                     .sessions_failed = standing.history.sessions_failed,
                     .unacknowledged_bytes = standing.path.unacknowledged_bytes,
                     .rtt_us = std::uint64_t(standing.path.rtt / 1us),
                     .min_rtt_us = std::uint64_t(standing.path.min_rtt / 1us)});
  }
  return peers;
}

InspectedOperation describe(Stack& stack, const messaging::Pending& pending, Time now) {
  const bool anyone = pending.peer == messaging::kAnySource;
  std::string what = fmt::format("{} {}", pending.unexpected ? "message from" : phrase_of(pending.operation),
                                 stack.name_of(pending.peer));
  if (pending.operation <= Operation::discard && !pending.untagged) what += fmt::format(", tag {:#x}", pending.tag);
  if (pending.ignore != 0) what += fmt::format(" ignoring {:#x}", pending.ignore);
  // Messaging cannot tell a message that nobody wants from one that never arrived.
  const bool cut_off = !anyone && !pending.unexpected && standing_of(stack, pending.peer, now).stuck();
  return {.what = what,
          .waits_for = std::string(cut_off ? "no answer from the peer" : pending.waits_for),
          .peer = anyone ? kAnyPeer : stack.peers().number_of(pending.peer),
          .size = pending.size,
          .age_ms = std::uint64_t(pending.age / 1ms)};
}

void add_stack(observe::DomainTotals& totals, Stack& stack) {
  totals.add(stack.statistics());
  if (stack.datagrams() != nullptr) totals.round_trips += stack.datagrams()->round_trips();
}

}  // namespace

Inspection inspect(Stack& stack) {
  const Time now = stack.peers().progress().poller().read_clock();
  Inspection inspection{.address = stack.port().address(),
                        .providers = stack.port().settings().providers,
                        .statistics = stack.statistics(),
                        .worst_peers = worst_peers(stack, now)};
  stack.messenger().measure(inspection.gauges);
  if (stack.datagrams() != nullptr) stack.datagrams()->measure(inspection.gauges);
  for (const messaging::Pending& pending : stack.messenger().pending(kOldestOfAKind)) {
    inspection.waiting.push_back(describe(stack, pending, now));
  }
  return inspection;
}

void Inspector::remove(Stack& stack) {
  if (std::erase(stacks_, &stack) != 0) add_stack(closed_, stack);
}

Progress::SideTask Inspector::side_task() {
  const auto report = [this](Progress& progress) {
    std::vector<Inspection> all;
    std::string invitation;
    observe::DomainTotals totals;
    {
      const std::scoped_lock locked(progress);
      totals = closed_;
      totals.waits = progress.waits();
      for (Stack* stack : stacks_) {
        add_stack(totals, *stack);
        all.push_back(inspect(*stack));
        if (invitation.empty()) invitation = stack->surveyor().invitation();
      }
    }
    return fmt::format(R"({{"endpoints": {}, "totals": {}{}{}}})", to_json(all), observe::to_json(totals),
                       invitation.empty() ? "" : R"(, "survey": )", invitation);
  };
  return {channel_.descriptor(), [=, this](Progress& progress) { channel_.answer([&] { return report(progress); }); }};
}

}  // namespace sennit::fabric
