"""One worker of a load through all its incarnations, and the faults that it suffers."""

import signal
import subprocess
import threading
import time
from collections.abc import Sequence
from pathlib import Path

from lab.hosts import BUILD, CLIENTS, SENNIT, ip_of, log_name, now, wait_for
from lab.ports import FIRST_PORT, SETS, is_marked, partner_of
from lab.schedule import MILLISECOND, SECOND, Blow, Dice, ends_incarnation

# `close` never takes more than 10 s. A binding may first wait for `restarted` to return, and a job finishes its step,
# after a recovery if need be.
LONGEST_CLOSE_S, LONGEST_OTHER_CLOSE_S = 15, 45


def draw_uptime(dice: Dice) -> int:
    """The seconds for which a machine has been up: any long time, or until just before a power of two of nano-, micro-
    or milliseconds, so that whatever counts those in too few bits wraps during the incarnation."""
    if dice.one_in(2):
        return dice.between(86400 * SECOND, 400 * 86400 * SECOND) // SECOND
    about_an_hour = [1 << 42, 1000 << 32, MILLISECOND << 22][dice.below(3)]
    return (about_an_hour << dice.below(14)) // SECOND - dice.between(2, 20)


class Victim:
    """A subclass says what `program` is run, how much it has `posted`, and how to `close` it."""

    def __init__(self, load, worker: int) -> None:
        self.load, self.options, self.worker, self.rank = load, load.options, worker, worker * load.ranks_each
        self.dice, self.clock_dice = Dice(self.options.seed + 1, worker), Dice(self.options.seed + 2, worker)
        self.process, self.lock = None, threading.Lock()  # The lock is held while the process is under a fault.
        self.start(False)

    @property
    def host(self) -> int:
        return self.load.homes[self.rank]

    def start(self, clock_set_back: bool) -> None:
        providers = self.load.env.get("SENNIT_PROVIDERS", "shm,direct" if self.host % 4 == 1 else "shm,udp")
        # No incarnation has a home, so none can find what the one before it left there.
        settings = {"HOME": "/nonexistent", "SENNIT_PROVIDERS": providers}
        if self.dice.one_in(4):  # so little room that it must push back
            settings.update(SENNIT_UNEXPECTED_BYTES="65536", SENNIT_UNEXPECTED_MESSAGES="16")
        if self.dice.one_in(4):
            settings.update(SENNIT_ATTACH="0")
        if not is_marked(self.rank):
            settings.update(SENNIT_FLOWS="1")
        words = ["setpriv", "--clear-groups", f"--regid={FIRST_PORT + self.rank}"]
        uptime = now() // SECOND
        back = uptime if self.dice.one_in(2) else min(uptime, self.dice.between(1, 60))
        if (
            shift := -back
            if clock_set_back
            else draw_uptime(self.clock_dice) - uptime
            if self.clock_dice.one_in(2)
            else 0
        ):
            words += ["unshare", "--time", f"--monotonic={shift}"]
        settings.update(CHAOS_SEED=str(self.dice.below(10**9)), CLOCK_SHIFT=str(shift))
        program, further = self.program()
        self.process = self.load.start(self.host, "workers", *words, *program, **settings, **further)
        self.name = log_name(self.host, self.process.pid)

    def end(self, number: int, absence: float = 0) -> dict:
        """Ends the incarnation by a signal, and stays away for so long."""
        process, had_ended = self.process, self.process.poll() is not None

        def send() -> None:
            process.send_signal(number)
            limit = LONGEST_OTHER_CLOSE_S if self.options.bindings else LONGEST_CLOSE_S
            if number != signal.SIGKILL and not wait_for(lambda: process.poll() is not None, limit, 0.002):
                process.kill()

        # No instruction of a process runs once SIGKILL is sent, but its memory takes a while to free.
        fault = self.load.fault(0, send, lambda: None, kind="kill", lives=[self.name])
        if process.wait() not in (0, -number) or had_ended:
            fault["ending"] = f"the worker at rank {self.rank} {self.load.tell_ending(process.returncode)}"
            fault["ending"] += "" if had_ended else f", after the lab had sent it {signal.Signals(number).name}"
            self.write_down("crash", fault)
        time.sleep(absence)
        fault["inner"][1] = fault["outer"][1] = now()
        return fault

    def suffer(self, blow: Blow) -> None:
        time.sleep(blow.wait)
        load, after = self.load, (self.host + 1) % self.options.hosts
        if ends_incarnation(blow.kind):
            with self.lock:
                self.restart(blow)
        elif blow.kind == "pause":
            with self.lock:
                running = [self.process.pid] if self.process.poll() is None else []
                self.write_down(blow.kind, load.pause(running, blow.length, lives=[self.name]))
        elif blow.kind in SETS:
            # With a second adapter, the partner is still reached directly.
            far = [partner_of(self.host)] if blow.kind == "apart" and self.options.rails == 1 else []
            self.write_down(blow.kind, load.ports.harm(self.rank, blow.kind, blow.length), far=far)
        elif blow.kind == "one-way":
            self.write_down(blow.kind, load.one_way(self.host, after, blow.length), [self.host], [after])
        else:
            side = [self.host, after] if blow.kind == "cut-two-hosts" else [self.host]
            self.write_down(blow.kind, load.cut(side, blow.length, above=None), side)

    def restart(self, blow: Blow) -> None:
        closes = blow.kind == "close" and not self.load.is_job  # A rank of a job cannot close alone.
        self.write_down(blow.kind, self.end(signal.SIGTERM if closes else signal.SIGKILL, blow.length))
        # An incarnation's buffers take some 200 MB, nearly all of it blank, and a run has hundreds of incarnations.
        for record in self.records()[-1:]:
            self.load.later(subprocess.run, ["fallocate", "--dig-holes", record])
        self.rank ^= blow.new_address and self.load.ranks_each == 2
        self.start(blow.clock_set_back)

    def records(self) -> list[Path]:
        return sorted(Path(self.load.folder).glob(f"{self.rank}-*.record"))

    def write_down(self, kind: str, fault: dict, near: Sequence[int] = (), far: Sequence[int] = ()) -> None:
        """Notes the ranks that the fault befell: this one and those of the hosts `near`, as against those of the hosts
        `far`."""
        ours, theirs = (
            [str(rank) for rank, home in enumerate(self.load.homes) if home in hosts] for hosts in (near, far)
        )
        fault.setdefault("lines", []).append(
            f"{kind} {','.join([str(self.rank), *ours])}/{','.join(theirs)}".rstrip("/")
        )


