"""Trials of jobs: long ones that survive failures, and short ones whose ranks exit."""

import contextlib
import glob
import os
import random
import re
import shutil
import signal
import sys
import time
from pathlib import Path

from lab import counters
from lab.hosts import (
    CLIENTS,
    PYTHON,
    ROOT,
    SENNIT,
    Lab,
    descendants,
    log_name,
    now,
    send_signal,
    until,
    wait_for,
)


class Job(Lab):
    def __init__(self, folder, seed, hosts, per_host, flags, command, tapped=False, **options):
        super().__init__(folder, seed, hosts, FOLDER=folder, **options)
        self.command = ["-n", hosts * per_host, "--nodes", hosts, "--root", "h0:7000", *flags, "--", *command]
        self.launchers, self.truth["stuck"] = {}, False
        self.orphans: list[tuple[list[str], set[str]]] = []  # Each kill's victims, and the logs that may yet join them.
        if tapped:
            self.tap()
            time.sleep(1)
        elif seed % 4 == 3:
            self.echo()
        for host in range(hosts):
            self.add_disk(host)
        self.launch_all()

    def launch_all(self) -> None:
        for host in range(self.hosts):
            self.launch(host)

    def add_disk(self, host):
        """Gives the host a folder of its own for the records of views."""
        disk, records = f"{self.folder}/disk-{host}", "/var/tmp/sennit-0"
        for path in disk, records:
            os.makedirs(path, 0o700, exist_ok=True)
        self.netlab("on", host, "mount", "--bind", disk, records)

    def launch(self, host, **settings):
        command = SENNIT, "run", "--node-rank", host, *self.command
        self.launchers[host] = self.start(host, f"launcher-{host}", *command, **settings)

    @staticmethod
    def processes_below(ancestor: int, host: int) -> dict[int, str]:
        """Maps the pid of each descendant to the name that its log has, if it ever writes one."""
        found = {}
        for pid in descendants(ancestor):
            with contextlib.suppress(OSError):
                found[pid] = log_name(host, pid)
        return found

    def ranks(self, host):
        """Maps the pid of each rank of the host to the name of its log."""
        found = self.processes_below(self.launchers[host].pid, host)
        return {pid: name for pid, name in found.items() if os.path.exists(f"{self.folder}/{name}")}

    def kill(self, victims, also=()):
        return self.fault(
            0,
            lambda: send_signal([*victims, *also], signal.SIGKILL),
            lambda: None,
            kind="kill",
            lives=list(victims.values()),
        )

    def dismiss(self, victims):
        """The ranks leave by themselves, which the judge takes for a kill."""

        def leave():
            send_signal(victims, signal.SIGUSR1)
            for _ in until(45):
                if not any(os.path.exists(f"/proc/{pid}") for pid in victims):
                    break
                time.sleep(0.01)

        self.fault(0, leave, lambda: None, kind="kill", lives=list(victims.values()))

    def interrupt(self, victims):
        """The ranks give up their work and live on, which the judge takes for a kill of nobody."""
        self.fault(0, lambda: send_signal(victims, signal.SIGUSR1), lambda: None, kind="kill", lives=[])

    def logs(self, hosts: list[int]) -> set[str]:
        """Those of the dead too. A rank that has only just been started has none yet."""
        return {name for host in hosts for name in glob.glob(f"rank-{host}-*", root_dir=self.folder)}

    def kill_machines(self, hosts, mute=False):
        """Launchers that are to be `mute` are stopped first. Others may yet prove an exit, or restart a rank."""
        launchers, earlier = [self.launchers[host].pid for host in hosts], self.logs(hosts)
        victims = {pid: name for host in hosts for pid, name in self.ranks(host).items()}
        send_signal(launchers if mute else [], signal.SIGSTOP)
        fault = self.kill(victims, launchers)
        for host in hosts:
            self.launchers[host].wait()
        # A rank that was restarted at the last moment ends with its launcher, and may open its log only now.
        orphans = {name for host in hosts for name in self.processes_below(self.holder(host), host).values()}
        fault["lives"] += (logs := self.logs(hosts)) - earlier
        self.orphans.append((fault["lives"], orphans - logs))

    def finish(self) -> None:
        super().finish()
        for lives, names in self.orphans:
            lives += (name for name in names if os.path.exists(f"{self.folder}/{name}"))

    def lose_machines(self, hosts, seconds, mute=False):
        self.kill_machines(hosts, mute)
        time.sleep(seconds)
        for host in hosts:
            self.launch(host)

    def lend_machine(self, host, seconds):
        """The host is lost, and meanwhile runs a job that differs from this one only in its name."""
        self.kill_machines([host])
        jobs = self.truth.setdefault("jobs", [])
        jobs.append(job := dict(name=f"job-0-{len(jobs)}", story="stranger"))
        os.mkdir(logs := f"{self.folder}/{job['name']}")
        command = SENNIT, "run", "--name", self.job_name(job["name"]), "--node-rank", host, *self.command
        launcher = self.start(host, f"{job['name']}/all", *command, FOLDER=logs)
        time.sleep(seconds)
        send_signal([launcher.pid, *descendants(launcher.pid)], signal.SIGKILL)
        launcher.wait()
        self.launch(host)

    @staticmethod
    def last_step(path: str) -> int:
        """When the rank with this log last ended a step, if that was lately, or else 0."""
        with open(path, "rb") as log:
            log.seek(max(0, os.path.getsize(path) - 2000))
            return max(map(int, re.findall(rb'"(?:saved|stepped)", ?"at": ?(\d+)', log.read())), default=0)

    def goes_on(self):
        """Whether some rank ends a step within 45 s."""
        since = now()
        for _ in until(45):
            time.sleep(0.2)
            if any(self.last_step(path) > since for path in glob.glob(f"{self.folder}/rank-*")):
                return True
        self.truth["stuck"] = True
        return False

    def strike(self, kinds):
        pick, hosts = self.random.choice, [host for host in self.launchers if self.ranks(host)]
        host = pick(hosts)
        everyone = self.ranks(host)
        one = dict(self.random.sample(sorted(everyone.items()), min(1, len(everyone))))
        some, side = pick([one, everyone]), self.random.sample(hosts, pick([1, max(1, len(hosts) // 2)]))
        kind, way = pick(kinds), pick(["both", "both", "in", "out"])
        seconds = self.random.uniform(*((2, 4.9) if "short" in kind else pick([(5, 10), (8, 9), (11, 14)])))
        {
            "kill": lambda: self.kill(one),
            "kill all": lambda: self.kill(everyone),
            "leave": lambda: self.dismiss(some),
            "flap": lambda: self.flap(host, seconds, lambda: self.kill(some)),
            "interrupt": lambda: self.interrupt(some),
            "machine": lambda: self.lose_machines([host], pick([0, 1, seconds])),
            "later machine": lambda: self.lose_machines([host or 1], pick([0, 1, seconds])),
            "majority": lambda: self.lose_machines(sorted(set(hosts) - {host}), pick([0, 1, seconds]), mute=True),
            "stranger": lambda: self.lend_machine(host, seconds),
            "pause": lambda: self.pause(list(some), seconds, lives=list(some.values())),
            "cut": lambda: self.cut(side, seconds, way, pick([0, 0, 0, 300])),
            "part": lambda: self.part(
                host, pick([other for other in range(self.hosts) if other != host]), seconds, False
            ),
            "unplug": lambda: self.unplug(host, 11, first=self.random.random() < 0.8),
            "sick": lambda: self.sicken(
                pick([hosts[0], host]), self.random.randint(60, 95), self.random.uniform(12, 25)
            ),
        }[kind.removeprefix("short ")]()

    def suffer(self, seconds, first, second, least_hosts=0):
        """Rounds of one fault or two, after each of which the job must go on. None takes its quorum away for good."""
        for _ in until(seconds):
            if not self.goes_on() or sum(bool(self.ranks(host)) for host in self.launchers) < least_hosts:
                break
            time.sleep(2.1)
            self.later(self.strike, first)
            if second and self.random.random() < 0.5:
                time.sleep(
                    self.random.choice([0.01, 0.1, 0.5, self.random.uniform(7.5, 9.5)]) * self.random.uniform(0.9, 1.1)
                )
                self.later(self.strike, second)
            self.settle()
        if not self.truth["stuck"] and self.goes_on():
            time.sleep(3)
            open(f"{self.folder}/stop", "w").close()
            for _ in until(30):
                time.sleep(0.2)
                if not any(map(self.ranks, self.launchers)):
                    break
        self.truth["left"] = [name for host in self.launchers for name in self.ranks(host).values()]


class SpokenJob(Job):
    """Its faults strike whoever speaks for a machine: the first rank, and the launcher that proves exits."""

    def in_order(self, host: int) -> list[dict[int, str]]:
        """Each rank of the host by itself, the lowest first."""

        def number(name: str) -> int:
            found = re.search(rb'"rank":(\d+)', Path(self.folder, name).read_bytes())
            return int(found[1]) if found else sys.maxsize

        return [{pid: name} for pid, name in sorted(self.ranks(host).items(), key=lambda rank: number(rank[1]))]

    def strike(self, kinds: list[str]) -> None:
        pick = self.random.choice
        host = pick([0, self.random.randrange(self.hosts)])  # The first machine's speaker also leads the job.
        for victims in self.in_order(host)[: pick([1, 1, 2])]:
            kind, seconds = pick(kinds), self.random.uniform(*pick([(2, 4.9), (4, 4.9), (5, 10), (11, 14)]))
            if "launcher" in kind:
                self.later(lambda s=seconds: self.pause([self.launchers[host].pid], s, lives=[], harmless=True))
                time.sleep(pick([0.01, 1]))
            if "kill" in kind:
                self.kill(victims)
            if "pause" in kind:
                self.later(lambda s=seconds, v=victims: self.pause(list(v), s, lives=list(v.values())))
            time.sleep(pick([0, 0.05, 1.2]))


class SparedJob(Job):
    """Every machine also runs a spare. Only the first launch of each may begin the job."""

    def launch_all(self) -> None:
        command, self.command = self.command, ["--begin", *self.command]
        super().launch_all()
        self.command = command


MILD = ["kill", "short pause", "short cut"]
ALL = MILD + ["kill all", "pause", "cut", "cut", "part"]


def replace(folder, seed):
    """Ten ranks on five hosts, with collectives and checkpoints. Lost ranks and machines are replaced."""
    with Job(
        folder, seed, 5, 2, ["--restart", 100], [f"{CLIENTS}/rank", 1 + seed % 2, -1], loss=[0, 1, 10][seed % 3]
    ) as job:
        job.suffer(90, ALL + ["machine"] * 2, ALL)


def shrink(folder, seed):
    """Sixteen ranks on eight hosts, which go on without the lost ones until three hosts are left."""
    with Job(
        folder, seed, 8, 2, ["--keep-going"], [f"{CLIENTS}/rank", 1 + seed % 2, 0], loss=[0, 1, 10][seed % 3]
    ) as job:
        job.suffer(80, ALL, MILD + ["pause"], least_hosts=4)


def alike(folder: str, seed: int) -> None:
    """A job that shrinks or takes replacements, and sends no copies of a buffer while all ranks hold it alike."""
    flags, patience = [(["--restart", 100], -1), (["--keep-going"], 0)][seed % 2]
    with Job(folder, seed, 6, 2, flags, [f"{CLIENTS}/rank", 1, patience], loss=[0, 1, 10][seed % 3], ALIKE="1") as job:
        job.suffer(60, MILD + ["kill", "kill all", "pause"], MILD, least_hosts=4)


def sick(folder, seed):
    """One host at a time, half of the time the leader's, has a link that loses 60 to 95% of its packets."""
    with Job(folder, seed, 5, 2, ["--restart", 100], [f"{CLIENTS}/rank", 1, -1]) as job:
        job.suffer(70, ["sick"], [])


def sealed(folder, seed):
    """A job with encryption, whose traffic and command lines are read from its start."""
    with Job(
        folder,
        seed,
        4,
        2,
        ["--restart", 100],
        [f"{CLIENTS}/rank", 1, -1],
        tapped=True,
        loss=seed % 2,
        SENNIT_ENCRYPT="1",
    ) as job:
        job.suffer(25, MILD + ["kill all", "machine", "part"], [])


def adapters(folder, seed):
    """Each host has two adapters, of which either dies for 11 s. That must cause no recovery, unlike the kills in
    between."""
    with Job(
        folder,
        seed,
        4,
        2,
        ["--restart", 100],
        [f"{CLIENTS}/rank", 1, -1],
        loss=seed % 2,
        RAILS="2",
        SENNIT_INTERFACE="eth0,eth1",
    ) as job:
        job.suffer(50, ["unplug"] * 3 + ["kill"], [])


def joins(folder, seed):
    """Ranks are killed while the job first joins, and then replacements while they do."""
    with Job(folder, seed, 5, 2, ["--restart", 100], [f"{CLIENTS}/rank", 2, -1], loss=[10, 0, 1][seed % 3]) as job:

        def kill_newcomer(host, known):
            for _ in until(5):
                if new := {pid: name for pid, name in job.ranks(host).items() if name not in known}:
                    time.sleep(job.random.random() ** 3 * 0.3)
                    return job.kill(dict([job.random.choice(sorted(new.items()))]))
                time.sleep(0.001)

        for host in 4, job.random.randrange(4):
            job.later(kill_newcomer, host, [])
        job.settle()
        for _ in until(25):
            if not job.goes_on():
                break
            host = job.random.randrange(5)
            ranks = job.ranks(host)
            job.kill(dict([job.random.choice(sorted(ranks.items()))]))
            kill_newcomer(host, list(ranks.values()))
        job.suffer(0, [], [])


def leavers(folder, seed):
    """Ranks throw, return or exit while a save and the reads of their regions are under way."""
    with Job(
        folder, seed, 4, 2, ["--restart", 100], [f"{CLIENTS}/rank", 1, -1], loss=[0, 1, 5][seed % 3], LEAVES="1"
    ) as job:
        job.suffer(50, ["leave"], ["leave", "leave", "short pause", "short cut"])


def flaps(folder, seed):
    """Ranks that choose their own interface are killed and restarted while their machine's link is down for under 5
    s."""
    with Job(
        folder, seed, 4, 2, ["--restart", 100], [f"{CLIENTS}/rank", 1, -1], loss=seed % 2, SENNIT_INTERFACE=None
    ) as job:
        job.suffer(50, ["short flap"], [])


def torch(folder, seed):
    """A training on four hosts, with replacements."""
    with Job(folder, seed, 4, 1, ["--restart", 100], [PYTHON, f"{ROOT}/clients/train.py"], loss=seed % 2) as job:
        job.suffer(60, ALL + ["kill"] * 4 + ["machine"], MILD[1:])


def torch_spares(folder: str, seed: int) -> None:
    """The same with a spare on each host, which takes a lost rank's place."""
    flags = ["--spares", 1, "--restart", 100]
    with SparedJob(folder, seed, 4, 1, flags, [PYTHON, f"{ROOT}/clients/train.py"], loss=seed % 2) as job:
        job.suffer(60, ALL + ["kill"] * 3 + ["kill all", "machine"], MILD[1:])


def speakers(folder: str, seed: int) -> None:
    """The first ranks of a host are killed or paused, and its launcher is paused, alone or meanwhile."""
    with SpokenJob(folder, seed, 4, 4, ["--restart", 100], [f"{CLIENTS}/rank", 1, -1], loss=[0, 1, 5][seed % 3]) as job:
        job.suffer(80, ["kill", "pause", "launcher", "launcher and kill", "launcher and pause"], [])


def keepers(folder, seed):
    """Ranks keep several named checkpoints. A lost machine runs a job of another name before it comes back."""
    command = [PYTHON, f"{ROOT}/clients/keeper.py", "surviving", 1 + seed % 2]
    with Job(folder, seed, 5, 2, ["--restart", 100], command, loss=[0, 1, 5][seed % 3]) as job:
        job.goes_on()
        job.strike(["stranger"])
        job.suffer(80, MILD + ["kill all", "pause", "cut", "interrupt", "machine", "stranger"], ["kill", "kill all"])


def plain(folder, seed):
    """The same ranks recover without `survive`, after kills and outages, and after calls that one of them gave up."""
    command = [PYTHON, f"{ROOT}/clients/keeper.py", "plain", 1 + seed % 2]
    with Job(folder, seed, 4, 2, ["--restart", 100], command, loss=[0, 1, 5][seed % 3]) as job:
        job.truth["plain"] = True
        job.suffer(80, MILD + ["kill all", "pause", "cut", "later machine"] + ["interrupt"] * 3, MILD + ["interrupt"])


def proofs(folder, seed):
    """Two machines of three lose every process at once. Only their disks can tell the third that it may go on."""
    with Job(folder, seed, 3, 2, ["--restart", 100], [f"{CLIENTS}/rank", 2, -1], loss=[0, 1, 10][seed % 3]) as job:
        job.suffer(60, ["majority"] * 3 + ["kill all"], [])


def few_ports(folder: str, seed: int) -> None:
    """The same within a range of 16 ports, so that the replacements take those of the dead."""
    with Job(
        folder,
        seed,
        3,
        2,
        ["--restart", 100],
        [f"{CLIENTS}/rank", 2, -1],
        loss=[0, 1, 10][seed % 3],
        SENNIT_PORT="20000-20015",
    ) as job:
        job.suffer(60, ["majority"] * 3 + ["kill all"], [])


def dense(folder: str, seed: int) -> None:
    """Three hosts have 36 ranks each, which share the job's tables and all talk to each other."""
    with Job(folder, seed, 3, 36, ["--restart", 1000], [f"{CLIENTS}/rank", 1, -1], loss=seed % 2, FLURRY="4") as job:
        job.suffer(90, ALL + ["machine"], MILD)


def dense_shrink(folder: str, seed: int) -> None:
    """Six hosts have 24 ranks each, which go on without the lost ones."""
    with Job(folder, seed, 6, 24, ["--keep-going"], [f"{CLIENTS}/rank", 2, 0], loss=seed % 2) as job:
        job.suffer(80, ALL, MILD, least_hosts=4)


def dense_proofs(folder: str, seed: int) -> None:
    """Two of three hosts lose all their 36 ranks at once, so that the replacements find none of the job's tables."""
    with Job(folder, seed, 3, 36, ["--restart", 1000], [f"{CLIENTS}/rank", 2, -1], loss=seed % 2) as job:
        job.suffer(60, ["majority"] * 3 + ["kill all"], [])


def carriers(folder: str, seed: int) -> None:
    """Three hosts have eight ranks each, whose small exchanges go in bundles. Their carriers are paused and killed."""
    settings = dict(profile="clean", loss=[0, 0, 1][seed % 3], GOSSIP="20", SENNIT_ENCRYPT=str(seed % 2))
    with Job(folder, seed, 3, 8, ["--restart", 1000], [f"{CLIENTS}/rank", 1, -1], **settings) as job:
        counters.insist_on(job, "packets_handed_on")
        job.suffer(70, ["kill", "kill", "short pause", "short pause", "pause", "short cut"], ["kill", "short pause"])


def flurries(folder: str, seed: int) -> None:
    """The ranks of each host make thousands of small calls together, and are stopped for an instant again and again."""
    command = [f"{CLIENTS}/rank", 1, -1]
    with Job(folder, seed, 1 + seed % 2, 3 - seed % 2, ["--restart", 100], command, FLURRY="3000") as job:
        for _ in until(50):
            job.goes_on()
            pids = [pid for host in job.launchers for pid in job.ranks(host)]
            for _ in until(3):
                victim = job.random.sample(pids, 1)
                for number in signal.SIGSTOP, signal.SIGCONT:
                    send_signal(victim, number)
                    time.sleep(job.random.random() / 2000)
            job.strike(["kill", "kill", "short pause", "pause"])
        job.suffer(0, [], [])


def overtake(folder, seed, change_disk=None):
    """Two machines go on without the third, lose every process, and are launched again as the third comes back."""
    with Job(folder, seed, 3, 2, ["--keep-going"], [f"{CLIENTS}/rank", 2, 0], loss=[0, 1, 10][seed % 3]) as job:
        minority, *majority = job.random.sample(range(3), 3)
        job.goes_on()
        for host in majority:
            shutil.copytree(f"{folder}/disk-{host}", f"{folder}/disk-{host}.old")
        job.truth.update(overtaken=list(job.ranks(minority).values()), has_proof=not change_disk)
        job.later(job.cut, [minority], 25)
        time.sleep(5)
        job.goes_on()
        job.kill_machines(majority, mute=True)
        for host in majority if change_disk else []:
            change_disk(f"{folder}/disk-{host}")
        time.sleep(job.random.choice([1, 20]))
        for host in majority:
            job.launch(host)
        job.settle()
        wait_for(lambda: not job.ranks(minority), 30)
        job.truth["left"] = [name for host in job.launchers for name in job.ranks(host).values()]


def overtaken(folder, seed):
    """A minority learns from the disks of a dead majority that this had gone on without it."""
    overtake(folder, seed)


def rollbacks(folder, seed):
    """The same, but those disks come back empty, or from a backup that is older than the partition."""

    def roll_back(disk):
        for records in glob.glob(f"{disk}/*"):
            shutil.rmtree(records)
        if seed % 4:
            shutil.copytree(f"{disk}.old", disk, dirs_exist_ok=True)

    overtake(folder, seed, roll_back)


def outrun(folder: str, seed: int) -> None:
    """Two machines go on without the third, and crash at their first save, just as its cut heals. Their launchers see
    that. A pause has kept the third from giving them up."""
    flags = [["--keep-going"], ["--restart", 100]][seed % 2]
    with Job(folder, seed, 3, 1 + seed // 2 % 2, flags, [f"{CLIENTS}/rank", 2, 0]) as job:
        minority, *majority = job.random.sample(range(3), 3)
        job.goes_on()
        behind = job.ranks(minority)
        job.truth.update(overtaken=list(behind.values()), has_proof=True)
        ahead = {pid: name for host in majority for pid, name in job.ranks(host).items()}

        def overtake_and_heal() -> None:
            time.sleep(3)
            since = now()
            time.sleep(job.random.uniform(0, 3))
            job.later(lambda: job.pause(list(behind), job.random.uniform(1, 6), lives=list(behind.values())))
            job.truth["stuck"] = not wait_for(
                lambda: any(job.last_step(f"{folder}/{name}") > since for name in ahead.values()), 45, 0.01
            )
            job.kill(ahead)
            job.netlab("heal")

        cut = dict(kind="cut", side=[minority], way="both", above=0)
        job.fault(0, lambda: job.netlab("cut", minority), overtake_and_heal, **cut)
        time.sleep(3)
        for host in majority:
            if job.launchers[host].poll() is not None:
                job.launch(host)
        wait_for(lambda: not behind.keys() & job.ranks(minority).keys(), 30)
        time.sleep(5)
        job.truth["left"] = [name for host in job.launchers for name in job.ranks(host).values()]


def short_jobs(lab, lane, seed):
    """Half of them have no launcher, and so perhaps nobody to prove an exit."""
    dice = random.Random(seed * 10 + lane)
    for number, _ in enumerate(until(50)):
        name, port, per_host = f"job-{lane}-{number}", 8000 + 1000 * lane + number, dice.choice([1, 2, 2, 3])
        story = dice.choice(["succeed", "succeed", "disagree", "throw", "die", "regions"] * 2 + ["freeze", "split"])
        os.mkdir(f"{lab.folder}/{name}")
        command, size = [f"{CLIENTS}/leaver", story, dice.randrange(10**9)], 4 * per_host
        common = dict(
            FOLDER=f"{lab.folder}/{name}", SENNIT_KEY=f"the key of {name}", SENNIT_JOB_NAME=lab.job_name(name)
        )
        limit = ["timeout", "-s", "KILL", 45]
        if launcher := dice.random() < 0.5:
            processes = [
                lab.start(
                    host,
                    f"{name}/all",
                    *limit,
                    SENNIT,
                    "run",
                    "-n",
                    size,
                    "--nodes",
                    4,
                    "--node-rank",
                    host,
                    "--root",
                    f"h0:{port}",
                    "--",
                    *command,
                    **common,
                )
                for host in range(4)
            ]
        else:
            processes = [
                lab.start(
                    rank // per_host,
                    f"{name}/all",
                    *limit,
                    *command,
                    RANK=str(rank),
                    WORLD_SIZE=str(size),
                    MASTER_ADDR="h0",
                    MASTER_PORT=str(port),
                    **common,
                )
                for rank in range(size)
            ]
        statuses = [process.wait() for process in processes]
        lab.truth["jobs"].append(
            dict(name=name, story=story, seed=command[2], size=size, launcher=launcher, statuses=statuses)
        )


def exits(folder, seed):
    """Short jobs whose ranks exit straight after a call that succeeded or failed, or with open regions."""
    with Lab(folder, seed, 4, loss=[10, 30, 0, 20][seed % 4]) as lab:
        lab.truth["jobs"] = []
        for lane in range(12):
            lab.later(short_jobs, lab, lane, seed)
        for _ in until(45):
            time.sleep(lab.random.uniform(4, 8))
            lab.cut([lab.random.randrange(4)], lab.random.uniform(0.5, 4), lab.random.choice(["both", "in", "out"]))


def jobs_in_a_row(lab, lane, seed):
    """Each host starts the next job as soon as its own ranks have ended. In odd lanes all have one command."""
    jobs = [
        dict(
            name=f"job-{lane}-{number}",
            story="linger",
            seed=seed * 1000 + lane * 20 + number,
            size=8,
            launcher=True,
            statuses=[],
        )
        for number in range(12)
    ]

    def launch_all(host):
        for job in jobs:
            os.makedirs(f"{lab.folder}/{job['name']}", exist_ok=True)
            command = ["sh", "-c", f"exec {CLIENTS}/leaver linger {'$SEED' if lane % 2 else job['seed']}"]
            job["statuses"].append(
                lab.start(
                    host,
                    f"{job['name']}/all",
                    "timeout",
                    "-s",
                    "KILL",
                    45,
                    SENNIT,
                    "run",
                    "-n",
                    8,
                    "--nodes",
                    4,
                    "--node-rank",
                    host,
                    "--root",
                    f"h0:{8000 + lane}",
                    "--",
                    *command,
                    FOLDER=f"{lab.folder}/{job['name']}",
                    SEED=str(job["seed"]),
                    SENNIT_JOB_NAME=lab.job_name(job["name"]),
                ).wait()
            )

    lab.truth["jobs"] += jobs
    for host in range(4):
        lab.later(launch_all, host)


def sequels(folder, seed):
    """Jobs follow each other at one root and with one key, while ranks of the last are still there."""
    with Lab(folder, seed, 4, loss=[0, 1, 10][seed % 3]) as lab:
        lab.truth["jobs"] = []
        for lane in range(4):
            jobs_in_a_row(lab, lane, seed)


def repeats(folder, seed):
    """The same collectives run again and again with the same placement, while packets are lost and come late."""
    with Lab(folder, seed, 4, loss=[10, 1, 20][seed % 3]) as lab:
        lab.truth["jobs"] = []
        lab.echo()
        for number in range(4):
            name = f"job-0-{number}"
            os.mkdir(f"{folder}/{name}")
            launchers = [
                lab.start(
                    host,
                    f"{name}/all",
                    "timeout",
                    "-s",
                    "KILL",
                    90,
                    SENNIT,
                    "run",
                    "-n",
                    12,
                    "--nodes",
                    4,
                    "--node-rank",
                    host,
                    "--root",
                    f"h0:{8000 + number}",
                    "--",
                    f"{CLIENTS}/leaver",
                    "repeat",
                    seed,
                    FOLDER=f"{folder}/{name}",
                    SENNIT_JOB_NAME=lab.job_name(name),
                )
                for host in range(4)
            ]
            lab.truth["jobs"].append(
                dict(
                    name=name,
                    story="repeat",
                    seed=seed,
                    size=12,
                    launcher=True,
                    statuses=[launcher.wait() for launcher in launchers],
                )
            )


def distributed(folder, seed):
    """Short jobs of `torch.distributed`, in which a rank dies, stops or disagrees."""

    def run(number, story):
        name = f"job-0-{number}"
        os.mkdir(f"{folder}/{name}")
        ranks = [
            lab.start(
                rank,
                f"{name}/all",
                "timeout",
                "-s",
                "KILL",
                90,
                PYTHON,
                f"{ROOT}/clients/collect.py",
                story,
                seed * 10 + number,
                FOLDER=f"{folder}/{name}",
                SENNIT_JOB_NAME=lab.job_name(name),
                RANK=str(rank),
                WORLD_SIZE="4",
                MASTER_ADDR="h0",
                MASTER_PORT=str(8000 + number),
            )
            for rank in range(4)
        ]
        lab.truth["jobs"].append(
            dict(
                name=name,
                story=f"torch {story}",
                seed=seed * 10 + number,
                size=4,
                launcher=False,
                statuses=[rank.wait() for rank in ranks],
            )
        )

    with Lab(folder, seed, 4, loss=[0, 1, 10][seed % 3]) as lab:
        lab.truth["jobs"] = []
        for number, story in enumerate(["die", "freeze", "disagree", "succeed"] * 2):
            lab.later(run, number, story)
            time.sleep(6)


TRIALS = [replace, shrink, sick, sealed, adapters, joins, leavers, flaps, torch, distributed, exits, sequels, repeats]
TRIALS += [keepers, plain, proofs, overtaken, rollbacks, few_ports, dense, dense_shrink, dense_proofs, flurries]
TRIALS += [carriers, alike, torch_spares, speakers, outrun]
