"""Judges the record of a trial of mesh.py. It sees only the files that the nodes and the driver left."""

import json

import numpy as np
from check import judge_taps
from check.verdict import LONGEST_WAIT, NEVER, SECOND, awake, long_outages, merged, overdue, separates
from clients.record import (
    ACCESSES,
    ANY,
    AWAY,
    BUFFERED,
    CLOSE,
    CODES,
    CORRUPT,
    CRAMPED,
    DID_NOT_HAPPEN,
    EVENT,
    FETCH,
    FORK,
    GIVEN_UP,
    GLANCE,
    INJECT,
    KINDS,
    LIFE,
    MARK,
    MEMORY,
    MISREPORTED,
    NOT_THERE,
    OVERSIZED,
    READ,
    RECEIVE,
    ROWS,
    SEND,
    SPOILED,
    TOLD,
    TOUCHED,
    WRITE,
    holds,
    mapped,
)

OK, CANCELED, BAD_KEY, CLOSED, RESTARTED = map(
    CODES.index, ["ok", "canceled", "bad_key", "peer_closed", "peer_restarted"]
)
WRITTEN_OFF = CODES.index("written_off")
PEER_FAILURES = range(CODES.index("no_route"), CODES.index("revoked"))


class Life:
    def __init__(self, folder, number, facts):
        self.__dict__.update(facts, number=number, stranger=facts.get("stranger", False))
        self.file = mapped(f"{folder}/life-{number}", LIFE, "c")
        self.rows = self.file["rows"][: self.file["count"][0]].view(np.recarray)
        self.origin = 0

    def prepare(self):
        rows = self.rows
        self.ok = (rows.ends > 0) & (rows.code == OK)
        self.failed = (rows.ends > 0) & np.isin(rows.code, PEER_FAILURES)
        self.end = np.where(rows.ends > 0, rows.done, self.dying)
        # A flush waits for its whole batch, and is called only after the last of it was posted.
        flushed, self.awaited = np.flatnonzero((rows.kind == BUFFERED) & (rows.slot > 0)), rows.posted.copy()
        self.awaited[flushed] = rows.posted[
            flushed[np.searchsorted(rows.slot[flushed], rows.slot[flushed], "right") - 1]
        ]
        self.absences = [[row.posted, row.done] for row in rows[np.isin(rows.kind, [AWAY, CLOSE]) & (rows.done > 0)]]
        self.absences.append([max(rows.posted.max(initial=0), rows.done.max(initial=0)), NEVER])

    def where(self, *kinds, **fields):
        chosen = np.isin(self.rows.kind, kinds)
        for name, value in fields.items():
            chosen &= (getattr(self, name) if name in ("ok", "failed") else self.rows[name]) == value
        return np.flatnonzero(chosen)

    def tell(self, indices, complaint):
        def describe(case):
            row = self.rows[indices[case]]
            ending = f"{CODES[row.code]} at {(row.done - self.origin) / SECOND:.3f}" if row.ends else "never ended"
            return (
                f"life {self.number} (node {self.node}) row {indices[case]}: {KINDS[row.kind]} of {row['size']} bytes "
                f"with node {row.peer} (life {row.life}), posted at {(row.posted - self.origin) / SECOND:.3f}, "
                f"{ending}: {complaint}"
            )

        return describe


class Record:
    def __init__(self, folder):
        self.truth = json.load(open(f"{folder}/truth.json"))
        self.taps = judge_taps.read(folder)
        self.lives = [Life(folder, number, facts) for number, facts in enumerate(self.truth["lives"]) if facts]
        for life in self.lives:
            life.origin = self.lives[0].born

    def of(self, node):
        return [life for life in self.lives if life.node == node]