class Worker(Victim):
    """A worker of tests/chaos/worker."""

    def program(self) -> tuple[list[str], dict[str, str]]:
        options, settings = self.options, {}
        words = [options.worker] if options.worker else [SENNIT, "chaos", "worker"]
        binding = options.bindings[self.worker % len(options.bindings)] if options.bindings else "cpp"
        if binding != "cpp" and not options.worker:
            # Otherwise a library that libfabric loads turns a SIGTERM that comes before `main` into an exit with status
            # 1.
            words, settings = [f"{BUILD}/bin/chaos-{binding}"], {"IPATH_NO_BACKTRACE": "1", "FI_PROVIDER": "sennit"}
        reach = self.load.workers // 2 if options.lose_host else 4 * self.load.ranks_each
        words += [
            "--roster=roster",
            f"--seat={self.rank}",
            f"--reach={reach}",
            f"--late-start={options.late_start if self.rank == 0 else 0}",
        ]
        words += [f"--{name}={getattr(options, name)}" for name in ("largest", "workload", "rate", "bystanders")]
        return words + ["--among-bindings"] * bool(options.bindings) + ["--steady"] * options.lose_host, settings

    def posted(self) -> int:
        counts = [
            subprocess.run([SENNIT, "chaos", "show", "--count", record], capture_output=True, check=False).stdout
            for record in self.records()[-1:]
        ]
        return int(b"".join(counts) or 0)

    def close(self) -> None:
        self.end(signal.SIGTERM)


class JobRank(Victim):
    """A rank of clients/rank.cpp, with no launcher but the variables that one like torchrun sets."""

    def __init__(self, load, worker: int) -> None:
        super().__init__(load, worker)
        self.stop = Path(load.folder, "stop")
        load.truth.update(stuck=False, left=[])
        threading.Thread(target=self.replace_when_written_off, daemon=True).start()

    def program(self) -> tuple[list[str], dict[str, str]]:
        """A replacement may ask any other machine of the job."""
        contact = (
            self.load.random.choice([home for home in self.load.homes if home != self.host]) if self.process else 0
        )
        settings = {
            "FOLDER": ".",
            "LARGEST": self.options.largest,
            "RANK": self.rank,
            "WORLD_SIZE": self.load.workers,
            "MASTER_ADDR": ip_of(contact),
            "MASTER_PORT": FIRST_PORT - 1,
            "SENNIT_PORT": FIRST_PORT + self.rank,
        }
        return [f"{CLIENTS}/rank", "1", "-1"], {name: str(value) for name, value in settings.items()}

    def replace_when_written_off(self) -> None:
        while not wait_for(self.stop.exists, 0.1):
            with self.lock:
                if self.process.poll() == 1 and not self.stop.exists():
                    self.start(False)

    def logged(self, what: str) -> int:
        log = Path(self.load.folder, self.name)
        return log.read_text().count(f'"{what}"') if log.exists() else 0

    def has_joined(self) -> bool:
        return self.logged("entered") > 0

    def posted(self) -> int:
        return self.logged("saved")

    def close(self) -> None:
        self.stop.touch()
        if not wait_for(lambda: self.process.poll() is not None, LONGEST_OTHER_CLOSE_S):
            self.load.truth["left"].append(self.name)
