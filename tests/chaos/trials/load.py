"""A load: workers that each suffer their own seeded schedule of faults. It is what `sennit chaos` runs if no trial is
named."""

import argparse
import contextlib
import os
import shutil
import signal
import subprocess
import threading
import time
from pathlib import Path

from check import judge_load
from lab import counters
from lab.hosts import SENNIT, Lab, ip_of, wait_for
from lab.ports import FIRST_PORT, Ports
from lab.schedule import KINDS, ONLY_IF_NAMED, ends_incarnation, parse_blow, schedule_for
from trials.victim import JobRank, Victim, Worker

# After the last fault, long enough for the deadline and then for traffic to show that it has resumed.
AFTERMATH_S = 12


class Load(Lab):
    NEW_SESSIONS = False  # The fault injector's priority counts only among the processes of its session.

    def __init__(self, options: argparse.Namespace) -> None:
        super().__init__(
            options.folder,
            options.seed,
            options.hosts,
            options.network,
            RAILS=str(options.rails),
            SENNIT_INTERFACE="eth0,eth1" if options.rails == 2 else os.environ.get("SENNIT_INTERFACE"),
        )
        self.options, self.is_job = options, options.workload == "job"
        # With faults each worker has a second rank, on the next host, to restart at a new address.
        self.ranks_each = 2 if options.faults > 0 and options.workload == "operations" else 1
        self.workers = options.hosts * options.per_host
        self.homes = [
            (worker // options.per_host + spare) % options.hosts
            for worker in range(self.workers)
            for spare in range(self.ranks_each)
        ]
        self.turns = threading.Lock(), threading.Lock()  # for faults of the network, and of processes

    def run(self) -> str:
        """Returns what the fault injector has done."""
        options = self.options
        Path(self.folder, "roster").write_text(
            "".join(f"{ip_of(home)}:{FIRST_PORT + rank}\n" for rank, home in enumerate(self.homes))
        )
        if options.delay:
            self.netlab("delay", options.delay)
        self.ports = Ports(self, self.homes, options.seed, options.loss, options.calm)
        victims = [(JobRank if self.is_job else Worker)(self, worker) for worker in range(self.workers)]
        if options.count:
            counters.insist_on(self, *options.count)
        for worker, victim in enumerate(victims):
            self.later(self.torment, victim, worker)
        time.sleep(options.seconds)
        self.settle()
        if options.operations:  # On a busy machine a few seconds may hold little work, and so little to find.
            wait_for(
                lambda: any(
                    victim.process.poll() is not None or victim.posted() >= options.operations for victim in victims
                ),
                60,
            )
        if options.lose_host:
            for victim in victims[: options.per_host]:
                self.later(lambda victim=victim: victim.write_down("kill", victim.end(signal.SIGKILL)))
            victims = victims[options.per_host :]
        if options.faults or options.lose_host:
            time.sleep(AFTERMATH_S)
        for victim in victims:
            self.later(victim.close)
        self.settle()
        return self.ports.stop_injector()

    def torment(self, victim: Victim, worker: int) -> None:
        """A job goes on only with most of its ranks, so it gets one fault of a process and one of the network at a
        time. A script says for itself which faults overlap."""
        takes_turns = self.is_job and not self.options.script
        for blow in schedule_for(self.options, worker):
            with (
                self.turns[ends_incarnation(blow.kind) or blow.kind == "pause"]
                if takes_turns
                else contextlib.nullcontext()
            ):
                victim.suffer(blow)
                if takes_turns and ends_incarnation(blow.kind):
                    wait_for(victim.has_joined, 60)


def fault_lines(truth: dict) -> list[str]:
    """The faults as `sennit chaos check` reads them."""
    lines = []
    for fault in truth["faults"]:
        first, second, third, last = (
            (at + truth["wall_clock"]) / 1e9 for at in (fault["outer"][0], *fault["inner"], fault["outer"][1])
        )
        slack = max(second - first, last - third) / 2
        lines += [
            f"{line} {(first + second) / 2:.6f} {(third + last) / 2:.6f} {slack:.6f}\n"
            for line in fault.get("lines", [])
        ]
    return lines


def record(options: argparse.Namespace) -> str:
    """Runs a load, and leaves in its folder all that the judges need. Returns a few lines about it."""
    began = time.monotonic()
    with Load(options) as load:
        text = f"network faults: {load.run()}\n"
    text += (
        f"seed {options.seed}: {load.workers} workers on {options.hosts} hosts for {time.monotonic() - began:.0f} s\n"
    )
    text += "".join(f"{name}: {count}\n" for name, count in load.truth.get("counters", {}).items())
    if load.is_job:
        return text
    lines = fault_lines(load.truth)
    Path(options.folder, "faults").write_text("".join(["# KIND RANKS BEGIN END SLACK\n", *lines]))
    if options.lose_host:
        lost = ",".join(str(rank) for rank, home in enumerate(load.homes) if home == 0)
        times = [line for line in lines if line.startswith("kill")][-1].split(maxsplit=2)[2]
        text += subprocess.check_output([SENNIT, "chaos", "latency", options.folder, f"kill {lost} {times}"], text=True)
    digest = [
        SENNIT,
        "chaos",
        "digest",
        options.folder,
        "--into",
        options.folder,
        "--sample",
        "1" if options.bindings else "16",
    ]
    return text + subprocess.check_output(digest, text=True)


def within(least: int, most: int):
    def number(text: str) -> int:
        if not least <= int(text) <= most:
            raise argparse.ArgumentTypeError(f"it must be from {least} to {most}")
        return int(text)

    return number


def parse(words: list[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        "sennit chaos",
        description="Check the promises between real processes, under load and faults.",
        epilog="`sennit chaos trials` runs the whole check. "
        "The other subcommands are worker, digest, check, show, latency and idle. Each has --help.",
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
        allow_abbrev=False,
    )
    add, many = parser.add_argument, {"nargs": "+", "action": "extend", "default": []}
    add("--seed", type=within(0, 2**64 - 1), default=1, help="decides the faults")
    add("--hosts", type=within(2, 200), default=4, help="emulated hosts")
    add("--per-host", type=within(1, 32), default=2, help="workers on each host")
    add("--rails", type=within(1, 2), default=1, help="adapters of each host")
    add("--faults", type=int, default=16, help="how many, shared among the workers")
    add(
        "--kinds",
        **many,
        choices=KINDS,
        metavar="KIND",
        help=f"only these of {', '.join(KINDS)}; those from {ONLY_IF_NAMED[0]} on are never drawn by default",
    )
    add("--script", **many, type=parse_blow, metavar="WORKER:KIND:WAIT:LENGTH", help="these faults instead, in seconds")
    add("--gap", type=float, default=8, help="mean seconds between one worker's faults")
    add("--seconds", type=float, default=0, help="run for at least so long")
    add("--operations", type=int, default=0, help="and until a worker has posted so many, or for 60 s more")
    add("--loss", type=float, default=0.3, help="percent of all packets lost")
    add("--late-start", type=float, default=0, help="worker 0 posts nothing for so many seconds")
    add("--calm", action="store_true", help="no delayed, repeated or damaged packets")
    add("--rate", type=float, default=0, help="each worker's sends and accesses a second; 0 is as many as can be")
    add(
        "--bystanders",
        type=int,
        default=0,
        help="further addresses that each worker inserts and never contacts, as in a large job",
    )
    add("--count", **many, metavar="COUNTER", help="add these counters of the library up, to see what was at work")
    add("--lose-host", action="store_true", help="kill host 0 at the end, and compare the others' latency")
    add("--worker", type=os.path.abspath, help="another program in place of `sennit chaos worker`")
    add(
        "--bindings",
        **many,
        choices=["cpp", "c", "python", "libfabric"],
        help="the workers use these in turn, and talk to each other",
    )
    add(
        "--workload",
        choices=["operations", "job", "crowd"],
        default="operations",
        help="operations between neighbours, a surviving job, or a crowd at one hub",
    )
    add("--largest", type=within(512 << 10, 24 << 20), default=8 << 20, help="bytes in one operation")
    add("--network", default="wire", help="a profile of bench/netlab")
    add("--delay", type=int, default=0, help="microseconds each way; it needs `delay-line` built")
    add(
        "--folder",
        type=os.path.abspath,
        default=f"/dev/shm/sennit-chaos-{os.getpid()}",
        help="a new folder for the records",
    )
    add("--keep", action="store_true", help="keep it even if every promise held")
    return parser.parse_args(words)


def main(words: list[str]) -> int:
    options = parse(words)
    Lab.require_root()
    if os.path.exists(options.folder):
        raise SystemExit(f"sennit chaos: {options.folder} exists; name a new folder")
    os.makedirs(options.folder)
    print(record(options), end="")
    held = judge_load.report(options.folder)
    if held and not options.keep:
        shutil.rmtree(options.folder)
    else:
        print(f"the records are in {options.folder}")
    return 0 if held else 1
