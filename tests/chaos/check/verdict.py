"""Counts cases by the numbers of docs/internals/checks.md, and does arithmetic on spans of time."""

import collections

import numpy as np

SECOND, NEVER = 10**9, 2**62
LONGEST_WAIT = "ms of the longest wait"  # for an absent peer, in the running time of the process that waited


class Verdict:
    def __init__(self):
        self.judged, self.broken = collections.Counter(), collections.Counter()
        self.examples, self.totals = collections.defaultdict(list), collections.Counter()

    def check(self, promise, kept, describe):
        """`kept` has a boolean for each case, and `describe` is given the index of one that is false."""
        wrong = np.flatnonzero(~np.atleast_1d(np.asarray(kept, bool)))
        self.judged[promise] += np.size(kept)
        self.broken[promise] += len(wrong)
        if len(wrong):
            self.examples[promise].append(
                describe(wrong[0]) + (f" (and {len(wrong) - 1} more)" if len(wrong) > 1 else "")
            )

    def add(self, other):
        longest = max(self.totals[LONGEST_WAIT], other.totals[LONGEST_WAIT])
        self.judged.update(other.judged)
        self.broken.update(other.broken)
        self.totals.update(other.totals)
        self.totals[LONGEST_WAIT] = longest

    def summary(self):
        return ", ".join(f"{count} {what}" for what, count in (+self.totals).items())

    def table(self):
        lines = [self.summary()]
        for promise, cases in sorted((+self.judged).items()):
            outcome = f"VIOLATED, {self.broken[promise]} times" if self.broken[promise] else "ok"
            lines += [f"promise {promise:<4} {outcome} in {cases} cases"]
            lines += [f"    {example}" for example in self.examples.get(promise, [])[:3]]
        return "\n".join([*lines, "PROMISES BROKEN\n" if +self.broken else "no violation\n"])


def merged(spans, lull=0):
    """Joins the spans that are less than `lull` apart."""
    result = []
    for start, end in sorted(spans):
        if result and start <= result[-1][1] + lull:
            result[-1][1] = max(result[-1][1], end)
        else:
            result.append([start, end])
    return result


def long_outages(spans, lull=2 * SECOND):
    """Outages with less than `lull` between them count as one."""
    return [span for span in merged(spans, lull) if span[1] - span[0] >= 5 * SECOND]


def awake(start, end, absences):
    """How much of the time from `start` to `end` lies outside the absences."""
    return (
        end
        - start
        - sum(np.maximum(0, np.minimum(end, last) - np.maximum(start, first)) for first, last in merged(absences))
    )


def overdue(start, end, absences, pauses=()):
    """Whether something that began at `start` had not ended 10 s later, at a time when its owner had run for 2 s on
    end.

    After one of `pauses` that lasted 10 s or more the owner has 6 s, since a job that was suspended as a whole may wake
    some seconds apart."""
    gaps = merged([[0, 0], [NEVER, NEVER], *absences])
    wakings = [pause[1] for pause in pauses if pause[1] - pause[0] >= 10 * SECOND]
    settled = [
        max([gap[1] + 2 * SECOND] + [woke + 6 * SECOND for woke in wakings if woke <= gap[1]]) for gap in gaps[:-1]
    ]
    late = [
        np.maximum(start + 10 * SECOND, since) < np.minimum(end, after[0]) for since, after in zip(settled, gaps[1:])
    ]
    return np.any(late, axis=0)


def separates(fault, first, second):
    if fault["kind"] == "part":
        return sorted(fault["pair"]) == sorted([first, second])
    return fault["kind"] in ("cut", "sick") and (first in fault["side"]) != (second in fault["side"])
