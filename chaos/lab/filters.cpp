#include "chaos/lab/filters.hpp"

#include <fmt/format.h>

namespace sennit::chaos {
namespace {

// One limit lets the smaller packets that the protocol falls back to through, and the other none of them.
// Two packets in a thousand and every handshake go through the weather. The rules match TCP too, for the rivals.
constexpr std::string_view kDrops = R"(nft -f - <<'RULES'
table bridge chaos {{
  set mute {{ type inet_service; }}
  set deaf {{ type inet_service; }}
  set narrow {{ type inet_service; }}
  set narrower {{ type inet_service; }}
  set lossy {{ type inet_service; }}
  set stormy {{ type inet_service; }}
  chain lose {{ numgen random mod 100 lt 30 drop; }}
  chain storm {{ numgen random mod 2 0 meta mark set 2; }}
  chain forward {{
    type filter hook forward priority 1
    ip protocol {{ udp, tcp }} jump ports
  }}
  chain ports {{
    th sport @mute drop
    th dport @deaf drop
    ip length gt 1300 th sport @narrow drop
    ip length gt 1300 th dport @narrow drop
    ip length gt 300 th sport @narrower drop
    ip length gt 300 th dport @narrower drop
    numgen random mod 1000001 lt {} drop
    ip protocol udp numgen random mod 1000 lt 2 meta mark set 2
    ip protocol udp @th,164,4 != 0 meta mark set 2
    udp sport @stormy goto storm
    udp dport @stormy goto storm
    th sport @lossy goto lose
    th dport @lossy goto lose
  }}
}}
RULES)";

constexpr std::string_view kDetour = R"(
table netdev weather{0} {{
  chain detour {{ type filter hook egress device p{0} priority 0; meta mark 2 fwd to w{0}; }}
  chain back {{ type filter hook ingress device w{0} priority 0; fwd to p{0}; }}
}})";

}  // namespace

Filters::Filters(const Lab& lab, double loss_percent, bool calm, std::uint64_t seed) : lab_(lab) {
  lab.on_switch(fmt::format(kDrops, static_cast<int>(loss_percent * 10'000)));
  if (calm) return;
  network_faults_.emplace(lab, seed);
  std::string detours;
  for (int host = 0; host < lab.hosts(); ++host) detours += fmt::format(kDetour, host);
  lab.on_switch(fmt::format("nft -f - <<'RULES'{}\nRULES", detours));
}

void Filters::put(Rank rank, const std::vector<std::string_view>& sets, bool in) const {
  std::string changes;
  for (const std::string_view set : sets) {
    changes += fmt::format("{} element bridge chaos {} {{ {} }};", in ? "add" : "delete", set, kFirstPort + rank);
  }
  lab_.on_switch(fmt::format("nft '{}'", changes));
}

}  // namespace sennit::chaos
