"""Judges the record of a load. The ranks of a job go to judge_jobs.py, and workers to `sennit chaos check`, which is
the C++ in this folder."""

import os
import re
import subprocess

from check import judge_jobs
from check.verdict import Verdict
from lab.hosts import SENNIT

# The promise under which each check of verdict.hpp counts.
PROMISES = {
    "P1-delivered": 1,
    "P1-not-twice": 3,
    "P2-ordered": 4,
    "P3-once": 5,
    "P3-visible": 6,
    "P4-bounded": 7,
    "P5-fresh": 9,
    "one-completion": 16,
    "buffers-untouched": 16,
    "true-reports": 17,
    "no-needless-failure": 14,
    "progress": 13,
    "no-crash": 19,
    "memory-flat": 10,
    "true-events": 26,
}


class Record(judge_jobs.Record):
    def __init__(self, folder: str) -> None:
        super().__init__(folder)
        self.report = ""
        if os.path.exists(f"{folder}/faults"):
            check = [SENNIT, "chaos", "check", folder, "--faults", f"{folder}/faults", "--complete"]
            self.report = subprocess.run(check, stdout=subprocess.PIPE, text=True, check=False).stdout
            if not self.report.endswith(("no violation\n", "PROMISES BROKEN\n")):
                raise RuntimeError(f"`sennit chaos check` came to no verdict:\n{self.report}")
        self.endings = [fault["ending"] for fault in self.truth["faults"] if "ending" in fault]


def judge(record: Record, verdict: Verdict) -> None:
    """Each check of the workers counts as one case, or as one for each violation."""
    if not record.report:
        judge_jobs.judge(record, verdict)
        verdict.check(45, bool(judge_jobs.only(record.events, "saved")), lambda _: "no step succeeded")
    judge_jobs.each(verdict, 19, record.endings * bool(record.report), lambda _: False, "it ended by itself")
    for what, count in re.findall(r"^(faults|operations): (\d+)", record.report, re.MULTILINE):
        verdict.totals[what] += int(count)
    for name, times, example in re.findall(
        r"^(\S+) +(?:ok$|VIOLATED, (\d+) times\n +(.*))", record.report, re.MULTILINE
    ):
        verdict.check(
            PROMISES[name], [False] * int(times) if times else True, lambda _, text=f"{name}: {example}": text
        )


def report(folder: str) -> bool:
    """Prints the verdict on one load in full, and returns whether every promise held."""
    record, verdict = Record(folder), Verdict()
    judge(record, verdict)
    print("".join(f"{ending}\n" for ending in record.endings), end="")
    print(record.report or verdict.table(), end="")
    for examples in verdict.examples.values() if record.report else []:  # Again, for logs that keep only their ends.
        print(*examples, sep="\n")
    return not +verdict.broken
