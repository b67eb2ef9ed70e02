#!/usr/bin/env python3
"""switch.py STEPS CASE VARIANT...: one run in which the variants take turns. Prints each one's gain in per cent."""
import collections, os, random, statistics as st, sys, tempfile
from pathlib import Path
from driver import contenders, networks
from driver.lab import Lab, Shape
from driver.mpi_programs import PROGRAMS
build = Path("build").resolve(); steps = int(sys.argv[1]); vs = sys.argv[3:]
pattern, shape, net, *flags = sys.argv[2].split(","); shape = Shape.parse(shape)
mpi = pattern in PROGRAMS or pattern.startswith("mpi-")
e = contenders.parse("sennit-mpi" if mpi else "sennit", build)
os.chdir(tempfile.mkdtemp())
e.variables.update(XOUT=os.getcwd() + "/counts", XV="/".join(vs), XALL=os.environ.get("XALL", "-"), OMP_NUM_THREADS="1")
with Lab(shape, networks.choose([net])[0], build) as lab:
    if pattern in PROGRAMS:
        command = PROGRAMS[pattern]().command(e) + flags
        if pattern == "lammps": Path("in.melt").write_text(Path("in.melt").read_text().replace("run 1000", f"run {steps}"))
        if pattern == "gromacs": command += ["-nsteps", str(steps)]
        if pattern == "solver": command += [f"--solves={steps // 50}"]
        r = lab.launch_and_count(e, command, 100)
        if r[0] != "ok": print(r)
    else:
        r = lab.run(e, ["--json", f"--pattern={pattern.removeprefix('mpi-')}", f"--seed={random.randrange(10**6)}", f"--steps={steps}", *flags], 100)
        if r["outcome"] != "ok": print(r)
slots, counts = collections.Counter(), collections.defaultdict(collections.Counter)
for a, v, n in map(str.split, open("counts")):
    if a.isdigit(): slots[int(a), int(v)] += int(n)
    else: counts[int(v)][a] += int(n)
total = sum(slots.values()); keys = sorted(k for k in slots if slots[k] > total / len(slots) / 8)[3:-3]
by = [[slots[k] for k in keys if k[1] == v] for v in range(len(vs))]
mean = lambda x: st.mean(sorted(x)[len(x) // 8 : len(x) - len(x) // 8])
print(f"{sys.argv[2]} on {len(os.sched_getaffinity(0))}: {2**25 / 1e3 / mean(by[0]) * total / steps:.0f}us +-{141 * st.stdev(by[0]) / mean(by[0]) / len(by[0]) ** .5:.1f}:", *(f"{100 * mean(b) / mean(by[0]) - 100:+.1f}" for b in by[1:]))
for v in map(int, os.environ.get("COUNTS", "").split()):
    n = sum(slots[k] for k in slots if k[1] == v) / total * steps * shape.hosts * shape.slots
    print("  ", vs[v], *(f"{k}={c / n:.3g}" for k, c in sorted(counts[v].items()) if c / n > 0.04))
