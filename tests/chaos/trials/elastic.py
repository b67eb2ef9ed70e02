"""Trials of jobs that grow, take spares and let ranks leave on notice, and of jobs of teams."""

import os
import signal
import threading
import time
from pathlib import Path

from lab.hosts import CLIENTS, now, send_signal, until, wait_for
from trials.jobs import MILD, Job

HOSTS, PER_HOST = 6, 2


class ElasticJob(Job):
    def __init__(self, folder: str, seed: int, patience: int, team_size: int, spares_each: int = 0) -> None:
        self.folder, self.wanted = folder, HOSTS * PER_HOST if team_size or spares_each else 6
        self.want(self.wanted)
        spares = ["--spares", spares_each] if spares_each else ["--start-with", 6]
        flags = ["--begin", *spares, "--notice", "USR2", "--restart", 100]
        command = [f"{CLIENTS}/elastic", 1, patience, team_size]
        super().__init__(
            folder, seed, HOSTS, PER_HOST, flags, command, loss=[0, 1, 5][seed % 3], ALIKE=[None, "1"][seed // 2 % 2]
        )
        self.truth.update(statuses=[], short_of=[])

    def want(self, size: int) -> None:
        self.wanted = size
        Path(self.folder, "size.new").write_text(str(size))
        os.replace(f"{self.folder}/size.new", f"{self.folder}/size")

    def workers(self, host: int) -> list[str]:
        """The ranks of the host that have been taken into the job."""
        return [name for name in self.ranks(host).values() if b'"entered"' in Path(self.folder, name).read_bytes()]

    def fills_up(self) -> None:
        """Since every lost process comes back as a spare, so many ranks must soon be at work as are wanted."""

        def at_work() -> int:
            names = [name for host in self.launchers for name in self.ranks(host).values()]
            return sum(self.last_step(f"{self.folder}/{name}") > since for name in names)

        since = now()
        if not wait_for(lambda: at_work() >= self.wanted, 45, 0.3):
            self.truth["short_of"].append(dict(at=now(), wanted=self.wanted, at_work=at_work()))

    def give_notice(self) -> None:
        """Any number of machines are taken back at once, but one stays. They are lent again soon after."""
        stays = self.random.choice([host for host in self.launchers if self.workers(host)])
        hosts = self.random.sample(sorted(set(self.launchers) - {stays}), self.random.choice([1, 1, 2, 3, 5]))
        self.notify(hosts)
        time.sleep(self.random.uniform(0, 3))
        for host in hosts:
            self.launch(host)

    def notify(self, hosts: list[int]) -> None:
        """Returns when their launchers have ended, for which they have 45 s."""
        launchers, earlier = [self.launchers[host] for host in hosts], self.logs(hosts)
        lives = [name for host in hosts for name in self.ranks(host).values()]

        def wait() -> None:
            wait_for(lambda: all(launcher.poll() is not None for launcher in launchers), 45)

        pids = [launcher.pid for launcher in launchers]
        fault = self.fault(0, lambda: send_signal(pids, signal.SIGUSR2), wait, kind="notice", harmless=True)
        fault["noticed"] = sorted({*lives, *self.logs(hosts) - earlier})
        self.note_statuses(hosts)
        self.kill_machines([host for host in hosts if self.launchers[host].poll() is None])

    def notify_in_turn(self) -> None:
        """One machine goes, and one or two more get notice while `recover` waits. A lone second must leave
        before the first comes back."""
        first, *others = self.random.sample(sorted(self.launchers), self.random.choice([2, 3, 3]))
        is_killed, are_lent = self.random.random() < 0.3, threading.Event()

        def leave_and_return(host: int) -> None:
            self.notify([host])
            are_lent.wait()
            self.launch(host)

        (self.kill_machines if is_killed else self.notify)([first])
        for host in others:
            time.sleep(self.random.choice([0, 0.05, 1, 4.2, 8.5]) * self.random.uniform(0.98, 1.02))
            self.later(leave_and_return, host)
        seconds = self.random.choice([4.2, 8.4, 12, 20]) if is_killed or len(others) > 1 else 50
        wait_for(lambda: all(self.launchers[host].poll() is not None for host in others), seconds)
        are_lent.set()
        self.launch(first)
        self.settle()

    def note_statuses(self, hosts: list[int]) -> None:
        self.truth["statuses"] += [dict(host=host, at=now(), status=self.launchers[host].poll()) for host in hosts]

    def strike(self, kinds: list[str]) -> None:
        kind = self.random.choice(kinds)
        if kind == "notice":
            self.give_notice()
        elif kind == "grow":
            self.want(self.random.randint(6, HOSTS * PER_HOST))
        elif kind.endswith("cut"):
            self.cut([self.random.randrange(HOSTS)], self.random.uniform(*(2, 4.9) if "short" in kind else (8, 14)))
        else:
            super().strike([kind])

    def endure(self, kinds: list[str]) -> None:
        for _ in until(90):
            self.fills_up()
            if self.truth["short_of"]:
                break
            time.sleep(2.1)
            self.later(self.strike, kinds)
            if self.random.random() < 0.5:
                time.sleep(self.random.choice([0.01, 0.05, 0.2, 0.5]))
                self.later(self.strike, MILD)
            self.settle()
        self.end()

    def end(self) -> None:
        self.fills_up()
        self.truth["lasted"] = [name for host in self.launchers for name in self.ranks(host).values()]
        self.suffer(0, [], [])
        wait_for(lambda: all(launcher.poll() is not None for launcher in self.launchers.values()), 15)
        self.note_statuses(list(self.launchers))


FAULTS = [*MILD, "kill all", "pause", "cut", "machine", "notice", "notice", "notice"]


def elastic(folder: str, seed: int) -> None:
    """A job of 6 to 12 ranks grows, replaces its losses by spares, and gives machines back on notice."""
    with ElasticJob(folder, seed, [0, 3][seed % 2], 0) as job:
        job.endure(FAULTS + ["grow"] * 3)


def spares(folder: str, seed: int) -> None:
    """A job of 12 ranks has a further spare on every machine, so the others share the work of one that is lost."""
    with ElasticJob(folder, seed, [0, 3][seed % 2], 0, spares_each=1) as job:
        job.endure([*MILD, "kill all", "pause", "cut", "machine", "machine", "notice"])


def teams(folder: str, seed: int) -> None:
    """Teams of two or three fail alone, while all their ranks add the same shots to each other's images."""
    with ElasticJob(folder, seed, -1, 2 + seed % 2) as job:
        job.endure([*FAULTS, "pause", "cut"])


def notices(folder: str, seed: int) -> None:
    """Machines get notice in turn, while their job waits for replacements, for a minute or without end."""
    with ElasticJob(folder, seed, [-1, 60][seed % 2], 0) as job:
        job.truth["may_lose_data"] = False
        job.want(HOSTS * PER_HOST)
        for _ in until(120):
            job.fills_up()
            if job.truth["short_of"]:
                break
            job.notify_in_turn()
        job.end()


TRIALS = [elastic, spares, teams, notices]
