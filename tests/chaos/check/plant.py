"""Plants one error at a time in a copy of a true record. The judge must then find more violations of that promise."""

import contextlib
from collections.abc import Callable

import numpy as np
from check import judge_elastic, judge_mesh
from check.judge_jobs import Event, Record, only
from check.plant_chains import CHAINS
from check.verdict import SECOND, Verdict
from clients.record import (
    BUFFERED,
    CODES,
    CORRUPT,
    DID_NOT_HAPPEN,
    EVENT,
    FETCH,
    FORK,
    GIVEN_UP,
    GLANCE,
    INJECT,
    MARK,
    MEMORY,
    NONE,
    NOT_THERE,
    OVERSIZED,
    READ,
    RECEIVE,
    ROWS,
    SEND,
    SPOILED,
    TOLD,
    WRITE,
)


def some(record, kind, **fields):
    """The life with most such rows, and one from their middle."""
    for life in record.lives:
        life.prepare()
    life = max(record.lives, key=lambda life: len(life.where(kind, **fields)))
    found = life.where(kind, **fields)
    return life, found[len(found) // 2]


def change(kind, fields, **values):
    def plant(record):
        life, index = some(record, kind, **fields)
        for name, value in values.items():
            life.rows[name][index] = value(life.rows[name][index]) if callable(value) else value

    return plant


def lose(kind):
    def plant(record):
        sender, index = some(record, kind, ok=True)
        ident = sender.number << 32 | index
        for life in record.lives:
            life.rows.kind[life.where(RECEIVE, value=ident)] = NONE
            for pending in life.where(RECEIVE, ends=0):  # A killed receiver may have had it only in its buffer.
                if life.file["slots"][life.rows.slot[pending]][:8].view("i8")[0] == ident:
                    life.rows.kind[pending] = NONE

    return plant


def two_receives(record):
    life, first = some(record, RECEIVE, ok=True, ignore=1, peer=0)
    alike = life.where(RECEIVE, ok=True, ignore=1, peer=0)
    return life.rows, first, alike[alike > first][0]


def double(record):
    rows, first, second = two_receives(record)
    rows.value[second], rows["size"][second] = rows.value[first], rows["size"][first]


def swap(record):
    rows, first, second = two_receives(record)
    rows[[first, second]] = rows[[second, first]]


def apply(times):
    def plant(record):
        life, index = some(record, MARK, ok=True)
        record.lives[life.rows.life[index] - 1].file["cells"][life.number, index] = times

    return plant


def fail_late(record):
    life, index = some(record, READ, ok=True)
    posted, peer = int(life.rows.posted[index]), int(life.rows.life[index])
    record.truth["faults"].append(dict(kind="pause", lives=[peer], inner=[posted, posted + 60 * SECOND], outer=[0, 0]))
    life.rows.done[index] += 60 * SECOND


def fail_late_in_hole(kind, way, limits=(0, 300)):
    """A cut of 6 s and a hole of 6 s in the way of the data are one absence, in either order."""

    def plant(record):
        life, _ = some(record, kind, ok=True)
        index = next(
            index
            for index in life.where(kind, ok=True)
            if life.rows["size"][index] > 1000 and record.lives[life.rows.life[index] - 1].host != life.host
        )
        life.rows.posted[index] = start = int(life.born) - 60 * SECOND
        for above, span in zip(limits, ([start - 1, start + 6 * SECOND], [start + 6 * SECOND, start + 12 * SECOND])):
            record.truth["faults"].append(
                dict(kind="cut", side=[life.host], way=way, above=above, inner=span, outer=[0, 0])
            )

    return plant


def flush_late(record):
    """The first of a batch was posted 30 s before the others, to a peer that was absent all that time."""
    life, index = some(record, BUFFERED, ok=True)
    batch = life.where(BUFFERED, slot=life.rows.slot[index])
    while len(batch) < 2:
        batch = life.where(BUFFERED, slot=life.rows.slot[life.where(BUFFERED)[life.where(BUFFERED) > batch[-1]][0]])
    start = int(life.born) - 60 * SECOND
    record.truth["faults"].append(
        dict(kind="pause", lives=[int(life.rows.life[batch[0]])], inner=[start, start + 30 * SECOND], outer=[0, 0])
    )
    life.rows.posted[batch[0]] = start + SECOND


def deliver_stale(record):
    for life in record.lives:
        life.prepare()
        for told in life.rows[life.where(TOLD, tag=1)]:
            got = life.where(RECEIVE, ok=True)
            life.rows.done[got[life.rows.value[got] >> 32 == told.slot][-1:]] = told.done + 1


def keep_plain_send(record):
    """The last ordinary message that came of a life that has ended was asked for only a minute later."""
    for life in record.lives:
        life.prepare()
        got = life.where(RECEIVE, ok=True)
        for old in (old for old in record.lives if old is not record.of(old.node)[-1]):
            mine = got[life.rows.value[got] >> 32 == old.number]
            life.rows.posted[mine[old.rows.kind[life.rows.value[mine] % ROWS] == SEND][-1:]] = old.dead + 60 * SECOND


def keep_inject(how):
    """An inject was asked for a minute after its sender had ended. That is wrong after a kill, and after
    `restarted`."""

    def plant(record):
        for life in record.lives:
            life.prepare()
            got = life.where(RECEIVE, ok=True)
            for old in (old for old in record.lives if old is not record.of(old.node)[-1]):
                old.how, old.status = how, -9 if how == "kill" else 0
                mine = got[life.rows.value[got] >> 32 == old.number]
                last = mine[old.rows.kind[life.rows.value[mine] % ROWS] == BUFFERED][-1:]
                life.rows["posted" if how == "kill" else "done"][last] = old.dead + 600 * SECOND

    return plant


def read_before_any_fault(took: int, code: str) -> Callable[[judge_mesh.Record], None]:
    """Moves a read to a time at which not even a stall of the machine can excuse it."""

    def plant(record: judge_mesh.Record) -> None:
        life, index = some(record, READ, ok=True)
        life.rows.posted[index] = start = int(record.lives[0].born) - 60 * SECOND
        life.rows.done[index], life.rows.code[index] = start + took, CODES.index(code)

    return plant


MESH = [
    (1, "a confirmed message is lost", lose(SEND)),
    (1, "a send succeeds early", change(SEND, dict(ok=True), flaws=NOT_THERE)),
    (2, "a message is cut short", change(RECEIVE, dict(ok=True), size=lambda size: size - 1)),
    (3, "a message comes twice", double),
    (4, "two messages change places", swap),
    (5, "an atomic is applied twice", apply(2)),
    (5, "an atomic is lost", apply(0)),
    (5, "a fetch sees the future", change(FETCH, dict(ok=True), value=10**9)),
    (6, "a write is not visible", change(WRITE, dict(ok=True), flaws=NOT_THERE)),
    (7, "an error comes late", fail_late),
    (7, "a later inject puts the news of a loss off", flush_late),
    (7, "a write outlasts a cut and a hole", fail_late_in_hole(WRITE, "out")),
    (7, "so does a read", fail_late_in_hole(READ, "in")),
    (8, "a read is wrong", change(READ, dict(ok=True), flaws=CORRUPT)),
    (9, "an old life's message is delivered", deliver_stale),
    (9, "an ordinary send outlives its sender", keep_plain_send),
    (9, "an inject outlives a kill", keep_inject("kill")),
    (9, "an adopted inject outlives `restarted`", keep_inject("close")),
    (10, "memory grows", change(MEMORY, {}, value=1 << 30)),
    (14, "a failure has no cause", read_before_any_fault(1, "peer_unreachable")),
    (16, "two completions", change(WRITE, dict(ok=True), ends=2)),
    (
        17,
        "an atomic 'did not happen', but did",
        change(MARK, dict(ok=True), code=CODES.index("peer_exited"), outcome=DID_NOT_HAPPEN),
    ),
    (18, "a flushed message is lost", lose(BUFFERED)),
    (24, "an access stands still", read_before_any_fault(6 * SECOND, "ok")),
]


def glance_back(record):
    life, index = some(record, GLANCE, ok=True)
    life.rows.value[index] = -1


def forget_events(record):
    for life in record.lives:
        life.rows.kind[life.rows.kind == EVENT] = NONE


def lose_last_injects(record):
    for life in record.lives:
        for closing in record.truth["closings"]:
            for closer in closing["lives"]:
                last = closer << 32 | record.lives[closer - 1].where(INJECT, ends=0)
                life.rows.kind[(life.rows.kind == RECEIVE) & np.isin(life.rows.value, last)] = NONE


def revive(record):
    for life in record.lives:
        life.rows.code[life.where(READ, code=CODES.index("written_off"))[-1:]] = 0


def apply_late(record):
    record.truth["applied"][0]["count"] -= 1


EXTRAS = [
    (18, "a thread's flush succeeds for a lost inject", lose(INJECT)),
    (21, "a read sees the past", glance_back),
    (20, "a send that was too large succeeds", change(OVERSIZED, dict(code=CODES.index("truncated")), code=0)),
    (26, "a failure raises no event", forget_events),
    (27, "a child may inject", change(FORK, dict(ends=1), code=0)),
]
ZOMBIES = [(56, "a replaced life reads", revive)]
HELD = [(9, "a held atomic is applied", apply_late)]
CLOSERS = [(55, "a closing sender's injects are lost", lose_last_injects)]


def edit(kind, story=None, **values):
    """Changes the last good event of a kind, in the long job or in a short one with this story."""

    def plant(record):
        events = (
            [event for job in record.jobs if job.story == story for event in job.events] if story else record.events
        )
        event = [event for event in only(events, kind) if getattr(event, "right", 1)][-1]
        for name, value in values.items():
            setattr(event, name, value(getattr(event, name)) if callable(value) else value)

    return plant


def forget_faults(record):
    record.truth["faults"] = record.truth["overload"] = []


def hide_kill(record):
    first = only(record.events, "saved")[0]
    record.truth["faults"] = [dict(kind="kill", lives=[first.process], inner=[first.at] * 2, outer=[first.at] * 2)]
    record.truth["overload"] = []
    for failure in only(record.events, "failed"):
        failure.at += 11 * SECOND


def hide_narrow_cut(record: Record) -> None:
    """From the first save on, a host gets no large packets, and for 11 s no rank does or learns anything."""
    first = only(record.events, "saved")[0]
    span = [first.at, first.at + 11 * SECOND]
    record.truth["faults"] = [dict(kind="cut", side=[first.host], way="both", above=300, inner=span, outer=span)]
    record.truth["overload"] = []
    for event in record.events:
        event.at += 11 * SECOND * (event.at > span[0])


def restore_older(record: Record) -> None:
    """A restore gives the step before one whose save had returned. An empty restore has nothing to go back from."""

    def version(event: Event) -> tuple[str, int]:
        return getattr(event, "name", ""), event.stamp

    returned = set(map(version, only(record.events, "saved")))
    next(restore for restore in only(record.events, "restored") if version(restore) in returned).stamp -= 1


def lose_restores(record: Record) -> None:
    for restore in only(record.events, "restored"):
        restore.what = "data_lost" if restore.stamp else restore.what


def expel(record: Record) -> Event:
    """The last rank to make a call is written off, and no other."""
    record.truth["overload"] = []
    for failure in only(record.events, "failed"):
        failure.code = "revoked"
    for start in only(record.events, "started"):
        start.at = 0
    victim = only(record.events, "calls")[-1]
    victim.what, victim.code = "failed", "written_off"
    return victim


def expel_for_anothers_cut(record: Record) -> None:
    """A host that has no part in the job is cut off throughout."""
    expel(record)
    record.truth["faults"] = [dict(kind="cut", side=[99], way="both", above=0, inner=[0, 0], outer=[0, 2**61])]


def expel_for_shared_pause(record: Record) -> None:
    """For 6 s, the rank is paused with a process of another host. All of its own host run to the end."""
    victim = expel(record)
    span = [victim.at - 6 * SECOND, victim.at]
    record.truth["faults"] = [dict(kind="pause", lives=[victim.process, "rank-99-1"], inner=span, outer=span)]
    everyone = list({event.process for event in record.events})
    record.truth["faults"].append(dict(kind="kill", lives=everyone, inner=[2**61] * 2, outer=[2**61] * 2))


def expel_for_two_short_cuts(record: Record) -> None:
    victim = expel(record)
    spans = [[victim.at - ago * SECOND, victim.at - (ago - 2) * SECOND] for ago in (5.5, 2)]
    cut = dict(kind="cut", side=[victim.host], way="both", above=0)
    record.truth["faults"] = [cut | dict(inner=span, outer=span) for span in spans]


JOBS = [
    (32, "a wrong sum", edit("called", right=0)),
    (33, "a call begins after it has ended elsewhere", edit("calls", at=2**61)),
    (40, "a kill goes unnoticed", hide_kill),
    (40, "a cut of large packets goes unnoticed", hide_narrow_cut),
    (41, "a rank has another size", edit("entered", size=99)),
    (42, "a message crosses a recovery", edit("received", got=1)),
    (43, "two processes hold a rank", edit("entered", rank=lambda rank: int(rank == 0))),
    (44, "a recovery has no cause", forget_faults),
    (45, "a rank does not finish", edit("finished", what="nothing")),
    (46, "a restore goes back", restore_older),
    (46, "data is lost with no more machines than it can spare", lose_restores),
    (46, "a save has too few copies", edit("saved", spare=0)),
    (47, "a restore has other bytes", edit("restored", parts=[[0, 0]])),
    (57, "a rank is written off while another host is cut off", expel_for_anothers_cut),
    (57, "a rank is written off after a pause of 6 s, while its host answers", expel_for_shared_pause),
    (57, "a rank is written off after two cuts of 2 s", expel_for_two_short_cuts),
]
EXITS = [
    (34, "a mistake is blamed on a peer", edit("failed", "disagree", code="peer_closed")),
    (35, "a death is reported late", edit("dies", "die", at=lambda at: at - 20 * SECOND)),
    (36, "a last call fails", edit("finished", "succeed", what="failed")),
    (38, "the other half fails too", edit("half", "split", right=0)),
    (37, "a read gets reused memory", edit("reused", "regions", right=0)),
]
TORCH = [(48, "a gradient counts twice", edit("stepped", weights=[1, 1]))]


def expel_neighbour(record):
    first = record.truth["faults"][0]
    victim = next(
        event
        for event in record.events
        if event.at > first["inner"][1] and event.host not in first["side"] and event.what == "calls"
    )
    victim.what, victim.code = "failed", "written_off"
    record.truth["faults"], record.truth["overload"] = (
        [fault | dict(side=first["side"]) for fault in record.truth["faults"]],
        [],
    )


SICK = [(57, "a healthy rank is written off", expel_neighbour)]
DISTRIBUTED = [
    (49, "a wrong tensor", edit("result", "torch succeed", right=0)),
    (49, "a stop is noticed late", edit("dies", "torch freeze", at=lambda at: at - 5 * SECOND)),
]


def tamper_with_tap(field, value):
    def plant(record):
        record.taps[0][field] = value

    return plant


def change_bits(record):
    for call in only(record.jobs[-1].events, "called"):
        call.bits += call.kind == 8


def blame_adapter(record):
    first = record.truth["faults"][0]
    record.truth["faults"], record.truth["overload"] = (
        [first | dict(kind="unplug", harmless=True, outer=[0, 2**61])],
        [],
    )
    only(record.events, "calls")[-1].__dict__.update(what="failed", code="revoked")


def fail_in_turn(record):
    fault = record.truth["faults"][0]
    record.truth["overload"], life = [], record.lives[0]
    record.truth["faults"] = [
        fault | dict(kind="pause", lives=[2], harmless=True, outer=[life.born, life.born + 8 * SECOND])
    ]
    life.prepare()
    life.rows.code[life.where(READ, life=2)[0]] = CODES.index("peer_unreachable")


def edit_job(story, **values):
    return lambda record: next(job for job in record.jobs if job.story == story).__dict__.update(values)


TAPPED = [
    (53, "a payload is readable", tamper_with_tap("readable", 1)),
    (53, "a ciphertext comes twice", tamper_with_tap("repeated", 1)),
    (53, "a nonce comes twice", tamper_with_tap("reused", 1)),
    (53, "the key is seen", tamper_with_tap("keys", 1)),
    (52, "an answer is larger", tamper_with_tap("answers", [[30, 31]])),
]
WIDE = [
    (11, "each peer takes 16 KB", edit("served", "many", grown=128 << 20)),
    (12, "the hub stands still", edit("served", "incast", longest_gap=6 * SECOND)),
    (12, "a sender fails", edit("sent", "incast", failed=1)),
    (4, "a message is out of order", edit("served", "incast", wrong=1)),
]
MPI = [
    (31, "a wrong message", edit("result", "mpi calm", right=0)),
    (31, "a job that lost a rank succeeds", edit_job("mpi kill", statuses=[0])),
    (31, "a late receiver fails the job", edit_job("mpi late", statuses=[1])),
]
WAITS = [
    (29, "a dropped buffer is overwritten", edit("took", "waits", right=0)),
    (28, "a thread's message comes twice", edit("took", "waits", number=0)),
    (29, "Ctrl-C is late", edit("interrupted", "waits", late=5 * SECOND)),
    (29, "a wait holds the GIL", edit("interrupted", "waits", ticks=0)),
]
LAUNCHES = [
    (39, "a missing rank is not named", edit("failed", "missing", text="timed out")),
    (39, "a rank outlives its launcher", edit_job("orphans", left=[1])),
]
DETAILS = [
    (25, "a result is wrong", edit("result", "details rounds", promise=25, right=0)),
    (14, "a call fails", edit("finished", "details rounds", what="failed")),
]
PARTINGS = [
    (55, "an inject is lost", edit("result", "details linger", promise=55, right=0)),
    (22, "an old message comes", edit("result", "details rejoin", right=0)),
    (19, "a lack of descriptors is a crash", edit_job("details scarce", statuses=[-6])),
]


def wake_late(record):
    """A message of a killed life was posted during a pause of its receiver, which ended a minute later."""
    for life in record.lives:
        life.prepare()
        for old in (old for old in record.lives if old.how == "kill"):
            if np.any(life.rows.value[life.where(RECEIVE, ok=True)] >> 32 == old.number):
                return record.truth["faults"].append(
                    dict(kind="pause", lives=[life.number], inner=[old.born, old.dead + 60 * SECOND], outer=[0, 0])
                )


def hand_back_stale(record: judge_mesh.Record) -> None:
    """The receive that handed a message back was itself posted long after the sender had been killed."""
    for life in (life for life in record.lives if life.program == "python"):
        life.prepare()
        rows, got = life.rows, life.where(RECEIVE, ok=True)
        for old in (old for old in record.lives if old is not record.of(old.node)[-1]):
            if len(mine := got[rows.value[got] >> 32 == old.number]) > 1:
                old.how, old.status, message = "kill", -9, rows.value[mine[-1]]
                rows.kind[mine[0]], rows.value[mine[0]] = GIVEN_UP, message
                rows.posted[life.where(RECEIVE, GIVEN_UP, value=message)] = old.dead + 600 * SECOND


def lose_handed_back(record):
    for life in record.lives:
        life.prepare()
        handed_back = life.rows.value[life.where(GIVEN_UP)]
        life.rows.kind[(life.rows.kind == RECEIVE) & np.isin(life.rows.value, handed_back)] = NONE


def leave_later(record):
    record.truth["faults"], record.truth["overload"] = (
        [fault for fault in record.truth["faults"] if fault["kind"] == "kill"],
        [],
    )
    for leaving in only(record.events, "leaves"):
        leaving.at += 60 * SECOND


SLEEPERS = [
    (9, "a paused receiver takes a dead life's message", wake_late),
    (9, "it applies a dead life's atomic", apply_late),
]
LEAVERS = [
    (8, "a read is wrong", edit("read", right=0)),
    (19, "a survivor gives up", edit("finished", what="failed", code="bad_key")),
    (44, "an epoch ends before its leaver has gone", leave_later),
]


def swap_names(record):
    restores = [restore for restore in only(record.events, "restored") if restore.stamp]
    restores[-1].name = next(other.name for other in restores if other.name != restores[-1].name)


def go_on_alone(record):
    [event for event in record.events if event.process in record.truth["overtaken"]][-1].__dict__.update(
        what="entered", epoch=9, size=2, change=None
    )


KEEPERS = [
    (47, "a restore gives another checkpoint's data", swap_names),
    (46, "a name that was never saved is lost", edit("restored", what="data_lost", name="new")),
    (58, "a stranger is let in", edit("started", "stranger", what="entered", size=10)),
]
OVERTAKEN = [
    (59, "the minority goes on", go_on_alone),
    (59, "it gives up without proof", lambda record: record.truth.update(has_proof=False)),
]
DISKS = [
    (61, "a durable version is lost", edit("restored", what="data_lost", at=lambda at: at - SECOND)),
    (61, "a restore gives an older version", edit("restored", stamp=1)),
    (61, "a flush leaves the latest version out", edit("durable", flushes=1, latest=0)),
    (62, "a write fails without a cause", edit("durable", what="unwritten", at=2**61)),
]


def lose_spare(record: Record) -> None:
    record.events.append(Event(**vars(only(record.events, "started")[0]) | dict(process="rank-0-0")))


ELASTIC = [
    (19, "a spare vanishes", lose_spare),
    (63, "a spare is never taken", lambda record: record.truth["short_of"].append({})),
    (64, "a job grows too far", edit("entered", size=99)),
    (65, "one rank gets another answer", edit("asked", leaving=[99])),
    (65, "a rank leaves without notice", edit("finished", what="left")),
    (66, "an epoch ends without a cause", forget_faults),
]


def add_twice(record: judge_elastic.Record) -> None:
    for image in record.images.values():
        image["sums"][0, 0] += np.uint64(1)


def change_news(record: judge_elastic.Record) -> None:
    """Only an event that two ranks have had after the same one can be compared."""
    seen = set()
    for log in judge_elastic.grouped(only(record.events, "told"), "process").values():
        for earlier, event in zip(log, log[1:]):
            if str(earlier.news) in seen:
                event.news = [99]
                return
            seen.add(str(earlier.news))


def add_twice_in_killed(record: judge_elastic.Record) -> None:
    name, image = next((name, image[0]) for name, image in record.images.items() if image["tallies"].any())
    record.truth["faults"].append(dict(kind="kill", lives=[name], inner=[2**61] * 2, outer=[2**61] * 2))
    shot = int(image["tallies"].argmax())
    image["sums"][:2] += judge_elastic.values_of(shot, np.arange(2))


def blame_other_team(record: judge_elastic.Record) -> None:
    """A last epoch, which lacks an entry, ends when a rank of another team is killed."""
    entry = only(record.events, "entered")[-1]
    teams = {event.process: event.team for event in only(record.events, "joined")}
    at = record.events[-1].at + 60 * SECOND
    for epoch in 10**6, 10**6 + 1:
        record.events.append(Event(**vars(entry) | dict(at=at, epoch=epoch, rank=0, size=2)))
    record.events.append(Event(**vars(record.events[-1]) | dict(at=at + 2, what="failed", code="revoked")))
    stranger = next(name for name, team in teams.items() if team != teams[entry.process])
    record.truth["faults"].append(dict(kind="kill", lives=[stranger], inner=[at + 1] * 2, outer=[at + 1] * 2))


def stand_still(record: judge_elastic.Record) -> None:
    only(record.events, "saved")[0].at -= 60 * SECOND


TEAMS = [
    (66, "another team's kill ends an epoch", blame_other_team),
    (66, "a team stands still", stand_still),
    (70, "a shot counts twice in a rank that was killed", add_twice_in_killed),
    (67, "an event is missed", change_news),
    (68, "a team that is gone still adds", edit("added", what="buried", gone=0, later=1)),
    (68, "an error is late", edit("added", what="missed", began=0)),
    (70, "a shot counts twice", add_twice),
    (70, "a tally is short", edit("added", right=0)),
]
NARROWS = [
    (7, "a write outlasts a hole and a cut", fail_late_in_hole(WRITE, "out", (300, 0))),
    (7, "so does a read", fail_late_in_hole(READ, "in", (300, 0))),
]

PLANTS = dict(
    shared_disk=DISKS,
    chains=CHAINS,
    short_chain=CHAINS,
    elastic=ELASTIC,
    spares=ELASTIC,
    teams=TEAMS,
    notices=[(65, "a last copy leaves", edit("restored", what="data_lost"))],
    shapes=[(69, "a failed accumulate is applied twice", change(WRITE, dict(ok=False), flaws=SPOILED))],
    keepers=KEEPERS,
    overtaken=OVERTAKEN,
    outrun=OVERTAKEN,
    rollbacks=[(59, "it waits in spite of proof", lambda record: record.truth.update(has_proof=True))],
    plain=[(46, "a restore goes back", restore_older)],
    python=[
        (1, "a message that was handed back is lost", lose_handed_back),
        (9, "a message is handed back long after its sender died", hand_back_stale),
    ],
    sleepers=SLEEPERS,
    leavers=LEAVERS,
    details=DETAILS,
    partings=PARTINGS,
    suspensions=[(14, "a suspension fails a read", fail_in_turn)],
    tapped=TAPPED,
    turns=[(14, "two pauses in turn fail a read", fail_in_turn)],
    adapters=[(44, "a dead adapter ends an epoch", blame_adapter)],
    repeats=[(38, "another run has other bits", change_bits)],
    wide=WIDE,
    mpi=MPI,
    waits=WAITS,
    launches=LAUNCHES,
    distributed=DISTRIBUTED,
    storm=MESH,
    narrows=NARROWS,
    dozes=NARROWS,
    lean=[plant for plant in MESH if plant[0] != 7],  # It has hardly any large accesses between hosts.
    extras=EXTRAS,
    zombies=ZOMBIES,
    held=HELD,
    closers=CLOSERS,
    replace=JOBS,
    sick=SICK,
    exits=EXITS,
    torch=TORCH,
    torch_spares=TORCH,
)


class Caught(Exception):
    pass


class UntilCaught(Verdict):
    """Stops the judge once a promise has more violations than the true record's, since a whole pass takes seconds."""

    def __init__(self, promise: int, true: Verdict) -> None:
        super().__init__()
        self.promise, self.allowed = promise, true.broken[promise]

    def check(self, promise: int, kept: object, describe: Callable[[int], str]) -> None:
        super().check(promise, kept, describe)
        if self.broken[self.promise] > self.allowed:
            raise Caught


def try_all(trial, judge, folder, true, was_named):
    """Adds to the totals of the true record's verdict. A named trial without a list of its own takes its judge's."""
    general = {judge_mesh.Record: MESH, Record: JOBS}.get(judge.Record, []) if was_named else []
    for promise, name, plant in PLANTS.get(trial, general):
        record, verdict = judge.Record(folder), UntilCaught(promise, true)
        plant(record)
        with contextlib.suppress(Caught):
            judge.judge(record, verdict)
        caught = verdict.broken[promise] > true.broken[promise]
        true.totals["plants caught" if caught else "plants missed"] += 1
        if not caught:
            print(f"MISSED in {trial}, promise {promise}: {name}")
