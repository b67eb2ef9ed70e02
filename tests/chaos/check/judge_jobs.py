"""Judges the record of a trial of jobs.py. It sees only the ranks' logs and the driver's list of faults."""

import collections
import glob
import json
import os
from types import SimpleNamespace

from check import judge_taps
from check.verdict import NEVER, SECOND, Verdict, awake, long_outages, merged, overdue, separates

Event = SimpleNamespace


def read_logs(folder):
    """Each event also gets its process, its host, and the epoch and rank that the process had then."""
    events = []
    for path in glob.glob(f"{folder}/rank-*"):
        name = os.path.basename(path)
        place = dict(process=name, host=int(name.split("-")[1]), epoch=-1, rank=-1)
        for line in open(path):
            if line.endswith("\n"):
                fields = json.loads(line)
                place.update({key: fields[key] for key in ("epoch", "rank") if key in fields})
                events.append(SimpleNamespace(**fields | place))
    return sorted(events, key=lambda event: event.at)


class Record:
    def __init__(self, folder):
        self.truth = json.load(open(f"{folder}/truth.json"))
        self.events, self.taps = read_logs(folder), judge_taps.read(folder)
        self.jobs = [
            SimpleNamespace(**job, events=read_logs(f"{folder}/{job['name']}")) for job in self.truth.get("jobs", [])
        ]


def only(events, *kinds):
    return [event for event in events if event.what in kinds]


def grouped(events, *keys):
    groups = collections.defaultdict(list)
    for event in events:
        groups[tuple(getattr(event, key) for key in keys) if keys[1:] else getattr(event, keys[0])].append(event)
    return groups


def each(verdict, promise, cases, holds, complaint):
    cases = list(cases)
    verdict.check(
        promise,
        [holds(case) for case in cases],
        lambda i: f"{complaint}: {str(cases[i]).replace('namespace', '')[:500]}",
    )


def judge(record, verdict):
    verdict.totals["faults"] += len(record.truth["faults"])
    for events in [record.events] + [job.events for job in record.jobs]:
        verdict.totals["operations"] += len(only(events, "calls", "saves", "received", "restored", "read", "stepped"))
        collectives(events, verdict)
    for job in record.jobs:
        verdict.totals["short jobs"] += 1
        (stranger if job.story == "stranger" else exits)(job, record.truth, verdict)
    for runs in grouped([job for job in record.jobs if job.story == "repeat"], "seed").values():
        calls = grouped([call for job in runs for call in only(job.events, "called") if call.bits], "index")
        each(
            verdict,
            38,
            calls.values(),
            lambda same: len({call.bits for call in same}) == 1,
            "another run gave other bits",
        )
    judge_taps.judge(record.taps, verdict)
    each(
        verdict, 8, only(record.events, "read"), lambda read: read.right, "a read got other bytes than its region held"
    )
    if record.events:
        for rule in overtaken if "overtaken" in record.truth else ending, recovery, causes, write_offs, training:
            rule(record.events, record.truth, verdict)
        for name in {event.name for event in record.events if hasattr(event, "name")} or {""}:
            checkpoints([event for event in record.events if getattr(event, "name", name) == name], verdict)


def stranger(job, _, verdict):
    each(verdict, 58, job.events, lambda event: event.what != "entered", "it joined a job of another name")


def overtaken(events, truth, verdict):
    """The minority must never go on. It is told why if the disks are intact, and else it waits."""
    logs = grouped(events, "process")
    verdict.check(45, not truth["stuck"], lambda _: "the majority did not go on")
    for name in truth["overtaken"]:
        each(verdict, 59, only(logs[name], "entered"), lambda entry: entry.epoch == 0, "both sides went on")
        was_told = any(failure.code == "written_off" for failure in only(logs[name], "failed"))
        verdict.check(
            59,
            was_told if truth["has_proof"] else name in truth["left"],
            lambda _: f"with{'' if truth['has_proof'] else 'out'} proof, its last events are {logs[name][-2:]}",
        )


def collectives(events, verdict):
    sizes = {entry.epoch: entry.size for entry in only(events, "entered")}
    begun, ended = (grouped(only(events, what), "epoch", "index") for what in ("calls", "called"))
    each(
        verdict,
        32,
        only(events, "called"),
        lambda call: call.right and call.bits == ended[call.epoch, call.index][0].bits,
        "a wrong result",
    )
    each(verdict, 32, only(events, "halved"), lambda call: call.right, "a wrong result in half of the job")
    each(
        verdict,
        33,
        (calls[0] for calls in ended.values()),
        lambda first: sum(call.at < first.at for call in begun[first.epoch, first.index]) == sizes[first.epoch],
        "it ended before all had begun",
    )


