"""The shot farm on netlab, while machines are killed, cut off, taken back and added. Needs root.

The image must have the digest of a run of one process. The time that teams lose is taken over the stretches in which
they stayed in one epoch: their useful shots there, against the rate of the calm stretch before the first fault. A shot
that any team had imaged before is not useful.
"""

import random
import re
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from typing import NamedTuple

from .. import networks
from ..lab import Lab, Shape
from .survive import descendants, read, send

PORT = 7000
CALM_S = 10
TIMEOUT_S = 120
SHOT = re.compile(r"team (\d+) in epoch (\d+) with (\d+) ranks has imaged shot (\d+)")


class Shot(NamedTuple):
    time: float
    team: int
    epoch: int
    ranks: int
    number: int


class Farm:
    def __init__(self, lab, options, shots):
        self.lab, self.options, self.shots = lab, options, shots
        self.imaged, self.verdicts, self.launchers = [], [], {}
        for machine in range(options.hosts - options.team_size):
            self.launch(machine, ["--begin", "--root", f"h0:{PORT}"])

    def launch(self, machine, contact=None):
        options = self.options
        others = [each for each in self.launchers if each != machine]
        job = ["-n", options.hosts * options.per_host, "--nodes", options.hosts, "--node-rank", machine, "--name=farm"]
        job += ["--start-with", (options.hosts - options.team_size) * options.per_host, "--notice", "TERM"]
        job += [*(contact or ["--join", f"h{random.choice(others)}:{PORT}"]), "--restart", 10000]
        program = [options.build / "bin/farm", self.shots, options.team_size * options.per_host, options.shot_ms]
        self.launchers[machine] = launcher = self.lab.start(
            ["on", machine, options.build / "bin/sennit", "run", *job, "--", *program],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
        threading.Thread(target=self.listen, args=(machine, launcher), daemon=True).start()

    def listen(self, machine, launcher):
        for line in launcher.stdout:
            if found := SHOT.match(line):
                self.imaged.append(Shot(time.monotonic(), *map(int, found.groups())))
            elif "digest" in line:
                self.verdicts.append(line)
            elif self.options.verbose:
                print(f"    {time.monotonic() % 1000:.3f} machine {machine}: {line}", end="", flush=True)

    def named(self, machine, program):
        pids = descendants(self.launchers[machine].pid)
        return [pid for pid in pids if read(f"/proc/{pid}/comm") == program + "\n"]


def killed(farm, machine):
    send(farm.named(machine, "farm"), signal.SIGKILL)


def killed_with_launcher(farm, machine):
    send(descendants(farm.launchers[machine].pid), signal.SIGKILL)
    farm.launchers[machine].wait()
    farm.launch(machine)


def cut_off(farm, machine):
    farm.lab.netlab("cut", machine)
    time.sleep(11)
    farm.lab.netlab("heal")


def taken_back(farm, machine):
    send(farm.named(machine, "sennit"), signal.SIGTERM)
    if (status := farm.launchers.pop(machine).wait(TIMEOUT_S)) != 0:
        sys.exit(f"the launcher of machine {machine} has left with the status {status}")


def added(farm, _):
    farm.launch(random.choice([each for each in range(farm.options.hosts) if each not in farm.launchers]))


# How often each fault is drawn, and about how many seconds it takes.
FAULTS = {killed: (5, 0), killed_with_launcher: (2, 0.1), cut_off: (2, 11.2), taken_back: (5, 1.4), added: (6, 0)}


def draw_faults(options):
    """It leaves every team a machine, since a keeper whose whole team is lost has to start again."""
    faults, absent = [added] * options.team_size, 0
    while len(faults) < options.faults:
        fault = random.choices(list(FAULTS), [weight for weight, _ in FAULTS.values()])[0]
        after = absent + (fault is taken_back) - (fault is added)
        if 0 <= after < options.team_size - 1:
            faults.append(fault)
            absent = after
    return faults


def useful_share(shots, begin, end, shot_s):
    """Of the time between two shots of one epoch, the share that went into shots which were new."""
    seen, last, spent, used = set(), {}, 0.0, 0.0
    for shot in shots:
        before = last.get((shot.team, shot.epoch))
        if before is not None and begin <= before and shot.time <= end:
            spent += shot.time - before
            used += (shot.number not in seen) * shot_s / shot.ranks
        last[shot.team, shot.epoch] = shot.time
        seen.add(shot.number)
    return used / spent


def define(add):
    add("--faults", type=int, default=200)
    add("--seed", type=int, default=random.randrange(1 << 30))
    add("--hosts", type=int, default=15, help="all that may ever come; the last team's come later")
    add("--per-host", type=int, default=1)
    add("--team-size", type=int, default=3, choices=range(3, 9), help="in machines")
    add("--shot-ms", type=int, default=100)
    add("--profile", default="clean", help="netlab's")
    add("--gap", type=float, default=0.7, help="seconds between faults")
    add("--verbose", action="store_true", help="show what the launchers and the ranks say")


def run(options):
    random.seed(options.seed)
    print(f"seed {options.seed}")
    faults = draw_faults(options)
    seconds = CALM_S + 5 + sum(FAULTS[fault][1] + options.gap for fault in faults)
    shots = int(1.05 * seconds * (options.hosts // options.team_size) * 1000 / options.shot_ms)
    shape, network = Shape(options.hosts, options.per_host), networks.named(options.profile)
    with Lab(shape, network, options.build, SENNIT_INTERFACE="eth0") as lab:
        farm = Farm(lab, options, shots)
        time.sleep(CALM_S)
        begin = time.monotonic()
        for number, fault in enumerate(faults, 1):
            if farm.verdicts:
                sys.exit("the farm was over before the faults were")
            machine = random.choice(list(farm.launchers))
            print(f"{number:4} {fault.__name__} {machine}", flush=True)
            fault(farm, machine)
            time.sleep(options.gap)
        end = time.monotonic()
        statuses = [launcher.wait(TIMEOUT_S + seconds) for launcher in farm.launchers.values()]
        time.sleep(0.1)
    alone = subprocess.run(
        [options.build / "bin/farm", str(shots), "1", "0"], capture_output=True, text=True, check=True
    )
    is_exact = farm.verdicts == alone.stdout.splitlines(keepends=True)[-1:]
    shot_s = options.shot_ms / 1000 * options.team_size * options.per_host
    calm, struck = (useful_share(farm.imaged, *span, shot_s) for span in ((0, begin), (begin, end)))
    print(dict(Counter(fault.__name__ for fault in faults)))
    print(*farm.verdicts, f"{'exact' if is_exact else 'WRONG'}; the launchers exited with {statuses}", sep="")
    print(f"{len(farm.imaged)} shots were imaged by {len({shot.team for shot in farm.imaged})} teams")
    print(f"useful time: {calm:.2%} when calm, {struck:.2%} among the faults; teams lost {1 - struck / calm:.2%}")
    return not is_exact or any(statuses)
