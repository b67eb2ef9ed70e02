"""Chains of jobs on the machines' own disks, run as the manual tells an operator to.

Only the first job has the word that it may be the first, and none may lack disks. A disk is given back if its launcher
had notice and exited with 0. Every other disk is kept for the next job, which may nevertheless be run without some."""

import dataclasses
import json
import os
import random
import signal
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

from lab.hosts import CLIENTS, descendants, now, send_signal, wait_for
from lab.own_disk import OwnDisk
from trials.jobs import Job

HOSTS, TEAMS = 5, 2
ENDINGS = "cut_all", "cut_amid_notice", "notice_all", "notice_all", "finish_job", "finish_amid_notice"
PATIENCE = 90  # The seconds after which a job that neither works nor ends has hung.


class Stock:
    """The operator's disks."""

    def __init__(self, folder: str) -> None:
        self.folder, self.made, self.lock = folder, 0, threading.Lock()
        self.kept: list[OwnDisk] = []
        self.given_back: list[OwnDisk] = []

    def acquire(self, may_be_stale: bool) -> OwnDisk:
        """An empty disk, or the one that was given back longest ago. The last to be given back stays away."""
        with self.lock:
            if may_be_stale and len(self.given_back) > 1:
                disk = self.given_back.pop(0)
            else:
                disk, self.made = OwnDisk(self.folder, self.made), self.made + 1
            self.kept.append(disk)
            return disk

    def give_back(self, disk: OwnDisk) -> None:
        with self.lock:
            self.kept.remove(disk)
            self.given_back.append(disk)


@dataclasses.dataclass
class Plan:
    number: int
    copies: int
    teams: int
    disks: list[int]  # By host.
    absent: list[int]  # The disks that were to be kept, and that this job is run without.
    ranks: int
    first_size: int
    team_size: int
    wait_for_replacements: int
    disk_every: int
    visits: int
    torn_disks: int
    story: list[str]


def draw(dice: random.Random, stock: Stock, number: int, is_last: bool, copies: int, teams: int) -> Plan:
    present = dice.sample(stock.kept, len(stock.kept))
    absent = [present.pop() for _ in range(0 if is_last else min(len(present), dice.choice([0] * 9 + [1, 1, 2, 3])))]
    count = min(HOSTS - len(absent), max(2, len(present) + dice.choice([0, 0, 0, 1, 2] if number else [2, 3, 4])))
    present += [stock.acquire(dice.random() < 0.5) for _ in range(count - len(present))]
    dice.shuffle(present)
    if teams > 1:  # There are too few spares for a further team, and no team shrinks, so each job has the same teams.
        team_size, wait = dice.choice([2, 2, 3]), -1
        ranks = dice.randrange(max(count, teams * team_size), (teams + 1) * team_size)
        first_size = team_size * dice.choice([1, teams, teams])
    else:
        team_size, wait, ranks = 0, dice.choice([0, 3, -1]), dice.randint(count, count + 3)
        first_size = dice.randint(1, ranks)
    # The first job must make something durable, and nobody may be told to start afresh for lack of a machine.
    faults = ["crash", "crash_then_notice", "notice", "notice"] + ["cut_one", *["fault_amid_notice"] * 2] * bool(number)
    story = dice.choices(faults, k=dice.choice([0, 1, 1, 2, 3]))
    story.insert(dice.choice([0, 0, 0, 1, 9]) if number else 0, "restore")
    if story[-1] == "restore" and number and dice.random() < 0.3:
        story.pop()
    story = ["finish_job"] if is_last else [*story, dice.choice(ENDINGS)]  # The last job reads all that there is.
    disks, missing = ([disk.number for disk in some] for some in (present, absent))
    shape = ranks, first_size, team_size, wait, dice.choice([1, 1, 5]), dice.choice([0, 0, 4, 20])
    return Plan(number, copies, teams, disks, missing, *shape, dice.choice([0, dice.randint(1, copies)]), story)