def exits(job, truth, verdict):
    about = f"{job.name} ({job.story} {job.seed}, {'with' if job.launcher else 'no'} launcher)"
    deaths, ends = only(job.events, "dies"), only(job.events, "finished", "failed", "dies")
    # A launcher ends as its first rank that failed.
    verdict.check(
        19,
        len(ends) >= job.size and sum(status != 0 for status in job.statuses) <= len(deaths),
        lambda _: f"{about}: {len(ends)} of {job.size} ranks came to an end, and the statuses are {job.statuses}",
    )
    dead = [death.rank for death in deaths]
    failures = [end for end in only(ends, "failed") if end.rank not in dead]
    if job.story.startswith("torch"):
        each(
            verdict,
            49,
            only(job.events, "result"),
            lambda result: result.right and not result.in_vain,
            f"{about}: a wrong result",
        )
        each(
            verdict,
            49,
            only(ends, "finished", "failed"),
            lambda end: (
                (end.what == "finished") == (job.story == "torch succeed")
                and not (deaths and overdue(deaths[0].at, end.at, truth["overload"]))
            ),
            f"{about}: a rank ended wrongly or late",
        )
    elif job.story == "disagree":
        each(
            verdict,
            34,
            ends,
            lambda end: end.what == "failed" and end.code == "invalid_argument",
            f"{about}: not told of the mistake",
        )
    elif job.story == "throw":
        each(
            verdict,
            35,
            failures,
            lambda end: end.blames == -1,
            f"{about}: an operation threw, but a peer is said to have failed",
        )
    elif deaths:
        each(
            verdict,
            35,
            failures,
            lambda end: not overdue(deaths[0].at, end.at, truth["overload"]),
            f"{about}: over 10 s after the first of {len(dead)} deaths, at {deaths[0].at}",
        )
        each(
            verdict, 35, failures, lambda end: end.blames in dead, f"{about}: ranks {dead} died, but another is blamed"
        )
    else:
        each(verdict, 36, ends, lambda end: end.what == "finished", f"{about}: a call failed though nobody crashed")
    each(
        verdict,
        38,
        only(job.events, "half"),
        lambda event: event.right,
        f"{about}: a mistake in one half of the job did not fail exactly that half, for good",
    )
    each(
        verdict,
        37,
        only(job.events, "read", "reused"),
        lambda event: event.right,
        f"{about}: a peer reached the locals of `main` after it had returned",
    )


def ending(events, truth, verdict):
    killed = {name for fault in truth["faults"] if fault["kind"] == "kill" for name in fault["lives"]}
    verdict.check(45, not truth["stuck"], lambda _: "the job did not go on within 45 s of the last fault")
    if not truth["stuck"]:
        sizes = [event.size for event in only(events, "entered", "stepped")]
        verdict.check(
            45,
            len(only(events, "finished")) == sizes[-1] and not truth["left"],
            lambda _: (
                f"{len(only(events, 'finished'))} of {sizes[-1]} ranks finished, and {truth['left']} never exited"
            ),
        )
    lasts = [log[-2:] for name, log in grouped(events, "process").items() if name not in killed | set(truth["left"])]
    if only(events, "entered"):
        each(
            verdict,
            19,
            lasts,
            lambda last: last[-1].what == "finished" or (last[-1].what == "gave_up" and last[0].code == "written_off"),
            "a rank ended for no good reason",
        )


def standstill(events: list[Event], truth: dict, cut: dict, epoch: int, until: int) -> int:
    """Behind a cut of only large packets nobody is silent, and the 10 s begin when the operation that it stops is
    posted. That is at the latest when the epoch's work stood still, with no other fault to hold it up."""
    work = [event.at for event in events if event.epoch == epoch and event.what != "failed" and event.at < until]
    others = [fault["outer"] for fault in truth["faults"] if fault is not cut] + truth["overload"]
    return max([cut["inner"][0], *work, *(end for start, end in others if start < until)])


