"""The networks to compare on: netlab's four profiles, and harder conditions on top of `wire`."""

import sys
from dataclasses import dataclass


@dataclass(frozen=True)
class Network:
    name: str
    profile: str
    fault: tuple = ()  # a netlab command
    mtu: int | None = None
    providers: str | None = None  # those that Sennit needs here, also to start a baseline

    @property
    def best_tcp(self):
        """The congestion control with which the baselines are fastest here: journal/rivals.md."""
        if self.name.startswith(LOSS_PREFIX):
            return "bbr" if float(self.name.removeprefix(LOSS_PREFIX)) >= 1 else "cubic"
        return "bbr" if self.name in ("lossy", "bad-link", "rtt-1ms") else "cubic"


LOSS_PREFIX = "loss-"
PROFILES = ["clean", "wire", "lossy", "shallow"]
FAULTS = {
    "bad-link": ("loss", "5", "1"),  # 5% of what goes to or from host 1 is lost
    "reorder": ("delay", "200", "5"),  # 5% of packets are 200 us late
    "rtt-1ms": ("delay", "500"),
}
GROUPS = {
    "profiles": PROFILES,
    "conditions": list(FAULTS),
    "sweep": [f"{LOSS_PREFIX}{percent}" for percent in (0, 0.01, 0.1, 1, 5, 10, 30)],
}
NAMES = [*PROFILES, "jumbo", "capped", "no-udp", *FAULTS, LOSS_PREFIX + "PERCENT", *GROUPS]


def named(name):
    if name in PROFILES:
        return Network(name, name)
    if name == "jumbo":
        return Network(name, "clean", mtu=9000)
    if name == "capped":
        return Network(name, "clean", ("cap", "5000"))
    if name == "no-udp":
        return Network(name, "clean", ("block-udp",), providers="shm,tcp")
    if name in FAULTS:
        return Network(name, "wire", FAULTS[name])
    if name.startswith(LOSS_PREFIX):
        return Network(name, "wire", ("loss", name.removeprefix(LOSS_PREFIX)))
    sys.exit(f"bench/run: no network '{name}'; there are {', '.join(NAMES)}")


def choose(names):
    return [named(member) for name in names for member in GROUPS.get(name, [name])]
