"""The errors that plant.py plants in the record of a chain of jobs. Each needs only a last job that has finished."""

from check.judge_chains import Record
from check.judge_jobs import Event, only


def last_restore(record: Record, name: str) -> Event:
    return [event for event in only(record.events, "restored") if event.name == name and event.parts][-1]


def flip_bit(record: Record) -> None:
    last_restore(record, "side").parts[0][1] ^= 1


def drop_part(record: Record) -> None:
    last_restore(record, "side").parts.pop()


def give_older_version(record: Record) -> None:
    last_restore(record, "main").stamp = 1


def find_nothing(record: Record) -> None:
    vars(last_restore(record, "main")).update(stamp=0, count=0, parts=[])


def forget_closed_checkpoint(record: Record) -> None:
    flush = [event for event in only(record.events, "durable") if event.name == "side"][-1]
    empty = dict(what="restored", began=flush.at + 1, visit=0, stamp=0, count=0, parts=[], from_disk=0)
    record.events.append(Event(**vars(flush) | empty))


def go_back_without_death(record: Record) -> None:
    for job in record.jobs:
        job.truth["faults"] = []
    restore = last_restore(record, "main")
    record.events[:] = [event for event in record.events if event.what != "gave_up"]
    record.events.insert(0, Event(**vars(restore) | dict(what="saved", at=0, stamp=restore.stamp + 1)))


def refuse(record: Record) -> None:
    first = only(record.jobs[-1].events, "entered")[0]
    for what in "failed", "refused":
        record.jobs[-1].events.append(Event(**vars(first) | dict(what=what, code="data_lost", began=first.at)))


def lose_data_at_finish(record: Record) -> None:
    last = only(record.jobs[-1].events, "finished")[0]
    for what in "failed", "gave_up":
        record.jobs[-1].events.append(Event(**vars(last) | dict(what=what, code="data_lost")))


def succeed_unfinished(record: Record) -> None:
    for event in only(record.events, "finished"):
        event.what = "left"
    for launch in record.jobs[-1].truth["launches"]:
        launch["status"] = 0


def finish_without_team(record: Record) -> None:
    for event in only(record.jobs[-1].events, "finishes"):
        event.what = "left" if event.line == 0 else event.what


CHAINS = [
    (47, "a bit is flipped", flip_bit),
    (47, "a part reaches no rank", drop_part),
    (61, "a restore gives an older version", give_older_version),
    (61, "a later job finds nothing", find_nothing),
    (61, "a closed checkpoint is forgotten", forget_closed_checkpoint),
    (46, "a save is lost though nobody died", go_back_without_death),
    (61, "a job is refused that has all its disks", refuse),
    (65, "a job ends with lost data", lose_data_at_finish),
    (45, "a job hangs", lambda record: record.jobs[-1].truth.update(stuck="no work")),
    (71, "an unfinished job succeeds", succeed_unfinished),
    (71, "a job finishes without a team", finish_without_team),
    (71, "a finished job is to run again", lambda record: record.jobs[-1].truth["launches"][-1].update(status=75)),
]
