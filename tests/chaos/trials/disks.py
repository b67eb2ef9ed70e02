"""Trials of checkpoints on disk: jobs follow each other, and each but the last ends in a power cut."""

import contextlib
import glob
import json
import os
import random
import subprocess
import time

from lab.hosts import CLIENTS, wait_for
from lab.own_disk import cut_power, make_image
from trials.jobs import MILD, Job

HOSTS = 4


def run(*command: str) -> None:
    subprocess.run(command, check=True)


class Disk:
    """An ext4 file system in a file, so that a power cut really drops what was not synced."""

    def __init__(self, path: str) -> None:
        self.path, self.image = path, f"{path}.image"
        os.mkdir(path)
        self.format()

    def format(self) -> None:
        make_image(f"{self.image}.new", "96M")
        os.replace(f"{self.image}.new", self.image)
        run("mount", "-o", "loop", self.image, self.path)

    def unmount(self) -> None:
        run("umount", "--lazy", self.path)

    def copy(self, source: str, target: str) -> None:
        """The copy is a new file, since the hosts of another trial may keep the old file system open."""
        run("cp", "--sparse=always", source, f"{target}.new")
        os.replace(f"{target}.new", target)

    def come_back(self, image: str = "") -> None:
        self.unmount()
        self.copy(image or self.image, self.image)
        run("mount", "-o", "loop", self.image, self.path)

    def harm(self, dice: random.Random, ways: list[str]) -> str:
        way, backup = dice.choice(ways), f"{self.image}.backup"
        if way == "empty":
            self.unmount()
            self.format()
        elif way == "stale":
            self.come_back(backup)
        for path in filter(os.path.isfile, glob.glob(f"{self.path}/**", recursive=True)):
            if way == "torn" and dice.random() < 0.7:
                os.truncate(path, dice.randrange(os.path.getsize(path) + 1))
            elif way == "corrupt" and os.path.getsize(path) and dice.random() < 0.7:
                with open(path, "r+b") as file:
                    file.seek(dice.randrange(os.path.getsize(path)))
                    file.write(dice.randbytes(1))
        run("sync", "--file-system", self.path)
        return way

    def fill(self) -> None:
        with open(f"{self.path}/filler", "ab", buffering=0) as filler, contextlib.suppress(OSError):
            while True:
                filler.write(bytes(1 << 16))


class DurableJob(Job):
    def __init__(self, folder: str, seed: int, disks: list[Disk], arguments: list[int], per_host: int) -> None:
        """Host n has disk n, or the only one."""
        self.disks = disks
        copies, number, every, skips_alike, is_harmed = arguments
        command = ["sh", "-c", f'exec {CLIENTS}/durable {copies} {number} "$DISK" {every}']
        super().__init__(
            folder,
            seed,
            HOSTS,
            per_host,
            ["--restart", 100],
            command,
            loss=[0, 1, 5][seed % 3],
            ALIKE=[None, "1"][skips_alike],
            SENNIT_MAY_START_FRESH=str(int(number == 0)),
            SENNIT_MAY_LACK_DISKS=str(is_harmed),
        )

    def launch(self, host: int, **settings: str) -> None:
        super().launch(host, DISK=f"{self.disks[host % len(self.disks)].path}/state")

    def flushes(self) -> bool:
        """Whether a flush succeeds within 45 s."""

        def count() -> int:
            lines = [line for path in glob.glob(f"{self.folder}/rank-*") for line in open(path)]
            return sum('"flushes":1,"what":"durable"' in line for line in lines)

        before = count()
        self.truth["stuck"] |= not wait_for(lambda: count() > before + HOSTS * 3, 45, 0.3)
        return not self.truth["stuck"]

    def fill_disk(self) -> None:
        disk = self.random.choice(self.disks)
        self.fault(3, disk.fill, lambda: os.remove(f"{disk.path}/filler"), kind="full", harmless=True)

    def harass(self) -> None:
        """Some of these take more than the copies in memory can make up for."""
        kind = self.random.choice(["full", "most", "most", "mild", "mild", "long"])
        if kind == "full":
            self.fill_disk()
        elif kind == "most":
            self.kill({pid: name for host in range(1, HOSTS) for pid, name in self.ranks(host).items()})
        else:
            self.strike(MILD if kind == "mild" else ["pause", "cut"])


def jobs_on_disks(folder: str, seed: int, disks: list[Disk]) -> None:
    dice, harms, began = random.Random(seed), [], time.monotonic()
    copies, is_shared = 1 + seed % 2, len(disks) == 1
    for number in range(1000):
        is_last = time.monotonic() - began > 80
        if number and not is_shared:  # The last job also meets more harm than its copies can make up for.
            count = HOSTS - 1 if is_last and seed % 4 < 2 else dice.randint(0, copies)
            harms.append([disk.harm(dice, ["empty", "stale", "torn", "corrupt"]) for disk in disks[:count]])
            dice.shuffle(disks)
        os.mkdir(logs := f"{folder}/job-{number}")
        arguments = [copies, number, dice.choice([1, 1, 5]), seed // 2 % 2, int(bool(harms and harms[-1]))]
        with DurableJob(logs, seed * 100 + number * 4, disks, arguments, dice.randint(1, 3)) as job:
            job.truth["ruined"] = bool(harms) and len(harms[-1]) > copies
            for _ in range(dice.randint(0, 2)):
                if job.flushes():
                    job.harass()
            if job.flushes() and is_last:
                job.suffer(0, [], [])
            else:
                time.sleep(dice.random())
                job.kill_machines(range(HOSTS))
                for disk in disks:
                    cut_power(disk.path)
        if is_last or job.truth["stuck"]:
            break
        for disk in disks:
            if number == 0 or dice.random() < 0.3:
                disk.copy(disk.image, f"{disk.image}.backup")
            disk.come_back()
    with open(f"{folder}/truth.json", "w") as file:
        json.dump(dict(jobs=number + 1, harms=harms), file)


def with_disks(folder: str, seed: int, count: int) -> None:
    disks: list[Disk] = []
    try:
        disks.extend(Disk(f"{folder}/disk-{number}") for number in range(count))
        jobs_on_disks(folder, seed, disks)
    finally:
        for disk in disks:
            disk.unmount()


def own_disks(folder: str, seed: int) -> None:
    """Each machine has a disk. After each power cut some are lost or damaged, and the job has another size."""
    with_disks(folder, seed, HOSTS)


def shared_disk(folder: str, seed: int) -> None:
    """The same with one folder for all, which is never damaged."""
    with_disks(folder, seed, 1)


TRIALS = [own_disks, shared_disk]
