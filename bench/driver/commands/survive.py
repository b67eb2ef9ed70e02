"""The surviving night on netlab through random faults, and what each kind of fault costs. Needs root.

A fault's cost is the time until the night goes on. For a pause or a partition it counts from the end of the fault,
since only then can those who were written off exit and be replaced.
"""

import json
import os
import queue
import random
import signal
import statistics
import subprocess
import sys
import threading
import time
from pathlib import Path

from .. import networks
from ..lab import Lab, Shape
from ..tables import table

PORT = 7000
TIMEOUT_S = 60


class Night:
    """One launcher for each machine of the job. The lab has one host more, for replacements."""

    def __init__(self, lab, options, steps):
        self.lab, self.options, self.steps = lab, options, steps
        self.lines = queue.Queue()
        self.report = None
        self.hosts = list(range(options.hosts))
        self.spare = options.hosts
        self.contacts = [["--root", f"h0:{PORT}"]] * options.hosts
        self.launchers = [self.launch(machine, "--begin") for machine in range(options.hosts)]

    def launch(self, machine, *flags):
        options, sennit = self.options, self.options.build / "bin/sennit"
        launcher = self.lab.start(
            [
                "on",
                str(self.hosts[machine]),
                sennit,
                "run",
                "-n",
                str(options.hosts * options.per_host),
                "--name=bench",
                "--nodes",
                str(options.hosts),
                "--node-rank",
                str(machine),
                *self.contacts[machine],
                *flags,
                *(["--start-with", str((options.hosts - 1) * options.per_host)] if options.spare else []),
                "--restart",
                "10000",
                "--",
                sennit,
                "night",
                "--survive",
                "--json",
                "--steps",
                str(self.steps),
                "--seed",
                str(options.seed),
                "--step-bytes",
                options.step_bytes,
            ],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        threading.Thread(target=self.listen, args=(machine, launcher), daemon=True).start()
        return launcher

    def listen(self, machine, launcher):
        for line in launcher.stdout:
            if line.startswith("{"):
                self.report = json.loads(line)
            elif self.options.verbose:
                print(f"    {time.monotonic() % 1000:.3f} machine {machine}: {line}", end="", flush=True)
            if line.startswith("night: recovery"):
                self.lines.put(time.monotonic())

    def processes(self, machine):
        return descendants(self.launchers[machine].pid)

    def ranks(self, machine):
        return [pid for pid in self.processes(machine) if read(f"/proc/{pid}/cmdline").split("\0")[1:2] == ["night"]]

    def any_rank(self):
        return random.choice([pid for machine in range(len(self.hosts)) for pid in self.ranks(machine)])

    def kill_machine(self, machine):
        send(self.processes(machine), signal.SIGKILL)
        self.launchers[machine].wait()

    def await_recovery(self, since):
        """When the night went on for good. A second fault may cut a recovery short."""
        while (resumed := self.lines.get(timeout=TIMEOUT_S)) < since:
            pass
        while True:
            try:
                resumed = self.lines.get(timeout=self.options.gap)
            except queue.Empty:
                return resumed

    def finish(self):
        statuses = [launcher.wait() for launcher in self.launchers]
        time.sleep(0.1)
        if any(statuses) or not self.report:
            sys.exit(f"the launchers exited with {statuses}")
        return self.report


def read(path):
    try:
        return Path(path).read_text()
    except OSError:
        return ""


def descendants(launcher):
    """Parents first."""
    found = [launcher]
    for pid in found:
        for children in Path(f"/proc/{pid}/task").glob("*/children"):
            found += map(int, read(children).split())
    return found[1:]


def has_joined(pid):
    return any(read(name) == "sennit-groups\n" for name in Path(f"/proc/{pid}/task").glob("*/comm"))


def send(pids, number):
    for pid in pids:
        try:
            os.kill(pid, number)
        except ProcessLookupError:
            pass


def any_machine(night):
    if night.options.spare:  # The loss of spares costs no recovery.
        return random.choice([each for each in range(len(night.hosts)) if any(map(has_joined, night.ranks(each)))])
    return 0 if random.random() < 0.25 else random.randrange(len(night.hosts))


# Each fault returns the time from which its cost counts, or None if it must cost no recovery.


def killed_rank(night):
    victim, began = night.any_rank(), time.monotonic()
    send([victim], signal.SIGKILL)
    return began


def second_kill_in_recovery(night):
    killed_rank(night)
    time.sleep(random.uniform(0, 0.05))
    return killed_rank(night)


def killed_machine(night):
    machine, began = any_machine(night), time.monotonic()
    night.kill_machine(machine)
    night.launchers[machine] = night.launch(machine)
    return began


def killed_ranks_of_machine(night):
    """Its launcher lives on, and proves their exits."""
    victims, began = night.ranks(any_machine(night)), time.monotonic()
    send(victims, signal.SIGKILL)
    return began


def silent_machine(night, meanwhile=lambda: None):
    """It loses power, and its ranks are replaced on the spare host, through a machine chosen at random."""
    machine = any_machine(night)
    night.lab.netlab("cut", night.hosts[machine])
    began = time.monotonic()
    night.kill_machine(machine)
    night.hosts[machine], night.spare = night.spare, night.hosts[machine]
    night.contacts[machine] = ["--join", f"h{random.choice(night.hosts[:machine] + night.hosts[machine + 1 :])}:{PORT}"]
    night.launchers[machine] = night.launch(machine)
    meanwhile()
    return began


def silent_machine_and_kill(night):
    return silent_machine(night, lambda: (time.sleep(random.uniform(7.5, 8.2)), killed_rank(night)))


def pause(night, seconds):
    victims = night.ranks(any_machine(night)) if random.random() < 0.5 else [night.any_rank()]
    send(victims, signal.SIGSTOP)
    time.sleep(seconds)
    send(victims, signal.SIGCONT)
    return time.monotonic()


def short_pause(night):
    pause(night, random.uniform(0.5, 4.5))


def long_pause(night):
    return pause(night, random.uniform(10, 12))


def partition(night):
    side = random.sample(night.hosts, random.randint(1, len(night.hosts) // 2))
    for one in side:
        for other in set(night.hosts) - set(side):
            night.lab.netlab("cut", one, other)
    time.sleep(random.uniform(10, 12))
    night.lab.netlab("heal")
    return time.monotonic()


FAULTS = {
    killed_rank: 8,
    second_kill_in_recovery: 4,
    killed_machine: 3,
    killed_ranks_of_machine: 0,
    silent_machine: 2,
    silent_machine_and_kill: 1,
    short_pause: 1,
    long_pause: 1,
    partition: 2,
}


def suffer(night, kinds):
    costs = {}
    for number in range(1, night.options.faults + 1):
        if night.report:
            sys.exit("the night was over before the faults were")
        fault = random.choices(kinds, [FAULTS[kind] for kind in kinds] if len(kinds) > 1 else None)[0]
        print(f"{number:4} {fault.__name__}", end="\n" if night.options.verbose else " ", flush=True)
        since = fault(night)
        if since is None:
            time.sleep(night.options.gap)
            if not night.lines.empty():
                sys.exit("that fault should have cost no recovery")
        cost = 0 if since is None else night.await_recovery(since) - since
        night.lab.netlab("heal")
        print(f"{cost:.2f} s", flush=True)
        costs.setdefault(fault.__name__, []).append(cost)
    return costs


def define(add):
    add("--faults", type=int, default=200)
    add("--kinds", nargs="+", choices=[fault.__name__ for fault in FAULTS])
    add("--seed", type=int, default=random.randrange(1 << 30))
    add("--hosts", type=int, default=8)
    add("--per-host", type=int, default=3)
    add("--profile", default="lossy", help="netlab's")
    add("--step-bytes", default="1MB")
    add("--gap", type=float, default=0.4, help="seconds that the night runs between faults")
    add(
        "--spare",
        action="store_true",
        help="the last host waits as a spare, and by default all faults kill the ranks of a machine",
    )
    add("--verbose", action="store_true", help="show what the launchers and the ranks say")


def run(options):
    random.seed(options.seed)
    if options.spare and not options.kinds:
        options.kinds = [killed_ranks_of_machine.__name__]
    print(f"seed {options.seed}")

    with Lab(
        Shape(options.hosts + 1, options.per_host),
        networks.named(options.profile),
        options.build,
        SENNIT_INTERFACE="eth0",
    ) as lab:
        trial = Night(lab, options, 100).finish()
        warm_up_s = 2 + 2 * trial["join_s"]
        # Three times what should fit between the faults, since the machine's speed varies.
        night = Night(lab, options, int(3 * (warm_up_s + options.faults * options.gap) / (trial["p50_step_ms"] / 1000)))
        time.sleep(warm_up_s)
        try:
            costs = suffer(night, [fault for fault in FAULTS if fault.__name__ in (options.kinds or [fault.__name__])])
        except queue.Empty:
            sys.exit(f"the night has not gone on for {TIMEOUT_S} s")
        report = night.finish()

    rows = [
        [kind, str(len(times)), f"{statistics.median(times):.2f}", f"{max(times):.2f}"]
        for kind, times in sorted(costs.items())
    ]
    print("\n" + table(["fault", "count", "median s", "worst s"], rows))
    print(", ".join(f"{name} {report[name]}" for name in ("steps", "recoveries", "wrong")))
    return report["wrong"] != 0
