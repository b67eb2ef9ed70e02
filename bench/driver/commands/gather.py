"""A busy-polling libfabric job that is hard on single ranks, with 8 ranks on each netlab host. Needs root.

Prints rank 0's report for each run, and what crossed the switch. Exits with 1 unless every run finishes.
"""

import time

from .. import contenders, networks
from ..lab import Lab, Shape


def define(add):
    add("ranks", type=int)
    add("runs", type=int, nargs="?", default=5)
    add("steps", nargs="?", default="5")
    add("network", nargs="?", default="lossy")
    add("--timeout", type=float, default=600, help="seconds for one run (600)")


def run(options):
    plugin = contenders.parse("sennit-plugin:tcp=stock", options.build)
    failed = False
    with Lab(Shape(options.ranks // 8, 8), networks.named(options.network), options.build) as lab:
        for _ in range(options.runs):
            began = time.monotonic()
            ending, lines, counts = lab.launch_and_count(
                plugin, [plugin.program("plugin-gather"), "--steps", options.steps], options.timeout
            )
            failed |= ending != "ok"
            print(*lines, sep="\n")
            print(
                f"finished={ending == 'ok':d} wall_s={time.monotonic() - began:.0f}",
                *(f"{name}={count}" for name, count in counts.items()),
                flush=True,
            )
    return failed
