"""Results as a picture: bars for each network, a line chart for a sweep of losses, and an overview of all networks."""

import matplotlib

matplotlib.use("Agg")
from matplotlib import pyplot, ticker

from .networks import LOSS_PREFIX
from .runs import by_contender, grouped
from .tables import number

COLUMNS = 2
OURS = {"sennit": ("Sennit", "#1f5fa8"), "sennit-plugin": ("Sennit through libfabric", "#7fb2e5")}
BEST_BASELINE = ("best tuned baseline", "darkgray")
CAPTIONS = {"clean": "no loss", "wire": "no offload", "lossy": "1% loss", "shallow": "1 Gbit/s"}


def whiskers(spreads):
    return [[middle - least for middle, least, _ in spreads], [most - middle for middle, _, most in spreads]]


def draw_bars(axes, results):
    everyone = by_contender(results)
    # One very slow contender must not flatten the rest: its bar runs off the edge, and its figure stays.
    medians = sorted(runs.spread("wall_s")[0] for runs in everyone if runs.good) or [1]
    edge = 1.3 * min(medians[-1], 3 * medians[len(medians) // 2])
    for row, runs in enumerate(everyone):
        wall = runs.spread("wall_s")
        if wall:
            colour = (
                "tab:blue" if runs.label.startswith("sennit") else "darkgray" if runs.is_fair_baseline else "gainsboro"
            )
            axes.barh(row, wall[0], xerr=whiskers([wall]), color=colour, capsize=2)
        text = ", ".join(filter(None, [wall and number(wall[0]), runs.failures()]))
        axes.text(1.01, row, text, va="center", fontsize=8, transform=axes.get_yaxis_transform())
    axes.set_yticks(range(len(everyone)), [runs.label for runs in everyone])
    axes.set(
        xlim=(0, edge),
        ylim=(len(everyone) - 0.4, -0.6),
        xlabel="seconds: median and range",
        title="{network}, {shape}, {pattern}".format(**results[0]),
    )


def draw_sweep(axes, results):
    losses = [network for (network,) in grouped(results, "network")]
    for runs in by_contender(results):
        walls = {
            losses.index(network): by_contender(group)[0].spread("wall_s")
            for (network,), group in grouped(runs.results, "network").items()
        }
        walls = {place: wall for place, wall in walls.items() if wall}
        axes.errorbar(
            list(walls),
            [wall[0] for wall in walls.values()],
            yerr=whiskers(walls.values()),
            marker="o",
            capsize=2,
            label=runs.label,
            linewidth=2.5 if runs.label.startswith("sennit") else 1,
        )
    axes.set_xticks(range(len(losses)), [loss.removeprefix(LOSS_PREFIX) for loss in losses])
    axes.set(
        yscale="log",
        xlabel="packets lost, % (no point: no run finished)",
        ylabel="seconds: median and range",
        title="time against loss, {shape}, {pattern}".format(**results[0]),
    )
    axes.yaxis.set_major_locator(ticker.LogLocator(subs=(1, 2, 5)))
    axes.yaxis.set_major_formatter(ticker.FormatStrFormatter("%g"))
    axes.yaxis.set_minor_formatter(ticker.NullFormatter())
    axes.legend(fontsize=8)


def draw(results, path):
    swept = [result for result in results if result["network"].startswith(LOSS_PREFIX)]
    others = [result for result in results if not result["network"].startswith(LOSS_PREFIX)]
    panels = [(draw_bars, case) for case in grouped(others, "shape", "pattern", "network").values()]
    panels += [(draw_sweep, case) for case in grouped(swept, "shape", "pattern").values()]

    columns = min(COLUMNS, len(panels))
    rows = -(-len(panels) // columns)
    figure = pyplot.figure(figsize=(6.5 * columns, (4.5 if swept else 3.2) * rows), layout="constrained")
    for place, (draw_panel, case) in enumerate(panels, start=1):
        axes = figure.add_subplot(rows, columns, place)
        axes.spines[["top", "right"]].set_visible(False)
        draw_panel(axes, case)
    figure.savefig(path, dpi=100)


def draw_networks(axes, results):
    cases = grouped(results, "network")
    for place, case in enumerate(cases.values()):
        everyone = [runs for runs in by_contender(case) if runs.good]
        baselines = sorted((runs for runs in everyone if runs.is_fair_baseline), key=lambda runs: runs.spread("wall_s"))
        bars = [(runs, *OURS[runs.label]) for runs in everyone if runs.label in OURS]
        bars += [(runs, *BEST_BASELINE) for runs in baselines[:1]]
        for slot, (runs, label, colour) in enumerate(bars):
            step_ms = [1000 * wall / runs.good[0]["steps"] for wall in runs.spread("wall_s")]
            bar = axes.bar(
                place + 0.27 * (slot - 1),
                step_ms[0],
                0.26,
                yerr=whiskers([step_ms]),
                color=colour,
                capsize=2,
                label=None if place else label,
            )
            axes.bar_label(bar, fmt="%.1f" if step_ms[0] < 10 else "%.0f", fontsize=9)
    axes.set_xticks(range(len(cases)), [f"{network}\n{CAPTIONS.get(network, '')}" for (network,) in cases])
    axes.set_title("{} hosts of {} processes".format(*results[0]["shape"].split("x")))
    axes.spines[["top", "right"]].set_visible(False)


def draw_overview(results, path):
    """The night's step on every network, for Sennit and the best baseline. This is docs/images/night.png."""
    shapes = grouped([result for result in results if result["pattern"] == "night"], "shape")
    figure, [panels] = pyplot.subplots(
        1, len(shapes), figsize=(5.5 * len(shapes), 4), layout="constrained", squeeze=False
    )
    for axes, of_shape in zip(panels, shapes.values()):
        draw_networks(axes, of_shape)
    panels[0].set_ylabel("milliseconds a step (lower is better)")
    panels[0].legend(frameon=False)
    figure.suptitle("The imaging night: median and range of the runs")
    figure.savefig(path, dpi=100)
