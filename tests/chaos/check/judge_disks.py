"""Judges the record of a trial of disks.py. The epochs of its jobs are numbered through, as those of one job."""

import json

from check import judge_jobs
from check.judge_jobs import Event, each, grouped, only
from check.verdict import SECOND, Verdict

EPOCHS_IN_JOB = 1000


class Record:
    def __init__(self, folder: str) -> None:
        with open(f"{folder}/truth.json") as file:
            self.truth = json.load(file)
        self.jobs = [judge_jobs.Record(f"{folder}/job-{number}") for number in range(self.truth["jobs"])]
        self.truth["overload"] = [span for job in self.jobs for span in job.truth["overload"]]
        self.events = [event for job in self.jobs for event in job.events]


def judge(record: Record, verdict: Verdict) -> None:
    verdict.totals["power cuts"] += len(record.jobs) - 1
    verdict.totals["disks harmed"] += sum(map(len, record.truth["harms"]))
    history = []
    for number, job in enumerate(record.jobs):
        verdict.totals["faults"] += len(job.truth["faults"])
        verdict.totals["operations"] += len(only(job.events, "calls", "saves", "restored"))
        judge_jobs.collectives(job.events, verdict)
        verdict.check(45, not job.truth["stuck"], lambda _, number=number: f"job {number} did not flush within 45 s")
        for rule in [judge_jobs.ending] * ("left" in job.truth) + [judge_jobs.recovery, judge_jobs.causes, writes]:
            rule(job.events, job.truth, verdict)
        history += [
            Event(**vars(event) | dict(epoch=number * EPOCHS_IN_JOB + event.epoch, process=f"{number}/{event.process}"))
            for event in job.events
        ]
    judge_jobs.checkpoints(history, verdict)
    durability(history, record, verdict)


def writes(events: list[Event], truth: dict, verdict: Verdict) -> None:
    answers = only(events, "durable", "unwritten")
    flushes = grouped([answer for answer in answers if answer.flushes], "stamp")
    each(verdict, 62, flushes.values(), lambda same: len(grouped(same, "what")) == 1, "a flush failed on some ranks")
    each(
        verdict,
        61,
        only(answers, "durable"),
        lambda answer: answer.version == answer.latest if answer.flushes else answer.version <= answer.latest,
        "that cannot be the durable version",
    )
    full = [fault["outer"] for fault in truth["faults"] if fault["kind"] == "full"]
    verdict.totals["writes that failed"] += len(grouped(only(answers, "unwritten"), "stamp"))
    each(
        verdict,
        62,
        only(answers, "unwritten"),
        lambda answer: any(start < answer.at < end + 15 * SECOND for start, end in full),
        "no disk was full",
    )


def durability(history: list[Event], record: Record, verdict: Verdict) -> None:
    """Numbers of versions come again once a job has gone back to the disk, but stamps only grow."""
    stamps: dict[int, int] = {}
    floor = 0
    ruined = {number for number, job in enumerate(record.jobs) if job.truth["ruined"]}
    for event in only(history, "saved", "durable", "restored", "data_lost"):
        if event.what == "durable":
            floor = max(floor, stamps.get(event.version, 0))
            if event.version != 0:  # The harm came before this version.
                ruined.discard(event.epoch // EPOCHS_IN_JOB)
        elif event.what == "data_lost":
            is_ruined = event.epoch // EPOCHS_IN_JOB in ruined
            verdict.check(61, is_ruined, lambda _, event=event: f"a durable version was lost: {event}")
            stamps, floor = {}, 0
        elif event.stamp >= 0:
            verdict.check(61, event.stamp >= floor, lambda _, e=event, floor=floor: f"stamp {floor} was durable: {e}")
            stamps = {
                version: stamp for version, stamp in stamps.items() if version < event.version or event.what == "saved"
            }
            stamps[event.version] = event.stamp