def recovery(events, truth, verdict):
    entries = grouped(only(events, "entered"), "epoch")
    verdict.totals["recoveries"] += max(entries, default=0)
    for epoch, members in entries.items():
        before = {entry.process: entry.rank for entry in entries.get(epoch - 1, [])}
        changes = [member.change for member in members if member.change]

        def agrees(member):
            if member.size != members[0].size or not member.change:
                return member.size == members[0].size and (not changes or member.rank in changes[0][1])
            return member.change == changes[0] and before.get(member.process, -1) not in member.change[0]

        each(verdict, 41, members, agrees, f"it differs from {members[0]}")
        each(
            verdict,
            43,
            grouped(members, "rank").values(),
            lambda holders: len(holders) == 1,
            "two processes hold one rank",
        )
    each(
        verdict,
        41,
        grouped(only(events, "met"), "epoch").values(),
        lambda met: len({event.members for event in met}) == 1,
        "they met different processes",
    )
    each(
        verdict,
        42,
        only(events, "received"),
        lambda message: message.got == message.wanted,
        "a message of another step or epoch",
    )
    for (_, epoch), calls in grouped(only(events, "called"), "process", "epoch").items():
        over = min((members[0].at for later, members in entries.items() if later > epoch), default=NEVER)
        verdict.check(
            43, sum(call.at > over for call in calls) <= 2, lambda _: f"it went on beside a later epoch: {calls[-1]}"
        )

    # A member that is killed, or silent for over 10 s, ends the epoch of every other member within that time.
    left = {
        key: log[0].at
        for key, log in grouped(only(events, "failed", "finished", "resizes"), "process", "epoch").items()
    }
    last = {name: log[-1].at for name, log in grouped(events, "process").items()}
    for fault in truth["faults"]:
        start, end = fault["inner"][0], NEVER if fault["kind"] == "kill" else fault["inner"][1]

        def lost_to(member, other):
            if "lives" in fault:
                return other.process in fault["lives"] and member.process not in fault["lives"]
            return fault["kind"] == "cut" and separates(fault, member.host, other.host)

        def learns_in_time(member):
            paused = [
                fault["outer"]
                for fault in truth["faults"]
                if fault["kind"] == "pause" and member.process in fault["lives"]
            ]
            killed = [
                fault["outer"][0]
                for fault in truth["faults"]
                if fault["kind"] == "kill" and member.process in fault["lives"]
            ]
            learned = left.get((member.process, member.epoch), min(killed, default=NEVER))
            until = min(end, learned)
            since = standstill(events, truth, fault, member.epoch, until) if fault.get("above") else start
            return not overdue(since, until, paused + truth["overload"], paused)

        concerned = [
            member
            for members in entries.values()
            for member in members
            if member.at < start < left.get((member.process, member.epoch), last[member.process] + 20 * SECOND)
            and any(lost_to(member, other) for other in members)
        ]
        each(verdict, 40, concerned, learns_in_time, f"not told within 10 s of {fault}")


def causes(events, truth, verdict):
    """An epoch ends only for a kill, or for an outage of 5 s that ended at most 10 s before."""

    def outage_before(time, faults):
        return any(
            start + 5 * SECOND < time < end + 10 * SECOND
            for start, end in long_outages([fault["outer"] for fault in faults] + truth["overload"], SECOND)
        )

    outages = [fault for fault in truth["faults"] if fault["kind"] != "kill" and not fault.get("harmless")]
    failures = grouped(only(events, "failed"), "epoch")
    if truth.get("plain"):  # Each restart then enters an epoch of its own, in which its first call fails.
        for entries in grouped(only(events, "entered"), "process").values():
            failures.pop(entries[0].epoch or None, None)
    leavings = {leaving.process: leaving for leaving in only(events, "leaves")}

    def ends_epoch(fault, victim, first):
        """A rank that is asked to leave goes when it chooses, and then accounts only for the epoch in which it went."""
        if victim in leavings:
            return leavings[victim].epoch == first.epoch and leavings[victim].at < first.at
        since = failures[first.epoch - 1][0].at if failures.get(first.epoch - 1) else 0
        return since - SECOND < fault["outer"][0] < first.at

    def has_cause(first):
        return outage_before(first.at, outages) or any(
            ends_epoch(fault, victim, first)
            for fault in truth["faults"]
            if fault["kind"] == "kill"
            for victim in fault["lives"] or [None]
        )

    each(
        verdict,
        44,
        [log[0] for epoch, log in list(failures.items()) if epoch >= 0],
        has_cause,
        "an epoch ended without a cause",
    )
    each(
        verdict,
        44,
        [failure for failure in only(events, "failed") if failure.code == "written_off"],
        lambda failure: outage_before(
            failure.at, [fault for fault in outages if failure.process in fault.get("lives", [failure.process])]
        ),
        "written off without a long outage of its own",
    )


