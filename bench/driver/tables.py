"""Results as text."""

from statistics import median

from .runs import by_contender, grouped, spread


def number(value):
    return f"{value:.0f}" if value >= 100 else f"{value:#.3g}"


def spread_text(spread):
    return "{} ({}-{})".format(*map(number, spread)) if spread else ""


def spread_of(values, form=None):
    """The median and the range, in a format such as ".2f", or else to three digits."""
    figures = spread(list(values))
    return "{1:{0}} ({2:{0}}-{3:{0}})".format(form, *figures) if form else spread_text(figures)


def cell(values, rounds, brief=False):
    """One contender's values of one figure, and how many runs gave none."""
    text = number(median(values)) if brief and values else spread_of(values)
    return text + (f", {rounds - len(values)} failed" if len(values) < rounds else "")


def percent_text(percent):
    return "" if percent is None else f"{percent:.2f}%"


def progress_line(result):
    case = "{shape} {network} {pattern} {contender}: ".format(**result)
    if result["outcome"] == "ok":
        return case + "{wall_s:.3f} s, p99 {p99_step_ms:.2f} ms".format(**result)
    return "\n    ".join([case + result["outcome"], *result.get("log", [])])


def packets_per_operation(runs):
    """At the switch, where an offloaded burst counts once on `clean`. Operations within a host count too."""
    operations = sum(result.get(kind, 0) for result in runs.good for kind in ("messages", "reads", "writes", "atomics"))
    return number(sum(result["offered_packets"] for result in runs.good) / operations) if operations else ""


def row(runs, best_baseline_s, more_fields):
    wall = runs.spread("wall_s")
    return [
        runs.label,
        spread_text(wall),
        f"{best_baseline_s / wall[0]:.2f}x" if wall and best_baseline_s else "",
        spread_text(runs.spread("p99_step_ms")),
        spread_text(runs.spread("cpu_s_per_gb")),
        percent_text(runs.percent("queue_drops", "offered_packets")),
        percent_text(runs.percent("retransmissions", "packets_sent")),
        packets_per_operation(runs),
        *(spread_text(runs.spread(field)) for field in more_fields),
        "; ".join(filter(None, [f"{len(runs.good)} of {len(runs.results)}", runs.failures()])),
    ]


def table(header, rows):
    widths = [max(map(len, column)) for column in zip(header, *rows)]
    lines = [header, ["-" * width for width in widths], *rows]
    return "\n".join("| " + " | ".join(map(str.ljust, line, widths)) + " |" for line in lines)


def times_table(samples, entrants, rounds, brief=False):
    """A row for each figure of `turns.alternate`, and a column for each contender."""

    def row(figure, values):
        best = min((median(values[each]) for each in entrants if each.is_fair_baseline and values[each]), default=None)
        speeds = [
            f"{best / median(values[each]):.2f}x" if best and values[each] else ""
            for each in entrants
            if each.label.startswith("sennit")
        ]
        return [figure, *(cell(values[each], rounds, brief) for each in entrants), " ".join(speeds)]

    header = ["", *(entrant.label for entrant in entrants), "speed against best baseline"]
    return table(header, [row(figure, values) for figure, values in samples.items()])


def case_text(results, more_fields):
    everyone = by_contender(results)
    best_baseline_s = min(
        (runs.spread("wall_s")[0] for runs in everyone if runs.is_fair_baseline and runs.good), default=0
    )
    header = [
        "contender",
        "wall, s",
        "speed against best baseline",
        "p99 step, ms",
        "CPU s/GB",
        "queue drops",
        "resent",
        "packets an operation",
        *more_fields,
        "good runs",
    ]
    title = "**{network}**, {shape}, {pattern}".format(**results[0])
    bounds = [runs.spread("line_rate_s") for runs in everyone if runs.spread("line_rate_s")]
    if bounds and results[0]["network"] == "shallow":
        title += f"; the busiest ports need {number(bounds[0][0])} s at 1 Gbit/s"
    return title + "\n\n" + table(header, [row(runs, best_baseline_s, more_fields) for runs in everyone])


def markdown(results, more_fields):
    cases = grouped(results, "shape", "network", "pattern").values()
    return "\n\n".join(case_text(case, more_fields) for case in cases)
