"""How long a job takes to start, join, run three collectives and one message, and exit.

bench/run join local RANKS        on this machine
bench/run join spread RANKS       the same, by UDP, with every 8 ranks on a loopback address of their own. The tree is
                                  that of RANKS/8 machines, but there are no relays: each rank reports to the root.
bench/run join lab HOSTS [LOSS]   8 ranks on each netlab host (needs root), with the packets that reach the root's
"""

import os
import resource
import subprocess

from .. import contenders, networks
from ..lab import Lab, Shape

SPREAD = [
    "--providers",
    "udp",
    "--",
    "sh",
    "-c",
    'm=$((SENNIT_JOB_RANK / 8)); SENNIT_INTERFACE=127.1.$((m / 250)).$((m % 250 + 1)) exec "$@"',
    "sh",
]


def define(add):
    add("where", choices=["local", "spread", "lab"])
    add("count", type=int, help="of ranks, or of the lab's hosts")
    add("loss", nargs="?", default="0", help="percent")


def timed(ranks, launch):
    """Fails unless every rank says that it is through."""
    before = os.times()
    through = sum(line.startswith("ok") for line in launch())
    _, _, user, system, wall = (late - early for early, late in zip(before, os.times()))
    print(f"ok={through} wall_s={wall:.2f} user_s={user:.2f} system_s={system:.2f}")
    return through != ranks


def run(options):
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))
    sennit, rank = contenders.parse("sennit:tcp=stock", options.build), [options.build / "tests/job_rank", "ring"]
    if options.where != "lab":
        command = [
            sennit.program("sennit"),
            "run",
            "-n",
            str(options.count),
            *(SPREAD if options.where == "spread" else ["--"]),
            *rank,
        ]
        return timed(
            options.count, lambda: subprocess.run(command, stdout=subprocess.PIPE, text=True).stdout.splitlines()
        )
    with Lab(Shape(options.count, 8), networks.named(f"loss-{options.loss}"), options.build) as lab:
        failed = timed(8 * options.count, lambda: lab.launch(lab.commands(sennit, rank), timeout=600)[1])
        print("packets_to_root_host=" + lab.netlab("on", 0, "cat", "/sys/class/net/eth0/statistics/rx_packets"), end="")
    return failed
