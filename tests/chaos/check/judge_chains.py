"""Judges the record of a trial of chains.py: what each job was given, against what the earlier ones were promised.

A wrong answer is never excused. An error is, but only while a disk that the operator was to keep is away."""

import collections
import json
from typing import Any

from check import judge_jobs
from check.judge_jobs import Event, each, grouped, only
from check.verdict import NEVER, SECOND, Verdict

RUN_AGAIN = 75
TIME_TO_ENLIST = 2 * SECOND  # A restore waits for a machine that has been started.
TIME_TO_WRITE = 15 * SECOND  # A failed write is reported until another has succeeded.
Truth = dict[str, Any]


class Record:
    def __init__(self, folder: str) -> None:
        with open(f"{folder}/truth.json") as file:
            self.truth = json.load(file)
        self.jobs = [judge_jobs.Record(f"{folder}/job-{number}") for number in range(self.truth["jobs"])]
        self.truth["overload"] = [span for job in self.jobs for span in job.truth["overload"]]
        for number, job in enumerate(self.jobs):
            for event in job.events:
                event.job = number
        self.events = [event for job in self.jobs for event in job.events]


def judge(record: Record, verdict: Verdict) -> None:
    contents(record.events, verdict)
    freshness(record, verdict)
    disks = grouped([Event(**launch) for job in record.jobs for launch in job.truth["launches"]], "disk")
    verdict.totals["disks"] += len(disks)
    verdict.totals["stale returns"] += sum(use.is_given_back for uses in disks.values() for use in uses[:-1])
    for job in record.jobs:
        for rule in errors, statuses, count:
            rule(job.events, job.truth, verdict)


def contents(events: list[Event], verdict: Verdict) -> None:
    saved = {(e.name, e.line, e.stamp, e.part): (e.digest, e.size) for e in only(events, "saves")}
    restores = only(events, "restored")
    each(
        verdict,
        47,
        restores,
        lambda e: all(saved.get((e.name, e.line, e.stamp, part)) == (digest, e.count) for part, digest in e.parts),
        "nobody saved that",
    )
    sizes = {(e.process, e.job, e.epoch): e.size for e in only(events, "entered")}

    def is_one_whole_version(ranks: list[Event]) -> bool:
        first, parts = ranks[0], sorted(part for rank in ranks for part, _ in rank.parts)
        have_all_returned = len(ranks) == sizes[first.process, first.job, first.epoch]
        is_whole = parts == list(range(first.count)) or not have_all_returned
        return is_whole and len({(rank.stamp, rank.line) for rank in ranks if rank.parts or not rank.stamp}) <= 1

    each(verdict, 47, grouped(restores, "name", "visit").values(), is_one_whole_version, "ranks restored a mixture")


def freshness(record: Record, verdict: Verdict) -> None:
    """A version that is durable counts for ever. One that is only saved counts until a process dies or gives up."""
    deaths = [f["outer"] for job in record.jobs for f in job.truth["faults"] if f["kind"] in ("kill", "power")]
    deaths += [[event.at, event.at] for event in only(record.events, "gave_up")]
    durable: dict[tuple[str, int], int] = collections.defaultdict(int)
    saved, promises = durable.copy(), collections.deque(only(record.events, "durable", "saved"))
    for restore in sorted(only(record.events, "restored"), key=lambda event: event.began):
        while promises and promises[0].at < restore.began:
            promise = promises.popleft()
            stamps = durable if promise.what == "durable" else saved
            stamps[promise.name, promise.line] = max(stamps[promise.name, promise.line], promise.stamp)
        key = restore.name, restore.line
        if restore.stamp == 0 and restore.name == "main":  # It cannot know its line.
            is_new = restore.job == 0 and not durable[key] and restore.line < record.jobs[0].truth["plan"]["teams"]
            each(verdict, 61, [restore], lambda _, is_new=is_new: is_new, "it was told that nothing was saved")
        elif restore.stamp >= 0:
            each(verdict, 61, [restore], lambda e, least=durable[key]: e.stamp >= least, f"{durable[key]} was durable")
            if restore.name == "main" and not any(end >= saved[key] and start < restore.at for start, end in deaths):
                each(verdict, 46, [restore], lambda e, least=saved[key]: e.stamp >= least, f"{saved[key]} was saved")


