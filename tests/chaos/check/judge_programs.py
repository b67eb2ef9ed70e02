"""Judges the record of a trial of programs.py."""

import re

from check.judge_jobs import Record, each, grouped, only
from check.verdict import SECOND

__all__ = ["Record", "judge"]


def judge(record, verdict):
    verdict.totals["faults"] += len(record.truth["faults"])
    stalled = sum(end - start for start, end in record.truth["overload"])
    for job in record.jobs:
        verdict.totals["operations"] += len(only(job.events, "result", "took"))
        {
            "incast": hub,
            "many": hub,
            "mpi": mpi,
            "waits": waits,
            "missing": missing,
            "orphans": orphans,
            "details": details,
            "refreshes": refreshes,
        }[job.story.split()[0]](job, stalled, verdict)


def hub(job, stalled, verdict):
    """An incast has collapsed if anything fails, or if nothing arrives for 5 s. State is small if the whole hub takes
    under 8 KB for a peer."""
    promise, served, sent = 12 if job.story == "incast" else 11, only(job.events, "served"), only(job.events, "sent")
    verdict.check(
        promise,
        len(served) == 1 and len(sent) == job.processes,
        lambda _: f"{job.story}: {len(served)} hubs and {len(sent)} senders came to an end",
    )
    each(verdict, promise, sent, lambda sender: sender.failed == 0, f"{job.story}: operations failed")
    each(
        verdict,
        promise,
        served,
        lambda hub: (hub.got, hub.answered) == (job.peers * job.messages, job.peers),
        f"{job.story}: not all were served",
    )
    each(verdict, 4, served, lambda hub: hub.wrong == 0, f"{job.story}: messages were wrong or out of order")
    each(
        verdict,
        12,
        served if promise == 12 else [],
        lambda hub: hub.longest_gap < 5 * SECOND + stalled,
        "the incast stood still",
    )
    each(
        verdict,
        11,
        served if promise == 11 else [],
        lambda hub: hub.grown < job.peers * 8192,
        "the hub took too much memory",
    )
    for hub in served:
        verdict.totals["operations"] += hub.got + hub.answered
        verdict.totals.update(
            {"ms of the incast": hub.took // 10**6}
            if promise == 12
            else {"bytes for each of 8,000 peers": hub.grown // job.peers}
        )


def mpi(job, _, verdict):
    """A long fault may fail the job, but it must then say so, and end."""
    finished, about = len(only(job.events, "finished")), f"{job.name} ({job.story})"
    each(verdict, 31, only(job.events, "result"), lambda result: result.right, f"{about}: wrong data")
    verdict.totals["MPI jobs that failed"] += job.statuses != [0]
    may_fail = job.story not in ("mpi calm", "mpi late") and len(only(job.events, "entered")) == job.size
    verdict.check(
        31,
        finished == job.size if job.statuses == [0] else may_fail and job.statuses != [-9],
        lambda _: f"{about}: {finished} of {job.size} ranks finished, and the status is {job.statuses}",
    )


def waits(job, stalled, verdict):
    took, interrupted = only(job.events, "took"), only(job.events, "interrupted")
    verdict.check(
        29,
        job.statuses == [0] * 3 and len(interrupted) == 15,
        lambda _: f"{len(interrupted)} waits were interrupted, and the statuses are {job.statuses}",
    )
    each(verdict, 29, took, lambda message: message.right, "the array was not kept")
    each(
        verdict,
        29,
        interrupted,
        lambda wait: wait.ticks == 10 and wait.late < SECOND + stalled,
        "the wait held the GIL, or ended late",
    )
    for sender, messages in grouped(took, "sender").items():
        verdict.check(
            28,
            sorted(message.number for message in messages) == list(range(only(job.events, "entered")[0].messages)),
            lambda _: f"the threads did not get each message of rank {sender} once",
        )
    for messages in grouped(took, "sender", "thread").values():
        each(
            verdict,
            28,
            zip(messages, messages[1:]),
            lambda pair: pair[0].number < pair[1].number,
            "a thread got two messages out of order",
        )


def details(job, _, verdict):
    """The ranks have compared for themselves. Nothing that they meet may fail them."""
    about, failures = f"{job.name} ({job.story} {job.seed})", only(job.events, "failed")
    for promise, results in grouped(only(job.events, "result"), "promise").items():
        each(verdict, promise, results, lambda result: result.right, about)
    verdict.check(14, not failures, lambda _: f"{about}: {failures[0]}")
    verdict.check(
        19,
        len(only(job.events, "finished")) == job.size and not any(job.statuses),
        lambda _: (
            f"{about}: {len(only(job.events, 'finished'))} of {job.size} ranks finished, "
            f"and the statuses are {job.statuses}"
        ),
    )


def refreshes(job, _, verdict):
    verdict.check(22, not job.violations, lambda _: job.violations[0])


def missing(job, _, verdict):
    failures = only(job.events, "failed")
    verdict.check(39, len(failures) == job.size - 1, lambda _: f"{len(failures)} of {job.size - 1} ranks gave up")
    each(
        verdict,
        39,
        failures,
        lambda failure: re.search(rf"ranks? {job.missing} never arrived", failure.text) is not None,
        f"rank {job.missing} is not named",
    )


def orphans(job, _, verdict):
    verdict.check(
        39,
        job.started == 6 and not job.left,
        lambda _: (
            f"of {job.started} ranks under {job.wrapper}, "
            f"{len(job.left)} outlived signal {job.signal} to their launchers"
        ),
    )