def write_offs(events: list[Event], truth: dict, verdict: Verdict) -> None:
    """A quorum must have found the rank silent for the whole timeout. So it was paused, or was apart from at least half
    of the other hosts that went on. A bad link is a cause only on its own host. If the host had several ranks, and all
    were silent together for over 5 s, 5.3 s take the place of the timeout."""
    logs = grouped(events, "process")
    births = {name: log[0].at for name, log in logs.items()}
    kills = {name: fault["outer"][0] for fault in truth["faults"] if fault["kind"] == "kill" for name in fault["lives"]}
    ends = {name: max(log[-1].at, kills.get(name, 0)) for name, log in logs.items()}
    progress, timeout = only(events, "entered", "saved", "stepped", "finished"), 8.5 * SECOND

    def absences(name: str) -> list[list[int]]:
        pauses = [fault["outer"] for fault in truth["faults"] if fault["kind"] == "pause" and name in fault["lives"]]
        return merged([[0, births[name]], [ends[name], NEVER], *pauses])

    def silences(failure: Event, others: set[int], mates: list[str]) -> list[tuple[list[int], set[int]]]:
        """When neither the rank nor any of `mates` was heard, and by which hosts."""
        found = [(span, others) for span in truth["overload"]]
        for fault in truth["faults"]:
            if fault["kind"] == "kill" or fault.get("harmless"):
                continue
            if fault["kind"] in ("cut", "part"):
                if (apart := {host for host in others if separates(fault, failure.host, host)}) or not others:
                    found.append((fault["outer"], apart))
            elif failure.host in fault.get("side", []):
                found.append((fault["outer"], others))
            elif failure.process in fault.get("lives", []):
                spans = [fault["outer"]]
                for mate in mates:
                    shared = ([max(a[0], b[0]), min(a[1], b[1])] for a in spans for b in absences(mate))
                    spans = [span for span in shared if span[0] < span[1]]
                found += [(span, others) for span in spans]
        return found

    def fell_silent(failure: Event) -> bool:
        others = {event.host for event in progress if births[event.process] + timeout < failure.at < event.at}
        others.discard(failure.host)

        def outages(found: list[tuple[list[int], set[int]]], least: float) -> list[list[int]]:
            return [
                [start, end]
                for start, end in long_outages([span for span, _ in found])
                if end - start >= least
                and start + 5 * SECOND < failure.at < end + 10 * SECOND
                and 2 * len({host for span, hosts in found if start <= span[0] <= end for host in hosts}) >= len(others)
            ]

        mates = [name for name, log in logs.items() if name != failure.process and log[0].host == failure.host]
        of_host = silences(failure, others, mates)
        # A rank is a member until the news of its exit is out, which takes up to a second.
        return bool(outages(silences(failure, others, []), timeout)) or any(
            end - start - awake(start, end, [span for span, _ in of_host]) > 5 * SECOND
            and any(births[mate] < end and ends[mate] > start - SECOND for mate in mates)
            for start, end in outages(of_host, 5.3 * SECOND)
        )

    failures = [failure for failure in only(events, "failed") if failure.code == "written_off"]
    each(verdict, 57, failures, fell_silent, "a healthy rank was written off")


def judge_loss(
    loss: Event, safe: Event | None, entries: dict[int, list[Event]], left: set[str], verdict: Verdict
) -> None:
    """A restore is a collective, so each rank of its epoch has logged its entry by the time that one has the answer.
    Whoever took part in the `safe` save or restore, and is not among those, has failed, unless it has `left`."""
    present = {entry.process for entry in entries[loss.epoch] if entry.at < loss.at}
    verdict.check(33, len(present) == entries[loss.epoch][0].size, lambda _: f"it ended before all had begun: {loss}")
    hosts = {entry.host for entry in entries[safe.epoch] if entry.process not in present | left} if safe else set()
    spare = safe.spare if safe else 0
    story = f"checkpoints lost with {len(hosts)} machines failed and {spare} to spare"
    verdict.totals[story if loss.what == "data_lost" else "restores from disk"] += 1
    verdict.check(
        46, len(hosts) > spare, lambda _: f"lost in epoch {loss.epoch}, though only hosts {hosts} failed since {safe}"
    )


