#include "chaos/lab/filters.hpp"

#include <fmt/format.h>

namespace sennit::chaos {
namespace {

// One limit lets the smaller packets that the protocol falls back to through, and the other none of them.
// Two packets in a thousand and every handshake go through the fault injector. The rules match TCP too, for the
// baselines.
constexpr std::string_view kDrops = R"(nft -f - <<'RULES'
table bridge chaos {{
{sets}
  chain lose {{ numgen random mod 100 lt 30 drop; }}
  chain storm {{ numgen random mod 2 0 meta mark set 2; }}
  chain some_flows {{ jhash ip saddr . ip daddr . th sport . th dport mod 100 seed {seed} lt 30 drop; }}
  chain partners {{ {partners} }}
  chain forward {{
    type filter hook forward priority 1
    ip protocol {{ udp, tcp }} jump ports
  }}
  chain ports {{
    th sport @mute drop
    ip ttl @mute_marks drop
    th dport @deaf drop
    ip length gt 1300 ip ttl @narrow_marks drop
    ip length gt 300 ip ttl @narrower_marks drop
    th dport @blackhole jump some_flows
    ip ttl @blackhole_marks jump some_flows
    th dport @apart jump partners
    ip ttl @apart_marks jump partners
    ip daddr 10.201.0.0/16 th dport @first_unplugged drop
    ip daddr 10.201.0.0/16 ip ttl @first_unplugged_marks drop
    ip daddr 10.202.0.0/16 th dport @second_unplugged drop
    ip daddr 10.202.0.0/16 ip ttl @second_unplugged_marks drop
    ip length gt 1300 th sport @narrow drop
    ip length gt 1300 th dport @narrow drop
    ip length gt 300 th sport @narrower drop
    ip length gt 300 th dport @narrower drop
    numgen random mod 1000001 lt {loss} drop
    ip protocol udp numgen random mod 1000 lt 2 meta mark set 2
    ip protocol udp @th,164,4 != 0 meta mark set 2
    udp sport @stormy goto storm
    ip protocol udp ip ttl @stormy_marks goto storm
    udp dport @stormy goto storm
    th sport @lossy goto lose
    ip ttl @lossy_marks goto lose
    th dport @lossy goto lose
  }}
}}
RULES)";

constexpr std::string_view kDetour = R"(
table netdev faults{0} {{
  chain detour {{ type filter hook egress device p{0} priority 0; meta mark 2 fwd to w{0}; }}
  chain back {{ type filter hook ingress device w{0} priority 0; fwd to p{0}; }}
}})";

constexpr std::string_view kSets[] = {"mute",   "deaf",      "narrow", "narrower",        "lossy",
                                      "stormy", "blackhole", "apart",  "first_unplugged", "second_unplugged"};

// A worker also sends from ports that the kernel picks. Its host knows them by its group, and tells the switch in the
// TTL.
constexpr int kFirstMark = 65;
constexpr std::string_view kMarking =
    R"(nft 'table ip chaos {{ chain output {{ type filter hook output priority 0; {} }}; }}')";

std::string declare_sets() {
  std::string text;
  for (const std::string_view set : kSets) {
    text += fmt::format("set {0} {{ type inet_service; }}\nset {0}_marks {{ typeof ip ttl; }}\n", set);
  }
  return text;
}

std::string drop_between_partners(int hosts) {
  std::string rules;
  for (int host = 0; host < hosts / 2 * 2; ++host) {
    rules += fmt::format("ip saddr {} ip daddr {} drop;", test::Netlab::ip_of(host),
                         test::Netlab::ip_of(Filters::partner_of(host)));
  }
  return rules;
}

}  // namespace

Filters::Filters(const test::Netlab& lab, const LabOptions& options) : lab_(lab) {
  lab.on_switch(fmt::format(
      kDrops, fmt::arg("sets", declare_sets()), fmt::arg("loss", static_cast<int>(options.loss_percent * 10'000)),
      fmt::arg("seed", options.seed % 65536), fmt::arg("partners", drop_between_partners(lab.hosts()))));
  std::vector<std::string> marks(lab.hosts());
  for (Rank rank = 0; rank < options.workers() * options.ranks_each() && is_marked(rank); ++rank) {
    marks[options.host_of(rank)] += fmt::format("meta skgid {} ip ttl set {};", kFirstPort + rank, kFirstMark + rank);
  }
  for (int host = 0; host < lab.hosts(); ++host) lab.on_host(host, fmt::format(kMarking, marks[host]));
  if (options.no_network_faults) return;
  network_faults_.emplace(lab, options.seed);
  std::string detours;
  for (int host = 0; host < lab.hosts(); ++host) detours += fmt::format(kDetour, host);
  lab.on_switch(fmt::format("nft -f - <<'RULES'{}\nRULES", detours));
}

bool Filters::is_marked(Rank rank) { return kFirstMark + rank <= 255; }

void Filters::put(Rank rank, const std::vector<std::string_view>& sets, bool in) const {
  std::string changes;
  for (const std::string_view set : sets) {
    changes += fmt::format("{} element bridge chaos {} {{ {} }};", in ? "add" : "delete", set, kFirstPort + rank);
    if (is_marked(rank)) {
      changes +=
          fmt::format("{} element bridge chaos {}_marks {{ {} }};", in ? "add" : "delete", set, kFirstMark + rank);
    }
  }
  lab_.on_switch(fmt::format("nft '{}'", changes));
}

void Filters::cut_hosts(Rank rank, const std::vector<int>& from, const std::vector<int>& to, bool both_ways) const {
  const auto ports = [](const std::vector<int>& hosts) {
    std::string names;
    for (const int host : hosts) names += fmt::format("p{0}, p{0}r1, ", host);
    return "{ " + names + "none }";
  };
  const auto drop = [&](const auto& in, const auto& out) {
    return fmt::format("iifname {} oifname {} drop;", ports(in), ports(out));
  };
  lab_.on_switch(
      fmt::format("nft 'table bridge cut{} {{ chain cut {{ type filter hook forward priority 1; {} {} }}; }}'", rank,
                  drop(from, to), both_ways ? drop(to, from) : ""));
}

void Filters::heal_hosts(Rank rank) const { lab_.on_switch(fmt::format("nft delete table bridge cut{}", rank)); }

}  // namespace sennit::chaos