def judge(record, verdict):
    for life in record.lives:
        life.prepare()
    verdict.totals["faults"] += len(record.truth["faults"]) + sum(
        life.dying < record.truth["calm"] for life in record.lives
    )
    judge_taps.judge(record.taps, verdict)
    for life in record.lives:
        verdict.totals["operations"] += len(life.where(*range(SEND, TOLD)))
        for rule in messages, order, atomics, accesses, fresh, replaced, completions, misfits, events, health:
            rule(record, life, verdict)
        for node in {other.node for other in record.lives} - {life.node}:
            for rule in bounded, needless, prompt:
                rule(record, life, node, verdict)


def messages(record, life, verdict):
    """A message has arrived if the receiving program took it, or if it lies whole in a buffer of a killed receiver."""
    rows, arrivals = life.rows, np.zeros(len(life.rows), int)
    for receiver in record.lives:
        got = receiver.where(RECEIVE, ok=True)
        got = got[receiver.rows.value[got] >> 32 == life.number]
        index = np.minimum(receiver.rows.value[got] % ROWS, len(rows) - 1)
        sent, taken = rows[index], receiver.rows[got]
        fits = (
            np.isin(sent.kind, [SEND, BUFFERED, INJECT])
            & (sent.peer == receiver.node)
            & (sent["size"] == taken["size"])
        )
        fits &= ((sent.tag ^ taken.tag) & ~taken.ignore == 0) & np.isin(taken.peer, [ANY, life.node])
        verdict.check(2, fits, receiver.tell(got, "it got a message that was not sent so"))
        if receiver.program != "python":
            verdict.check(
                1, ~life.ok[index] | (sent.done >= taken.posted), life.tell(index, "its receive was posted later")
            )
        np.add.at(arrivals, index, 1)
        for pending in receiver.rows[receiver.where(RECEIVE, ends=0)]:
            buffer = receiver.file["slots"][pending.slot]
            ident = int(buffer[:8].view("i8")[0]) or int(pending.value)
            if ident >> 32 == life.number and (pending.value or holds(buffer, rows["size"][ident % ROWS], ident)):
                arrivals[ident % ROWS] += 1
        if receiver.stranger != life.stranger:
            verdict.check(
                50,
                len(got) == 0 and not receiver.file["cells"][life.number].any(),
                lambda _: f"life {life.number} reached {receiver.number}",
            )
    life.arrivals = arrivals
    for promise, kind in (1, SEND), (18, BUFFERED), (18, INJECT):
        sent = life.where(kind, ok=True)
        verdict.check(promise, arrivals[sent] > 0, life.tell(sent, "the receiving program never got it"))
        verdict.check(
            promise, rows.flaws[sent] & NOT_THERE == 0, life.tell(sent, "it was not in the receiver's buffer then")
        )
    sent = life.where(SEND, BUFFERED, INJECT)
    verdict.check(3, arrivals[sent] <= 1, life.tell(sent, "it arrived twice"))
    denied = sent[(rows.code[sent] != OK) & (rows.outcome[sent] == DID_NOT_HAPPEN)]
    verdict.check(17, arrivals[denied] == 0, life.tell(denied, "it 'did not happen', but arrived"))
    for reader in (
        record.lives[number - 1]
        for closing in record.truth.get("closings", [])
        if life.number in closing["lives"]
        for number in closing["readers"]
    ):
        # Unless the reader said `restarted` before it had asked for them.
        asked = reader.rows.posted[reader.where(RECEIVE, peer=ANY)]
        fenced = reader.rows.done[reader.where(TOLD, slot=life.number, tag=1)].min(initial=NEVER)
        if awake(asked[asked > life.dead].min(initial=NEVER), fenced, reader.absences[:-1]) > SECOND:
            last = life.where(INJECT, peer=reader.node, ends=0)
            verdict.check(
                55, arrivals[last] > 0, life.tell(last, "its sender closed in good order, and it never arrived")
            )
    got = life.where(RECEIVE, ok=True)
    verdict.check(2, rows.flaws[got] & CORRUPT == 0, life.tell(got, "its bytes are wrong"))