def protection(events: list[Event], verdict: Verdict) -> None:
    """The library's own word on how many machines may fail is not taken on trust."""
    copies = {start.process: start.copies for start in only(events, "started") if hasattr(start, "copies")}
    hosts = {epoch: {entry.host for entry in log} for epoch, log in grouped(only(events, "entered"), "epoch").items()}
    each(
        verdict,
        46,
        [event for event in only(events, "saved", "restored") if event.stamp],
        lambda event: event.spare == min(copies[event.process], len(hosts[event.epoch]) - 1),
        "it is not protected as its copies and machines allow",
    )


def lacks_part(event):
    """Only the clients that record versions can be added to a job, and so be restored without a part."""
    return event.what == "restored" and event.stamp == -1 and not event.parts and hasattr(event, "version")


def checkpoints(events, verdict):
    """A stamp names a step and its epoch, and grows with both."""
    # A rank that got no part knows only the version's number.
    stamps = {
        (event.epoch, event.version): event.stamp
        for event in only(events, "restored")
        if event.parts and hasattr(event, "version") and event.stamp > 0
    }
    for event in only(events, "restored"):
        if lacks_part(event):
            event.stamp = stamps.get((event.epoch, event.version), -1)
    partless = grouped([event for event in only(events, "restored") if lacks_part(event)], "epoch")
    each(
        verdict,
        47,
        [entry for entry in only(events, "entered") if entry.epoch in partless],
        lambda entry: len(partless[entry.epoch]) < entry.size,
        "no rank of its epoch got a part",
    )
    events = [event for event in events if not lacks_part(event)]
    protection(events, verdict)
    digests = {(save.stamp, save.part): save.digest for save in only(events, "saves")}
    entries, saved = grouped(only(events, "entered"), "epoch"), only(events, "saved")
    returned, left = only(events, "saved", "restored"), {event.process for event in only(events, "left")}
    for epoch, answers in sorted(grouped(only(events, "restored", "data_lost"), "epoch").items()):
        safe = max(
            (event for event in returned if event.epoch < epoch),
            key=lambda event: (event.epoch, event.stamp),
            default=None,
        )
        first = answers[0]
        each(
            verdict,
            47,
            answers,
            lambda answer: answer.what == first.what and getattr(answer, "stamp", 0) == getattr(first, "stamp", 0),
            f"it differs from {first}",
        )
        if first.what == "data_lost":
            judge_loss(first, safe, entries, left, verdict)
            continue
        answers = only(answers, "restored")
        if getattr(first, "from_disk", False):
            judge_loss(first, safe, entries, left, verdict)
        else:
            least = safe.stamp if safe else 0
            each(verdict, 46, answers, lambda answer: answer.stamp >= least, f"it is older than {safe}")
        each(
            verdict,
            47,
            answers,
            lambda answer: all(digests.get((answer.stamp, part)) == digest for part, digest in answer.parts),
            "other bytes than were saved",
        )
        parts = sorted(part for answer in answers for part, _ in answer.parts)
        kept = (
            parts == list(range(first.count))
            if len(answers) == entries[epoch][0].size
            else len(set(parts)) == len(parts)
        )
        verdict.check(47, kept, lambda _: f"in epoch {epoch} the ranks got parts {parts} of {first.count}")
    each(
        verdict,
        47,
        grouped(saved, "stamp").values(),
        lambda saves: len({save.version for save in saves}) == 1,
        "one save has two numbers",
    )


def training(events, truth, verdict):
    steps, weights = only(events, "stepped"), [0]
    for step in range(max((event.step for event in steps), default=0)):
        weights.append(weights[-1] - sum(step * (rank + 1) % 101 for rank in range(4)) / 4)
    each(
        verdict,
        48,
        steps,
        lambda event: event.weights == [weights[event.step]] * 2,
        "not the weights of a run without faults",
    )
    for log in grouped(steps, "process").values():
        each(verdict, 48, zip(log, log[1:]), lambda pair: pair[0].step < pair[1].step, "a finished step was lost")
