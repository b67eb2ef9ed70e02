"""Faults of the network that befall one process, and not its host. Each rank has a port of its own, and a fault is that
port's place in a set of the switch's rules."""

import subprocess

from lab.hosts import SENNIT, Lab, ip_of

FIRST_PORT = 7000
# A process also sends from ports that the kernel picks. Its host knows them by its group, and tells the switch in the
# TTL.
FIRST_MARK = 65
SETS = {
    "cut": ["mute", "deaf"],
    "cut-out": ["mute"],
    "cut-in": ["deaf"],
    "narrow": ["narrow"],
    "narrower": ["narrower"],
    "loss": ["lossy"],
    "storm": ["stormy"],
    "blackhole": ["blackhole"],
    "apart": ["apart"],
    "unplug": ["first_unplugged"],
    "unplug-second": ["second_unplugged"],
}

# One limit lets the smaller packets that the protocol falls back to through, and the other none of them. Two packets in
# a thousand and every handshake get mark 2, for the fault injector. The rules match TCP too, for the baselines.
RULES = """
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
"""

DETOUR = """
table netdev faults{0} {{
  chain detour {{ type filter hook egress device p{0} priority 0; meta mark 2 fwd to w{0}; }}
  chain back {{ type filter hook ingress device w{0} priority 0; fwd to p{0}; }}
}}
"""


def is_marked(rank: int) -> bool:
    """Whether the switch knows all that the rank sends, if its process has its port as its group. Any other must keep
    to one flow."""
    return FIRST_MARK + rank <= 255


def partner_of(host: int) -> int:
    """The host from which `apart` cuts a process off. The last of an odd number has none that exists."""
    return host ^ 1


class Ports:
    def __init__(self, lab: Lab, homes: list[int], seed: int, loss: float, is_calm: bool) -> None:
        """`homes` has the host of each rank."""
        self.lab, self.injector, hosts = lab, None, range(lab.hosts)
        names = {name for each in SETS.values() for name in each}
        sets = "".join(
            f"set {name} {{ type inet_service; }}\nset {name}_marks {{ typeof ip ttl; }}\n" for name in names
        )
        partners = "".join(f"ip saddr {ip_of(host)} ip daddr {ip_of(partner_of(host))} drop;" for host in hosts)
        lab.nft(RULES.format(sets=sets, loss=int(loss * 10_000), seed=seed % 65536, partners=partners))
        for host in hosts:
            marks = "".join(
                f"meta skgid {FIRST_PORT + rank} ip ttl set {FIRST_MARK + rank};"
                for rank, home in enumerate(homes)
                if home == host and is_marked(rank)
            )
            lab.nft(f"table ip chaos {{ chain output {{ type filter hook output priority 0; {marks} }}; }}", host)
        if is_calm:
            return
        self.injector = subprocess.Popen(
            [*lab.network(), SENNIT, "chaos", "inject", str(lab.hosts), str(seed)],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self.injector.stdout.readline()
        for host in hosts:
            subprocess.run([*lab.network(), "ip", "link", "set", f"w{host}", "txqueuelen", "10000", "up"], check=True)
        lab.nft("".join(map(DETOUR.format, hosts)))

    def harm(self, rank: int, kind: str, seconds: float) -> dict:
        def change(verb: str) -> None:
            members = [("", FIRST_PORT + rank)] + [("_marks", FIRST_MARK + rank)] * is_marked(rank)
            self.lab.nft(
                "".join(
                    f"{verb} element bridge chaos {name}{suffix} {{ {number} }};"
                    for name in SETS[kind]
                    for suffix, number in members
                )
            )

        return self.lab.fault(
            seconds, lambda: change("add"), lambda: change("delete"), kind="port", harmless=kind in ("loss", "storm")
        )

    def stop_injector(self) -> str:
        """Returns what it has done."""
        return self.injector.communicate()[0].strip() if self.injector else "none"
