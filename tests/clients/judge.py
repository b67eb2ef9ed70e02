#!/usr/bin/python3
"""Holds the records that trial.py left in a folder against docs/promises.md. All times are of one monotonic clock."""

import bisect
import collections
import json
import math
import sys
from pathlib import Path
from types import SimpleNamespace

SENDS = ("send", "fenced", "inject", "buffered")
COPIES = ("inject", "buffered")
RECEIVES = ("receive", "attempts")
DID_NOT_HAPPEN = 1
HARMLESS, DEADLINE = 5, 10  # A shorter silence fails nothing. A dead peer's operations fail within the deadline.
AFTERMATH = 3  # What is posted so long after a fault has healed must succeed.


def overlap(spans, begin, end):
    return sum(max(0, min(end, last) - max(begin, first)) for first, last in spans)


def merged(spans, gap):
    result = []
    for first, last in sorted(map(tuple, spans)):
        if result and first - result[-1][1] < gap:
            result[-1][1] = max(result[-1][1], last)
        else:
            result.append([first, last])
    return result


class Judge:
    def __init__(self, folder):
        trial = json.loads((folder / "trial.json").read_text())
        self.violations, self.counts, self.slowest = collections.defaultdict(list), collections.Counter(), 0
        self.faults = [SimpleNamespace(**fault) for fault in trial["faults"]]
        self.everyone = [self.read(folder, facts) for facts in trial["incarnations"]]
        self.of_rank = collections.defaultdict(list)
        for one in self.everyone:
            self.of_rank[one.rank].append(one)

    def violated(self, check, one, evidence):
        self.violations[check].append(f"{one.kind} {one.rank}.{one.number}: {evidence}")

    def read(self, folder, facts):
        one = SimpleNamespace(**{"killed": False, "hung": False, "signalled": math.inf} | facts)
        one.operations, one.lines = {}, collections.defaultdict(list)
        for line in (folder / f"{one.rank}.{one.number}.record").read_text().splitlines():
            time, what, *words = line.split()
            if what == "post":
                one.operations[words[0]] = SimpleNamespace(kind=words[1], peer=int(words[2]), tag=int(words[3]), size=int(words[4]),
                                                           posted=float(time), done=math.inf, status=None, outcome=None)
            elif what == "done":
                operation = one.operations.get(words[0])
                if operation is None or operation.status:
                    self.violated("one completion", one, line)
                    continue
                operation.done, operation.status = float(time), words[1]
                operation.outcome, operation.value, operation.moved, operation.intact = map(int, words[2:])
                self.counts[operation.status] += 1
            elif what == "refused":
                del one.operations[words[0]]
            else:
                one.lines[what].append((float(time), *words))
        one.operations = list(one.operations.values())
        one.opened = one.lines["open"][0][0] if one.lines["open"] else one.end
        one.closing = min([operation.posted for operation in one.operations if operation.kind == "close"] + [math.inf])
        one.stalls = merged([(float(begin), end) for end, begin in one.lines["stall"]] +
                            [(fault.begin, fault.end) for fault in self.faults if fault.kind == "pause" and fault.rank == one.rank], 0)
        return one

    def separates(self, fault, one, other):
        """Whether the fault may silence the pair, and whether it must."""
        hosts = {one.host, other.host}
        if fault.kind == "pause":
            return fault.rank in (one.rank, other.rank), fault.rank == other.rank
        if len(hosts) == 1 or fault.kind in ("kill", "close", "loss"):
            return False, False
        whole = {"cut": fault.hosts[0] in hosts, "split": len(hosts & set(fault.hosts[:2])) == 1}.get(fault.kind, False)
        partial = {"blackhole": True, "port": fault.rank in (one.rank, other.rank)}.get(fault.kind, hosts == set(fault.hosts[:2]))
        return whole or (partial and fault.kind not in ("cut", "split")), whole

    def silences(self, one, others):
        spans = [(fault.begin, fault.end) for fault in self.faults if any(self.separates(fault, one, other)[0] for other in others)]
        spans += [span for each in [one, *others] for span in each.stalls]
        return [(first + HARMLESS, last + AFTERMATH) for first, last in merged(spans, 1) if last - first >= HARMLESS]

    def absences(self, one, rank):
        """From each end of the peer until this incarnation has been told of the next, or should have met it."""
        peers = self.of_rank[rank]
        spans = [(0, peers[0].opened + 0.1)]  # In C and Python an endpoint answers before its region is registered.
        for old, new in zip(peers, peers[1:] + [None]):
            back = new.opened + AFTERMATH if new else math.inf
            told = [time for time, peer, number in one.lines["told"] if int(peer) == rank and int(number) > old.number]
            spans.append((old.signalled, min([back + overlap(one.stalls, back - AFTERMATH, back + DEADLINE)] + told)))
        return spans

    def is_first_news(self, one, operation):
        """Whether the operation brings the first word of a restart that a fault had hidden, so that its session was still the old one."""
        peers = self.of_rank[operation.peer]
        for old, new in zip(peers, peers[1:]):
            back = new.opened + AFTERMATH
            for fault in sorted(self.faults, key=lambda fault: fault.begin):
                if fault.begin < back and self.separates(fault, one, new)[0]:
                    back = max(back, fault.end + AFTERMATH)
            if operation.status in ("peer_exited", "peer_restarted") and old.end < operation.posted <= back and not any(
                    other.peer == operation.peer and (one.kind != "many_peers" or other.size == operation.size)
                    and old.signalled < other.done < operation.posted
                    and (other.status.startswith("peer_") or (other.status == "ok" and other.kind not in COPIES and other.posted > old.end))
                    for other in one.operations):
                return True
        return False

    def blocked_port(self, one, operation):
        """A peer behind a blocked port may be within reach some other way, unless the operation says that it was not."""
        return [(fault.in_force, fault.healing) for fault in self.faults if fault.kind == "port" and operation.status == "peer_unreachable"
                and fault.rank in (one.rank, operation.peer) and (one.kind != "many_peers" or fault.rank == 0 or operation.size == 0)]

    def check_failures(self, one):
        for rank in {operation.peer for operation in one.operations} - {-1}:
            peers = self.of_rank[rank]
            absences = self.absences(one, rank)
            causes = absences + self.silences(one, peers) + [(one.closing, math.inf)]
            outages = [(fault.in_force, fault.healing) for fault in self.faults if self.separates(fault, one, peers[0])[1]]
            outages += [(old.end, new.start) for old, new in zip(peers, peers[1:])]
            troubles = merged(causes + outages + one.stalls + [span for peer in peers for span in peer.stalls], 0)
            for operation in (operation for operation in one.operations if operation.peer == rank):
                end = min(operation.done, one.end)
                if operation.status not in (None, "ok") and not (operation.status == "canceled" and one.kind == "c"):
                    excuses = absences if operation.status in ("peer_exited", "peer_restarted", "peer_closed") else causes
                    if operation.status == "session_reset" or operation.status == "peer_restarted":
                        excuses = excuses + [(first, last + DEADLINE) for first, last in causes if operation.posted < last]
                    if not (any(operation.posted <= last and first <= end for first, last in excuses) or self.is_first_news(one, operation)):
                        self.violated("no needless failure", one, operation)
                if end - operation.posted < HARMLESS or operation.kind == "attempts":
                    continue
                for first, last in outages + self.blocked_port(one, operation):
                    first, last = max(first, operation.posted), min(last, end)
                    waited = last - first - overlap(one.stalls, first, last)
                    self.slowest = max(self.slowest, waited)
                    if waited > DEADLINE:
                        self.violated("P4 bounded", one, f"{waited:.1f} s for {operation}")
                if operation.kind != "watch" and end - operation.posted - overlap(troubles, operation.posted, end) > 30:
                    self.violated("progress", one, operation)
            for time, peer, reason in one.lines["event"]:
                if int(peer) == rank and not any(first <= time for first, _ in (absences[1:] if reason == "peer_exited" else causes[1:])):
                    self.violated("true events", one, f"{reason} of {peer} at {time}")
            if one.kind not in ("fabric", "many_peers"):
                events = [time for time, peer, _ in one.lines["event"] if int(peer) == rank]
                for operation in one.operations:
                    if (operation.peer == rank and str(operation.status).startswith("peer_") and operation.done < one.signalled - DEADLINE
                            and not any(time > operation.posted - DEADLINE for time in events)):
                        self.violated("true events", one, f"none for {operation}")

    def check_messages(self):
        sent = {operation.tag: operation for one in self.everyone for operation in one.operations if operation.kind in SENDS}
        received = {}
        for one in self.everyone:
            latest = collections.Counter()
            for receive in one.operations:
                if receive.kind not in RECEIVES or receive.status != "ok":
                    continue
                send = sent.get(receive.value)
                if not send or not receive.intact or (send.size, send.peer, send.tag >> 48) != (receive.moved, one.rank, receive.peer):
                    self.violated("P1 intact", one, f"{receive} for {send}")
                    continue
                if send.tag in received:
                    self.violated("P1 not twice", one, receive)
                received[send.tag] = receive
                self.counts["over 8 MiB"] += send.size > 8 << 20
                if send.outcome == DID_NOT_HAPPEN or (send.kind not in COPIES and send.status == "ok" and send.done < receive.posted
                                                      and receive.kind == "receive"):
                    self.violated("true reports", one, f"{receive} for {send}")
                if send.tag < latest[receive.peer]:
                    self.violated("P2 ordered, P5 fresh", one, receive)
                latest[receive.peer] = send.tag
                if any(time < receive.posted and int(peer) == receive.peer and int(number) > send.tag >> 32 & 0xffff
                       for time, peer, number in one.lines["told"]):
                    self.violated("P5 fresh", one, receive)
        # A killed receiver may have had a message in each receive whose completion it never took.
        unseen = collections.Counter((one.rank, one.number, operation.peer) for one in self.everyone if not one.lines["closed"]
                                     for operation in one.operations if operation.kind in RECEIVES and not operation.status)
        for one in self.everyone:
            for send, by in self.promised(one):
                self.counts["deliveries checked"] += 1
                if send.tag in received:
                    if received[send.tag].posted > by and received[send.tag].kind == "receive":
                        self.violated("P1 delivered", one, f"before its receive: {send}")
                    continue
                keys = [(peer.rank, peer.number, one.rank) for peer in self.of_rank[send.peer] if peer.start < by and peer.end > send.posted]
                keys = [key for key in keys if unseen[key] > 0]
                if keys:
                    unseen[keys[0]] -= 1
                else:
                    self.violated("P1 delivered", one, send)

    @staticmethod
    def promised(one):
        """Each message that is said to be delivered, and by when. A flush answers for the copies since the last one."""
        flushes = [operation for operation in one.operations if operation.kind in ("flush", "close")]
        begun = [flush.posted for flush in flushes]
        for send in one.operations:
            if send.kind in COPIES and send.status == "ok":
                index = bisect.bisect(begun, send.done)
                earlier = flushes[max(0, bisect.bisect(begun, send.posted) - 1):index]
                if index < len(flushes) and flushes[index].status == "ok" and all(
                        flush.status == "ok" or flush.done < send.posted for flush in earlier):
                    yield send, flushes[index].done
            elif send.kind in SENDS and send.status == "ok":
                yield send, send.done

    def check_remote_memory(self):
        fetched, doubtful = collections.defaultdict(list), collections.Counter()
        for one in self.everyone:
            writes, last_done = {}, collections.Counter()
            for operation in one.operations:
                if operation.kind == "atomic" and operation.status == "ok":
                    fetched[operation.peer, operation.value >> 32].append(operation.value & 0xffffffff)
                elif operation.kind == "atomic" and operation.outcome != DID_NOT_HAPPEN:
                    doubtful.update((peer.rank, peer.number) for peer in self.of_rank[operation.peer]
                                    if peer.start < min(operation.done, one.end) and operation.posted < peer.end)
                elif operation.kind == "write":
                    writes[operation.tag] = operation
                elif operation.kind == "read" and operation.status == "ok" and not operation.intact:
                    if not any(peer.number == operation.value and peer.opened > writes[operation.tag].posted for peer in self.of_rank[operation.peer]):
                        self.violated("P3 visible", one, operation)
                if operation.kind == "fenced" and operation.status == "ok" and operation.done < last_done[operation.peer]:
                    self.violated("fence", one, operation)
                if operation.kind in ("send", "fenced", "atomic", "read", "write"):
                    last_done[operation.peer] = max(last_done[operation.peer], operation.done)
        for one in self.everyone:
            values = fetched[one.rank, one.number]
            unexplained = max(values, default=-1) + 1 - len(values)
            if len(set(values)) < len(values) or unexplained > doubtful[one.rank, one.number]:
                self.violated("P3 once", one, f"{unexplained} additions that nobody saw, {doubtful[one.rank, one.number]} in doubt")

    def check_ending(self, one):
        for _, *words in one.lines["wrong"]:
            self.violated("right answers", one, " ".join(words))
        for _, value, successes, errors, failures in one.lines["counter"]:
            if (value, errors) != (successes, failures):
                self.violated("counters", one, f"{value} and {errors} for {successes} successes and {failures} failures")
        if one.hung or not (one.killed or one.status == 0 or one.lines["gave-up"]):
            self.violated("no crash or hang", one, f"status {one.status}, hung {one.hung}")
        for operation in one.operations:
            if operation.kind == "close" and operation.status and operation.done - operation.posted - overlap(
                    one.stalls, operation.posted, operation.done) > DEADLINE + 0.2:
                self.violated("close is bounded", one, operation)
            if one.lines["closed"] and not operation.status and operation.kind != "close":
                self.violated("one completion", one, operation)

    def check_job(self):
        rosters, losses, deaths = {}, {}, [(one.signalled if one.killed else one.end, one) for one in self.everyone]
        for one in self.everyone:
            self.counts["steps"] += len(one.lines["step"])
            for agreed, what in ((rosters, "roster"), (losses, "recovered")):
                for _, epoch, *view in one.lines[what]:
                    if agreed.setdefault(epoch, view) != view:
                        self.violated("survivors agree", one, f"epoch {epoch}: {view} against {agreed[epoch]}")
            silences = [span for other in self.everyone for span in self.silences(other, self.everyone)] if one.lines["failed"] else []
            for time, epoch, reason in one.lines["failed"]:
                begun = min([at for other in self.everyone for at, number, *_ in other.lines["recovered"] if number == epoch] or [0])
                if not any(first < time and begun < last + DEADLINE for first, last in silences + [(at, at) for at, _ in deaths]):
                    self.violated("no needless failure", one, f"{reason} in epoch {epoch} at {time}")
            for time, reason, *text in one.lines["gave-up"]:
                self.counts[reason] += 1
                if one.lines["open"] and (reason != "written_off" or not any(
                        one.start < last + DEADLINE and first < time for first, last in silences)):
                    self.violated("no needless failure", one, f"at {time}: {' '.join(text)}")
            for at, dead in deaths:
                epochs = {epoch for _, epoch, *_ in dead.lines["roster"][-1:]} & {epoch for _, epoch, *_ in one.lines["roster"]}
                if dead.killed and epochs:
                    told = min([time for time, epoch, _ in one.lines["failed"] if epoch in epochs] + [one.end])
                    self.slowest = max(self.slowest, waited := told - at - overlap(one.stalls, at, told))
                    if waited > DEADLINE:
                        self.violated("every survivor learns", one, f"{waited:.1f} s after {dead.rank}.{dead.number} died at {at}")
        self.counts["epochs"] = len(rosters)
        if not all(peers[-1].lines["ended"] for peers in self.of_rank.values()):
            self.violated("progress", self.everyone[0], "the job did not finish")


def judge(folder):
    """Prints the verdict, and returns whether it is clean."""
    judge = Judge(folder)
    for one in judge.everyone:
        judge.check_ending(one)
        judge.check_failures(one)
    judge.check_messages()
    judge.check_remote_memory()
    if judge.everyone[0].kind == "job":
        judge.check_job()
    elif not judge.counts["ok"]:
        judge.violated("progress", judge.everyone[0], "nothing was delivered")
    print(f"{len(judge.faults)} faults, {len(judge.everyone)} incarnations, longest to an error {judge.slowest:.2f} s, {dict(judge.counts)}")
    for check, evidence in judge.violations.items():
        print(f"VIOLATED {check}, {len(evidence)} times", *evidence[:4], sep="\n  ")
    print("violations:", sum(map(len, judge.violations.values())))
    return not judge.violations


if __name__ == "__main__":
    sys.exit(0 if judge(Path(sys.argv[1])) else 1)
