"""Results, sorted into cases and contenders."""

from collections import Counter
from statistics import median


def spread(values):
    """The median, least and greatest, or None."""
    return (median(values), min(values), max(values)) if values else None


class Runs:
    """One contender's runs of one case."""

    def __init__(self, results):
        self.results = results
        self.label = results[0]["contender"]
        self.is_fair_baseline = results[0]["baseline"]
        self.good = [result for result in results if result["outcome"] == "ok"]

    def spread(self, field):
        return spread([result[field] for result in self.good if field in result])

    def percent(self, part, whole):
        total = sum(result.get(whole, 0) for result in self.good)
        return 100 * sum(result[part] for result in self.good) / total if total else None

    def failures(self):
        counts = Counter(
            f"over {result['timeout_s']:g} s" if result["outcome"] == "timeout" else result["outcome"]
            for result in self.results
            if result["outcome"] != "ok"
        )
        return ", ".join(f"{count} {outcome}" for outcome, count in counts.items())


def grouped(results, *fields):
    groups = {}
    for result in results:
        groups.setdefault(tuple(result[field] for field in fields), []).append(result)
    return groups


def by_contender(results):
    ordered = sorted(results, key=lambda result: result["position"])
    return [Runs(group) for group in grouped(ordered, "contender").values()]