class ChainedJob(Job):
    def __init__(self, folder: str, seed: int, stock: Stock, plan: Plan) -> None:
        self.stock, self.plan = stock, plan
        self.disks = {plan.disks.index(disk.number): disk for disk in stock.kept if disk.number in plan.disks}
        self.launches: dict[int, dict[str, Any]] = {}
        self.earlier_logs: dict[int, set[str]] = {}
        self.is_over = False
        loss = seed % 3 // 2
        super().__init__(
            folder, seed * 4, len(plan.disks), 1, [], [], loss=loss, SENNIT_MAY_GROW="1", SENNIT_MAY_SHRINK="1"
        )

    def launch_all(self) -> None:
        self.truth.update(plan=dataclasses.asdict(self.plan), launches=[], torn=0, amid_write=0)
        for host, disk in self.disks.items():
            disk.plug_into(self, host)
        disks, count = (
            self.random.sample([self.disks[host] for host in range(self.hosts)], self.hosts),
            self.plan.torn_disks,
        )
        self.truth["torn"] = sum(disk.tear(self.random, disks[count:]) for disk in disks[:count])
        super().launch_all()

    def launch(self, host: int, **settings: str) -> None:
        plan, disk, is_first = self.plan, self.disks[host], host not in self.launchers
        flags = ["-n", plan.ranks, "--start-with", plan.first_size, "--nodes", self.hosts, "--root", "h0:7000"]
        flags += ["--notice", "USR2", "--restart", 5, *["--begin"] * is_first]
        arguments = plan.copies, plan.team_size, plan.wait_for_replacements, plan.disk_every, plan.visits
        self.command = [*flags, "--", f"{CLIENTS}/chained", *arguments, f"{disk.mount_point}/night"]
        self.launches[host] = dict(host=host, disk=disk.number, is_first=is_first, began=now(), status=None)
        self.earlier_logs[host] = self.logs([host])
        self.truth["launches"].append(self.launches[host])
        super().launch(host, SENNIT_MAY_START_FRESH=str(int(plan.number == 0 and is_first)))

    # What an operator can see.

    def running(self) -> list[int]:
        return [host for host, launcher in self.launchers.items() if launcher.poll() is None]

    def log(self, name: str) -> bytes:
        return Path(self.folder, name).read_bytes()

    def has_members(self) -> bool:
        return any(b'"entered"' in self.log(name) for host in self.running() for name in self.ranks(host).values())

    def has_logged(self, *kinds: bytes) -> bool:
        return any(kind in log for log in map(self.log, self.logs(list(self.launchers))) for kind in kinds)

    def may_have_finished(self, host: int) -> bool:
        """A host that ends with its job exits with 0 too, and its disk must be kept."""
        logs = [self.log(name) for name in self.logs([host]) - self.earlier_logs[host]]
        return Path(self.folder, "stop").exists() and not all(b'"left"' in log for log in logs)

    def is_refused(self) -> bool:
        return self.has_logged(b'"refused"', b'"cannot_finish"')

    def teams_that(self, what: str, since: int) -> int:
        """How many teams have logged that since then, with a stamp if it is of a checkpoint."""
        lines = [line for name in self.logs(list(self.launchers)) for line in self.log(name).split(b"\n")[:-1]]
        events = [json.loads(line) for line in lines if f'"what":"{what}"'.encode() in line]
        return len({e.get("team", e.get("line")) for e in events if e["at"] > since and e.get("stamp", 1)})

    def works(self, what: str = "stepped") -> bool:
        """Waits until all teams work. Returns false if the job is refused, has no member left, or hangs."""
        since = now()

        def has_ended() -> bool:
            return self.is_refused() or (self.has_logged(b'"entered"') and not self.has_members())

        self.expect(lambda: self.teams_that(what, since) >= self.plan.teams or has_ended(), "no work")
        return not self.truth["stuck"] and not has_ended()

    def expect(self, condition: Callable[[], bool], otherwise: str) -> None:
        if not self.truth["stuck"] and not wait_for(condition, PATIENCE, 0.25):
            self.truth["stuck"] = otherwise

    # What befalls the machines.

    def aim(self, host: int) -> None:
        """Most faults strike amid a write, if the host has one soon."""
        step = self.random.choice([".partial", ".written", ".written", None])
        self.truth["amid_write"] += bool(step and self.disks[host].await_write(step, 0.7))

    def switch_off(self, hosts: list[int]) -> None:
        """A launcher that still runs gets no status. A disk is given back if its launcher has said that it may go."""
        for host in hosts:
            self.launches[host].update(status=self.launchers[host].poll(), ended=now())
        if running := [host for host in hosts if self.launches[host]["status"] is None]:
            pids = [
                pid for host in running for pid in [self.launchers[host].pid, *descendants(self.launchers[host].pid)]
            ]
            self.fault(0, lambda: send_signal(pids, signal.SIGKILL), lambda: None, kind="power", hosts=running)
        for host in hosts:
            self.launchers[host].wait()
            self.disks[host].pull_out()
            launch = self.launches[host]
            launch["is_given_back"] = "notice" in launch and launch["status"] == 0 and not self.may_have_finished(host)
            if launch["is_given_back"]:
                self.stock.give_back(self.disks[host])

    def bring_back(self, host: int, seconds: float, may_be_stale: bool = False) -> None:
        """With the disk that was kept, or else with another."""
        time.sleep(seconds)
        if self.has_members() and not self.is_refused():
            if self.launches[host]["is_given_back"]:
                self.disks[host] = self.stock.acquire(may_be_stale)
            self.disks[host].plug_into(self, host)
            self.launch(host)

    def notify(self, host: int) -> None:
        self.launches[host]["notice"] = now()
        self.fault(0, lambda: self.launchers[host].send_signal(signal.SIGUSR2), lambda: None, kind="notice", host=host)

    def notify_in_turn(self, hosts: list[int], then: Callable[[int, float, float], None]) -> None:
        gap = self.random.choice([0, 0, 0.02, 0.15, 1, 2.5])
        self.aim(hosts[0])
        for host in hosts:
            self.notify(host)
            self.later(then, host, self.random.choice([0, 0, 1, 4]), self.random.random())
            time.sleep(gap * self.random.uniform(0.5, 1.5))
        self.settle()

    def await_leaver(self, host: int, *_: float) -> None:
        self.expect(lambda: self.launchers[host].poll() is not None or self.is_refused(), f"host {host} does not leave")
        self.switch_off([host])

    def replace_leaver(self, host: int, seconds: float, luck: float) -> None:
        """A job that can shrink does not always get another machine."""
        self.await_leaver(host)
        is_needed = host == 0 or self.plan.wait_for_replacements < 0 or not self.launches[host]["is_given_back"]
        if is_needed or luck < 0.6:
            self.bring_back(host, seconds, luck < 0.3)

    # The chapters of a story.

    def restore(self) -> None:
        Path(self.folder, "go").touch()
        self.works("durable" if self.plan.number == 0 else "saved")
        time.sleep(self.random.uniform(0, 1.5))

    def some_hosts(self) -> list[int]:
        hosts = self.running()
        return self.random.sample(hosts, min(max(1, len(hosts) - 1), self.random.choice([1, 1, 2, 2, 3, 4])))

    def crash(self, host: int | None = None) -> int:
        host = self.some_hosts()[0] if host is None else host
        ranks = sorted(self.ranks(host).items())
        self.aim(host)
        self.kill(dict(ranks[: self.random.choice([1, 9])]))
        return host

    def crash_then_notice(self) -> None:
        host = self.crash()
        time.sleep(self.random.uniform(0.2, 2))
        self.notify_in_turn([host], self.replace_leaver)

    def notice(self) -> None:
        self.notify_in_turn(self.some_hosts(), self.replace_leaver)

    def cut_one(self, host: int | None = None) -> None:
        host = self.some_hosts()[0] if host is None else host
        self.aim(host)
        self.switch_off([host])
        self.bring_back(host, self.random.choice([0, 1, 3, 12]))

    def fault_amid_notice(self) -> None:
        """A machine that could be an heir fails shortly before the notice, or after it."""
        leavers, fault = self.some_hosts(), self.random.choice([self.crash, self.cut_one])
        lead = self.random.choice([-0.3, -0.15, -0.1, 0, 0.5, 2])
        if stayers := sorted(set(self.running()) - set(leavers)):
            victim = self.random.choice(stayers)
            self.later(lambda: (time.sleep(max(0, -lead)), fault(victim)))
        time.sleep(max(0, lead))
        self.notify_in_turn(leavers, self.replace_leaver)

    def cut_all(self) -> None:
        self.aim(self.some_hosts()[0])
        self.is_over = True

    def cut_amid_notice(self) -> None:
        """The power fails while machines leave, or as soon as one has left."""
        for host in (leavers := self.some_hosts()):
            self.notify(host)
        seconds = self.random.choice([self.random.uniform(0, 0.5), 15])
        wait_for(lambda: not set(leavers) <= set(self.running()), seconds, 0.005)
        self.is_over = True

    def notice_all(self) -> None:
        hosts = self.running()
        self.notify_in_turn(self.random.sample(hosts, len(hosts)), self.await_leaver)

    def finish_job(self) -> None:
        for name in "go", "stop":
            Path(self.folder, name).touch()
        self.expect(lambda: not self.has_members() or self.is_refused(), "it does not finish")

    def finish_amid_notice(self) -> None:
        delay = self.random.uniform(0, 0.5)
        self.later(lambda: (time.sleep(delay), self.finish_job()))
        self.notice()

    def play(self) -> None:
        for chapter in self.plan.story:
            if not self.works():
                break
            time.sleep(self.random.uniform(0, 1))
            self.truth.setdefault("played", []).append([chapter, now()])
            getattr(self, chapter)()
        if not self.is_over and not self.is_refused():
            self.await_launchers()

    def await_launchers(self) -> None:
        """One that came too late to reach the job would wait for another job."""
        logs = [name for name in self.logs(list(self.launchers)) if b'"entered"' in self.log(name)]
        end = max((os.stat(f"{self.folder}/{name}").st_mtime_ns for name in logs), default=0) - self.truth["wall_clock"]
        wait_for(lambda: not self.running(), 20)
        late = {
            host for host, launch in self.launches.items() if launch["began"] > end - 10**10 and not launch["is_first"]
        }
        self.expect(lambda: set(self.running()) <= late, "a launcher outlives its job")

    def finish(self) -> None:
        super().finish()
        self.switch_off([host for host, launch in self.launches.items() if "ended" not in launch])


def chain(folder: str, seed: int, length: int) -> None:
    dice, stock = random.Random(seed), Stock(folder)
    copies, teams = dice.choice([1, 1, 2]), [1, TEAMS][seed % 2]
    for number in range(length):
        dice.seed(seed * 1000 + number)
        plan = draw(dice, stock, number, number == length - 1, copies, teams)
        os.mkdir(logs := f"{folder}/job-{number}")
        with ChainedJob(logs, seed * 1000 + number, stock, plan) as job:
            job.play()
        if job.truth["stuck"]:
            break
    Path(folder, "truth.json").write_text(json.dumps(dict(jobs=number + 1)))


def chains(folder: str, seed: int) -> None:
    """Ten jobs follow each other on own disks, with spares, notice, crashes, power cuts, torn files and closed
    checkpoints. With an odd seed they have teams."""
    chain(folder, seed, 10)


def short_chain(folder: str, seed: int) -> None:
    """The same with four jobs."""
    chain(folder, seed, 4)


TRIALS = [chains, short_chain]
