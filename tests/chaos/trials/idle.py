"""`sennit chaos idle`: a job whose sessions are idle while ranks restart, and then while the network is partitioned."""

import argparse
import os
import tempfile
import time
from collections.abc import Callable
from pathlib import Path

from lab.hosts import SENNIT, Lab, wait_for

RANKS, CUT_S, SINCE_HEALING_S, PATIENCE_S = 6, 11, 3, 30


def run(lab: Lab, seed: int, restarts: int = 8, launcher: str = SENNIT, worker: str | None = None) -> list[str]:
    """Returns the violations. The files by which it keeps in step with the ranks are named in
    worker/idle_worker.hpp."""
    folder = Path(lab.folder)

    def lines(start: str = "") -> list[str]:
        return [line for line in (folder / "workers.log").read_text().splitlines() if line.startswith(start)]

    def comes_true(condition: Callable[[], bool]) -> bool:
        """Gives up when the ranks have said nothing for a while."""
        while not condition():
            said = len(lines())
            if not wait_for(lambda: condition() or len(lines()) > said, PATIENCE_S, 0.02):
                return False
        return True

    program = [worker] if worker else [launcher, "chaos", "idle-worker"]
    for host in range(2):
        job = ["-n", RANKS, "--nodes", 2, "--node-rank", host, "--root", "h0:7000", "--restart", restarts]
        lab.start(host, "workers", launcher, "run", *job, "--", *program, "--seed", seed, "--restarts", restarts)
    if comes_true((folder / "ready-for-cut").exists):
        lab.fault(
            CUT_S, lambda: (lab.netlab("cut", 0), (folder / "cut").touch()), lambda: lab.netlab("heal"), kind="cut"
        )
        time.sleep(SINCE_HEALING_S)
        (folder / "long-healed").touch()
    finished = comes_true(lambda: len(lines("finished")) == RANKS)
    return lines("VIOLATION") + ["VIOLATION of progress: the job did not finish"] * (not finished)


def main(words: list[str]) -> int:
    parser = argparse.ArgumentParser("sennit chaos idle", description=__doc__)
    parser.add_argument("--seed", type=int, default=1, help="decides which ranks restart, and when")
    parser.add_argument("--restarts", type=int, default=8)
    parser.add_argument("--worker", type=os.path.abspath, help="another program as each rank, as of another version")
    parser.add_argument("--launcher", type=os.path.abspath, default=SENNIT, help="the `sennit` of that version")
    options = parser.parse_args(words)
    Lab.require_root()
    with tempfile.TemporaryDirectory() as folder, Lab(folder, options.seed, 2) as lab:
        if violations := run(lab, **vars(options)):
            print(Path(folder, "workers.log").read_text(), *violations, sep="\n")
    print(f"{options.restarts} restarts and a partition, {len(violations)} violations")
    return int(bool(violations))