def absences(truth: Truth) -> list[tuple[int, int]]:
    """When a disk that was to be kept was not in a running machine."""
    spans = [(0, NEVER)] * bool(truth["plan"]["absent"])
    for launch in truth["launches"]:
        if not launch["is_given_back"]:
            later = [
                e["began"] for e in truth["launches"] if e["disk"] == launch["disk"] and e["began"] > launch["began"]
            ]
            since = launch["ended"] if launch["status"] is None else launch.get("notice", launch["ended"])
            spans.append((since, min(later, default=NEVER) + TIME_TO_ENLIST))
    return spans


def lines_in_finish(events: list[Event], at: int) -> int:
    """How many teams had done their work and called `finish` by then, and had not been turned back."""
    logs = grouped([event for event in only(events, "finishes", "entered", "left") if event.at < at], "process")
    return len({log[-1].line for log in logs.values() if log[-1].what == "finishes"})


def errors(events: list[Event], truth: Truth, verdict: Verdict) -> None:
    away, logs = absences(truth), grouped(events, "process")

    def is_excused(error: Event) -> bool:
        slack = TIME_TO_WRITE * (error.what == "unwritten")
        return any(start < error.at and error.began < end + slack for start, end in away)

    def has_notice(event: Event) -> bool:
        return any(
            e["host"] == event.host and e.get("notice", NEVER) < event.at < e["ended"] for e in truth["launches"]
        )

    def may_give_up(error: Event) -> bool:
        """A leaver may say to keep its disk, and any process may learn that the job has gone on or ended without it.
        A job whose teams call `finish` while another is gone must end with `data_lost`."""
        if error.code == "data_lost":
            return 0 < lines_in_finish(events, error.at) < truth["plan"]["teams"]
        return error.code in ("written_off", "timed_out") or (error.code == "system" and has_notice(error))

    pairs = [pair for log in logs.values() for pair in zip(log, log[1:]) if pair[0].what == "failed"]
    refusals = [Event(**vars(error) | vars(then)) for error, then in pairs if then.what in ("refused", "unwritten")]
    each(verdict, 61, refusals, is_excused, "an error, though the job had every disk that it was to keep")
    refused = {event.process for event in only(events, "refused")}
    endings = [error for error, then in pairs if then.what == "gave_up" and error.process not in refused]
    each(verdict, 65, endings, lambda error: may_give_up(error) or bool(refused), "a process gave up")
    verdict.check(45, not truth["stuck"], lambda _: f"job {truth['plan']['number']} hung: {truth['stuck']}")


def statuses(events: list[Event], truth: Truth, verdict: Verdict) -> None:
    last = list({launch["host"]: launch for launch in truth["launches"]}.values())
    codes, title = [launch["status"] for launch in last], f"job {truth['plan']['number']}"
    finishes = only(events, "finished")
    if finishes:
        is_done = lines_in_finish(events, finishes[0].at) == truth["plan"]["teams"]
        verdict.check(71, is_done, lambda _: f"{title} finished without the work of a team")
        there = [launch for launch in last if launch["ended"] > finishes[0].at and "notice" not in launch]
        is_right = all(
            launch["status"] == 0 or (launch["status"] is None and not launch["is_first"]) for launch in there
        )
        verdict.check(71, is_right, lambda _: f"{title} finished, and its launchers ended with {codes}")
    else:
        verdict.check(
            71, any(code != 0 for code in codes), lambda _: f"{title} is unfinished, and all launchers gave 0"
        )


def count(events: list[Event], truth: Truth, verdict: Verdict) -> None:
    launches, kinds = truth["launches"], [fault["kind"] for fault in truth["faults"]]
    leavers = [launch["status"] for launch in launches if "notice" in launch]
    verdict.totals.update(
        {
            "jobs": 1,
            "with teams": truth["plan"]["teams"] > 1,
            "without a kept disk": bool(truth["plan"]["absent"]),
            "refused": bool(only(events, "refused", "cannot_finish")),
            "finished": bool(only(events, "finished")),
            "to be run again": any(launch["status"] == RUN_AGAIN for launch in launches),
            "crashes": kinds.count("kill"),
            "power cuts": kinds.count("power"),
            "notices": len(leavers),
            "disks given back": leavers.count(0),
            "leavers that failed": sum(status not in (0, RUN_AGAIN, None) for status in leavers),
            "faults amid a write": truth["amid_write"],
            "files torn": truth["torn"],
            "restores from disk": len(grouped([e for e in only(events, "restored") if e.from_disk], "name", "visit")),
        }
    )
