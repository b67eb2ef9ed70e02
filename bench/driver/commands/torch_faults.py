"""examples/python/training.py on netlab through kills, pauses and cuts, beside gloo restarted by torchrun. Needs root.

Both meet the same faults at the same steps. Sennit must end with the weights of a run without faults. A fault's cost is
the longest wait for a step that had not been done before. torchrun's rendezvous is on a host that no fault touches.
"""

import json
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from .. import networks
from ..lab import BENCH, Lab, Shape
from ..tables import table
from .survive import read, send

PORT = 7000
PYTHON = "/usr/bin/python3"
TIMEOUT_S = 240


class Training:
    """One launcher on each host, with one rank. A launcher that dies is started again, as a cluster's manager would."""

    def __init__(self, lab, options, command_for):
        self.lab, self.options, self.command_for = lab, options, command_for
        self.began = time.monotonic()
        self.steps = []  # (seconds, step, loss)
        self.starts = []  # When a process had got as far as joining, in seconds.
        self.digests = []
        self.furthest = 0
        self.launchers = [self.launch(host) for host in range(options.hosts)]

    def now(self):
        return time.monotonic() - self.began

    def launch(self, host):
        # In our own process group, a paused rank would get SIGHUP if that group were orphaned.
        launcher = self.lab.start(
            ["on", host, *self.command_for(host)],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            start_new_session=True,
        )
        threading.Thread(target=self.listen, args=(host, launcher), daemon=True).start()
        return launcher

    def listen(self, host, launcher):
        for line in launcher.stdout:
            match line.removeprefix("[default0]:").split():
                case ["step", step, "loss", loss]:
                    self.steps.append((self.now(), int(step), float(loss)))
                    self.furthest = max(self.furthest, int(step))
                    continue
                case ["process", _, "has", "started"]:
                    self.starts.append(self.now())
                case ["weights", digest]:
                    self.digests.append(digest)
            if self.options.verbose:
                print(f"    {self.now():.2f} h{host}: {line}", end="", flush=True)

    def processes(self, host):
        """The launcher and its descendants, parents first."""
        found = [self.launchers[host].pid]
        for pid in found:
            for children in Path(f"/proc/{pid}/task").glob("*/children"):
                found += map(int, read(children).split())
        return found[1:]

    def ranks(self, host):
        return [pid for pid in self.processes(host)[1:] if "training.py" in read(f"/proc/{pid}/cmdline")][-1:]

    def wait_until(self, condition):
        deadline = self.now() + TIMEOUT_S
        while not condition():
            if self.now() > deadline:
                sys.exit(f"the training has been stuck at step {self.furthest}")
            for host, launcher in enumerate(self.launchers):
                if launcher.poll() and not self.digests:
                    self.launchers[host] = self.launch(host)
            time.sleep(0.005)


def killed_rank(training, host, _):
    send(training.ranks(host), signal.SIGKILL)


def killed_machine(training, host, _):
    send(
        victims := training.processes(host), signal.SIGSTOP
    )  # Or the launcher would have time to report its rank's exit.
    send(victims, signal.SIGKILL)
    training.launchers[host].kill()  # netlab's nsenter stops itself when its child stops, and would then never exit.


def pause(training, host, seconds):
    send(victims := training.processes(host)[1:], signal.SIGSTOP)
    time.sleep(seconds)
    send(victims, signal.SIGCONT)


def cut(training, host, seconds):
    training.lab.netlab("cut", host)
    time.sleep(seconds)
    training.lab.netlab("heal")


SHORT, LONG, NONE = (0.5, 4), (11, 12), (0, 0)
# The fault, how long it lasts, and how many of every 25 are of this kind.
FAULTS = {
    "killed rank": (killed_rank, NONE, 11),
    "killed machine": (killed_machine, NONE, 4),
    "short pause": (pause, SHORT, 3),
    "short cut": (cut, SHORT, 3),
    "long pause": (pause, LONG, 2),
    "long cut": (cut, LONG, 2),
}


def draw_faults(options):
    """Each kind of fault takes the hosts in turn, from host 0, which has rank 0."""
    deck = [kind for kind, (_, _, share) in FAULTS.items() for _ in range(share)]
    kinds = [kind for _ in range(0, options.faults, len(deck)) for kind in random.sample(deck, len(deck))][
        : options.faults
    ]
    return [
        (kind, kinds[:i].count(kind) % options.hosts, random.uniform(*FAULTS[kind][1])) for i, kind in enumerate(kinds)
    ]


def suffer(training, faults):
    options, records = training.options, []
    for number, (kind, host, seconds) in enumerate(faults, start=1):
        training.wait_until(lambda: training.furthest >= number * options.gap)
        began = training.now()
        FAULTS[kind][0](training, host, seconds)
        training.wait_until(lambda: training.furthest >= (number + 0.9) * options.gap)
        firsts = {step: when for when, step, _ in reversed(training.steps)}
        times = sorted(when for step, when in firsts.items() if step >= number * options.gap)
        cost, resumed = max((later - earlier, later) for earlier, later in zip(times, times[1:]))
        started = [when for when in training.starts if began < when < resumed]
        records.append(
            {"kind": kind, "at": began, "cost": cost, "after_start": resumed - max(started) if started else None}
        )
        print(f"{number:4} {kind} on host {host}: {cost:.2f} s", flush=True)
    training.wait_until(lambda: len(training.digests) >= options.hosts)
    for launcher in training.launchers:
        launcher.wait()
    return {"steps": training.steps, "faults": records, "digests": sorted(set(training.digests))}