def order(record, life, verdict):
    """No receive got a message while an earlier one that it could match went to a receive that was posted later."""
    got = life.where(RECEIVE, ok=True)
    for sender in record.lives:
        receives = got[life.rows.value[got] >> 32 == sender.number]
        receives = receives[np.argsort(life.rows.value[receives], kind="stable")]
        rows, kept = life.rows[receives], np.ones(len(receives), bool)
        tags = sender.rows.tag[np.minimum(rows.value % ROWS, len(sender.rows) - 1)]
        for tag in range(3):
            latest = np.maximum.accumulate(np.where(tags == tag, receives, -1))
            kept &= ((rows.tag ^ tag) & ~rows.ignore != 0) | (latest <= receives)
        verdict.check(4, kept, life.tell(receives, f"it skipped an earlier message of life {sender.number}"))


def atomics(record, life, verdict):
    """Each mark adds 1 to a cell of its own, and each fetch to a counter. `life` is the target."""
    fetches = {}
    for initiator in record.lives:
        marks = initiator.where(MARK, peer=life.node)
        rows, times = initiator.rows[marks], life.file["cells"][initiator.number][marks]
        meant = rows.life == life.number
        verdict.check(9, times[~meant] == 0, initiator.tell(marks[~meant], f"it was applied to life {life.number}"))
        marks, rows, times = marks[meant], rows[meant], times[meant]
        kept = np.where(initiator.ok[marks], (times == 1) & (rows.flaws & NOT_THERE == 0), times <= 1)
        verdict.check(5, kept, initiator.tell(marks, "it was not applied once"))
        denied = (rows.code != OK) & (rows.outcome == DID_NOT_HAPPEN)
        verdict.check(17, times[denied] == 0, initiator.tell(marks[denied], "it 'did not happen', but was applied"))
        glances(initiator, life, verdict)
        for counter in initiator.number, 511:
            mine = initiator.where(FETCH, life=life.number, slot=counter)
            good = mine[initiator.ok[mine]]
            verdict.check(
                21,
                np.diff(initiator.rows.value[good]) > 0,
                initiator.tell(good[1:], "it took effect before an earlier one"),
            )
            unsure = np.count_nonzero(~initiator.ok[mine] & (initiator.rows.outcome[mine] != DID_NOT_HAPPEN))
            fetches.setdefault(counter, []).append((initiator.rows.value[good], unsure))
    for counter, parts in fetches.items():
        values, total = np.sort(np.concatenate([part[0] for part in parts])), life.file["counters"][counter]
        about = f"counter {counter} of life {life.number} is {total} after {len(values)} successes"
        verdict.check(
            5,
            np.diff(values, append=total) > 0,
            lambda case: f"{about}, and {values[case]} was fetched twice or too soon",
        )
        verdict.check(5, total <= len(values) + sum(part[1] for part in parts), lambda _: about)


def glances(initiator, life, verdict):
    """A counter that only grows is read between the atomics that add to it. A read may see later atomics, but misses no
    earlier one."""
    seen = initiator.where(GLANCE, FETCH, life=life.number, slot=511, ok=True)
    values = initiator.rows.value[seen]
    least = np.maximum.accumulate(values + (initiator.rows.kind[seen] == FETCH))
    verdict.check(
        21, values[1:] >= least[:-1], initiator.tell(seen[1:], "it saw an older state than an earlier read or atomic")
    )


def accesses(record, life, verdict):
    writes, reads = life.where(WRITE, ok=True), life.where(READ, ok=True)
    verdict.check(6, life.rows.flaws[writes] & NOT_THERE == 0, life.tell(writes, "it was not in the target's memory"))
    verdict.check(6, life.rows.flaws[writes] & SPOILED == 0, life.tell(writes, "something landed on it later"))
    failed = life.where(WRITE, ok=False)
    verdict.check(
        69, life.rows.flaws[failed] & SPOILED == 0, life.tell(failed, "it was not added to a leading run, once")
    )
    verdict.check(8, life.rows.flaws[reads] & CORRUPT == 0, life.tell(reads, "its bytes are wrong"))


