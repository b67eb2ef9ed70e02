#!/usr/bin/env python3
"""trial.py SECONDS CASE CONTENDER...; CASE is pattern,shape,network[,flag...]; s:... is sennit, m:... sennit-mpi."""
import collections, os, random, statistics, sys, tempfile, time
from pathlib import Path
from driver import contenders, networks
from driver.lab import Lab, Shape
from driver.mpi_programs import PROGRAMS
build = Path(os.environ.get("B", "build")).resolve()
end = time.time() + float(sys.argv[1])
pattern, shape, net, *flags = sys.argv[2].split(",")
full = lambda l: ":".join([{"s": "sennit", "m": "sennit-mpi"}.get(l.split(":")[0], l.split(":")[0]), *l.split(":")[1:]]).replace(":OLD", ":build=" + os.environ.get("OLD", ""))
es = {l: contenders.parse(full(l), build) for l in sys.argv[3:]}
os.chdir(tempfile.mkdtemp())
for i, e in enumerate(es.values()): e.variables.update(XOUT=f"{os.getcwd()}/counts{i}", OMP_NUM_THREADS="1")
steps = int(os.environ.get("STEPS", 200)); shape = Shape.parse(shape)
got = collections.defaultdict(list)
with Lab(shape, networks.choose([net])[0], build) as lab:
    while not got or time.time() < end:
        seed = random.randrange(10**6)
        for l in random.sample(list(es), len(es)):
            if pattern in PROGRAMS:
                p = PROGRAMS[pattern]()
                ending, lines, c = lab.launch_and_count(es[l], p.command(es[l]) + flags, 30)
                v = next(v for k, v in p.figures(lines, 0).items() if k != "checksum") if ending == "ok" else 1e9
            else:
                r = lab.run(es[l], ["--json", f"--pattern={pattern}", f"--seed={seed}", f"--steps={steps}", "--warmup=10", *flags], 15)
                v = r["wall_s"] * 1e6 / steps if r["outcome"] == "ok" else print(r) or 1e9
            got[l].append(v)
first = got[sys.argv[3]]
print(f"{sys.argv[2]} on {len(os.sched_getaffinity(0))} n={len(first)}:", end=" ")
if os.environ.get("RANGES"): print(*(f"{statistics.median(got[l]):.4g}({min(got[l]):.4g}-{max(got[l]):.4g})" for l in es))
else: print(f"{statistics.median(first):.4g}", *(f"{statistics.median(a / b for a, b in zip(first, got[l])):.2f}" for l in list(es)[1:]))
for l, e in list(es.items())[:int(os.environ.get("COUNTS", 0))]:
    c = collections.Counter()
    if os.path.exists(e.variables["XOUT"]):
        for line in open(e.variables["XOUT"]): c[line.split()[0]] += int(line.split()[1])
        n = len(first) * (steps + 10) * shape.hosts * shape.slots
        print("  ", l, *(f"{k}={v / n:.3g}" for k, v in sorted(c.items()) if v / n > 0.02))
