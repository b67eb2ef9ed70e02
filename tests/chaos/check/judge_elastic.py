"""Judges the record of a trial of elastic.py. Each team is judged as a job, and a job without teams as one team."""

import glob
import os

import numpy as np
from check import judge_jobs
from check.judge_jobs import Event, each, grouped, only
from check.verdict import SECOND, Verdict, awake, overdue

# As in clients/farm.hpp.
IMAGE = np.dtype(
    [("owner", "u8"), ("visits", "u8", 255), ("tallies", "u8", 4096), ("sums", "u8", 1 << 15), ("digests", "u8", 4096)]
)


class Record(judge_jobs.Record):
    def __init__(self, folder: str) -> None:
        super().__init__(folder)
        self.images = {
            os.path.basename(path).replace("image", "rank"): np.fromfile(path, IMAGE)
            for path in glob.glob(f"{folder}/image-*")
        }


def judge(record: Record, verdict: Verdict) -> None:
    events, truth = record.events, record.truth
    verdict.totals["faults"] += len(truth["faults"])
    verdict.totals["operations"] += len(only(events, "calls", "saves", "received", "restored", "added"))
    team_of = {event.process: event.team for event in only(events, "joined")}
    for team in set(team_of.values()):
        own = [event for event in events if team_of.get(event.process) == team]
        judge_jobs.collectives(own, verdict)
        judge_jobs.checkpoints(own, verdict)
        for rule in judge_jobs.recovery, pace, sizes, leaving:
            rule(own, truth, verdict)
        own_causes(own, {name for name, its_team in team_of.items() if its_team != team}, truth, verdict)
    for rule in judge_jobs.write_offs, ending, news, wide:
        rule(events, truth, verdict)
    images(record, verdict)


def killed(truth: dict) -> set[str]:
    return {name for fault in truth["faults"] if fault["kind"] == "kill" for name in fault["lives"]}


def befalling(members: list[Event], truth: dict) -> list[dict]:
    names, hosts = {member.process for member in members}, {member.host for member in members}
    return [f for f in truth["faults"] if names & set(f.get("lives", [])) or hosts & set(f.get("side", []))]


def pace(events: list[Event], truth: dict, verdict: Verdict) -> None:
    """No step waits for a spare or another team. Unless a fault befalls its own members, it takes under 5 s."""
    for log in grouped(events, "epoch").values():
        if not (members := only(log, "entered")):
            continue
        spans = [fault["outer"] for fault in befalling(members, truth)]
        steps = [
            (first, second)
            for saves in grouped(only(log, "saved"), "process").values()
            for first, second in zip(saves, saves[1:])
            if not any(start < second.at and first.at < end for start, end in spans)
        ]
        times = np.array([(first.at, second.at) for first, second in steps], int).reshape(-1, 2)
        verdict.check(
            66, awake(*times.T, truth["overload"]) < 5 * SECOND, lambda i, steps=steps: f"it stood still: {steps[i]}"
        )


def own_causes(events: list[Event], strangers: set[str], truth: dict, verdict: Verdict) -> None:
    """Only what befalls its own members ends an epoch: not a spare's or another team's fault, nor a resize.

    A member may have failed before it could log its entry. It is then none of the `strangers`, and had not been gone
    for 10 s when the epoch before began."""
    entries = only(events, "entered")
    for epoch, log in grouped(events, "epoch").items():
        members = only(log, "entered")
        faults = befalling(members, truth)
        if not members or len(members) < members[0].size:
            since = max((entry.at for entry in entries if entry.epoch < epoch and entry.rank == 0), default=0)
            faults += [
                fault
                for fault in truth["faults"]
                if fault["outer"][1] > since - 10 * SECOND and not set(fault.get("lives", [None])) <= strangers
            ]
        own = Verdict()
        judge_jobs.causes(log, truth | dict(faults=faults), own)
        verdict.check(66, not +own.broken, lambda _, own=own: str(dict(own.examples)))


def sizes(events: list[Event], _: dict, verdict: Verdict) -> None:
    entries, resizes = grouped(only(events, "entered"), "epoch"), grouped(only(events, "resizes"), "epoch")
    verdict.totals["resizes"] += len(resizes)
    for epoch in entries.keys() & {epoch + 1 for epoch in entries}:
        old_size, members = entries[epoch - 1][0].size, sorted(entries[epoch], key=lambda entry: entry.rank)
        most = max([old_size] + [resize.most for resize in resizes.get(epoch - 1, [])])
        each(verdict, 64, members, lambda member, most=most: member.size <= most, f"it may have {most} ranks")
        before = {entry.process: entry.rank for entry in entries[epoch - 1]}
        ranks = [(before[member.process], member.rank) for member in members if member.process in before]
        is_kept = ranks == sorted(ranks) and all(new <= old for old, new in ranks)
        verdict.check(64, is_kept, lambda _, ranks=ranks: f"the survivors' old and new ranks are {ranks}")


