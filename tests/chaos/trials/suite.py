"""`sennit chaos trials`: runs trials side by side, has each record judged, and adds the verdicts up."""

import argparse
import concurrent.futures
import contextlib
import os
import random
import shutil
import subprocess
import tempfile
import traceback
from collections.abc import Callable, Iterator
from unittest import mock

from check import (
    evidence,
    judge_chains,
    judge_disks,
    judge_elastic,
    judge_jobs,
    judge_load,
    judge_mesh,
    judge_programs,
    plant,
)
from check.verdict import Verdict
from lab.hosts import Lab
from trials import chains, disks, elastic, jobs, loads, mesh, programs

FAMILIES = (
    (loads, judge_load),
    (jobs, judge_jobs),
    (disks, judge_disks),
    (chains, judge_chains),
    (elastic, judge_elastic),
    (mesh, judge_mesh),
    (programs, judge_programs),
)
TRIALS = {trial.__name__: (trial, judge) for module, judge in FAMILIES for trial in module.TRIALS}
# These never encrypt, or only with an odd seed. All others use the default settings, or have a twin of their own.
OFTEN_PLAIN = ("hub", "blocked_hub", "loners", "workers", "carriers")
OFTEN_PLAIN += ("echoes", "shapes", "bundles", "lanes", "zombies", "held")


def sealed(trial: Callable[[str, int], None]) -> Callable[[str, int], None]:
    def twin(folder: str, seed: int) -> None:
        with mock.patch.object(Lab, "is_sealed", True):
            trial(folder, seed)

    twin.__doc__ = f"The same as `{trial.__name__}`, with encryption at every seed."
    return twin


TRIALS |= {f"sealed_{name}": (sealed(TRIALS[name][0]), TRIALS[name][1]) for name in OFTEN_PLAIN}


@contextlib.contextmanager
def folder_in_memory() -> Iterator[str]:
    """No disk can stall a node that records there. Unlike /dev/shm, it is the same on all hosts."""
    with tempfile.TemporaryDirectory(prefix="sennit-chaos-") as folder:
        subprocess.run(["mount", "-t", "tmpfs", "tmpfs", folder], check=True)
        try:
            yield folder
        finally:
            subprocess.run(["umount", "--lazy", folder], check=True)


def run_trial(name: str, seed: int, records: str, options: argparse.Namespace) -> tuple[str, int, Verdict]:
    trial, judge = TRIALS[name]
    folder, verdict = options.judge or f"{records}/{name}-{seed}", Verdict()
    try:
        if not options.judge:
            os.mkdir(folder)
            trial(folder, seed)
        record = judge.Record(folder)
        judge.judge(record, verdict)
        verdict.totals["stalls of this machine"] = len(record.truth["overload"])
        verdict.totals.update(counters := record.truth.get("counters", {}))
        if not all(counters.values()):
            raise RuntimeError(f"{name} did not use what it is to check: {counters}")
        if options.plant:
            plant.try_all(name, judge, folder, verdict, was_named=bool(options.trials))
    except Exception:
        traceback.print_exc()
        verdict.totals["trials that broke"] = 1
    has_failed = +verdict.broken or verdict.totals["trials that broke"] or verdict.totals["plants missed"]
    if has_failed:
        print(f"The record of {name} --seed {seed}:", *evidence.lines(folder), sep="\n    ", flush=True)
    if not options.judge:
        if options.keep and has_failed:
            os.makedirs(options.keep, exist_ok=True)
            subprocess.run(["cp", "-r", "--sparse=always", folder, options.keep], check=False)
        shutil.rmtree(folder, ignore_errors=True)
    return name, seed, verdict


def parse(words: list[str]) -> argparse.Namespace:
    listing = "".join(f"\n  {name:20}{' '.join(trial.__doc__.split())}" for name, (trial, _) in TRIALS.items())
    parser = argparse.ArgumentParser(
        "sennit chaos trials", epilog="trials:" + listing, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument(
        "trials", nargs="*", help="all, if none is named; each further mention of one takes the next seed"
    )
    parser.add_argument("--seed", type=int, default=random.randrange(10**6), help="a fresh one by default")
    parser.add_argument("--at-once", type=int, default=max(1, len(os.sched_getaffinity(0)) * 2 // 3), metavar="N")
    parser.add_argument("--keep", metavar="FOLDER", help="copy the record of each trial with a violation there")
    parser.add_argument("--judge", metavar="RECORD", help="judge a record that was kept, and run nothing")
    parser.add_argument(
        "--plant", action="store_true", help="then plant errors in the records, and fail unless the judge finds each"
    )
    options = parser.parse_intermixed_args(words)
    if options.judge:
        name, _, seed = os.path.basename(options.judge.rstrip("/")).partition("-")
        if not seed.isdigit():
            parser.error("the folder of a record is named TRIAL-SEED, as --keep leaves it")
        options.trials, options.seed = [name], int(seed)
    if unknown := set(options.trials) - set(TRIALS):
        parser.error(f"there is no trial '{min(unknown)}'; --help lists them")
    return options


def main(words: list[str]) -> int:
    """Returns 1 if a promise was broken or a planted error missed, and 2 if a trial could not be run."""
    options, total = parse(words), Verdict()
    names = options.trials or list(TRIALS)
    Lab.require_root()
    with (
        folder_in_memory() as records,
        concurrent.futures.ProcessPoolExecutor(min(len(names), options.at_once)) as pool,
    ):
        runs = [
            pool.submit(run_trial, name, options.seed + names[:i].count(name), records, options)
            for i, name in enumerate(names)
        ]
        try:
            for run in concurrent.futures.as_completed(runs):
                name, seed, verdict = run.result()
                word = "BROKEN" if +verdict.broken else "FAILED" if verdict.totals["trials that broke"] else "ok"
                print(f"{word:7}{name} --seed {seed}: {verdict.summary()}")
                for promise, examples in sorted(verdict.examples.items()):
                    print("\n".join(f"    promise {promise}: {example}" for example in examples[:3]))
                total.add(verdict)
        finally:
            pool.shutdown(cancel_futures=True)
    print(f"\n{len(names)} trials, {total.table()}", end="")
    return 2 if total.totals["trials that broke"] else int(bool(total.totals["plants missed"] or +total.broken))
