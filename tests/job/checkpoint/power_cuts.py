"""Cuts the power under real jobs, and checks that each next job restores what was called durable, or a later version.

    unshare --mount python3 power_cuts.py ROUNDS [SEED]      as root, with `sennit` and `durable_rank` in the PATH

Each disk is an ext4 image of its own. Its file system is shut down without flushing its journal, as xfstests does, so
the kernel drops whatever was not synced. A file that is never synced shows in each round that it has.
"""

import contextlib
import fcntl
import os
import random
import re
import signal
import struct
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2  # EXT4_IOC_SHUTDOWN, EXT4_GOING_FLAGS_NOLOGFLUSH
MACHINES = "012"
CANARY = b"never synced"


class Disk:
    def __init__(self, folder: Path):
        self.folder, self._image = folder, folder.with_suffix(".image")
        folder.mkdir()
        subprocess.run(["mkfs.ext4", "-q", "-b", "4096", self._image, "256M"], check=True, stdout=subprocess.DEVNULL)
        self.mount()

    def mount(self) -> None:
        subprocess.run(["mount", "-o", "loop", self._image, self.folder], check=True)

    def unmount(self) -> None:
        deadline = time.monotonic() + 30
        while subprocess.run(["umount", self.folder], stderr=subprocess.DEVNULL).returncode != 0:
            assert time.monotonic() < deadline, "a killed process still uses the disk"
            time.sleep(0.01)

    def cut_power(self) -> None:
        assert self.folder.is_mount(), "only the test's own image may be shut down"
        (self.folder / "canary").write_bytes(CANARY)
        descriptor = os.open(self.folder, os.O_RDONLY)
        fcntl.ioctl(descriptor, SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        os.close(descriptor)

    def has_lost_canary(self) -> bool:
        canary = self.folder / "canary"
        is_lost = not canary.exists() or canary.read_bytes() != CANARY
        canary.unlink(missing_ok=True)
        return is_lost


def start_job(folder: str, script: str, log: Path, words: int) -> tuple["subprocess.Popen[bytes]", int]:
    machines = [*MACHINES, *random.choices(MACHINES, k=random.randrange(3))]
    random.shuffle(machines)
    variables = {**os.environ, "MACHINES": "".join(machines), "WORDS": str(words)}
    command = ["sennit", "run", "-n", str(len(machines)), "--", "durable_rank", folder, script]
    with log.open("w") as output:
        return subprocess.Popen(command, env=variables, stdout=output, stderr=output), len(machines)


def numbers_after(word: str, log: Path) -> list[int]:
    return [int(number) for number in re.findall(rf"\b{word} (\d+)[ \n]", log.read_text())]


def check_restore(log: Path, ranks: int, promised: int) -> int:
    restored = numbers_after("restored", log)
    assert len(restored) == ranks and len(set(restored)) == 1 and "wrong" not in log.read_text(), log.read_text()
    assert restored[0] >= promised, f"version {promised} was called durable:\n{log.read_text()}"
    return restored[0]


def run_series(disks: list[Disk], folder: str, rounds: int, words: int) -> None:
    log, promised, later, canaries = disks[0].folder.with_name("log"), 0, 0, 0
    for _ in range(rounds):
        job, ranks = start_job(folder, "restore,loop", log, words)
        while len(processes := numbers_after("process", log)) < ranks:
            assert job.poll() is None, log.read_text()
            time.sleep(0.002)
        time.sleep(random.uniform(0, 0.5))
        assert "failed" not in log.read_text(), log.read_text()
        for process in processes:
            os.kill(process, signal.SIGSTOP)
        for disk in disks:
            disk.cut_power()
        for process in processes:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process, signal.SIGKILL)
        job.wait()
        later += check_restore(log, ranks, promised) > promised
        promised = max([promised, *numbers_after("durable", log)])
        for disk in disks:
            disk.unmount()
            disk.mount()
        canaries += all([disk.has_lost_canary() for disk in disks])
    job, ranks = start_job(folder, "restore", log, words)
    job.wait()
    later += check_restore(log, ranks, promised) > promised
    assert canaries > 0, "no unsynced write was lost"
    print(f"{folder}: {rounds} power cuts passed; {canaries} lost the canary, {later} left a later version")
    print(f"the last version that was called durable is {promised}")


def main() -> None:
    random.seed(int(sys.argv[2]) if len(sys.argv) > 2 else 1)
    with tempfile.TemporaryDirectory() as root, contextlib.ExitStack() as mounts:
        disks = []
        for machine in MACHINES:
            disks.append(Disk(Path(root, f"disk{machine}")))
            mounts.callback(disks[-1].unmount)
        rounds = int(sys.argv[1])
        run_series(disks[:1], f"{root}/disk0/shared/run", rounds // 2, 300_000)
        run_series(disks, f"{root}/disk@/own/run", rounds - rounds // 2, 100_000)


main()