def run_one(library, faults, options):
    steps = options.gap * (options.faults + 1)
    variables = {"PYTHONPATH": str(options.build / "python"), "OMP_NUM_THREADS": "1", "GLOO_SOCKET_IFNAME": "eth0"}
    with (
        Lab(Shape(options.hosts + 1, 1), networks.named(options.network), options.build, **variables) as lab,
        tempfile.TemporaryDirectory() as folder,
    ):

        def sennit(host):
            return [
                options.build / "bin/sennit",
                "run",
                "-n",
                options.hosts,
                "--name=bench",
                "--nodes",
                options.hosts,
                "--node-rank",
                host,
                "--root",
                f"h0:{PORT}",
                "--restart",
                1000,
                "--",
                PYTHON,
                BENCH.parent / "examples/python/training.py",
                "--steps",
                steps,
                "--report-every",
                1,
            ]

        def gloo(_):
            return [
                PYTHON,
                "-u",
                "-m",
                "torch.distributed.run",
                "--nnodes",
                options.hosts,
                "--max_restarts",
                1000,
                "--monitor_interval",
                0.1,
                "--rdzv_backend",
                "c10d",
                "--rdzv_endpoint",
                f"h{options.hosts}:{PORT}",
                "--rdzv_conf",
                "is_host=false",
                "--log_dir",
                folder,
                "--redirects",
                1,
                "--tee",
                1,
                BENCH / "python/restarted_training.py",
                steps,
                f"{folder}/saved.pt",
            ]

        if library == "gloo":
            lab.netlab("tune-tcp", "congctl", lab.network.best_tcp)
            lab.start(
                [
                    "on",
                    options.hosts,
                    PYTHON,
                    "-c",
                    "import signal, torch.distributed as dist\n"
                    f"store = dist.TCPStore('h{options.hosts}', {PORT}, is_master=True); signal.pause()",
                ]
            )
        print(f"{library}, {len(faults)} faults", flush=True)
        return suffer(Training(lab, options, {"sennit": sennit, "gloo": gloo}[library]), faults)


def summary(results):
    def spread(values):
        return f"{statistics.median(values):.2f}, worst {max(values):.2f}" if values else ""

    rows = []
    for library, result in results.items():
        for kind in FAULTS:
            records = [record for record in result["faults"] if record["kind"] == kind]
            rows.append(
                [
                    library,
                    kind,
                    str(len(records)),
                    spread([record["cost"] for record in records]),
                    spread([record["after_start"] for record in records if record["after_start"] is not None]),
                ]
            )
    return table(["", "fault", "count", "seconds lost", "of those, after the last new process had started"], rows)


def draw(results, path):
    from ..charts import pyplot

    figure, axes = pyplot.subplots(figsize=(9, 4), layout="constrained")
    styles = {"sennit": ("tab:blue", "Sennit, with replacements"), "gloo": ("gray", "gloo, restarted by torchrun")}
    for library, result in results.items():
        (colour, label), (times, _, losses) = styles[library], zip(*result["steps"])
        smooth = [statistics.fmean(losses[max(0, i - 299) : i + 1]) for i in range(len(losses))]
        axes.plot(times, smooth, color=colour, drawstyle="steps-post", label=f"{label}: {times[-1]:.0f} s")
        hits = [sum(when <= fault["at"] for when in times) - 1 for fault in result["faults"]]
        axes.plot([times[i] for i in hits], [smooth[i] for i in hits], "x", color="tab:red", markersize=4)
    axes.plot([], [], "x", color="tab:red", label="a kill, pause or cut")
    axes.set(
        xlabel="seconds",
        ylabel="loss, mean of 300 steps",
        xlim=0,
        ylim=(0.8 * min(smooth), 3 * min(smooth)),
        title=f"The same training through the same {len(hits)} faults",
    )
    axes.spines[["top", "right"]].set_visible(False)
    axes.legend(frameon=False)
    figure.savefig(path, dpi=100)


def define(add):
    add("-c", "--contenders", nargs="*", choices=["sennit", "gloo"], default=["sennit", "gloo"])
    add("--faults", type=int, default=50)
    add("--gap", type=int, default=150, help="steps between faults")
    add("--hosts", type=int, default=4)
    add("--network", default="clean")
    add("--seed", type=int, default=random.randrange(1 << 30))
    add("--results", type=Path, help="a folder that keeps each contender's last run, for the table and the picture")
    add("--picture", type=Path)
    add("--verbose", action="store_true", help="show what the launchers and the ranks say")


def run(options):
    random.seed(options.seed)
    print(f"seed {options.seed}")
    faults, results, right = draw_faults(options), {}, True
    for library in options.contenders:
        results[library] = run_one(library, faults, options)
        if options.results:
            (options.results / f"{library}.json").write_text(json.dumps(results[library]))
    if "sennit" in results:
        expected = run_one("sennit", [], options)["digests"]
        print(f"weights without faults: {expected}; with them: {results['sennit']['digests']}")
        right = len(expected) == 1 and results["sennit"]["digests"] == expected
    if options.results:
        results = {
            file.stem: json.loads(file.read_text()) for file in sorted(options.results.glob("*.json"), reverse=True)
        }
    print("\n" + summary(results))
    if options.picture:
        draw(results, options.picture)
    return not right
