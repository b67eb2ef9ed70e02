"""A machine's own disk, which can be plugged into any host of any lab, and loses what was not synced at a power cut."""

import fcntl
import os
import random
import struct
import subprocess
import time
from pathlib import Path

from lab.hosts import Lab, until, wait_for

# EXT4_IOC_SHUTDOWN, with the flag that writes neither the journal nor any data.
SHUT_DOWN, WITHOUT_FLUSH = 0x8004587D, struct.pack("I", 2)


def cut_power(mount_point: str | Path) -> None:
    folder = os.open(mount_point, os.O_RDONLY)
    fcntl.ioctl(folder, SHUT_DOWN, WITHOUT_FLUSH)
    os.close(folder)


def make_image(path: str, size: str) -> None:
    subprocess.run(["truncate", f"--size={size}", path], check=True)
    subprocess.run(["mkfs.ext4", "-q", "-m0", path], check=True)


class OwnDisk:
    """An ext4 file system in a file. Only its host sees it, and on every host it has the path `mount_point`."""

    def __init__(self, folder: str, number: int) -> None:
        self.number, self.image, self.mount_point = number, f"{folder}/own-{number}.image", f"{folder}/own"
        os.makedirs(self.mount_point, exist_ok=True)
        make_image(self.image, "32M")
        self.enter: list[str] = []
        self.root = Path()

    def plug_into(self, lab: Lab, host: int) -> None:
        self.enter = ["nsenter", f"--target={lab.holder(host)}", "--mount", "--pid"]
        self.root = Path(f"/proc/{lab.holder(host)}/root{self.mount_point}")
        subprocess.run([*self.enter, "mount", "-o", "loop", self.image, self.mount_point], check=True)

    def pull_out(self) -> None:
        """Killed processes may keep it busy for a moment."""
        cut_power(self.root)
        command = [*self.enter, "umount", self.mount_point]
        if not wait_for(lambda: subprocess.run(command, capture_output=True, check=False).returncode == 0, 60):
            raise RuntimeError(f"{self.image} is still in use")

    def files(self) -> dict[tuple[str, ...], Path]:
        """The files of its versions, by names that are the same at each step of a commit, and on each disk."""
        found = {}
        for path in self.root.glob("**/version-*/*"):
            version, _, step = path.parent.name.partition(".format-1")
            if step != ".partial":
                found[str(path.parent.parent.relative_to(self.root)), version, path.name] = path
        return found

    def tear(self, dice: random.Random, others: list["OwnDisk"]) -> int:
        """Cuts short or corrupts files of which one of the others has a copy, and returns how many."""
        copies, torn = [other.files() for other in others], 0
        for name, path in sorted(self.files().items()):
            data = path.read_bytes()
            if (
                data
                and dice.random() < 0.7
                and any(name in disk and disk[name].read_bytes() == data for disk in copies)
            ):
                cut, torn = dice.randrange(len(data)), torn + 1
                with open(path, "wb", buffering=0) as file:
                    file.write(data[:cut] + dice.choice([b"", bytes([data[cut] ^ 1]) + data[cut + 1 :]]))
                    os.fsync(file.fileno())
        return torn

    def await_write(self, step: str, seconds: float) -> bool:
        """Returns whether it has seen a version's folder at that step of a write, as soon as it does."""
        checkpoints = [*self.root.glob("*/checkpoint-*"), *self.root.glob("*/team-*/checkpoint-*")]
        for _ in until(seconds):
            if any(name.endswith(step) for folder in checkpoints for name in os.listdir(folder)):
                return True
            time.sleep(0.001)
        return False