def first_asked(life, received):
    """For each of these receives, when the first was posted in whose buffer its message lay whole."""
    first = {row.value: row.posted for row in life.rows[life.where(GIVEN_UP)][::-1]}
    return np.array(
        [first.get(value, posted) for value, posted in zip(life.rows.value[received], life.rows.posted[received])], int
    )


def fresh(record, life, verdict):
    """Nothing of a dead life is delivered or applied after any sign of its death, nor by a receive posted 10 s later.

    Two kinds of message are kept: an inject or buffered send whose sender closed in good order, until the program
    tells of the restart, and one that had matched in time a Python receive which was then given up."""
    rows, got = life.rows, life.where(RECEIVE, ok=True)
    senders = rows.value[got] >> 32
    for old in record.lives:
        if old.node == life.node or old is record.of(old.node)[-1]:
            continue
        received = got[senders == old.number]
        accessed, told = life.where(*ACCESSES, ok=True), life.where(TOLD, peer=old.node, tag=1)
        failures = life.where(SEND, *ACCESSES, RECEIVE, life=old.number, failed=True)
        # Only a failure that surely came after the death: it was posted later, or was seen to be pending later.
        since_death = (rows.posted[failures] > old.dead) | (
            awake(old.dead, rows.done[failures], life.absences) > SECOND // 2
        )
        failures = failures[since_death & ~np.isin(rows.code[failures], [CLOSED, RESTARTED])]
        heirs = [other.number for other in record.of(old.node) if other.number > old.number and other.port == old.port]
        signs = [got[np.isin(senders, heirs)], accessed[np.isin(rows.life[accessed], heirs)], failures]
        named = any(
            record.lives[number - 1].port == old.port for number in rows.slot[told]
        )  # else it is a stranger's address
        fenced = rows.done[told[(rows.life[told] > old.number) & named]].min(initial=NEVER)
        known = rows.done[np.concatenate(signs)].min(initial=fenced)
        asked = first_asked(life, received)
        adopted = (old.how == "close") & np.isin(
            old.rows.kind[np.minimum(rows.value[received] % ROWS, len(old.rows) - 1)], [BUFFERED, INJECT]
        )
        # Python takes the completions of its receives in no fixed order.
        taken = asked if life.program == "python" else rows.done[received]
        verdict.check(
            9,
            taken < np.where(adopted, fenced, known),
            life.tell(received, f"it got a message of life {old.number}, whose end was known"),
        )
        if heirs:
            verdict.totals["messages of a life whose restart was not yet known"] += np.count_nonzero(
                (asked > record.lives[heirs[0] - 1].ready) & ~adopted
            )
        late = rows.posted[received] > old.dead
        verdict.totals["adopted messages"] += np.count_nonzero(late & adopted)
        verdict.totals["messages handed back that outlived their sender"] += np.count_nonzero(late & (asked < old.dead))
        waited = awake(old.dead, np.maximum(old.dead, asked), pauses(record, life, "outer"))
        verdict.check(
            9,
            adopted | (waited < 10 * SECOND),
            life.tell(received, f"it got a message of life {old.number}, dead for over 10 s"),
        )
        if old.how == "kill":
            # The receiver's own pause is no excuse, if the receive came that late, or the message cannot have been read
            # sooner.
            sent = old.rows.posted[np.minimum(rows.value[received] % ROWS, len(old.rows) - 1)]
            for start, end in pauses(record, life, "inner"):
                asked = np.where(sent > start + SECOND // 10, np.maximum(asked, end), asked)
            verdict.check(
                9,
                asked < old.dead + 10 * SECOND,
                life.tell(
                    received, f"after its own pause it got a message of life {old.number}, killed over 10 s before"
                ),
            )
        told = told[rows.slot[told] == old.number]
        verdict.check(
            9,
            rows.value[told] == life.file["counters"][old.number],
            life.tell(told, "an atomic of the old life came later"),
        )


def replaced(record, life, verdict):
    """Nothing succeeds that a life posts to a node which has said that it is replaced. Nor does a held packet take
    effect after 10 s."""
    for other in record.lives:
        fenced = other.rows.done[other.where(TOLD, slot=life.number, tag=1)].min(initial=NEVER)
        if getattr(life, "supplanted", False) and fenced < NEVER:
            later = life.where(SEND, BUFFERED, *ACCESSES, life=other.number)
            later = later[life.rows.posted[later] > fenced]
            verdict.check(56, ~life.ok[later], life.tell(later, "its node had been replaced"))
            if len(later) and awake(life.rows.posted[later[0]], life.dead, life.absences) > 5 * SECOND:
                verdict.check(
                    56,
                    WRITTEN_OFF in life.rows.code[life.where(*range(SEND, TOLD), life=other.number)],
                    life.tell(later, "it was never told why"),
                )
    marks = life.where(MARK)
    for note in (note for note in record.truth.get("applied", []) if note["by"] == life.number):
        file = record.lives[note["at"] - 1].file
        applied = file["cells"][life.number][marks].sum() + file["counters"][life.number]
        verdict.check(
            9,
            applied == note["count"],
            lambda _: (
                f"life {note['at']} applied {applied - note['count']} atomics of life {life.number}, dead for 10 s"
            ),
        )


def misfits(record, life, verdict):
    """A message that is too large for its receive fails on both sides, and a forked child is refused."""
    rows, sent, taken, forks = life.rows, life.where(OVERSIZED), life.where(CRAMPED), life.where(FORK)
    both = np.concatenate([sent, taken])
    truncated = rows.code == CODES.index("truncated")
    verdict.check(
        20,
        (truncated | life.failed | (rows.ends == 0) | (~life.ok & (rows.done > min(life.dying, record.truth["end"]))))[
            both
        ],
        life.tell(both, "it did not fail as too large"),
    )
    verdict.check(20, rows.flaws[taken] & TOUCHED == 0, life.tell(taken, "it wrote beyond its buffer"))
    if life.dying > record.truth["end"]:
        own = life.where(OVERSIZED, INJECT)
        own = own[rows.posted[own] < record.truth["end"]]
        verdict.check(
            13, life.end[own] < record.truth["end"], life.tell(own, "it was still pending 46 s after the last fault")
        )
        forks = forks[rows.posted[forks] < record.truth["end"]]
    else:
        forks = forks[rows.ends[forks] == 1]  # the parent may have been killed before it forked
    verdict.check(27, rows.code[forks] == CODES.index("closed"), life.tell(forks, "the child did not get `closed`"))


def events(record, life, verdict):
    """A peer that an operation found silent or gone has raised an event since its last success. A neighbour proves a
    crash within a second."""
    rows = life.rows
    for node in {other.node for other in record.lives} - {life.node} if life.program in ("node", "c") else []:
        mine, raised = life.where(SEND, *ACCESSES, peer=node), rows.posted[life.where(EVENT, peer=node)]
        lost = mine[
            np.isin(rows.code[mine], [CODES.index("peer_unreachable"), CODES.index("peer_exited")])
            & (rows.done[mine] < life.dying - SECOND)
        ]
        told = rows.done[
            life.where(TOLD, peer=node, tag=1)
        ]  # `restarted` fails what is pending, and the program knows why
        good = mine[life.ok[mine]]
        since = np.concatenate([[0], rows.posted[good]])[np.searchsorted(good, lost)]
        signs = np.sort(np.concatenate([raised, told, [NEVER]]))
        verdict.check(
            26,
            awake(
                rows.done[lost], np.maximum(rows.done[lost], signs[np.searchsorted(signs, since)]), life.absences[:-1]
            )
            < SECOND,
            life.tell(lost, "no event told of that"),
        )
    troubles = [fault["outer"] for fault in record.truth["faults"]] + record.truth["overload"]
    for dead in record.lives:
        span = dead.dying - 3 * SECOND, dead.dead + 2 * SECOND
        witnessed = any(
            other.host == dead.host
            and other.stranger == dead.stranger
            and other.ready < span[0]
            and other.dying > span[1]
            for other in record.lives
        )
        if (
            dead.how == "kill"
            and witnessed
            and dead.ready < span[0]
            and record.truth["loss"] <= 1
            and awake(*span, troubles) == span[1] - span[0]
            and life.stranger == dead.stranger
            and life.ready < span[0]
            and life.program != "python"
        ):
            waits = life.where(SEND, RECEIVE, *ACCESSES, life=dead.number)
            waits = waits[(rows.posted[waits] < dead.dying) & (life.end[waits] > dead.dead)]
            verdict.check(
                26,
                awake(dead.dead, life.end[waits], life.absences) < SECOND,
                life.tell(waits, "a neighbour could have proved the crash a second earlier"),
            )


def completions(record, life, verdict):
    rows, every = life.rows, life.where(*range(SEND, TOLD))
    closed = any((rows.kind == CLOSE) & (rows.value == 1) & (rows.ends == 1))
    kept = (rows.ends[every] == 1) | ((rows.ends[every] == 0) & ((rows.kind[every] == BUFFERED) | (not closed)))
    verdict.check(16, kept, life.tell(every, "it had not exactly one completion"))
    verdict.check(16, rows.flaws[every] & TOUCHED == 0, life.tell(every, "its buffer was written afterwards"))
    verdict.check(
        17,
        rows.flaws[every[life.failed[every]]] & MISREPORTED == 0,
        life.tell(every[life.failed[every]], "it names another peer"),
    )
    # A wrong key is expected only of a peer that has begun to end, and a cancellation only of a receive, at our own
    # end, or of a write or atomic whose target has begun to exit.
    dying = np.array([NEVER] + [other.dying for other in record.lives])[rows.life[every]]
    expected = (
        life.ok[every]
        | life.failed[every]
        | (rows.ends[every] == 0)
        | (rows.done[every] > min(life.dying, record.truth["end"]))
    )
    expected |= np.where(
        rows.kind[every] == RECEIVE, rows.code[every] == CANCELED, rows.code[every] == CODES.index("try_again")
    )
    expected |= (rows.code[every] == BAD_KEY) & (rows.done[every] > dying)
    exits = np.array([False] + [other.how == "exit" for other in record.lives])[rows.life[every]]
    changes_memory = np.isin(rows.kind[every], (WRITE, MARK, FETCH))
    expected |= (rows.code[every] == CANCELED) & changes_memory & exits & (rows.done[every] > dying)
    verdict.check(14, expected, life.tell(every, "nothing explains this code"))
    if life.dying > record.truth["end"]:
        own = every[rows.kind[every] != RECEIVE]
        verdict.check(
            13, life.end[own] < record.truth["end"], life.tell(own, "it was still pending 46 s after the last fault")
        )


def health(record, life, verdict):
    rows, stopped = life.rows, pauses(record, life, "outer")
    verdict.check(
        19,
        life.status == (-9 if life.how == "kill" else 0),
        lambda _: f"life {life.number} ended with {life.status}, for `{life.how}`",
    )
    for calls, limit in (life.where(AWAY, tag=0), 2), (life.where(CLOSE, ends=1), 10.5):
        verdict.check(
            19,
            awake(rows.posted[calls], rows.done[calls], stopped) < limit * SECOND,
            life.tell(calls, "it was held up"),
        )
    samples = life.where(MEMORY)  # beyond its own buffers, which `malloc` may scatter
    verdict.check(
        10,
        rows.value[samples] < 1.25 * rows["size"][samples] + (64 << 20),
        lambda case: f"life {life.number} took {rows.value[samples[case]]} bytes",
    )


def pauses(record, life, bound):
    own = [fault[bound] for fault in record.truth["faults"] if life.number in fault.get("lives", [])]
    return own + (record.truth["overload"] if bound == "outer" else [])


def bounded(record, life, node, verdict):
    """While a peer is surely absent, nothing waits for it for 10 s, and nothing new succeeds."""
    lives, rows = record.of(node), life.rows
    cuts = [
        fault
        for fault in record.truth["faults"]
        if fault["kind"] == "cut" and separates(fault, life.host, lives[0].host)
    ]
    away = life.absences + pauses(record, life, "outer")

    def holes_towards(host):
        """The spans in which no data reaches it."""
        return [
            cut["inner"]
            for cut in cuts
            if 0 < cut["above"] < 512 and cut["way"] in ("both", "in" if host in cut["side"] else "out")
        ]

    def must_end(operations, start, end):
        operations = operations[(rows.posted[operations] < end) & (life.end[operations] > start)]
        since, till = np.maximum(start, life.awaited[operations]), np.minimum(end, life.end[operations])
        longest = int(awake(since, till, away).max(initial=0)) // 10**6
        verdict.totals[LONGEST_WAIT] = max(verdict.totals[LONGEST_WAIT], longest)
        complaint = f"its peer was out of reach from {(start - life.origin) / SECOND:.3f}"
        running = awake(since, till, pauses(record, life, "outer")) > 10 * SECOND
        for chosen, remark in (running, ""), (~running, ", and it was itself paused for part of that time"):
            verdict.check(
                7,
                ~overdue(since, till, away, pauses(record, life, "outer"))[chosen],
                life.tell(operations[chosen], complaint + remark),
            )

    def must_tell(injects, start, end):
        """A flush may wait for later injects. So one that the peer cannot have confirmed is also timed by itself, until
        an event tells of its loss."""
        injects = injects[
            (rows.posted[injects] < end) & (life.end[injects] > start) & (rows.outcome[injects] != DID_NOT_HAPPEN)
        ]
        injects = injects[(rows.posted[injects] > start + SECOND // 10) | (life.arrivals[injects] == 0)]
        news = np.sort(
            np.concatenate(
                [rows.posted[life.where(EVENT, peer=node)], rows.done[life.where(TOLD, peer=node, tag=1)], [NEVER]]
            )
        )
        till = np.minimum(np.minimum(end, life.end[injects]), news[np.searchsorted(news, rows.posted[injects])])
        verdict.check(
            7,
            ~overdue(np.maximum(start, rows.posted[injects]), till, away, pauses(record, life, "outer")),
            life.tell(
                injects,
                f"nothing told of its loss, though its peer was out of reach from {(start - life.origin) / SECOND:.3f}",
            ),
        )

    for peer in lives:
        mine = life.where(*range(SEND, TOLD), life=peer.number)
        here = [other for other in lives if other.port == peer.port]
        dead = [[old.dead, new] for old, new in zip(here, [other.born for other in here[1:]] + [NEVER])]
        # A life that is killed in a pause passes none of that on to its successor.
        paused = [
            [start, min(end, other.dead)]
            for other in here
            for start, end in pauses(record, other, "inner")
            if start <= other.dead
        ]
        cut_off = dead + [cut["inner"] for cut in cuts if not cut["above"]]
        absent = cut_off + paused
        # A peer that wakes may answer what reached it meanwhile, so only a full cut prolongs its pause.
        asleep = [
            span
            for span in merged(
                dead + paused + [cut["inner"] for cut in cuts if not cut["above"] and cut["way"] == "both"]
            )
            if any(span[0] <= start <= span[1] for start, _ in paused)
        ]
        for start, end in merged(cut_off) + asleep:
            must_end(mine, start, end)
            must_tell(life.where(BUFFERED, INJECT, life=peer.number), start, end)
        # Only a hole in the way of the data prolongs an absence. Holes in the other direction are timed by themselves.
        for kind, target, source in (WRITE, peer.host, life.host), (READ, life.host, peer.host):
            large, holes = mine[(rows.kind[mine] == kind) & (rows["size"][mine] > 1000)], holes_towards(target)
            blocked = [span for span in merged(cut_off + holes) if any(span[0] <= hole[0] <= span[1] for hole in holes)]
            for start, end in blocked + [span for span in merged(holes_towards(source)) if span not in holes]:
                must_end(large[rows.posted[large] > start], start, end)
        # An access is bound to one life by its key, so a restart does not extend its time.
        must_end(mine[(rows.kind[mine] >= WRITE) & (rows.posted[mine] < peer.dead)], peer.dead, NEVER)
        for start, end in absent:
            within = mine[
                (rows.posted[mine] > start + SECOND // 10) & (life.end[mine] < end) & (rows.kind[mine] != RECEIVE)
            ]
            verdict.check(8, ~life.ok[within], life.tell(within, "its peer was absent all that time"))


def needless(record, life, node, verdict):
    """A failure needs a cause: a death, or 5 s of outage. A cause is spent once something posted after it has
    succeeded. An outage is also spent after 3 s, and a death when something posted 3 s after the restart has ended."""
    lives, rows, truth = record.of(node), life.rows, record.truth
    if life.stranger or lives[-1].stranger:
        return
    outages = [
        fault["outer"]
        for fault in truth["faults"]
        if separates(fault, life.host, lives[0].host) and not fault.get("harmless") and fault.get("above", 0) < 600
    ]
    harmless = [fault["outer"] for fault in truth["faults"] if fault.get("harmless")]
    stops = sum((pauses(record, other, "outer") for other in lives + [life]), [])
    # Harmless pauses are a cause only if a stall of the machine has prolonged them.
    stalled = [span for span in long_outages(stops) if awake(*span, truth["overload"]) < span[1] - span[0]]
    outages = long_outages(outages + stalled + [stop for stop in stops if stop not in harmless])
    causes = [[start, end, end + 3 * SECOND] for start, end in outages]
    told = rows[life.where(TOLD, peer=node)]
    for old, new in zip(lives, lives[1:] + [None]):
        back = NEVER if not new else told.done[(told.life >= new.number) & (told.slot < new.number)].min(initial=NEVER)
        if not new or new.ready > life.born or back < NEVER:
            causes.append([min(old.dying, truth["end"]), min(back, NEVER // 2), NEVER])
    mine = life.where(*range(SEND, TOLD), peer=node)
    mine = mine[life.end[mine] < life.dying]
    active = mine[rows.kind[mine] != RECEIVE]
    posted = np.where(
        rows.kind[mine] == BUFFERED, rows.slot[mine], rows.posted[mine]
    )  # a flush fails for its whole batch
    excused, recent = np.zeros(len(mine), bool), np.zeros(len(mine), bool)
    for start, end, spent in causes:
        if end > life.born:
            proofs = active[(life.ok[active] & (rows.posted[active] > end)) | (rows.posted[active] > end + 3 * SECOND)]
            excused |= (life.end[mine] > start) & (posted <= life.end[proofs].min(initial=spent))
            recent |= (rows.posted[mine] > end) & (rows.posted[mine] < end + 10 * SECOND)
    for promise, cases in (14, mine[~excused & ~recent]), (15, mine[~excused & recent]):
        verdict.check(promise, ~life.failed[cases], life.tell(cases, "no death or outage of 5 s explains it"))


def prompt(record, life, node, verdict):
    """An access needs nothing of the target's program, nor of third nodes. Outside the pair's own faults it takes under
    5 s."""
    lives, rows = record.of(node), life.rows
    if life.stranger or lives[-1].stranger:
        return
    troubles = [
        fault["outer"]
        for fault in record.truth["faults"]
        if separates(fault, life.host, lives[0].host) or fault["kind"] in ("flows", "unplug")
    ]
    troubles += sum((pauses(record, other, "outer") for other in lives + [life]), [])
    for peer in lives:
        mine = life.where(*ACCESSES, life=peer.number)
        waited = awake(rows.posted[mine], life.end[mine], troubles + life.absences + [[peer.dying, NEVER]])
        verdict.check(
            24, waited < 5 * SECOND, life.tell(mine, "it stood still while nothing was wrong between the two")
        )