def leaving(events: list[Event], truth: dict, verdict: Verdict) -> None:
    answers = only(events, "asked")
    each(
        verdict,
        65,
        grouped(answers, "stamp").values(),
        lambda same: all((answer.resizes, answer.leaving) == (same[0].resizes, same[0].leaving) for answer in same),
        "the ranks got different answers",
    )
    noticed = {name for fault in truth["faults"] for name in fault.get("noticed", [])}
    leavers = [answer for answer in answers if answer.rank in answer.leaving] + only(events, "left")
    verdict.totals["ranks that left"] += len(only(events, "left"))
    each(verdict, 65, leavers, lambda leaver: leaver.process in noticed, "it had no notice")
    each(verdict, 65, only(events, "data_lost"), lambda _: truth.get("may_lose_data", True), "a last copy has left")


def ending(events: list[Event], truth: dict, verdict: Verdict) -> None:
    verdict.check(45, not truth["stuck"] and not truth["left"], lambda _: f"the job did not end: {truth['left']}")
    verdict.check(63, not truth["short_of"], lambda _: f"spares were not taken: {truth['short_of']}")

    def lost_a_rank(ended: dict) -> bool:
        """A launcher that has had notice restarts nobody, and so ends as a rank that failed then."""
        return any(
            fault["outer"][0] - 10**9 < blow["outer"][0] < fault["outer"][1] <= ended["at"]
            and any(name.startswith(f"rank-{ended['host']}-") for name in blow["lives"])
            for fault in truth["faults"]
            for blow in truth["faults"]
            if fault["kind"] == "notice" and blow["kind"] == "kill"
        )

    each(
        verdict,
        65,
        truth["statuses"],
        lambda ended: ended["status"] == 0 or (ended["status"] is not None and lost_a_rank(ended)),
        "a launcher did not end well",
    )
    gone = killed(truth) | set(truth["left"])
    # A spare exits from within `join`, when it has notice or the job has finished.
    dismissed = {*truth["lasted"], *(name for fault in truth["faults"] for name in fault.get("noticed", []))}
    each(
        verdict,
        19,
        [log[-2:] for name, log in grouped(events, "process").items() if name not in gone],
        lambda last: (
            last[-1].what in ("finished", "left")
            or (last[-1].what == "started" and last[-1].process in dismissed)
            or (last[-1].what == "gave_up" and last[0].code == "written_off")
        ),
        "a rank ended for no good reason",
    )


def news(events: list[Event], _: dict, verdict: Verdict) -> None:
    """All get one sequence of events without a gap, so the same event always has the same successor."""
    successors: dict[str, str] = {}
    for log in grouped(only(events, "told"), "process").values():
        texts = [str(event.news) for event in log]
        verdict.check(67, len(set(texts)) == len(texts), lambda _, texts=texts: f"an event came twice: {texts}")
        each(
            verdict,
            67,
            zip(texts, texts[1:], log[1:]),
            lambda pair: successors.setdefault(pair[0], pair[1]) == pair[1],
            "another rank got another event next",
        )
    verdict.totals["teams that were gone"] += len(grouped(only(events, "buried"), "gone"))
    each(verdict, 68, only(events, "buried"), lambda team: team.later == 0, "its accumulates landed after it was gone")


def wide(events: list[Event], truth: dict, verdict: Verdict) -> None:
    each(verdict, 70, only(events, "added"), lambda shot: shot.right, "it succeeded, but its tally is not full")

    def is_timely(failure: Event) -> bool:
        pauses = [f["outer"] for f in truth["faults"] if f["kind"] == "pause" and failure.process in f["lives"]]
        return not overdue(failure.began, failure.at, pauses + truth["overload"], pauses)

    each(verdict, 68, only(events, "missed"), is_timely, "it failed after over 10 s")


def values_of(shot: int, places: np.ndarray) -> np.ndarray:
    return places.astype("u8") * np.uint64(0x9E3779B97F4A7C15 * (2 * shot + 1) % 2**64) + np.uint64(shot)


def images(record: Record, verdict: Verdict) -> None:
    """Each shot is in an image as far as its tally says. A rank that was killed may be ahead of one shot's tally."""
    interrupted = killed(record.truth) | set(record.truth["left"])
    for name in sorted(name for name, content in record.images.items() if len(content)):
        image = record.images[name][0]
        expected = np.zeros_like(image["sums"])
        for shot in np.flatnonzero(image["tallies"]).tolist():
            count = int(image["tallies"][shot])
            expected[:count] += values_of(shot, np.arange(count))
        verdict.totals["shots"] += np.count_nonzero(image["tallies"])
        excess = image["sums"] - expected
        places = np.flatnonzero(excess)
        is_right = not len(places) or (
            name in interrupted
            and any(
                np.array_equal(excess[places], values_of(shot, places))
                for shot in np.flatnonzero(image["tallies"] <= places[0]).tolist()
            )
        )
        verdict.check(70, is_right, lambda _, name=name: f"the image of {name} is wrong")
