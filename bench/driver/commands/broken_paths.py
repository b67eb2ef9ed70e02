"""The night on netlab while paths break in mid-run, against the same night on the healthy network. Needs root.

Each fault strikes once a fifth of the night's traffic has passed, and lasts to the end. "Speed afterwards" compares
the later half of the steps. With --rails 2, the healthy night is also run on one adapter, and an unplugged adapter is
plugged in again after three fifths. Prints a Markdown table.
"""

import itertools
import random
import threading
import time
from statistics import median

from .. import contenders
from ..lab import add_options, in_each_lab
from ..tables import spread_of

ONE_RAIL = ["flows-10", "flows-30", "pair", "one-way", "quarter"]
TWO_RAILS = ["one-adapter", "unplug-0", "unplug-1"]
BULK_BYTES = 500_000  # More than any pings could add up to.


def define(add):
    add("-f", "--faults", nargs="+", choices=ONE_RAIL + TWO_RAILS, help="default: all that fit the rails")
    add("-c", "--contender", default="sennit", help="as for bench/run compare")
    add_options(add, entrants=None, on=["wire"], shapes=["8x2"], rounds=3)
    add("--rails", type=int, choices=[1, 2], default=1)
    add("--steps", type=int, default=500)
    add("--seed", type=int, default=random.randrange(10**6), help="of the nights and of the pairs that are cut")


def commands_for(fault, hosts, chance):
    pairs = list(itertools.combinations(range(hosts), 2))
    chance.shuffle(pairs)
    kind, _, number = fault.partition("-")
    return {
        "flows": [("blackhole", number)],
        "pair": [("cut", *pairs[0])],
        "one": [("cut-one-way", *pairs[0])],
        "quarter": [("cut", *pair) for pair in pairs[: len(pairs) // 4]],
        "unplug": [("unplug", 0, number)],
    }[kind]


class Night:
    """One run, watched by the bytes that host 0 sends."""

    def __init__(self, options, lab, seed, interfaces):
        name = options.contender + (f":SENNIT_INTERFACE={interfaces}" if options.rails > 1 else "")
        [contender] = contenders.choose([name], options.build)
        self._lab, self._rails, self._start = lab, range(options.rails), 0
        self._start = self.bytes_sent()
        words = ["--json", f"--seed={seed}", f"--steps={options.steps}", "--warmup=10"]
        self._thread = threading.Thread(target=lambda: setattr(self, "report", lab.run(contender, words, timeout=120)))
        self._thread.start()

    def bytes_sent(self):
        return sum(self._lab.bytes_sent(0, rail) for rail in self._rails) - self._start

    def await_that(self, condition):
        while self._thread.is_alive() and not condition():
            time.sleep(0.002)
        return self._thread.is_alive()

    def finish(self):
        self._thread.join()
        if self.report["outcome"] != "ok" or self.report["ending"] != "ok" or self.report["sessions_failed"]:
            raise SystemExit(f"the night failed: {self.report}")
        return {**self.report, "host_bytes": self.bytes_sent()}


def run_night(options, lab, seed, fault=None, host_bytes=0):
    night = Night(options, lab, seed, "eth0" if fault == "one-adapter" else "eth0,eth1")
    if fault in (None, "one-adapter"):
        return night.finish()
    night.await_that(lambda: night.bytes_sent() > host_bytes / 5)
    strikes = [
        threading.Thread(target=lab.netlab, args=command)
        for command in commands_for(fault, lab.shape.hosts, random.Random(seed))
    ]
    for action in (threading.Thread.start, threading.Thread.join):
        for strike in strikes:
            action(strike)
    figures = {}
    if night.bytes_sent() > host_bytes / 2:
        raise SystemExit("the fault came too late for so short a night: use more --steps")
    if fault.startswith("unplug"):
        rail = int(fault[-1])
        night.await_that(lambda: night.bytes_sent() > host_bytes * 3 / 5)
        lab.netlab("heal")
        plugged, before = time.monotonic(), lab.bytes_sent(0, rail)
        used = night.await_that(lambda: lab.bytes_sent(0, rail) > before + BULK_BYTES)
        figures["used_again_s"] = time.monotonic() - plugged if used else float("inf")
    figures |= night.finish()
    lab.netlab("heal")
    return figures


def measure(options, lab):
    faults = options.faults or (ONE_RAIL if options.rails == 1 else TWO_RAILS)
    runs = {name: [] for name in ["none", *faults]}
    for seed in range(options.seed, options.seed + options.rounds):
        runs["none"].append(run_night(options, lab, seed))
        for fault in faults:
            runs[fault].append(run_night(options, lab, seed, fault, runs["none"][-1]["host_bytes"]))
    for name, results in runs.items():
        speeds = (healthy["second_half_s"] / run["second_half_s"] for healthy, run in zip(runs["none"], results))
        again = spread_of((run["used_again_s"] for run in results), ".2f") if name.startswith("unplug") else ""
        print(
            f"| {lab.network.name} | {name} | {spread_of((run['wall_s'] for run in results), '.2f')} "
            f"| {spread_of(speeds, '.0%')} | {spread_of((run['slowest_step_ms'] for run in results), '.0f')} "
            f"| {median(run['paths_changed'] for run in results):.0f} "
            f"| {median(run['packets_relayed'] / run['packets_sent'] for run in results):.1%} | {again} |",
            flush=True,
        )


def run(options):
    print(
        f"seed {options.seed}\n\n| network | fault | seconds | speed afterwards | slowest step, ms | paths changed "
        "| packets relayed | used again after, s |\n|---|---|---|---|---|---|---|---|"
    )
    in_each_lab(options, lambda lab: measure(options, lab), RAILS=str(options.rails))
